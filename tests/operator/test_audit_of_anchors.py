"""The audit judges an anchor's age by the logs alone."""

import pytest

from splitlap.job import Job, Model
from splitlap.operator.audit.checks import audit_events


def audited(frozen_layers=1, base=None, computed_at=20, in_step=1):
    """The job is as its file has it, with no key derived."""
    start = {"checkpoint": 0, "version": 20, "merges": 30, "members": ["s"], "bound": 10}
    anchor = {"client": "a", "computed_at": computed_at, "applied_at": 20, "merge": 31}
    step = {"side": "server", "number": 20, "count": 0, "anchors": in_step, "servers": 1}
    events = [
        {"event": "resume", "frozen_layers": frozen_layers, **start},
        {"event": "anchor", "base": base, **anchor},
        {"event": "step", "terms": [], "sum": 0, "tolerance": 1, **step},
    ]
    lines = [{"generation": 1, **each} for each in events]
    return audit_events({"s": lines}, Job(Model("any")), [])


@pytest.mark.parametrize(
    ("keys", "finding"),
    [
        ({}, ""),
        ({"frozen_layers": 0, "base": 20}, ""),
        ({"frozen_layers": 0, "base": 19}, "at an age of 11"),
        ({"frozen_layers": 0}, "of unknown age"),
        ({"computed_at": 9}, "at an age of 11"),
        ({"in_step": 2}, "gave 2 anchors"),
    ],
)
def test_an_anchor_is_fresh_only_if_its_log_shows_that(keys, finding):
    found = [each.message for each in audited(**keys).violations if each.promise == "fresh"]
    assert len(found) == bool(finding) and all(finding in each for each in found)
