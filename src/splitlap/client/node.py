"""One office's process: the event loop moves bytes while one thread computes."""

import asyncio
import logging
import time
from collections.abc import Callable
from concurrent.futures import Executor
from functools import partial
from typing import Any

from msgspec.structs import replace

from splitlap.client.dialler import FROM_SERVER, SILENCE_SECONDS, Dialler, OfficeOptions
from splitlap.client.hours import Hours
from splitlap.client.learner import Learner
from splitlap.client.preparation import prepare
from splitlap.client.snapshot import SNAPSHOT
from splitlap.client.spare_cores import SpareCores
from splitlap.client.tracing import STAGES, Tracer
from splitlap.errors import UserError
from splitlap.learning.threads import executor, use_cores
from splitlap.protocol import client as c
from splitlap.protocol import messages as m
from splitlap.protocol.effects import Effect, Log, Send
from splitlap.protocol.status import ClientLoad, Ending
from splitlap.storage.events import EventLog
from splitlap.storage.folder import occupy
from splitlap.text import printable
from splitlap.wire.channel import Channel, ChannelClosed
from splitlap.wire.codec import CodecError

LOAD_SECONDS = 2.0
WAIT_SECONDS = 15.0  # while the job is stopped
BAD_PAYLOAD_SECONDS = 5.0
STUCK_SECONDS = 60.0
RECONNECT_NEWS_SECONDS = 10.0
LEDGER_BYTES = 2**24

_log = logging.getLogger(__name__)


async def run_client(options: OfficeOptions) -> Ending:
    """Trains until the job is over, through any number of connections."""
    assert options.data is not None
    with occupy(options.folder) as log:
        dialler, office = await Dialler.open(options), None
        compute = executor("compute", options.cores)
        on_trial = not (options.folder / SNAPSHOT).exists()
        while True:
            await _wait_for_hours(options.hours)
            channel, settings = await dialler.connect()
            if not options.hours.are_now():  # it took that long to find a server
                channel.close()
                continue
            if office is None or office.settings != replace(settings, servers=[]):
                office = None  # its memory is needed for the new one
                office = await _set_up(dialler, settings, compute, log)
            await office.catch_up()
            try:
                ending = await office.session(channel)
            except UserError:
                if on_trial and not office.core.generation:  # or it would hide the right --data
                    (options.folder / SNAPSHOT).unlink(missing_ok=True)
                raise
            except CodecError as error:
                _log.warning(
                    "%s sent something unusable (%s). Going back to what is saved. "
                    "If this happens again, tell the operator.",
                    printable(dialler.address),
                    error,
                )
                office, ending = None, None  # half of that message may have been acted on
                dialler.avoid()
                await asyncio.sleep(BAD_PAYLOAD_SECONDS)
            if ending in ("complete", "incomplete", "limit"):
                return ending
            if ending is not None:
                dialler.commentary.say(
                    f"The job has {ending}. Waiting for the operator to resume it.", gap=3600
                )
                await asyncio.sleep(WAIT_SECONDS)


async def _wait_for_hours(hours: Hours) -> None:
    if not hours.are_now():
        _log.info("Outside the hours given with --hours. Waiting until %s.", f"{hours.start:%H:%M}")
    while not hours.are_now():  # the clock may be set, or the box may sleep
        await asyncio.sleep(LOAD_SECONDS)


async def _set_up(
    dialler: Dialler, settings: m.Settings, compute: Executor, log: EventLog
) -> "Office":
    options = dialler.options
    if (options.folder / SNAPSHOT).exists():
        _log.info("Loading the base model, and your text as it was at the first start.")
    else:
        _log.info("Getting the base model and reading your files. This can take some minutes.")
    learner = await asyncio.wrap_future(compute.submit(prepare, options, settings))
    _log.info("%s", learner.snapshot.describe())
    return Office(dialler, settings, learner, compute, log)


class Office:
    def __init__(
        self,
        dialler: Dialler,
        settings: m.Settings,
        learner: Learner,
        compute: Executor,
        log: EventLog,
    ) -> None:
        self.dialler, self.learner, self.compute, self.log = dialler, learner, compute, log
        self.settings = replace(settings, servers=[])
        snapshot, train = learner.snapshot, settings.job.train
        self.core = c.Client(
            dialler.name,
            train,
            snapshot.digest,
            snapshot.per_epoch,
            snapshot.held_out,
            settings.model,
        )
        values = train.micro_batch * train.sequence_length * learner.block.width
        self._largest_message = LEDGER_BYTES + 4 * max(values, learner.size)
        self._loop = asyncio.get_running_loop()
        self._tracer = Tracer()
        self._failure: BaseException | None = None
        self._results = self._output_bytes = 0
        self._job_progress = 0.0
        self._measured = (0, 0.0)

    async def catch_up(self) -> None:
        """A box that hangs would otherwise take credit again, and hold up the others each time."""
        idle = asyncio.wrap_future(self.compute.submit(lambda: None))
        while not (await asyncio.wait([idle], timeout=STUCK_SECONDS))[0]:
            self.dialler.commentary.say(
                "This box is stuck in a step. Training goes on without it until the step ends. "
                "If this lasts, check its memory and disk, and restart it."
            )

    async def session(self, channel: Channel) -> Ending | None:
        """One connection. Returns the job's ending, if that is what the server had to say."""
        channel.limit = self._largest_message
        channel.send(replace(self.core.hello(), home=self.dialler.home))
        reporter = asyncio.create_task(self._keep_reporting(channel))
        renewer = asyncio.create_task(self.dialler.keep_renewed())
        watcher = asyncio.create_task(self.dialler.replace_if_dead(channel))
        try:
            return await self._listen(channel)
        except ChannelClosed as closed:
            if self._failure is None and self.dialler.options.hours.are_now():
                self._say(f"Lost {self.dialler.address} ({closed.reason}). Connecting again.")
            if time.monotonic() - channel.last_progress > SILENCE_SECONDS:
                self.dialler.avoid()  # a paused server would take as long again to fail
            return None
        finally:
            reporter.cancel()
            renewer.cancel()
            watcher.cancel()
            channel.close("the office has gone")
            self._carry_out(self.core.disconnected(), channel)
            if self._failure is not None:
                raise self._failure

    async def _listen(self, channel: Channel) -> Ending | None:
        while True:
            match message := await channel.receive(FROM_SERVER):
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
                    self.dialler.worked()
                    total = account.per_epoch * self.core.train.epochs
                    self.dialler.commentary.progress(len(account.saved), total, self._job_progress)
                case m.Evaluate() | m.HeldOutOutput():
                    self.compute.submit(self._compute, [message], channel)
                    continue
                case m.Welcome(generation):
                    if generation < self.core.generation:
                        raise ChannelClosed("it is behind the other servers")
                    self.dialler.served()
                    self._say(f"Training with {self.dialler.address}.")
                case m.Redirect(address):
                    self.dialler.redirect(address)
                    return None
                case m.Refused(reason):
                    raise UserError(printable(reason))
                case m.Ended(ending):
                    return ending
            self._carry_out(self.core.receive(message), channel)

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
        self.log.flush()
        if work:
            self.compute.submit(self._compute, work, channel)

    def _compute(self, work: list[Any], channel: Channel) -> None:
        """On the compute thread. What it makes for a connection that has closed goes nowhere."""
        try:
            for each in work:
                if self._failure is None:
                    began = time.time()
                    message = self.learner.carry_out(each)
                    on_flushed = self._trace(each, (began, time.time()))
                    if message is not None:
                        self._loop.call_soon_threadsafe(channel.send, message, on_flushed)
        except Exception as error:
            self._failure = error
            self._loop.call_soon_threadsafe(channel.close, "the office has failed")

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
        up = codec.size(1) + codec.size(3)
        cores = self.dialler.options.cores
        spare = SpareCores(cores)
        while self.dialler.options.hours.are_now():
            await asyncio.sleep(LOAD_SECONDS)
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
                )
                channel.send(m.Load(load))
                self._measured = (results, busy)
        channel.close("the office's working hours are over")
