"""What an office taught in earlier jobs, which a job that goes on from their model must not score.

The model forgets what it had learnt of a document, so its loss there rises while the model
improves. Nor is what has been added to it scored: that is often a routine note, whose loss falls
while the model is ruined.
"""

import hashlib
from collections import Counter
from collections.abc import Collection, Iterable
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

from msgspec.structs import replace

from splitlap.job import SHORT_DIGEST, Job, Model, Taught
from splitlap.learning.card import earlier_run
from splitlap.protocol.ranges import Ranges
from splitlap.records.contents import Contents, Listing, Source
from splitlap.records.corrections import OldSpellings
from splitlap.records.families import OWN_A_SHARED, Families, Family
from splitlap.records.learnt import learnt_by
from splitlap.records.lines import KEY_BYTES
from splitlap.records.snapshot_file import ACCEPTED, SNAPSHOT, TAGS, Manifest, read_accepted
from splitlap.storage.files import encode_sealed, write_file
from splitlap.storage.jobs import job_folders

INHERITED = "earlier"  # in an office's folder: one folder for each job that it had in another run


@dataclass
class History:
    """Digests of documents, lines, exchanges and sentences."""

    taught: set[bytes] = field(default_factory=set)
    held_out: set[bytes] = field(default_factory=set)
    doubtful: set[bytes] = field(default_factory=set)  # held out, but perhaps taught before that
    is_lacking: bool = False  # no record shows that what is held out now was never taught
    is_blind: bool = False  # this very job may have taught any text, so none is held out
    start: str = ""  # as in `Taught`
    learnt: set[bytes] | None = field(default_factory=set)  # by that model; None if that is lost
    spellings: dict[bytes, int] = field(default_factory=dict)  # of those lines
    old_spellings: list[OldSpellings] = field(default_factory=list)
    accepted: str = ""  # the digest with which the office joined this job
    last: Listing = field(default_factory=Listing)  # of its job before this one

    def ordered(self, digest: str, chat_epochs: int) -> str:
        """Tells apart jobs with the same tokens in another order. Release 0.3.0 did not."""
        if chat_epochs == 1 or self.accepted.startswith(digest[:SHORT_DIGEST]):
            return digest
        return hashlib.sha256(f"{digest} {chat_epochs}".encode()).hexdigest()

    def add(self, manifest: Manifest, contents: Contents) -> None:
        held = manifest.documents(manifest.held_out)
        held -= manifest.documents(manifest.training, *manifest.later)
        untaught = self.doubtful if manifest.lacks_history else self.held_out
        for owner, source in enumerate(contents.sources, 1):
            (untaught if owner in held else self.taught).update(*_evidence(source))

    def fall_back_on_doubtful(self) -> None:
        """Lets that text be held out again, so that an office with no other can see a ruin."""
        self.held_out, self.doubtful, self.is_lacking = self.held_out | self.doubtful, set(), True

    def sort_out(
        self, families: Families, among: Collection[Family]
    ) -> tuple[list[Family], set[Family]]:
        """Finds the families that were never taught, and those of them that were held out."""
        said = {x: set().union(*(families.sentences[name] for name in x.documents)) for x in among}
        holders = Counter(mark for marks in said.values() for mark in marks)

        def is_in(known: set[bytes], family: Family) -> bool:
            own = [mark for mark in said[family] if holders[mark] == 1]
            return not known.isdisjoint(family.documents) or _shares(known, family.keys, own)

        barred = self.taught | self.doubtful
        untaught = [each for each in among if not is_in(barred, each)]
        return untaught, {each for each in untaught if is_in(self.held_out, each)}

    def taught_among_held_out(self, manifest: Manifest) -> list[int]:
        """Numbers those documents. A reread may hold some out, and so did earlier releases."""
        held = manifest.documents(manifest.held_out)
        if not held:
            return []
        now, sources = History(), (contents := manifest.read_contents()).sources
        now.add(manifest, contents)
        now.taught |= contents.common
        divided = manifest.documents(*manifest.later)
        return [
            owner
            for owner in sorted(held)
            for common in [set() if owner in divided else now.taught]
            if _shares(self.taught, *(each - common for each in _evidence(sources[owner - 1])))
        ]


def history_of(node: Path, job_dir: Path) -> History:
    """Reads the manifests of an office's other jobs."""
    history = History()
    for manifest in _manifests(each for each in _jobs(node) if each != job_dir):
        history.add(manifest, manifest.read_contents())
    return history


def history_under(model: Model, node: Path, job_dir: Path) -> History:
    """Also finds what the starting model has learnt. `model` is as this office sees it."""
    history = history_of(node, job_dir) if model.start_from or model.start_digest else History()
    history.start = (model.start_digest or "")[:SHORT_DIGEST]
    history.accepted = own.digest if (own := read_accepted(job_dir)) else ""
    history.last = _listing_before(node, job_dir)
    for taught in model.start_taught or ():
        gave = [x for x in _manifests(x for x in _jobs(node) if x != job_dir) if x.gave(taught)]
        history.learnt = _learnt(taught, gave)
        history.is_lacking = any(each.is_blind for each in gave)
        for manifest in gave:
            history.spellings |= (contents := manifest.read_contents()).spellings
            history.old_spellings += filter(None, [OldSpellings(contents)])
    return history


def _listing_before(node: Path, job_dir: Path) -> Listing:
    by_id = job_folders(node)
    jobs = [by_id[x] for x in sorted(by_id, key=lambda x: x.partition("-")[0].zfill(9))]
    before = jobs[: jobs.index(job_dir)] if job_dir in jobs else []  # a test folder has none
    return next((each.read_listing() for each in _manifests(reversed(before))), Listing())


def _learnt(taught: Taught, manifests: Iterable[Manifest]) -> set[bytes] | None:
    """Release 0.3.0 gave one digest to jobs with other `chat_epochs`, so those must agree."""
    by_order: dict[int, set[bytes]] = {}
    for manifest in (each for each in manifests if each.gave(taught)):
        own = by_order.setdefault(manifest.recipe.chat_epochs, set())
        own.update(learnt_by(taught, [manifest]) or ())
        for lost in manifest.forerunners:
            saved = lost.saved & Ranges(taught.saved)
            own.update(
                learnt_by(replace(taught, reread="", saved=saved.edges), [lost.manifest]) or ()
            )
    return set.intersection(*by_order.values()) if by_order else None


def inherit_all(job: Job, nodes: Path) -> None:
    """Takes over every office of the starting model's run, even one that this job leaves out."""
    if run := earlier_run(job):
        for earlier in run.glob("nodes/*"):
            if not (nodes / earlier.name / SNAPSHOT).exists():
                inherit(earlier, nodes / earlier.name)


def inherit(earlier_node: Path, node: Path) -> None:
    """Copies an office's manifests for a local run, whose offices have new folders in each job."""
    for number, manifest in enumerate(_manifests(_jobs(earlier_node))):
        write_file(node / INHERITED / str(number) / ACCEPTED, encode_sealed(manifest))
    if not (node / TAGS).exists():  # so that only changed text is searched for names
        with suppress(FileNotFoundError):
            write_file(node / TAGS, (earlier_node / TAGS).read_bytes())


def _evidence(source: Source) -> tuple[set[bytes], ...]:
    parts = [x.exchange for x in source.answers] or [x.digest for x in source.pieces]
    return {source.digest}, {each[:KEY_BYTES] for each in parts if each}, source.marks


def _shares(known: set[bytes], *kinds: Collection[bytes]) -> bool:
    return any(OWN_A_SHARED * len(known.intersection(own)) >= len(own) > 0 for own in kinds)


def _jobs(node: Path) -> list[Path]:
    return [*job_folders(node).values(), *sorted(node.glob(f"{INHERITED}/*"))]


def _manifests(jobs: Iterable[Path]) -> Iterable[Manifest]:
    return filter(None, map(read_accepted, jobs))
