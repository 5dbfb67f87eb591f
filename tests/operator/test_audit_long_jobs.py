"""A job that is long enough to lose its oldest log lines, and too long to hold in memory."""

import random
import tracemalloc

import msgspec
import pytest

from simulator.scenario import draw
from simulator.world import simulate
from splitlap.job import Job, Model, Train
from splitlap.operator.audit import audit_events
from splitlap.protocol.ledger import Account, Record
from splitlap.protocol.ranges import Ranges
from splitlap.storage.events import keep_stranded, read_together

JOB = Job(Model("any"), train=Train(max_staleness=2))


def rotated(events, first, records):
    """The lines from `first` on, with the ledger of the first checkpoint that is cut in them."""
    kept = events[first:]
    for at, cut in enumerate(kept):
        record = records.get((cut["generation"], cut.get("checkpoint")))
        if cut["event"] == "cut" and record:
            began = [x for x in events[: first + at] if x["event"] == "resume"][-1]
            sets = {k: (x.server_set.edges, x.client_set.edges) for k, x in record.accounts.items()}
            ledger = {"restore": 0, **began, **cut, "event": "ledger", "sets": sets}
            return [*kept[: at + 1], ledger, *kept[at + 1 :]], record
    return kept, None


def test_rotation_raises_no_alarm_and_hides_no_gradient_lost_after_the_first_ledger():
    planted = 0
    for seed in range(40):
        scenario, rng = draw(seed), random.Random(seed)
        result = simulate(scenario)
        committed = [each.record for each in result.referee.committed.values()]
        records = {(x.generation, x.number): x for x in committed}
        newest, logs = max(committed, key=lambda x: x.number), dict(result.events)
        began = [(k, x) for k, log in logs.items() for x in log if x["event"] == "resume"]
        began = [(name, line) for name, line in began if "version" in line]
        for _, line in began:
            line["members"] = [name for name, x in began if x["generation"] == line["generation"]]
            line["bound"] = scenario.job.train.bound
        servers, heads = sorted(dict(began)), []
        partial = rng.sample(servers, rng.randint(1, len(servers)))
        for name in partial:
            logs[name], head = rotated(logs[name], rng.randrange(len(logs[name])), records)
            heads.append(head)
        assert not audit_events(logs, scenario.job, [newest], partial=partial).violations, seed

        if not all(head and head.generation == newest.generation for head in heads):
            continue
        applies = [
            (name, at)
            for name in servers
            for at, x in enumerate(logs[name])
            if (x["event"], x["generation"]) == ("apply", newest.generation)
            and max(head.version for head in heads) <= x["applied_at"] < newest.version
        ]
        if applies:
            name, at = rng.choice(applies)
            logs[name][at]["event"] = "replay"  # it still ends, so no log alone shows the loss
            report = audit_events(logs, scenario.job, [newest], partial=partial)
            assert "saved" in report.broken, seed
            planted += 1
    assert planted >= 5


def steady_job(checkpoints, trips=500):
    """One server's log, with a merge for each trip, and the last checkpoint."""

    def lines():
        yield "resume", dict(checkpoint=0, version=0, members=["server"], logs_cuts=True)
        for seq in range(checkpoints * trips):
            trip, done = dict(client="office", epoch=0, index=seq), seq + 1
            yield "accept", trip
            yield "apply", dict(trip, side="server", computed_at=seq, applied_at=seq)
            yield "fold", dict(client="office", seqs=[seq, done], merge=done, base=seq)
            yield "share", dict(made_in=1, merges=done, whole=False, size=8, digest=f"{seq:016}")
            if not done % trips:
                cut = dict(checkpoint=done // trips, version=done, merges=done, saved=done)
                yield "cut", cut
                yield "commit", dict(cut, merged={"office": [done - trips, done]})

    every = Ranges.below(total := checkpoints * trips)
    record = Record(
        number=checkpoints,
        generation=1,
        version=total,
        merges=total,
        accounts={"office": Account("digest", total, every, every)},
        merged={"office": Ranges((total - trips, total))},
    )
    return ({"event": kind, "generation": 1, **fields} for kind, fields in lines()), record


def test_memory_does_not_grow_with_the_trips():
    def peak(checkpoints):
        log, record = steady_job(checkpoints)
        tracemalloc.start()
        try:
            assert not audit_events({"server": log}, JOB, [record]).violations
            return tracemalloc.get_traced_memory()[1]
        finally:
            tracemalloc.stop()

    assert peak(24) < 1.3 * peak(6)


def test_rotation_is_no_excuse_for_a_trip_that_never_ended():
    log, record = steady_job(2, trips=3)
    kept = [x for x in log if (x["event"], x.get("index")) != ("apply", 5)][6:]
    report = audit_events({"server": kept}, JOB, [record], ending="stopped", partial=["server"])
    assert report.broken == {"accepted"}


def test_lines_that_another_server_kept_do_not_return_once_their_part_is_deleted(tmp_path):
    own, other = tmp_path / "own", tmp_path / "other"
    cuts = [{"event": "cut", "generation": 1, "checkpoint": number} for number in (1, 2, 3)]
    for cut in cuts:
        keep_stranded(other, 1, cut["checkpoint"], {"own": msgspec.json.encode(cut)})
    own.mkdir()
    (own / "events.7.jsonl").write_bytes(msgspec.json.encode(cuts[1]) + b"\n")
    assert list(read_together({"own": own, "other": other})["own"]) == cuts[1:]


@pytest.mark.parametrize(("cut_at", "broken"), [(2, set()), (3, {"once"})])
def test_the_ledger_of_a_cut_is_not_taken_for_that_of_a_salvage_with_its_number(cut_at, broken):
    log, record = steady_job(2, trips=3)
    ledger = dict(
        event="ledger", generation=1, checkpoint=1, restore=0, members=["server"], bound=9
    )
    ledger |= dict(cut_at=cut_at, sets={"office": [[0, 2], [0, 2]]})
    assert audit_events({"server": [*log, ledger]}, JOB, [record]).broken - {"saved"} == broken
