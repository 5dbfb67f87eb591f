"""Shows that the checks can fail: doctors a sound record in many ways, and expects each found."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from benchmarks.record.check import check, check_disks
from benchmarks.record.history import History, check_history
from benchmarks.record.lines import marks_of
from benchmarks.record.offices import check_offices
from benchmarks.record.record import ROUNDS_FROM, Findings, Record, load
from benchmarks.record.weights import check_weights

OFFICE = "o0"


def _rows(record: Record, kind: str) -> list[dict]:
    return [row for row in record.offices[OFFICE] if row["kind"] == kind]


def _last(record: Record, kind: str) -> dict:
    return _rows(record, kind)[-1]["fields"]


def _repeat(record: Record, kind: str, times: int = 1) -> None:
    tap, row = record.offices[OFFICE], _rows(record, kind)[-1]
    at = tap.index(row)
    tap[at:at] = [row] * times


def _age_at_office(record: Record) -> None:
    tap, row = record.offices[OFFICE], _rows(record, "Backward")[-1]
    at = tap.index(row)
    tap[at:at] = [row | {"kind": "Undo"}] * 11


def _unlearn(record: Record) -> None:
    gone = record.end["texts"][OFFICE]["gone"]
    mark = next(y for x in _rows(record, "Forward") for y in marks_of(x) if y not in gone)
    for row in _rows(record, "Forward"):
        row["labels"] = [[5 if y == mark else y for y in each] for each in row["labels"]]


def _exclude(record: Record) -> None:
    marks = [y for row in _rows(record, "Forward") for y in marks_of(row)]
    record.notes.append({"kind": "exclude", "office": OFFICE, "time": 0, "marks": marks})


def _turn_ratings(record: Record) -> None:
    for row in _rows(record, "Gradient"):
        row["fields"]["weights"] = [x and -x for x in row["fields"]["weights"]]


def _forbid_rounds(record: Record) -> None:
    record.starts[max(record.starts)]["job"]["train"]["rounds"] = 0


def _of_records(sound: Record) -> dict[str, Callable[[Record], object]]:
    """Each is named by words of the finding that it must bring."""
    ways = {
        "twice in the server": lambda r: r.events.append(r.logged("apply")[-1]),
        "not the server block": lambda r: r.events.remove(r.logged("apply")[-1]),
        "not the client block": lambda r: r.events.remove(r.logged("fold")[-1]),
        "twice in the client": lambda r: _repeat(r, "Taken"),
        "second ending": lambda r: _repeat(r, "Result"),
        "over K versions": lambda r: r.logged("apply")[-1].update(computed_at=0),
        "over K merges": lambda r: _last(r, "Taken").update(merge=10**6),
        "office's versions": _age_at_office,
        "the lag's bound": lambda r: r.logged("apply")[-1].update(lag=9),
        "shrank": lambda r: _last(r, "Saved")["account"].update(client_set=[0, 1]),
        "without its server": lambda r: _last(r, "Saved")["account"].update(server_set=[0, 1]),
        "did not survive": lambda r: r.accounts[OFFICE].update(client_set=[0, 1]),
        "more than survived": lambda r: r.end["status"]["clients"][0].update(saved=10**6),
        "over the budget": lambda r: r.logged("load")[-1].update(
            r.logged("resume")[-1], event="load", peak_held_bytes=2**40
        ),
        "trip without credit": lambda r: [x["fields"].update(total=0) for x in _rows(r, "Credit")],
        "planted text": lambda r: r.offices[OFFICE].append({"kind": "Canary", "pid": 0}),
        "line is missing": _unlearn,
        "excluded text": _exclude,
        "different steps": lambda r: r.logged("resume")[-1].update(checkpoint=999),
        "unsaved work": lambda r: [x.update(version=-1) for x in r.logged("commit")],
        "tokens_saved": lambda r: r.final.update(tokens_saved=1),
    }
    if sound.tapped("Anchor"):
        ways["anchor over its lag"] = lambda r: r.tapped("Anchor")[-1].update(computed_at=0)
        ways["never sent"] = lambda r: r.tapped("Anchor")[-1].update(digest="")
        ways["log differs"] = lambda r: r.events.extend(r.logged("anchor"))
    if any(any(row["fields"]["weights"]) for row in _rows(sound, "Gradient")):
        ways["the wrong way"] = _turn_ratings
    if any(row["seq"] >= ROUNDS_FROM for row in _rows(sound, "Forward")):
        ways["rounds: too many"] = _forbid_rounds
    return ways


def _history(record: Record) -> History:
    return check_history(record, check_offices(record, Findings()), Findings())


def _doctor_history(history: History) -> dict[str, str]:
    """Falsifies several versions at once, and returns the step at which each must be found."""
    trips = [x for x in history.in_block("server") if x.merge and marks_of(x.text)]
    lagged = [x for x in trips if x.lag]
    twice, left_out = trips[len(trips) // 4], trips[len(trips) // 2]
    history.trips.append(twice)
    history.trips.remove(left_out)
    changed = {"a trip twice": twice, "a trip left out": left_out}
    if history.anchors:
        history.anchors.append(anchor := history.anchors[len(history.anchors) // 2])
        changed["an anchor twice"] = anchor
    if lagged:
        changed["a lag denied"] = denied = max(lagged[: len(lagged) // 5 + 1], key=lambda x: x.lag)
        for each in history.trips:
            each.lag *= (each.generation, each.version) != (denied.generation, denied.version)
    return {way: f"server-{x.generation}-{x.version}" for way, x in changed.items()}


@contextmanager
def _swapped(file: Path, data: bytes) -> Iterator[None]:
    before = file.read_bytes()
    file.write_bytes(data)
    try:
        yield
    finally:
        file.write_bytes(before)


def _found_in_weights(record: Record) -> dict[str, bool]:
    history, findings = _history(record), Findings()
    places = _doctor_history(history)
    export = record.path / "export" / "adapter_model.safetensors"
    for row in _rows(record, "Score"):
        row["fields"]["loss"] *= 1.001
    half = len(data := export.read_bytes()) // 8 * 4
    with _swapped(export, data[:half] + bytes(1024) + data[half + 1024 :]):
        check_weights(record, history, findings)
    failed = {case[0] for cases in findings.broken.values() for case in cases if case}
    found = {way: step in failed for way, step in places.items()}
    found["a client half twice"] = any("of the client block" in x for x in findings.broken)
    found["another score"] = any("scores: not" in x for x in findings.broken)
    found["another export"] = any("the export" in x for x in findings.broken)
    return found


def _is_found_on_disk(record: Record) -> bool:
    samples = "".join(row["fields"]["sample"] for row in _rows(record, "Activation"))
    findings = Findings()
    with _swapped(record.checkpoint / "job.json", bytes.fromhex(samples)):
        check_disks(record, findings)
    return bool(findings.broken)


def misses(path: Path) -> list[str]:
    sound, found = load(path), {}
    for words, doctor in _of_records(sound).items():
        doctor(record := load(path))
        found[words] = any(words in what for what in check(record, is_quick=True).broken)
    found["a tensor on a disk"] = _is_found_on_disk(sound)
    if sound.starts[min(sound.starts)]["job"]["wire"]["codec"] == "fp32":
        found |= _found_in_weights(sound)
    missed = [way for way, is_found in found.items() if not is_found]
    print(f"The checks found {len(found) - len(missed)} of {len(found)} forgeries.", *missed)
    return missed
