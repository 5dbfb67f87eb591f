"""Follows each line of text, by its mark, into both blocks."""

from collections import Counter

from benchmarks.record.history import History, Pass
from benchmarks.record.offices import Traffic
from benchmarks.record.record import (
    MOST_IN_ROUND,
    ROUNDS_FROM,
    Findings,
    Record,
    numbers,
)
from benchmarks.record.stock import pieces
from benchmarks.record.texts import FIRST_MARK

EXCLUSION_SECONDS = 0.5  # for a tensor that was being made

MOST_IN_LESSON = 32  # as an office's terms say


def marks_of(text: dict) -> list[int]:
    return [label for row in text["labels"] for label in row if label >= FIRST_MARK]


def tokens_of(text: dict) -> int:
    return sum(label >= 0 for row in text["labels"] for label in row)


def check_lines(record: Record, traffic: Traffic, history: History, findings: Findings) -> None:
    jobs = [record.starts[each]["job"]["train"] for each in sorted(record.starts)]
    train, most_epochs = jobs[-1], max(each["epochs"] for each in jobs)
    is_complete = record.end["status"]["ending"] == "complete"
    for office, text in record.end["texts"].items():
        kinds = {int(mark): kind for mark, kind in text["kinds"].items()}
        retired, held_out = numbers(record.accounts[office]["retired"]), traffic.held_out[office]
        excused = held_out.union(
            text["gone"], *(marks_of(x) for _, x in traffic.sent[office] if x["seq"] in retired)
        )
        findings.counts.update(retired=len(retired), lines=len(kinds))
        for side in "server", "client":
            own = [trip for trip in history.in_block(side) if trip.office == office]
            _check_rounds([x for x in own if x.text["seq"] >= ROUNDS_FROM], kinds, train, findings)
            times = Counter(y for x in own if x.text["seq"] < ROUNDS_FROM for y in marks_of(x.text))
            in_rounds = {y for x in own for y in marks_of(x.text)}
            for mark, kind in kinds.items():
                each_epoch = train["chat_epochs"] if kind == "chat" else 1
                case = office, side, mark, kind, times[mark]
                is_within = times[mark] <= each_epoch * most_epochs
                findings.require(is_within, "once: a line was learnt too often", *case)
                is_unseen = mark not in held_out or mark not in in_rounds
                findings.require(is_unseen, "scores: a held-out line was learnt", *case)
                if is_complete and mark not in excused:
                    is_whole = times[mark] >= each_epoch * train["epochs"]
                    findings.require(is_whole, "complete: a line is missing", *case)
        for trip in history.trips:
            if trip.office == office:
                _check_ratings(trip, kinds, findings)
    _check_exclusions(record, traffic, history, findings)
    learnt = sum(tokens_of(trip.text) for trip in history.in_block("client"))
    claimed = record.final["tokens_saved"]
    findings.require(learnt == claimed, "saved: tokens_saved is wrong", learnt, claimed)


def _check_rounds(
    trips: list[Pass], kinds: dict[int, str], train: dict, findings: Findings
) -> None:
    times = Counter(
        ((trip.text["seq"] - ROUNDS_FROM) // MOST_IN_ROUND, trip.office, mark)
        for trip in trips
        for mark in marks_of(trip.text)
    )
    for case, count in times.items():
        number, _, mark = case
        findings.note_most("rounds", number)
        findings.require(count <= MOST_IN_LESSON, "rounds: a chat too often in one", *case, count)
        findings.require(kinds[mark] == "chat", "rounds: more than chats", *case, kinds[mark])
        findings.require(number <= train["rounds"], "rounds: too many", *case)
    findings.counts["halves in rounds"] += len(trips)


def _check_ratings(trip: Pass, kinds: dict[int, str], findings: Findings) -> None:
    for piece in pieces(trip.text):
        for kind in (kinds[label] for label in piece.labels if label >= FIRST_MARK):
            weight = piece.rating
            seen = "plain" if weight is None else "bad" if weight < 0 else "good"
            wanted = kind if kind in ("good", "bad") else "plain"
            findings.counts["rated answers"] += wanted != "plain"
            case = trip.office, trip.text["seq"], kind, weight
            findings.require(seen == wanted, "feedback: taught the wrong way", *case)


def _check_exclusions(
    record: Record, traffic: Traffic, history: History, findings: Findings
) -> None:
    for note in record.notes_of("exclude"):
        office, marks = note["office"], set(note["marks"])
        findings.counts["exclusions"] += 1
        for sent_at, text in traffic.sent[office]:
            if sent_at > note["time"] + EXCLUSION_SECONDS:
                is_clean = marks.isdisjoint(marks_of(text))
                findings.require(is_clean, "private: excluded text was sent", office, sent_at)
        for anchor in history.anchors:
            if anchor.office == office and not marks.isdisjoint(marks_of(anchor.text)):
                findings.note_most("seconds of excluded anchors", anchor.time - note["time"])
