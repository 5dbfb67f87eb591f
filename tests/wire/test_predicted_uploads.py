"""Which offices predict the rows of their uploads, and what servers and `plan` make of that."""

import msgspec
import pytest
import torch

from splitlap.job import Job, Model, continued, with_settings
from splitlap.lab.network.links import LinkSettings
from splitlap.lab.plan.forecasts import Holding, forecast
from splitlap.lab.plan.model import Machines, PassTime
from splitlap.lab.plan.timing import Timing
from splitlap.planning.lengths import trip_lengths
from splitlap.planning.profiles import Facts, OfficeProfile, Speed
from splitlap.planning.recipe import resolve
from splitlap.protocol.shard.admission import Costs
from splitlap.wire import trellis
from splitlap.wire.codec import Codec, CodecError, office_codec

NEW = Job(model=Model(name="any"))
JOB = with_settings(NEW, ['wire.predicted=["far"]', "train.sequence_length=512"])
QUICK, BUSY, BOX = Speed(0.002, 0.01), Speed(0.3, 0.5), Speed(0.04, 0.03)

needs_kernel = pytest.mark.skipif(not trellis.kernel(), reason="torch alone codes too slowly")


def chosen(*settings, server=QUICK, box=BOX, width=2048):
    sizes_and_mbps = {"far": (9000, 10), "near": (9000, 200), "small": (300, 10), "new": (9000, 0)}
    offices = tuple(
        OfficeProfile(trips, box, mbps * 1e6 / 8, 0.1, name)
        for name, (trips, mbps) in sizes_and_mbps.items()
    )
    facts = Facts(width, 24, 9 * width, offices, (server,) * 4)
    return resolve(with_settings(NEW, settings), facts).wire.predicted


def test_only_an_office_whose_link_holds_the_job_up_predicts():
    assert chosen() == chosen("train.mode=sync") == ("far",)
    assert chosen("train.max_seconds=600") == ("far", "small")
    assert chosen(server=BUSY) is chosen(box=BUSY) is chosen(width=128) is None
    assert chosen("wire.codec=bf16") is chosen("wire.bits=[8,8,8,8]") is None


def test_a_job_that_has_begun_keeps_its_code_and_an_office_learns_of_no_other():
    stored = msgspec.json.decode(b'{"model": {"name": "any"}, "wire": {"bits": null}}', type=Job)
    assert continued(stored, NEW).wire.predicted is None
    assert continued(JOB, NEW).for_client("far").wire.predicted == ("far",)
    assert b"far" not in msgspec.json.encode(JOB.for_client("near"))


@needs_kernel
def test_it_sends_at_most_three_fifths_of_the_bytes():
    far, near = (sum(office_codec(JOB.for_client(x), 2048).upload_sizes) for x in ("far", "near"))
    assert far < 0.6 * near


def test_an_office_without_the_kernel_sends_the_usual_code(monkeypatch):
    monkeypatch.setattr(trellis, "kernel", lambda: None)
    assert office_codec(JOB, 256).upload_sizes == office_codec(NEW, 256).upload_sizes


@needs_kernel
@pytest.mark.parametrize("kind", [1, 3])
def test_a_server_reads_every_code_and_length_from_the_size_alone(kind):
    torch.manual_seed(0)
    job = with_settings(JOB, ["train.sequence_length=1024", "train.prose_length=512"])
    deep = with_settings(job, ["model.client_layers=3"])
    offices = [office_codec(each, 128) for each in (job, deep, job.for_client("near"))]
    server = Codec(deep, 128)
    for length in trip_lengths(job.train):
        rows = torch.randn(2, length, 128) * torch.tensor([1, 0]).view(2, 1, 1)
        payloads = [payload for office in offices for payload in office.encode(kind, rows)]
        assert [*map(len, payloads[::2])] == [*map(len, payloads[1::2])]
        assert {server.length_of(kind, each) for each in payloads} == {length}
        misses = server.decode(kind, payloads) - rows.repeat(3, 1, 1)
        assert misses.square().mean((1, 2)).max() < 0.1
    damaged = payloads[0][:900] + b"\xff" * 8 + payloads[0][908:]
    assert len(damaged) < server.size(kind, length) and not server.check(kind, damaged)
    with pytest.raises(CodecError):
        server.decode(kind, [damaged])
    assert not offices[2].check(kind, payloads[0])


def test_plan_counts_each_offices_own_sizes():
    job = with_settings(JOB, ["checkpoint.every_versions=1000000", "train.merge_every=1000000"])
    instant = Costs(1, 1, 1, 1, 1), (0, 0, 0), *[PassTime(0, 1e-6)] * 2
    machines = Machines((50_000, 1, 50_000, 1), *instant, predicted_sizes=(30_000, 1, 20_000, 1))
    links = {"far": LinkSettings(1, 19, 0), "near": LinkSettings(10, 19, 0)}
    holdings = dict.fromkeys(links, Holding(300, 512 * 300, 0))
    result = forecast(job, Timing(machines, 0, 0, 0), holdings, links)
    assert [each.bytes_up // 300 for each in result.offices] == [50_000, 100_000]
    assert result.seconds == pytest.approx(300 * 0.4 * 1500 / 1448, rel=0.03)
