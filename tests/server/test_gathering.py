"""Whom a new leader waits for before it begins a generation."""

import asyncio
from types import SimpleNamespace

import pytest

from splitlap.server.bench import Bench
from splitlap.server.presiding import Presiding


def waits(arrived: str, excused: str) -> bool:
    """Server "a" leads, and "bcde" are up."""
    roster = SimpleNamespace(servers=dict.fromkeys("abcde"))
    watch = SimpleNamespace(server=SimpleNamespace(name="a"), roster=roster, alive=5)
    membership = SimpleNamespace(bench=Bench(), was_member=False)
    presiding = Presiding(watch, None, None, membership, dict.fromkeys(arrived), None)

    async def gather() -> bool:
        task = asyncio.create_task(presiding._gather({"a", *excused}))
        await asyncio.sleep(0)
        return not task.done()

    return asyncio.run(gather())


@pytest.mark.parametrize(
    ("arrived", "excused", "expected"),
    [("bcd", "", True), ("bcd", "e", False), ("bc", "e", True), ("b", "cde", True)],
)
def test_it_waits_for_all_but_the_excused_and_always_for_a_majority(arrived, excused, expected):
    assert waits(arrived, excused) == expected
