"""One office's process: it waits for each job, gets ready for it, and starts its sessions."""

import asyncio
import dataclasses
import gc
import logging
import time
from concurrent.futures import Executor
from contextlib import closing, suppress
from functools import partial
from pathlib import Path

from splitlap.client.arrival import arrive, telling_progress
from splitlap.client.dialler import (
    FROM_SERVER,
    Dialler,
    OfficeOptions,
    Refusal,
    TurnedAway,
)
from splitlap.client.introduction import introduce
from splitlap.client.parts import LaterParts
from splitlap.client.patience import WILL_RETRY, is_passing, pauses
from splitlap.client.policy import JobDeclined, objection_to
from splitlap.client.preparation import (
    OutOfHours,
    end_early_reading,
    prepare,
    reading_at_once,
)
from splitlap.client.release import note_trial, showing_life
from splitlap.client.requests import CALL_SECONDS, LEFT_FILE, report
from splitlap.client.session import (
    IDLE_NEWS_SECONDS,
    TAUGHT_FILE,
    FilesExcluded,
    Office,
    lasting,
)
from splitlap.client.state import Kind
from splitlap.errors import RunError, UserError
from splitlap.job import job_number
from splitlap.job.selection import NOT_INCLUDED
from splitlap.learning.threads import executor
from splitlap.protocol import messages as m
from splitlap.protocol.ledger import Account
from splitlap.protocol.status import LAST_ENDINGS, Ending
from splitlap.protocol.terms import Objection
from splitlap.records.dataset import SNAPSHOT, may_split_otherwise, read_accepted
from splitlap.storage.events import LOG_NAME, EventLog, read_events
from splitlap.storage.folder import occupy
from splitlap.text import counted, printable
from splitlap.wire.channel import Channel, ChannelClosed
from splitlap.wire.codec import CodecError

WAIT_SECONDS = 15.0  # while the job is stopped, or has ended
HOURS_POLL_SECONDS = 2.0
RETRY_SECONDS = 600.0
NEW_JOB_SECONDS = 60.0
DECLINING_CALLS = 5  # before an office exits though no server has recorded why
BAD_PAYLOAD_SECONDS = 5.0
OTHER_TEXT = (
    "This office joined with another snapshot. Withdrawing the rest of that, and adding all of the "
    "folder but what is known to have been learnt."
)
TOOK_NO_PART = (
    "The job ended before this box had taught it anything. Unless this office trained from another "
    "box, its text is not in the model. To add it, ask the operator for `splitlap resume`."
)
LEFT_OUT = "Job {} does not include this office. Waiting for one that does."
BAD_PAYLOAD = (
    "%s sent something unusable (%s). Going back to what is saved. "
    "If this happens again, tell the operator."
)

_log = logging.getLogger(__name__)


async def run_client(options: OfficeOptions) -> Ending:
    """Trains until the job is over, or with `stay` for ever."""
    assert options.data is not None
    with occupy(options.folder), showing_life(options.folder), reading_at_once(options) as options:
        options = dataclasses.replace(options, parts=(parts := LaterParts()))
        dialler, compute = await Dialler.open(options), executor("compute", options.cores)
        just_ended = None  # a server may take a moment to hear of it
        waits = pauses()
        while True:
            channel, settings = await _connect(dialler)
            await _fetch_finished(dialler, settings)
            if options.stay and (settings.ending in LAST_ENDINGS or settings.id == just_ended):
                just_ended = None
                _end_unless_rereading(dialler.options)
                dialler.be("ended")
                await _stand_by(dialler, channel, "The job has ended. Waiting for the next.")
                continue
            dialler.turn_to(settings.id)
            _log.info("Joining job %d.", job_number(settings.id))
            dialler.put_back(channel, settings)
            began = time.monotonic()
            try:
                with (
                    closing(EventLog(dialler.options.job_folder / LOG_NAME)) as log,
                    closing(parts),
                ):
                    ending = await _train(dialler, compute, log)
                if ending in LAST_ENDINGS and not _has_taught(dialler.options.job_folder):
                    own = read_accepted(dialler.options.job_folder)
                    if not own or own.training.sequences or own.later:  # or nothing was new
                        _log.warning(TOOK_NO_PART)
                if not options.stay:
                    return ending
                just_ended = settings.id if ending in LAST_ENDINGS else None
            except Exception as error:
                dialler.hang_up()
                dialler.be("cannot", str(error))
                await report(dialler, error)
                is_own = not isinstance(error, Refusal | JobDeclined)
                if is_own and await asyncio.to_thread(is_passing, error, options.reached):
                    _log.warning(WILL_RETRY, error)
                    waits = pauses() if time.monotonic() - began > RETRY_SECONDS else waits
                    await asyncio.sleep(next(waits))
                    continue
                note_trial(options.folder, "failed")
                is_explained = isinstance(error, UserError | RunError)
                if not (options.stay and is_explained) or isinstance(error, TurnedAway):
                    raise
                await _sit_out_job(dialler, error)
            _end_unless_rereading(dialler.options)
            gc.collect()  # the model's memory, which the box may not need for months


def _has_taught(job_folder: Path) -> bool:
    """The log alone would not tell, since anybody may have emptied it."""
    events = read_events(job_folder)
    return (job_folder / TAUGHT_FILE).exists() or any(x["event"] == "apply" for x in events)


def _end_unless_rereading(options: OfficeOptions) -> None:
    if not options.reread:
        end_early_reading(options)


async def _connect(dialler: Dialler, to_train: bool = True) -> tuple[Channel, m.Settings]:
    """Connects, and `to_train` only for a job that includes the office and meets its policy.

    Outside its hours it calls only to say so, or it would look broken.
    """
    hours, calls = dialler.options.hours, 0
    while True:
        channel, settings = await dialler.connect()
        is_news = settings.ending or settings.id != dialler.joined or not settings.is_included
        if is_news and not settings.is_current:
            why = f"{dialler.address} cannot tell which job is current. Trying another server."
            dialler.commentary.say(why)
            channel.close()
            dialler.avoid()
            continue
        dialler.first_job = dialler.first_job or settings.id
        if settings.id != dialler.first_job:  # a later job takes the folder as it then is
            end_early_reading(dialler.options)
        if to_train and not settings.is_included:
            if not dialler.options.stay:
                raise Refusal(NOT_INCLUDED)
            dialler.be("left out")
            _end_unless_rereading(dialler.options)
            await _fetch_finished(dialler, settings)
            await _stand_by(dialler, channel, LEFT_OUT.format(job_number(settings.id)))
            if not hours.are_now():
                await _wait_for_hours(dialler)
            continue
        if to_train and (objection := _objection(dialler.options, settings)):
            declined, calls = JobDeclined(settings, objection), calls + 1
            asks: Kind = "consent" if objection == "consent" else "declined"
            dialler.be(_of_ending(settings) or asks, objection)
            is_recorded = await _decline(channel, objection)
            if not dialler.options.stay and (is_recorded or calls == DECLINING_CALLS):
                raise declined
            dialler.commentary.say(f"For now, {declined}", gap=IDLE_NEWS_SECONDS)
            if is_recorded:
                dialler.worked()
                await _fetch_finished(dialler, settings)
                await _wait_for_consent(dialler.options, settings)
            continue
        if to_train:
            arrive(channel, hours)
        if hours.are_now():
            return channel, settings
        await channel.finish()
        dialler.be(_of_ending(settings) or "resting")
        await _wait_for_hours(dialler)


def _of_ending(settings: m.Settings) -> Kind | None:
    match settings.ending:
        case "complete" | "incomplete" | "limit":
            return "ended"
        case other:
            return other


async def _fetch_finished(dialler: Dialler, settings: m.Settings) -> None:
    if (fetcher := dialler.options.fetcher) and dialler.options.hours.are_now():
        await fetcher.catch_up(settings, partial(dialler.greet, dialler.address))


def _objection(options: OfficeOptions, settings: m.Settings) -> Objection | None:
    return objection_to(settings, options.policy, options.folder)


async def _decline(channel: Channel, objection: Objection) -> bool:
    """Tells the server, and returns whether it has recorded that."""
    with closing(channel), suppress(ChannelClosed, TimeoutError):
        channel.send(m.Trouble("other", objection))
        async with asyncio.timeout(CALL_SECONDS):
            return isinstance(await channel.receive(FROM_SERVER), m.Refused)
    return False


async def _wait_for_consent(options: OfficeOptions, settings: m.Settings) -> None:
    """Waits for `accept`, or until it is time to ask whether the job has changed."""
    _end_unless_rereading(options)  # a later job takes the folder as it then is
    until = time.monotonic() + WAIT_SECONDS
    while time.monotonic() < until and _objection(options, settings):
        await asyncio.sleep(min(1, WAIT_SECONDS))


async def _stand_by(dialler: Dialler, channel: Channel, why: str) -> None:
    """A server that moves to another job hangs up, which ends the wait early."""
    dialler.served()
    dialler.commentary.say(why, gap=IDLE_NEWS_SECONDS)
    with closing(channel), suppress(ChannelClosed):
        try:
            async with asyncio.timeout(WAIT_SECONDS):
                await channel.receive(FROM_SERVER)
        except TimeoutError:
            dialler.worked()


async def _sit_out_job(dialler: Dialler, error: Exception) -> None:
    """What keeps an office out of one job need not keep it out of the next."""
    _log.warning("%s", error)
    until = time.monotonic() + RETRY_SECONDS
    while time.monotonic() < until:
        channel, settings = await _connect(dialler, to_train=False)
        if settings.id != dialler.options.job:
            dialler.be("connecting")
            dialler.put_back(channel, settings)
            return
        dialler.be("cannot", str(error))
        await _stand_by(dialler, channel, "This office cannot train now. It will try again.")


async def _train(dialler: Dialler, compute: Executor, log: EventLog) -> Ending:
    """Through any number of connections. "stopped" means that another job has taken its place."""
    sessions = _Sessions(dialler, compute, log)
    while True:
        channel, settings = await _connect(dialler)
        if settings.id != dialler.options.job:
            channel.close()
            return "stopped"
        ending = await sessions.train_over(channel, settings)
        if ending in LAST_ENDINGS:
            return ending
        if ending is not None:
            channel, settings = await _connect(dialler)
            if settings.ending and settings.id == dialler.options.job:
                why = f"The job has {ending}. Waiting for the operator to resume it."
                dialler.be(_of_ending(settings) or "stopped")
                await _stand_by(dialler, channel, why)
            else:
                dialler.put_back(channel, settings)


class _Sessions:
    """What lasts from one connection of a job to the next."""

    def __init__(self, dialler: Dialler, compute: Executor, log: EventLog) -> None:
        self._dialler, self._compute, self._log = dialler, compute, log
        self._office: Office | None = None
        self._snapshot = dialler.options.job_folder / SNAPSHOT
        self._on_trial = not self._snapshot.exists()  # until a server has welcomed its text
        self._incarnation = 0  # the process's, or an older copy would pass for a new one

    async def train_over(self, channel: Channel, settings: m.Settings) -> Ending | None:
        try:
            if not settings.resolved:
                self._office = None
                self._dialler.be("preparing")
                resolved = await introduce(self._dialler, channel, settings, self._compute)
                if resolved is None or _objection(self._dialler.options, resolved):
                    channel.close()
                    return None
                settings = resolved
            await self._get_ready(channel, settings)
        except OutOfHours:
            self._office = None
            channel.close("the office's working hours are over")
            return None
        if not settings.ending and self._dialler.leaves_if_untrusted(channel):
            return None
        if settings.ending or self._dialler.state.kind not in ("teaching", "taught"):
            self._dialler.be(_of_ending(settings) or "waiting")
        ending = await self._session(channel)
        await self._recover(settings)
        return ending

    async def _get_ready(self, channel: Channel, settings: m.Settings) -> None:
        if not self._office or self._office.is_astray or self._office.settings != lasting(settings):
            self._office = None  # its memory is needed for the new one
            gc.collect()  # an error that ended its session refers to it
            with telling_progress(channel, self._dialler.options.hours):
                self._office = await _set_up(self._dialler, settings, self._compute, self._log)
            if self._office.learner.snapshot.is_fresh:  # after a damaged one
                self._on_trial = True
        self._office.take_new_parts()
        await self._office.catch_up()

    async def _session(self, channel: Channel) -> Ending | None:
        office = self._office
        assert office is not None
        office.core.incarnation = self._incarnation
        try:
            return await office.session(channel)
        except UserError:
            if self._on_trial and not office.core.generation:  # or it would hide the right --data
                await asyncio.to_thread(office.parts.stop)
                self._snapshot.unlink(missing_ok=True)
            raise
        except FilesExcluded:
            self._office = None  # setting up again withdraws them
        except CodecError as error:
            _log.warning(BAD_PAYLOAD, printable(self._dialler.address), error)
            self._office = None  # half of that message may have been acted on
            self._dialler.avoid()
            await asyncio.sleep(BAD_PAYLOAD_SECONDS)
        finally:
            self._incarnation = office.core.incarnation
            if office.core.generation:  # a later `Office` starts at 0
                self._on_trial = False
        return None

    async def _recover(self, settings: m.Settings) -> None:
        """Deals with whatever ended the session, before the office dials again."""
        dialler, reread = self._dialler, self._dialler.options.reread
        if self._office and (other := self._office.other_text):
            if reread:
                _log.warning(OTHER_TEXT if reread == "changes" else "Adding the whole folder.")
            self._office = None
            with suppress(OutOfHours):  # the servers will say so again
                self._office = await _set_up(dialler, settings, self._compute, self._log, other)
        if self._office:
            await self._office.sit_out_pause()
            await self._office.wait_if_behind()


async def _wait_for_hours(dialler: Dialler) -> None:
    """Returns early for a new job that a person must agree to, who is in by day."""
    options, asked_at = dialler.options, time.monotonic()
    hours, left = options.hours, options.folder / LEFT_FILE
    left.unlink(missing_ok=True)  # a server has just let the office in
    start = time.strftime("%H:%M on %A", time.localtime(hours.next_start(time.time())))
    _log.info("Outside the hours given with --hours. Waiting until %s.", start)
    while not hours.are_now():  # the clock may be set, or the box may sleep
        if left.exists():
            raise TurnedAway("this office has left the job.")
        await asyncio.sleep(HOURS_POLL_SECONDS)
        if options.policy.require_consent and time.monotonic() > asked_at + NEW_JOB_SECONDS:
            asked_at = time.monotonic()
            if await _has_job_changed(dialler):
                return


async def _has_job_changed(dialler: Dialler) -> bool:
    for address in dict.fromkeys([dialler.address, *dialler.servers]):
        with suppress(ChannelClosed):
            channel, settings = await dialler.greet(address)
            channel.close()
            if settings.is_current:
                return (settings.id, settings.ending) != dialler.heard
    return False


async def _set_up(
    dialler: Dialler,
    settings: m.Settings,
    compute: Executor,
    log: EventLog,
    other: Account | None = None,
) -> Office:
    options = dialler.options
    dialler.be("preparing")
    if (options.job_folder / SNAPSHOT).exists() and not options.reread:
        _log.info("Loading the base model, and your text as it was when it was last read.")
    else:
        _log.info("Getting the base model and reading your files. This can take some minutes.")
    learner = await asyncio.wrap_future(compute.submit(prepare, options, settings, other))
    log.write("reached", 0, point="layers")
    is_blind = learner.snapshot.manifest.is_blind
    _log.log(logging.WARNING if is_blind else logging.INFO, "%s", learner.snapshot.describe())
    if copies := await asyncio.to_thread(learner.test.copies_in, learner.snapshot):
        _log.warning("%s", copies)
    office = Office(dialler, settings, learner, compute, log)
    may_differ = may_split_otherwise(settings.job, learner.snapshot.digest)
    office.wants_account = may_differ and other is None
    if (rereads := office.core.account.rereads).was_reread:
        added, withdrawn = rereads.added * settings.job.train.epochs, len(rereads.withdrawn)
        steps = counted(added, "step")
        _log.info("Rereading has added %s, and left %d with no text.", steps, withdrawn)
    await office.look_at_folder()
    return office
