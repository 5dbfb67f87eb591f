"""Tests an office's credentials, way out, link, box and files, and names each failure's cure."""

import asyncio
import shutil
import time
from collections import Counter, deque
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from contextlib import closing, suppress
from dataclasses import replace
from multiprocessing import get_context
from pathlib import Path

import psutil

from splitlap import host
from splitlap.client.dialler import Dialler, OfficeOptions
from splitlap.client.news import Announced, Finding, Passage, Read, Verdict, tell, tell_each
from splitlap.client.policy import JobDeclined, objection_to
from splitlap.client.preparation import base_model, office_snapshot, outdated, text_model
from splitlap.client.requests import REACH_CURE, ask_account, open_dialler
from splitlap.client.trial import Trial, try_block
from splitlap.errors import RunError, UserError
from splitlap.job import Job
from splitlap.learning.blocks import ClientBlock
from splitlap.learning.memory import free_bytes
from splitlap.learning.model import describe
from splitlap.learning.threads import SpareCores, use_cores
from splitlap.protocol.leader.directory import OTHER_DATA
from splitlap.protocol.ledger import Account
from splitlap.protocol.messages import Settings
from splitlap.records.dataset import (
    SNAPSHOT,
    Snapshot,
    changes_since_reading,
    choice_in,
    may_split_otherwise,
)
from splitlap.records.documents import NEEDS, Report, read_documents
from splitlap.text import counted
from splitlap.wire.channel import ChannelClosed
from splitlap.wire.codec import Codec, office_codec
from splitlap.wire.probe import measure_mbps

LEAST_MBPS = 0.8  # the servers' deadlines allow for this much
MEMORY_HEADROOM = 1.2
LOG_BYTES = 2**28  # the event log with all its compressed parts
GIB = 2**30
MOST_REPLACED = 30  # of each kind; `preview` lists them all
RESTART_SECONDS = 30.0
WATCH_SECONDS = 0.5  # to see how busy the box is


def examine(options: OfficeOptions) -> Iterator[Finding]:
    """Yields each finding once it is known. It ends early where the rest depends on a failure."""
    try:
        dialler, answers = asyncio.run(_reach(options))
    except UserError as error:
        yield Finding("FAILED", "credentials", str(error))
        return
    except ChannelClosed as closed:
        yield Finding("FAILED", "reach", f"No server answers ({closed.reason}). {REACH_CURE}")
        return
    reached = {address: each for address, each in answers.items() if isinstance(each, Settings)}
    if reached:
        yield Finding("ok", "credentials", f"Accepted as {dialler.name!r}.")
    for address, answer in answers.items():
        if isinstance(answer, Settings):
            yield Finding("ok", "reach", f"{address} answers.")
        else:
            yield Finding("FAILED", "reach", f"{address}: {answer}. {REACH_CURE}")
    if reached:
        address, settings = next(iter(reached.items()))
        tell(Announced(settings))
        yield asyncio.run(_link(dialler, address))
        if not settings.is_included:
            yield Finding("note", "job", "The current job does not include this office.")
            if not (options.model or settings.job.model.name):
                yield from _without_model(options)
                return
        elif objection := objection_to(settings, options.policy, options.folder):
            why = f"As things are, {JobDeclined(settings, objection)}"
            yield Finding("note" if objection == "consent" else "FAILED", "policy", why)
        yield from _box_and_files(options, settings)


def _without_model(options: OfficeOptions) -> Iterator[Finding]:
    """Only the servers have the base model, and they keep it from an office outside the job."""
    assert options.data is not None
    yield Finding(
        "note", "memory", "Not tested without the base model. Check again in a later job."
    )
    yield _disk(options.folder, LOG_BYTES)
    report, how = Report(), (options.columns, options.cores, options.privacy.exclude)
    try:
        deque(read_documents(options.data, report, bool, options.folder, *how), maxlen=0)
    except UserError as error:
        yield _unusable(error)
    else:
        tell(Read(report))
        text = "Read. The steps, the replacements and a sample need the base model."
        yield Finding("note", "files", text, str(report))


def _box_and_files(options: OfficeOptions, settings: Settings) -> Iterator[Finding]:
    job, options = settings.job, replace(options.under(settings), job=settings.id)
    try:
        model = base_model(options, settings)
        shape = describe(model, job)
    except (UserError, RunError) as error:
        yield Finding("FAILED", "base model", str(error))
        return
    yield Finding("ok", "base model", f"{model} is the one that the servers have.")
    yield _memory(options, model, job)
    try:
        words = text_model(options, settings, model)
        files, snapshot_bytes = _files(options, words, job, office_codec(job, shape.width))
    except UserError as error:
        files, snapshot_bytes = _unusable(error), 0
    yield _disk(options.folder, LOG_BYTES + snapshot_bytes)
    yield files


def _unusable(error: UserError) -> Finding:
    summary, _, details = str(error).partition("\n")
    return Finding("FAILED", "files", summary, details)


async def _reach(options: OfficeOptions) -> tuple[Dialler, dict[str, Settings | str]]:
    """Tries again for a while if no server answers, since all restart for a new job."""
    until, was_silent = time.monotonic() + RESTART_SECONDS, False
    while True:
        try:
            answers = await _greet_all(dialler := await open_dialler(options))
            are_up = [isinstance(each, Settings) for each in answers.values()]
            if (all if was_silent else any)(are_up) or time.monotonic() >= until:
                return dialler, answers
        except ChannelClosed:
            if time.monotonic() >= until:
                raise
        was_silent = True
        await asyncio.sleep(1)


async def _greet_all(dialler: Dialler) -> dict[str, Settings | str]:
    async def greet(address: str) -> Settings | str:
        try:
            channel, settings = await dialler.greet(address)
        except ChannelClosed as closed:
            return closed.reason
        channel.close()
        return settings

    answers: dict[str, Settings | str] = {}
    while untried := [address for address in dialler.servers if address not in answers]:
        answers.update(zip(untried, await asyncio.gather(*map(greet, untried)), strict=True))
    return {address: answers[address] for address in dialler.servers}  # today's, not the invite's


async def _link(dialler: Dialler, address: str) -> Finding:
    slow = "Use a faster connection, or ask whoever runs your network what slows it."
    rates, rtt = [], 0.0
    try:
        for upload in (True, False):
            with closing((await dialler.greet(address))[0]) as channel:
                rtt = channel.rtt
                rates.append(await measure_mbps(channel, upload=upload, download=not upload))
    except ChannelClosed as closed:
        return Finding("FAILED", "link", f"The speed test broke off ({closed.reason}). {slow}")
    text = f"{rates[0]:,.1f} Mbit/s up, {rates[1]:,.1f} down, {1000 * rtt:.0f} ms there and back."
    if min(rates) >= LEAST_MBPS:
        return Finding("ok", "link", text)
    capped = (dialler.options.max_mbps or 1e9) < 1.25 * LEAST_MBPS
    cure = "Raise --max-mbps." if capped else slow
    return Finding("FAILED", "link", f"{text} Training needs {LEAST_MBPS} each way. {cure}")


def _memory(options: OfficeOptions, model: Path, job: Job) -> Finding:
    free = free_bytes()
    if used := _running_client_bytes(options.folder):  # a trial beside it could starve it
        text = f"The running client uses {used / GIB:.1f} GiB, and {free / GIB:.1f} more are free."
        return Finding("ok", "memory", text)
    cure = "Close other programs, or use a box or a container with more memory."
    try:
        # Apart, so that we live to say so if the kernel kills it.
        with ProcessPoolExecutor(1, get_context(host.START_METHOD)) as process:
            trial = process.submit(_try_training, model, job, options.cores).result()
    except (BrokenProcessPool, MemoryError):
        return Finding("FAILED", "memory", f"A trial step ran out of memory. {cure}")
    needed = MEMORY_HEADROOM * trial.memory_bytes
    free = free_bytes(psutil.Process().memory_info().rss)
    text = f"Training needs about {needed / GIB:.1f} GiB, and {free / GIB:.1f} are free."
    if needed > free:
        return Finding("FAILED", "memory", f"{text} {cure}")
    return Finding("ok", "memory", f"{text} One step computes for {trial.seconds:.2g} s.")


def _try_training(model: Path, job: Job, cores: int) -> Trial:
    use_cores(1)
    spare = SpareCores(cores)
    block = ClientBlock(model, job)
    time.sleep(WATCH_SECONDS)
    use_cores(spare.count())
    return try_block(block, job)


def _running_client_bytes(folder: Path) -> int:
    with suppress(OSError, ValueError, psutil.Error):
        process = psutil.Process(int((folder / "pid").read_text()))
        written = (folder / "pid").stat().st_mtime  # a later process may have been given that id
        if "client" in process.cmdline() and process.create_time() < written:
            return int(process.memory_info().rss)
    return 0


def _disk(folder: Path, needed: int) -> Finding:
    free = shutil.disk_usage(folder).free
    text = f"{folder} may grow by {needed / GIB:.1f} GiB, and {free / GIB:.1f} are free."
    if needed > free:
        return Finding("FAILED", "disk", f"{text} Make room, or move it and give it with --dir.")
    return Finding("ok", "disk", text)


def _files(options: OfficeOptions, model: Path, job: Job, codec: Codec) -> tuple[Finding, int]:
    """Also returns the size of the snapshot that the client has yet to make."""
    kept = (options.job_folder / SNAPSHOT).exists()
    known = _account(options)  # first, since a running client's snapshot may move on
    # One that was kept would pin the text before its files are put right.
    snapshot = office_snapshot(options, model, job, keep=False)
    is_refused = _joined_with_other_text(snapshot, known)
    if is_refused and known and may_split_otherwise(job, snapshot.digest):  # as `client` does
        snapshot = office_snapshot(options, model, job, keep=False, choice=choice_in(known.digest))
        is_refused = _joined_with_other_text(snapshot, known)
    replaced = [(*each, n) for each, n in snapshot.replaced.most_common()]
    tell(Read(snapshot.report, replaced, snapshot.altered))
    tell_each(Passage(each.marked, each.held_out) for each in snapshot.sequences(model))
    size = 0 if kept else snapshot.size
    own = snapshot.account(job.train.epochs)
    steps = own.size(job.train.epochs)
    up, down = (steps * x / 1e6 for x in (sum(codec.upload_sizes), codec.size(2) + codec.size(4)))
    text = f"{steps:,} steps, which send about {up:,.1f} MB and receive {down:,.1f} MB."
    if changes := outdated(options, snapshot) if kept else "":
        text = f"{changes} It has {text}"
    elif changes := _unseen_by_client(options) if options.reread or not kept else "":
        text = f"{changes} It would then have {text}"
    skipped = Counter(why for reasons in snapshot.report.skipped.values() for why in reasons)
    for why, files in skipped.items():
        if why.startswith(NEEDS):
            text += f" Text in {counted(files, 'file')} {why}."
    details = (
        f"{snapshot.describe()}\n\n{snapshot.describe_replaced(MOST_REPLACED)}"
        f"A sample, as it is trained on:\n{snapshot.sample_text(model)}"
    )
    leaves_out = snapshot.report.needs_a_look or snapshot.manifest.is_blind
    verdict: Verdict = "STALE" if changes else "note" if leaves_out else "ok"
    if is_refused:
        verdict, text = "FAILED", f"`client` would be refused, because {OTHER_DATA}"
    return Finding(verdict, "files", text, details), size


def _unseen_by_client(options: OfficeOptions) -> str:
    """A client that waits to join has read the folder already."""
    assert options.data is not None
    if not _running_client_bytes(options.folder):
        return ""
    changes = changes_since_reading(options.data, options.folder, options.privacy.exclude)
    return changes and (
        f"The folder differs from what the running client has read: {changes}. It will teach the "
        "text as it was. To take the folder as it is now, restart it."
    )


def _account(options: OfficeOptions) -> Account | None:
    with suppress(UserError):  # no server that has the checkpoint answers
        return asyncio.run(ask_account(options))
    return None


def _joined_with_other_text(snapshot: Snapshot, known: Account | None) -> bool:
    own = snapshot.account(1)
    if known is None or (snapshot.manifest.pending and own.precedes(known)):  # it would catch up
        return False
    return not known.leads_to(own.digest, own.per_epoch, own.rereads)
