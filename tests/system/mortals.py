"""Starts servers that die at the worst moments. Each death leaves a file in the run's folder."""

import itertools
import os
import signal
import threading
import time
from contextlib import suppress
from functools import partial

import lenders
from altered_nodes import FOR_EVER, folder_of, with_known_gradients

from splitlap.cli.main import main
from splitlap.client.learner import Learner
from splitlap.job import Job
from splitlap.protocol import generation
from splitlap.protocol.leader.core import Leader
from splitlap.protocol.lifecycle.commands import Save
from splitlap.protocol.shard import session
from splitlap.server.collective import Collective, CollectiveError
from splitlap.server.copies import Copies
from splitlap.server.member import Member
from splitlap.server.replica import Replica
from splitlap.server.watch import Watch

DEATHS = "deaths"  # beside the run's folder: a line for each, in their order
IN_EXCHANGE, IN_MERGE = "a follower in an exchange", "the leader in a merge"
STORING, COMMITTING = "a survivor that is to store", "the survivors' leader before its commit"
HOLDING = "the leader before a commit, with its own copy on its disk"
RETURN = "no death, but a server that returns and gets the work from memory"
MISSED = "missed"  # the others have begun without the dead, which stay down till then
HELD = "held"  # while it is there, the offices keep their last work for the one that returns
MERGES_A_LIFE = 6  # of a generation, before one of its servers dies
FEWEST_MERGED = 20  # so that most merges' sums wait


def start(words, then=main):
    folder = folder_of(words)
    run, state = folder.parents[1], threading.local()
    deaths = (run.parent / DEATHS).read_text().splitlines()
    now = {"merges": 0, "leads": False, "is_salvage": False}

    def next_death():
        return next((each for each in deaths if not (run / each).exists()), None)

    def die(how, last_act=lambda: None):
        if next_death() == how:
            try:
                (run / how).touch(exist_ok=False)
            except FileExistsError:
                return
            with suppress(CollectiveError):  # the others may have hung up by now
                last_act()
            now["log"]._writing.acquire()  # no thread may write between the cut and the kill
            os.truncate(folder / "events.jsonl", now["synced"])  # as a power cut would
            os.kill(os.getpid(), signal.SIGKILL)

    def begin(self, begun, *more, real=Member.__init__):
        real(self, begun, *more)
        self.log.sync()
        now.update(
            merges=0, leads=folder.name == next(iter(begun.members)), is_salvage=bool(begun.salvage)
        )
        now.update(log=self.log, synced=self.log.path.stat().st_size)
        now["fate"] = next_death()  # so that two deaths in exchanges end two generations
        is_planned = now["fate"] == RETURN and begun.salvage and begun.salvage.is_planned
        if is_planned and folder.name not in begun.salvage.holders:
            (run / RETURN).touch()

    def poll(self, at, real=Leader.poll):
        """Holds the job open from when it has unsaved work, until it drains to hand that on."""
        effects = real(self, at)
        is_due = now.get("fate") == RETURN and self._has_new_work()
        if is_due and self.plan.admitting and not self.evaluator.scoring:
            (run / HELD).touch()
            (run / MISSED).touch()
        else:
            (run / HELD).unlink(missing_ok=True)
        return effects

    def merged(self, *given, real=Member._merged):
        now["merges"] += 1
        real(self, *given)

    def gather(self, own, sizes, *more, real=Replica._gather):
        """The changes are a step's last exchange, so one other server ends that step."""
        is_merge = self._shared_width is not None
        is_due = sizes is self._sizes and now["merges"] >= MERGES_A_LIFE
        how = [IN_EXCHANGE, IN_MERGE][is_merge]  # never the next generation's death
        state.death = is_due and is_merge == now["leads"] and how == now["fate"] and how
        try:
            return real(self, own, sizes, *more)
        finally:
            state.death = False

    def transfer(self, *tensors, real=Collective._transfer):
        def to_one():
            self._pipes = dict(itertools.islice(self._pipes.items(), 1))
            real(self, *tensors)

        die(getattr(state, "death", False), to_one)
        real(self, *tensors)

    def share(self, reference, files, real=Copies.share):
        now["own copy"] = partial(self.store.write, reference, files)
        return real(self, reference, files)

    def store_own_copy():
        now["own copy"]()
        (run / HOLDING).write_text(folder.name)

    async def keep(self, *given, real=Copies.keep):
        if now["is_salvage"]:
            die(STORING)
        return await real(self, *given)

    async def apply(self, step, real=Watch.apply):
        if isinstance(step, Save) and step.is_salvage:
            die(COMMITTING)
        elif isinstance(step, Save):
            die(HOLDING, store_own_copy)
        await real(self, step)

    def forward(self, seq, real=Learner._forward):
        is_late = 2 * seq > self.snapshot.per_epoch * self.job.train.epochs
        time.sleep(0.2 if is_late and next_death() else 0)
        while is_late and next_death() == RETURN and (run / HELD).exists():
            time.sleep(0.05)
        return real(self, seq)

    if HOLDING in deaths:
        Copies.share = share
    if RETURN in deaths:
        generation.QUICK_SAVE_SECONDS, Leader.poll = 0, poll
        session.Session.short_patience = lambda *_: FOR_EVER  # or a held office would be expelled
        while (folder / "events.jsonl").exists() and not (run / MISSED).exists():
            time.sleep(0.05)
    Member.__init__, Member._merged = begin, merged
    Replica._gather, Collective._transfer = gather, transfer
    Copies.keep, Watch.apply, Learner._forward = keep, apply, forward
    return then(words)


def start_with_known_gradients(words):
    Job.fewest_merged = FEWEST_MERGED
    return start(words, with_known_gradients)


def start_as_if_long(words):
    Leader._versions_to_come = lambda _: 10**4
    return start(words)


def start_with_loans(words):
    return lenders.start(words, start_with_known_gradients)
