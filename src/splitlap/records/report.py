"""What was read from an office's files, and what was skipped and why.

It stays at the office, but for the two numbers of `too_long`.
"""

from collections import defaultdict
from collections.abc import Collection
from pathlib import Path

import msgspec
from msgspec import field

from splitlap.errors import UserError
from splitlap.protocol.status import TooLong
from splitlap.records.formats.found import CHECK
from splitlap.text import counted, printable

PLACES_NAMED = 5
TOO_LONG = (
    "is too long for an answer to be learnt with its whole question; shorten it, or "
    "have train.sequence_length raised to "
)
WAITING = "These have text that was withdrawn and may have been learnt. It waits for the next job:"
HELD_WHOLE = (
    "These look like versions of one document, so they are held out together, and even the text "
    "that they share is not learnt:"
)
NO_VOTE = (
    "Nothing is held out, so this office cannot tell the job if the model gets worse. Add other "
    "documents, since most of these look like versions of one:"
)
VOUCHED = "Chats that are vouched for, which rounds may teach word for word: {:,}. By file:"
SHARED = (
    "Answers that are vouched for only because several rows share them: {:,}. The model may learn "
    "by heart which questions have each, so exclude a file if they are confidences, such as two "
    "clients' one illness. They first stand here:"
)
STANDS_ALONE = (
    "Short answers that stand alone: {:,}. No round repeats them, since they may be confidences, "
    "so the model may not learn them. If every office may know a file's answers word for word, "
    "put .vouched in its name, as in fees.vouched.csv:"
)
NOT_JUDGED = (
    "Chats with a replaced word: {:,}. The model learns a made-up word in its place, so these are "
    "not judged. To keep a word that names no client, list it in --keep-words:"
)
NOTHING_NEW = "Nothing here is new to the starting model, so this office only scores."
NO_NEW_TEXT = (
    'no office has text that is new to the starting model. Add some, or set train.text = "all".'
)
NO_RECORD = (
    "This office has taught the starting model, but has lost its record of what. So all its text "
    "counts as new."
)


class Skipped(msgspec.Struct):
    """One reason in one file. `places` names the first few parts; none means the whole file."""

    count: int = 0
    places: list[str] = field(default_factory=list)

    def add(self, place: str | None) -> None:
        self.count += 1
        if place and len(self.places) < PLACES_NAMED:
            self.places.append(printable(place))

    def in_file(self, file: str) -> str:
        more = self.count - len(self.places)
        places = ", ".join(self.places) + (f" and {more:,} more" if more else "")
        return f"{file}: {places}" if self.places else file


class Report(msgspec.Struct):
    """`str(report)` is ready to print. File names are relative to the data folder."""

    read: dict[str, int] = field(default_factory=dict)  # documents in each file
    skipped: dict[str, dict[str, Skipped]] = field(default_factory=dict)  # by file, then reason
    passed_over: list[str] = field(default_factory=list)  # a folder's name ends in a slash
    excluded: list[str] = field(default_factory=list)  # likewise
    idle_patterns: list[str] = field(default_factory=list)  # they excluded nothing
    mounts: list[str] = field(default_factory=list)  # folders, as they were when they were read
    bare_folders: list[str] = field(default_factory=list)  # empty, with nothing mounted there
    repeats: int = 0  # passages and documents dropped as repeats
    replaced: dict[str, int] | None = None  # counts by kind; None if names are kept
    waiting: list[str] = field(default_factory=list)  # documents with text for the next job
    held_families: list[str] = field(default_factory=list)  # those of several documents
    main_family: list[str] = field(default_factory=list)  # if it leaves nothing to hold out
    # With `train.text = "new"`: the characters that are new, replayed and left out.
    novelty: tuple[int, int, int] | None = None
    lacks_record: bool = False  # of what it taught the starting model
    vouched: dict[str, int] = field(default_factory=dict)  # chats, by file
    lone: dict[str, int] = field(default_factory=dict)  # likewise, the short ones that are not
    shared: dict[str, Skipped] = field(default_factory=dict)  # answers that vouch by recurring
    unread_chats: dict[str, int] = field(default_factory=dict)  # rows that a reader skipped
    altered: dict[str, Skipped] = field(default_factory=dict)  # those with a replaced word

    @property
    def documents(self) -> int:
        return sum(self.read.values())

    @property
    def needs_a_look(self) -> bool:
        notes = self.skipped, self.waiting, self.held_families, self.main_family
        return any(notes) or self.lacks_record or bool(self.lone or self.shared or self.altered)

    @property
    def too_long(self) -> TooLong:
        needs = [
            (entry.count, int(why.removeprefix(TOO_LONG)))
            for reasons in self.skipped.values()
            for why, entry in reasons.items()
            if why.startswith(TOO_LONG)
        ]
        return TooLong(sum(count for count, _ in needs), max((x for _, x in needs), default=0))

    def count(self, file: str) -> None:
        self.read[file] = self.read.get(file, 0) + 1

    def skip(self, file: str, reason: str, place: str | None = None) -> None:
        self.skipped.setdefault(file, {}).setdefault(printable(reason), Skipped()).add(place)

    def count_chats(self, file: str, vouched: int, lone: int) -> None:
        if vouched:
            self.vouched[file] = vouched
        if lone:
            self.lone[file] = lone

    def note_shared(self, file: str, place: str | None) -> None:
        self.shared.setdefault(file, Skipped()).add(place)

    def skip_judging(self, file: str, place: str | None) -> None:
        self.altered.setdefault(file, Skipped()).add(place)

    def go_on_from(self, first: "Report", listed: Collection[str]) -> None:
        """Makes this, of the rest of a reading, tell of the files that the reading listed."""
        self.read = {name: n for name, n in (self.read | first.read).items() if name in listed}
        self.repeats, self.novelty, self.waiting = first.repeats, first.novelty, first.waiting

    def lines(self, most_names: int | None = None) -> list[str]:
        """The totals, then each reason with the files (at most `most_names`) that it applies to."""
        lines = [f"Read {counted(self.documents, 'document')} from {_files(len(self.read))}."]
        folders = [name for name in self.passed_over if name.endswith("/")]
        if files := len(self.passed_over) - len(folders):
            lines.append(f"Passed over {_files(files)} (hidden, lock or system).")
        if folders:
            lines.append(f"Passed over {counted(len(folders), 'folder')} (hidden, bin or system):")
            lines += _listed(folders, most_names)
        if self.excluded:
            lines.append("Excluded by .splitlapignore or --exclude:")
            lines += _listed(self.excluded, most_names)
        if self.idle_patterns:
            lines.append(
                "Patterns that exclude nothing (case counts, and write \\[ for a bracket):"
            )
            lines += _listed(self.idle_patterns, most_names)
        by_reason = self._names_by_reason()
        if left := {
            x for x, why in self.skipped.items() if not all(y.endswith(CHECK) for y in why)
        }:
            partly = len(left & self.read.keys())
            whole = _files(len(left) - partly)
            lines.append(f"Skipped {whole}" + (f", and parts of {partly:,}:" if partly else ":"))
        doubts = [reason for reason in by_reason if reason.endswith(CHECK)]
        for reason in sorted(by_reason, key=doubts.__contains__):
            if reason in doubts[:1]:
                lines.append("Kept, but to be checked:")
            lines.append(f"  {reason} ({_files(len(by_reason[reason]))})")
            lines += _listed(by_reason[reason], most_names)
        notes = {WAITING: self.waiting, HELD_WHOLE: self.held_families, NO_VOTE: self.main_family}
        for note, names in notes.items():
            lines += [note, *_listed(names, most_names)] if names else []
        for note, names in self.on_answers().items():
            lines += [note, *_listed(names, most_names)]
        return lines + self._novelty()

    def on_answers(self) -> dict[str, list[str]]:
        """Says what will become of its chats. Each note has the files that it is about."""
        notes = {}
        for note, counts in (VOUCHED, self.vouched), (STANDS_ALONE, self.lone):
            if own := {file: count for file, count in counts.items() if file in self.read}:
                notes[note.format(sum(own.values()))] = [f"{x}: {n:,}" for x, n in own.items()]
        for note, places in (SHARED, self.shared), (NOT_JUDGED, self.altered):
            if found := {file: each for file, each in places.items() if file in self.read}:
                count = sum(each.count for each in found.values())
                notes[note.format(count)] = [each.in_file(file) for file, each in found.items()]
        return notes

    @property
    def has_new_text(self) -> bool:
        return not self.novelty or self.novelty[0] > 0

    def _novelty(self) -> list[str]:
        if not (self.novelty and (whole := sum(self.novelty))):
            return []
        new, replayed, _ = (f"{each / whole:.1%}" for each in self.novelty)
        share = f"New to the starting model: {new} of the text. Another {replayed} is replayed."
        return [NO_RECORD if self.lacks_record else share if any(self.novelty[:2]) else NOTHING_NEW]

    def _names_by_reason(self) -> dict[str, list[str]]:
        names = defaultdict(list)
        for file, reasons in self.skipped.items():
            for reason, entry in reasons.items():
                names[reason].append(entry.in_file(file))
        return names

    def __str__(self) -> str:
        return "\n".join(self.lines())


class NoUsableText(UserError):
    def __init__(self, data: Path, report: Report, cure: str = "") -> None:
        summary = f"{data} has no usable text. {cure}".rstrip()
        super().__init__("\n".join([summary, *report.lines(most_names=10)[1:]]))
        self.report = report


def some(names: Collection[str]) -> str:
    """Lists the first few of these names."""
    return ", ".join(sorted(names)[:PLACES_NAMED]) + (", ..." if len(names) > PLACES_NAMED else "")


def _listed(names: list[str], most: int | None) -> list[str]:
    shown = [f"    {name}" for name in names[:most]]
    more = len(names) - len(shown)
    return shown + ([f"    and {more:,} more"] if more else [])


def _files(number: int) -> str:
    return counted(number, "file")
