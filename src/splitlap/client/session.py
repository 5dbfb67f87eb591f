"""An office's sessions in one job: the event loop moves bytes while one thread computes."""

import asyncio
import dataclasses
import logging
import time
from collections.abc import Callable, Collection
from concurrent.futures import Executor
from contextlib import suppress
from functools import partial
from typing import Any

from msgspec.structs import replace

from splitlap.client.commentary import tell_final_answers, tell_score
from splitlap.client.dialler import (
    FROM_SERVER,
    NO_WITNESS,
    SILENCE_SECONDS,
    Dialler,
    Refusal,
    TurnedAway,
)
from splitlap.client.learner import Learner
from splitlap.client.news import Progress, Reread, tell
from splitlap.client.pacing import pace
from splitlap.client.parts import LaterParts
from splitlap.client.policy import note_account, note_joined, objection_to, spare_passes
from splitlap.client.preparation import (
    end_early_reading,
    outdated,
)
from splitlap.client.release import note_trial
from splitlap.client.requests import LEDGER_BYTES
from splitlap.client.scoring import with_chats
from splitlap.client.tracing import STAGES, Tracer
from splitlap.client.trouble import blaming
from splitlap.errors import UserError
from splitlap.learning.threads import SpareCores, use_cores
from splitlap.protocol import client as c
from splitlap.protocol import messages as m
from splitlap.protocol.effects import Effect, Log, Send
from splitlap.protocol.leader.directory import SUPERSEDED
from splitlap.protocol.ledger import ROUND_EPOCHS, Account, place
from splitlap.protocol.ranges import Ranges
from splitlap.protocol.rounds import Offer
from splitlap.protocol.status import ClientLoad, Ending
from splitlap.records.dataset import ExclusionWatch, Snapshot, read_accepted
from splitlap.storage.events import EventLog
from splitlap.storage.lookout import Lookout
from splitlap.text import printable
from splitlap.wire.channel import Channel, ChannelClosed

TAUGHT_FILE = "taught"  # in a job's folder, once this box has taught that job
LOAD_SECONDS = 2.0
IDLE_NEWS_SECONDS = 24 * 3600.0
STUCK_SECONDS = 60.0
RECONNECT_NEWS_SECONDS = 10.0
FIRST_PAUSE_SECONDS, LONGEST_PAUSE_SECONDS = 10.0, 900.0
FOLDER_SECONDS = 3600.0  # between looks at whether the files have changed
SERVERS_NOT_READY = "Waiting for the servers, which are loading the model or regrouping."
STUCK_PREPARING = (
    "This box is stuck in preparing its text, and counts as absent until that goes on. Check its "
    "memory, its disk and the data folder's share, and restart it."
)
NO_FEEDBACK = (
    "The servers cannot learn from feedback, since their upgrade is not finished or their "
    "`server.memory_mib` is too small. Good answers are taught as plain ones, and bad ones "
    "not at all."
)
OVERTAKEN = (
    "another copy of this office went on training after this one replaced its lost snapshot, so "
    "some text would be learnt twice. Stop that copy, and give --reread."
)

_log = logging.getLogger(__name__)


class FilesExcluded(Exception):
    """The snapshot holds text of a file that has since been excluded."""


def lasting(settings: m.Settings) -> m.Settings:
    """Without what may change while the office goes on as it is."""
    return replace(settings, servers=[], ending=None, is_current=True)


class Office:
    _evaluation: m.Evaluate  # the last that the compute thread began
    _mark: tuple[int, ...] = ()  # of the last generation that it trained in
    is_astray = False  # the servers know nothing of that one, so its blocks' ids may name others
    wants_account = False  # of other text: its digest may tell what a lost snapshot held out

    def __init__(
        self,
        dialler: Dialler,
        settings: m.Settings,
        learner: Learner,
        compute: Executor,
        log: EventLog,
    ) -> None:
        self.dialler, self.learner, self.compute, self.log = dialler, learner, compute, log
        self.settings = lasting(settings)
        snapshot, train = learner.snapshot, settings.job.train
        text = snapshot.account(train.epochs)
        self.core = c.Client(dialler.name, train, text, snapshot.held_out, settings.model)
        self.parts = dialler.options.parts or LaterParts()
        self._may_be_behind = True  # in making again the parts that the servers know
        self._is_behind = self._has_new_parts = False
        self.other_text: Account | None = None  # the servers' account, if it is not of this text
        values = train.micro_batch * train.longest * learner.block.width
        # An Output of feedback has three tensors.
        self._largest_message = LEDGER_BYTES + 4 * max(3 * values, learner.size)
        self._loop = asyncio.get_running_loop()
        self._tracer = Tracer()
        data, test_data = dialler.options.data, dialler.options.privacy.test_data
        assert data is not None
        self._data = data
        self._watched: tuple[Snapshot, ExclusionWatch] | None = None
        self._exclusions, self._changes = Lookout(data, self._is_settling), Lookout(data)
        self._test_exclusions = Lookout(test_data) if test_data else None
        self._documents: dict[int, set[int]] = {}  # of each trip in flight
        self._scored: set[int] = set()  # and of the last scoring
        self._is_recorded = True  # the terms and the snapshot that were last accepted
        self._failure: BaseException | None = None
        self._results = self._output_bytes = 0
        self._job_progress: float | None = None
        self._measured = (0, 0.0, time.monotonic())
        self._looked_at = time.monotonic()
        self._paused_for: str | None = None
        self._pause_seconds = FIRST_PAUSE_SECONDS

    async def look_at_folder(self) -> None:
        self._looked_at = time.monotonic()
        look = partial(outdated, self.dialler.options, self.learner.snapshot)
        try:
            news = await asyncio.to_thread(self._changes.ask, look)
        except (UserError, OSError):  # it is only news, and the next look may work
            return
        if news:
            self.dialler.commentary.say(news, gap=IDLE_NEWS_SECONDS)

    def _has_excluded_file(self, documents: Collection[int] = ()) -> bool:
        snapshot, patterns = self.learner.snapshot, self.dialler.options.privacy.exclude
        if not self._watched or self._watched[0] is not snapshot:
            self._watched = snapshot, ExclusionWatch(snapshot.manifest, self._data, patterns)
        return self._watched[1].finds_any(documents)

    async def _begin_watch(self) -> None:
        """Takes the first look at the folder, which is long, while the office holds no credit."""
        if not self._watched or self._watched[0] is not self.learner.snapshot:
            look = partial(self._exclusions.ask, self._has_excluded_file)
            with suppress(UserError, OSError):  # the look before the first tensor tells of it
                await asyncio.wrap_future(self.compute.submit(look))

    def _is_settling(self) -> bool:
        return bool(self._watched and self._watched[1].is_settling)

    def take_new_parts(self) -> None:
        """Moves to the newest snapshot, between two sessions. Raises what broke off its making."""
        snapshot = self.parts.newest(self.learner.snapshot)
        if snapshot is not self.learner.snapshot:
            self.learner.snapshot, self._has_new_parts = snapshot, True
            self.core.take_up(snapshot.account(self.core.train.epochs), snapshot.held_out)
            if not snapshot.manifest.pending:
                _log.info("All of your text is prepared.\n%s", snapshot.describe())

    async def wait_if_behind(self) -> None:
        while self._is_behind and not self.parts.has_news(self.learner.snapshot):
            self.dialler.commentary.say("Making again the text that this office had prepared.")
            await asyncio.sleep(LOAD_SECONDS)
        self._is_behind = False
        while self.parts.is_stuck(self._measured[2]):
            self.dialler.commentary.say(STUCK_PREPARING, gap=FOLDER_SECONDS)
            self.dialler.be("cannot", STUCK_PREPARING)
            await asyncio.sleep(LOAD_SECONDS)

    async def sit_out_pause(self) -> None:
        reason, self._paused_for = self._paused_for, None
        if reason is not None:
            _log.warning(
                "The servers have paused this office, because %s. Trying again in %.0f s. If this "
                "repeats, restart it, test the box's memory, and fetch the base model afresh.",
                printable(reason),
                self._pause_seconds,
            )
            self.dialler.be("set aside", reason)
            await asyncio.sleep(self._pause_seconds)
            self._pause_seconds = min(2 * self._pause_seconds, LONGEST_PAUSE_SECONDS)

    async def catch_up(self) -> None:
        """A box that hangs would otherwise take credit again, and hold up the others each time."""
        idle = asyncio.wrap_future(self.compute.submit(lambda: None))
        while not (await asyncio.wait([idle], timeout=STUCK_SECONDS))[0]:
            self.dialler.commentary.say(
                "This box is stuck in a step. Training goes on without it until the step ends. "
                "If this lasts, check its memory and disk, and restart it."
            )
        await self._begin_watch()

    async def session(self, channel: Channel) -> Ending | None:
        """Runs one session. Returns the job's ending, if that is what the server had to say."""
        self._is_regrouping = False
        channel.limit = self._largest_message
        self._may_be_behind &= bool(self.learner.snapshot.manifest.pending)
        self.core.offer = self._offer()
        channel.send(
            replace(
                self.core.hello(),
                home=self.dialler.home,
                may_reread=bool(
                    self.dialler.options.reread or self.wants_account or self._may_be_behind
                ),
                known_answer=self.learner.block.known_answer,
                stops=self.learner.snapshot.manifest.stops,
                held_out_digest=self.learner.snapshot.held_out_digest,
                compute_seconds=self.learner.trip_seconds,
                lacks_history=self.learner.snapshot.manifest.lacks_history,
                too_long=self.learner.snapshot.report.too_long,
                leaves_in_seconds=self.dialler.options.hours.seconds_left(time.time()),
                texts=with_chats(self.learner.texts, self.learner.snapshot),
                longest=self.learner.snapshot.longest,
                exits=not self.dialler.options.stay,
                has_feedback=self.learner.snapshot.has_feedback or self.learner.test.has_feedback,
                has_start=self.learner.start is not None,
                chats=self.learner.snapshot.manifest.first_chats,
            )
        )
        chores = [
            asyncio.create_task(self._keep_reporting(channel)),
            asyncio.create_task(self.dialler.keep_renewed()),
            asyncio.create_task(self.dialler.replace_if_dead(channel)),
        ]
        for chore in chores:
            chore.add_done_callback(partial(self._end_if_failed, channel))
        try:
            return await self._listen(channel)
        except ChannelClosed as closed:
            if m.NOT_READY in closed.reason:
                self.dialler.commentary.say(SERVERS_NOT_READY)
                self.dialler.be("waiting")
                return None
            is_meant = self._failure or self.parts.has_news(self.learner.snapshot)
            if not is_meant and self.dialler.options.hours.are_now():
                self._say(f"Lost {self.dialler.address} ({closed.reason}). Connecting again.")
            if time.monotonic() - channel.last_progress > SILENCE_SECONDS:
                self.dialler.avoid()  # a paused server would take as long again to fail
            return None
        finally:
            for chore in chores:
                chore.cancel()
            if not self._is_regrouping or self._failure:
                channel.close("the office has gone")
            self._carry_out(self.core.disconnected(), channel)
            if self._failure is not None:
                raise self._failure
            if self._is_regrouping:
                self.dialler.keep(channel)

    @property
    def _may_have_repeated(self) -> bool:
        manifest = self.learner.snapshot.manifest
        return manifest.is_blind or bool(manifest.forerunners)

    def _offer(self) -> Offer:
        options, manifest = self.dialler.options, self.learner.snapshot.manifest
        passes = self.learner.lessons.passes
        passes.spare = spare_passes(self.settings, options.policy, options.folder)
        passes.are_bounded = bool(options.policy.max_epochs or options.policy.require_consent)
        passes.last_round = self.settings.job.train.most_rounds
        if self._may_have_repeated and options.policy.max_epochs:  # so it cannot count its passes
            passes.spare = 0
        return Offer(manifest.chats, passes.most_rounds, passes.are_bounded)

    def _note_round(self, numbers: Ranges) -> None:
        round_ = place(self.core.account.per_epoch, numbers.edges[0])[0] - ROUND_EPOCHS
        self.dialler.commentary.say(
            f"This office teaches its vouched chats again, so that they are learnt and stay so: "
            f"round {round_} of at most {self.settings.job.train.most_rounds}."
        )

    def _end_if_failed(self, channel: Channel, chore: asyncio.Task[None]) -> None:
        """Without its chores, a session would outlast the office's hours and its certificate."""
        if not chore.cancelled() and (error := chore.exception()):
            self._failure = self._failure or error
            channel.close("the office has failed")

    async def _listen(self, channel: Channel) -> Ending | None:
        while True:
            message = await channel.receive(FROM_SERVER)
            leads_to_work = isinstance(message, m.Welcome | m.Credit | m.Collect | m.Evaluate)
            if leads_to_work and not self.dialler.trusts(channel):
                channel.close(NO_WITNESS)
                raise ChannelClosed(NO_WITNESS)
            match message:
                case m.Output(seq, payload):
                    self._output_bytes = len(payload)
                    self._tracer.note(seq, "got2", time.time())
                case m.Result(seq):
                    self._tracer.note(seq, "got4", time.time())
                    self._results += 1
                    self.dialler.worked()
                case m.Credit(progress=progress):
                    self._job_progress = progress
                case m.Saved(account=account):
                    self._note_saved(account)
                case m.Evaluate() | m.HeldOutOutput():
                    self.compute.submit(self._compute, [message], channel, self.core.session)
                    continue
                case m.Welcome():
                    if not self._take_welcome(message, channel):
                        return None
                case m.Regroup():
                    self._is_regrouping = True
                    return None
                case m.Redirect(address):
                    self.dialler.redirect(address)
                    return None
                case m.Declined(seq, reason, retired=True):
                    _log.warning(
                        "Micro-batch %d of epoch %d is left out of the job, because %s.",
                        *reversed(place(self.core.account.per_epoch, seq)),
                        printable(reason),
                    )
                case m.Paused(reason):
                    self._paused_for = reason
                    return None
                case m.OtherText(account):
                    self._take_other_text(account)
                    return None
                case m.Refused(reason):
                    # A copy that stayed, and tried again, would push the other out in its turn.
                    raise (TurnedAway if reason == SUPERSEDED else Refusal)(printable(reason))
                case m.Ended(ending, answers):
                    tell_final_answers(answers)
                    self._record()
                    return ending
            self._carry_out(self.core.receive(message), channel)

    def _take_welcome(self, welcome: m.Welcome, channel: Channel) -> bool:
        """Tells whether the office may train, or must first be set up again."""
        snapshot = self.learner.snapshot
        if snapshot.manifest.is_overtaken(welcome.account):
            if not self.dialler.options.reread:
                raise UserError(OVERTAKEN)
            self.other_text = welcome.account
            return False
        if welcome.generation < self.core.generation:
            raise ChannelClosed("it is behind the other servers")
        if self._mark and self._mark[0] not in welcome.marks:
            self.is_astray = True
            return False
        self._mark = welcome.marks[-1:]
        if not self._terms_allow(welcome.account):
            return False
        if self._has_new_parts or not self.core.generation:
            self._note_accepted(welcome.generation)
        self.dialler.served()
        snapshot.note_ledger(self.dialler.options.job_folder, welcome.account)
        self._say(f"Training with {self.dialler.address}.")
        self._tell_progress(welcome.account)
        self.compute.submit(self._compute, [welcome], channel, self.core.session)
        if snapshot.has_feedback and not welcome.takes_feedback:
            self.dialler.commentary.say(NO_FEEDBACK, gap=FOLDER_SECONDS)
        if welcome.round:
            self._note_round(welcome.round)
        return True

    def _terms_allow(self, account: Account) -> bool:
        """Checks them again, since the ledger may show passes of which it has lost the record."""
        options, passes = self.dialler.options, self.learner.lessons.passes
        note_account(self.settings, options.folder, account, passes, self._may_have_repeated)
        return not objection_to(self.settings, options.policy, options.folder)

    def _note_saved(self, account: Account) -> None:
        self._loop.run_in_executor(None, self.log.sync)  # for the audit
        self._record()
        if self._results:
            note_trial(self.dialler.options.folder, "trained")
        self.dialler.worked()
        total, was_reread = account.total(self.core.train.epochs), account.rereads.was_reread
        self.dialler.commentary.progress(len(account.saved), total, self._job_progress, was_reread)
        self._tell_progress(account)

    def _tell_progress(self, account: Account) -> None:
        saved, total = len(account.saved), account.total(self.core.train.epochs)
        tell(Progress(saved, total, self._job_progress))
        self.dialler.be("taught" if saved >= total else "teaching")

    def _take_other_text(self, account: Account) -> None:
        self._may_be_behind &= self.learner.snapshot.account(1).precedes(account)
        self._is_behind = self._may_be_behind
        if not self._is_behind and (self.dialler.options.reread or self.wants_account):
            self.other_text = account

    def _note_accepted(self, generation: int) -> None:
        """The office asked for one reread. It is not done again when the job is resumed."""
        options, self._has_new_parts = self.dialler.options, False
        self.log.write("joined", generation)
        self._is_recorded = False
        self._record()
        end_early_reading(options)
        if options.reread:
            tell(Reread())
        self.dialler.options = dataclasses.replace(options, reread="")

    def _record(self) -> None:
        """Writes what the servers have accepted, until the disk has had room for it."""
        options, snapshot = self.dialler.options, self.learner.snapshot
        if self._results:
            with suppress(OSError):
                (options.job_folder / TAUGHT_FILE).touch(0o600)
        if self._is_recorded or self._has_new_parts:
            return
        if note_joined(self.settings, options.folder):
            snapshot.note_accepted(options.job_folder)
            own = snapshot.manifest
            self._is_recorded = not own.contents or read_accepted(options.job_folder) == own

    def _say(self, text: str) -> None:
        self.dialler.commentary.say(text, gap=RECONNECT_NEWS_SECONDS)

    def _carry_out(self, effects: list[Effect], channel: Channel) -> None:
        work = []
        for effect in effects:
            match effect:
                case Log(event, fields):
                    self.log.write(event, self.core.generation, **fields)
                case Send(message):
                    channel.send(message)
                case _:
                    work.append(effect)
                    if isinstance(effect, c.Forward):
                        note_trial(self.dialler.options.folder, "trying")
        self.log.flush()
        if work:
            self.compute.submit(self._compute, work, channel, self.core.session)

    def _compute(self, work: list[Any], channel: Channel, session: int) -> None:
        """Runs on the compute thread. What it makes for a session that has ended goes nowhere."""

        def send(message: m.Message, on_flushed: Callable[[], None] | None) -> None:
            if session == self.core.session:
                channel.send(message, on_flushed)

        try:
            for each in work:
                if self._failure is None:
                    if self.learner.snapshot.manifest.pending:
                        pace(self.dialler.options.cores).rest()
                    began = time.time()
                    message = self.learner.carry_out(each)
                    if isinstance(each, c.Backward | c.Forget):
                        self._documents.pop(each.seq, None)
                    if isinstance(each, m.Evaluate):
                        self._evaluation = each
                    if isinstance(message, m.Score):
                        tell_score(self._evaluation, message)
                    on_flushed = self._trace(each, (began, time.time()))
                    if message is not None:
                        self._require_none_excluded(message)
                        self._loop.call_soon_threadsafe(send, message, on_flushed)
        except Exception as error:
            self._failure = error
            why = "is withdrawing text" if isinstance(error, FilesExcluded) else "has failed"
            self._loop.call_soon_threadsafe(channel.close, f"the office {why}")

    @blaming("files")
    def _require_none_excluded(self, message: m.Message) -> None:
        documents = {*(drawn := self.learner.snapshot.drawn)}
        drawn.clear()
        if isinstance(message, m.Activation):
            self._documents[message.seq] = documents
        elif isinstance(message, m.Gradient):
            documents = self._documents.get(message.seq, documents)
        is_scored = isinstance(message, m.HeldOutActivation)
        if isinstance(message, m.HeldOutActivation):
            is_new = documents and not message.index
            self._scored = documents if is_new else self._scored | documents
            documents = documents or self._scored  # a scoring may ask a batch again
        of_tests = partial(self.learner.test.has_excluded_file, is_scored)
        if self._exclusions.ask(partial(self._has_excluded_file, documents)) or (
            self._test_exclusions and self._test_exclusions.ask(of_tests)
        ):
            raise FilesExcluded

    def _trace(self, work: Any, span: tuple[float, float]) -> Callable[[], None] | None:
        """Returns what notes the sending of this work's message, if its trip is traced."""
        tracer, stage = self._tracer, STAGES.get(type(work))
        if isinstance(work, c.Forward):
            tracer.begin(work.seq)
        traced = stage and tracer.note(work.seq, stage, span)
        if isinstance(work, c.Backward | c.Forget):
            trace = tracer.end(work.seq)
            if trace and stage:
                self.log.write("trip", self.core.generation, trace=trace)
        elif traced:
            return partial(self._sent, work.seq, "sent1" if stage == "forward" else "sent3")
        return None

    def _sent(self, seq: int, name: str) -> None:
        self._tracer.note(seq, name, time.time())

    async def _keep_reporting(self, channel: Channel) -> None:
        codec = self.learner.codec
        up = sum(codec.upload_sizes)
        cores = self.dialler.options.cores
        spare = SpareCores(cores)
        while self.dialler.options.hours.are_now():
            await asyncio.sleep(LOAD_SECONDS)
            if time.monotonic() - self._looked_at > FOLDER_SECONDS:
                await self.look_at_folder()
            if self.parts.has_news(self.learner.snapshot):
                self.dialler.worked()
                channel.close("the office has prepared more text")
                return
            if self.parts.is_stuck(self._measured[2]):  # only an absent office's grace runs out
                channel.close("the office is stuck in preparing its text")
                return
            if cores > 1:
                self.compute.submit(use_cores, spare.count())
            results, busy = self._results, self.learner.busy_seconds
            if results > self._measured[0]:
                down = self._output_bytes + codec.size(4)
                load = ClientLoad(
                    (busy - self._measured[1]) / (results - self._measured[0]),
                    up / channel.upload_rate if channel.upload_rate else 0,
                    down / channel.download_rate if channel.download_rate else 0,
                    channel.rtt,
                    (time.monotonic() - self._measured[2]) / (results - self._measured[0]),
                )
                channel.send(m.Load(load))
                self._measured = (results, busy, time.monotonic())
        channel.close("the office's working hours are over")
