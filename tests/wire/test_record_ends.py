"""However a stream is cut up, a record is read as soon as it is whole."""

import random
from itertools import accumulate, pairwise

import pytest

from splitlap.wire.tls import _Records


@pytest.mark.parametrize("seed", range(20))
def test_every_record_is_read_at_its_end_and_not_in_its_middle(seed):
    draw, records = random.Random(seed), _Records()
    sizes = [draw.choice([0, 1, 19, 300]) for _ in range(40)]
    stream = b"".join(b"\x17\x03\x03" + n.to_bytes(2) + draw.randbytes(n) for n in sizes)
    ends = [*accumulate((5 + n for n in sizes), initial=0)]
    for first, last in pairwise([0, *sorted(draw.sample(range(1, len(stream)), 40 * seed + 9))]):
        is_read = records.is_worth_reading(memoryview(stream)[first:last])
        if any(first < end <= last for end in ends):
            assert is_read
        elif not any(0 < last - end < 5 for end in ends):
            assert not is_read


@pytest.mark.parametrize("start", [b"GET / HTTP/1.1", b"\x17\x03\x03\xff\xff."])
def test_what_is_no_record_is_read_at_once(start):
    assert _Records().is_worth_reading(memoryview(start))
