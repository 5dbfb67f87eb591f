"""Starts a node for which night falls, or day breaks, whenever the job can get no further."""

import os
import signal
from pathlib import Path

from splitlap.cli.main import main
from splitlap.client import node
from splitlap.client.hours import Hours
from splitlap.protocol.leader.core import Leader
from splitlap.protocol.leader.evaluator import Evaluator
from splitlap.protocol.shard.anchors import Anchors
from splitlap.server.engine import Engine

SHIFTS = {"client-0"}, {"client-1", "client-2"}
IDLE_SECONDS = 1.5
FIRST_NIGHT = 2  # by the clock
CRASHED = "crashed"  # beside the clock: the generation that a server's death ended


def start_and_forget(words):
    """Before the first two nights the servers regroup, and lose what a restart would take."""
    member = Engine.member

    def forgetful(engine, *given):
        engine.anchors.keep_only(())
        return member(engine, *given)

    Engine.member = forgetful
    return start(words, regroups=True)


def start_and_crash(words):
    """At the first night's end, the server with client-2's anchors dies."""
    return start(words, crashes=True)


def start_with_old_anchors(words):
    Anchors.is_fresh = lambda *_: True
    return start(words)


def start(words, regroups=False, crashes=False):
    folder = Path(words[words.index("--dir") + 1])
    clock = folder.parent.parent.parent / "clock"  # its length counts dawns and dusks
    clock.touch()
    crashed = clock.with_name(CRASHED)
    (folder / "pid").write_text(str(os.getpid()))
    poll, may_return, busy_at = Leader.poll, Evaluator._may_return, [0]

    def awake():
        turn, is_between = divmod(clock.stat().st_size, 2)
        return set() if is_between else SHIFTS[turn % 2]

    def watching(leader, now):
        effects = poll(leader, now)
        is_asking = leader.evaluator.scoring or leader.anchoring.asked
        is_busy = leader.open or is_asking
        is_idle = leader.measures.started_at and leader.batching.is_idle(leader.plan.admitting)
        is_idle = is_idle or not awake()  # a generation that begins between shifts never starts
        if is_busy or not is_idle or leader.finished or set(leader.directory.owners) != awake():
            busy_at[0] = now
        elif now - busy_at[0] > IDLE_SECONDS:
            move_on(leader)
        return effects

    def move_on(leader):
        if crashes and clock.stat().st_size == FIRST_NIGHT and not crashed.exists():
            if "client-2" not in leader.anchoring.holders:
                return
            crashed.write_text(str(leader.generation))
            holder = folder.with_name(leader.anchoring.holders["client-2"])
            os.kill(int((holder / "pid").read_text()), signal.SIGKILL)
        elif not crashed.exists() or leader.generation > int(crashed.read_text()):
            with clock.open("a") as file:
                file.write(".")
            if regroups and clock.stat().st_size in (FIRST_NIGHT, FIRST_NIGHT + 4):
                leader.request("regroup")

    def awaits_only_the_awake(evaluator, clients, now):
        """The clock stands still in a scoring, so a wait for a sleeper would be in vain."""
        return may_return(evaluator, clients & awake(), now)

    Evaluator._may_return, node.HOURS_POLL_SECONDS = awaits_only_the_awake, 0.1
    Leader.poll, Hours.are_now = watching, lambda _: folder.name in awake()
    return main(words)
