"""Runs `splitlap server` or `splitlap client`, and writes down what it does.

This is the only file that knows the product's insides. At an office it notes each decrypted
message, the tokens behind each tensor 1, and each change of the weights. At a server it notes each
generation's start, each close, each anchor, and what the optimizers were given, returned and
still owe. It changes nothing, but for one threshold with `large`, and the faults of `laggard` and
`joins`.
"""

import copy
import hashlib
import itertools
import json
import os
import signal
import struct
import sys
import threading
import time
from collections.abc import Callable
from functools import cache
from pathlib import Path
from typing import Any

import msgspec
import torch

from splitlap.cli.main import main

FOLDER, NODE = Path("tap").absolute(), os.environ["RECORD_NODE"]
PID = time.time_ns() if sys.platform == "win32" else os.getpid()  # Wine reuses its own at once
UNNOTED = {"Load", "Probe", "Echo", "Want", "Arrive"}
TEXT = "inputs", "labels", "opens"
SLOWDOWN = 20
PROBED_EVERY, ECHO_STEPS = 8, 10  # a copy of the optimizer takes that many steps on no gradient
CANARY = "Quaglietti"
CANARY_IDS = [ord(letter) - 30 for letter in CANARY]  # as in texts.py, which is slow to import
CANARIES = [CANARY.encode(), *(struct.pack(f"<{len(CANARY)}{x}", *CANARY_IDS) for x in "BHiq")]


@cache
def _file() -> int:
    return os.open(FOLDER / f"{NODE}.jsonl", os.O_WRONLY | os.O_CREAT | os.O_APPEND)


def put(kind: str, **fields: object) -> None:
    """The empty line ends any that a killed process left unfinished."""
    row = {"time": time.time(), "pid": PID, "kind": kind} | fields
    os.write(_file(), f"\n{json.dumps(row)}\n".encode())


def keep(name: str, tensors: object) -> None:
    unfinished = FOLDER / f"{name}.{NODE}.part"
    torch.save(tensors, unfinished)
    unfinished.rename(FOLDER / f"{name}.pt")


def digest(payload: bytes) -> str:
    return hashlib.sha256(payload).hexdigest()[:16]


def plain(value: Any) -> Any:
    if isinstance(value, bytes | bytearray | memoryview):
        return len(value)
    if hasattr(value, "edges"):
        return list(value.edges)
    if isinstance(value, tuple | list):
        return [plain(each) for each in value]
    if isinstance(value, int | float | str | None):
        return value
    return {name: plain(getattr(value, name)) for name in getattr(value, "__struct_fields__", ())}


def named(layout: Any, flat: torch.Tensor) -> dict[str, torch.Tensor]:
    return {name: view.clone() for name, view in layout.views(flat).items()}


def around(owner: type, method: str) -> Callable[[Callable], None]:
    """Replaces a method by a function that is given the original first."""

    def install(wrapper: Callable) -> None:
        original = getattr(owner, method)
        setattr(owner, method, lambda *given, **keys: wrapper(original, *given, **keys))

    return install


def tap_messages() -> None:
    from splitlap.wire.channel import Channel

    links = itertools.count(1)

    def note(channel: Any, way: str, message: Any) -> None:
        if not hasattr(channel, "tapped_as"):
            channel.tapped_as = next(links)
        kind = type(message).__name__
        if way == "up" and any(x in msgspec.msgpack.encode(message) for x in CANARIES):
            put("Canary", inside=kind)
        if kind in UNNOTED:
            return
        if kind == "Settings":
            train = message.job.train
            fields = {"bound": train.bound, "window": train.most_in_flight, "epochs": train.epochs}
        else:
            fields = plain(message)
        if kind in ("Block", "Activation", "Recalled", "Contribution"):
            payload = bytes(message.payload)
            fields |= {"digest": digest(payload), "sample": payload[len(payload) // 8 :][:32].hex()}
        put(kind, link=channel.tapped_as, way=way, fields=fields)

    @around(Channel, "send")
    def send(original, channel, message, *more, **keys):
        if not channel.closed:
            note(channel, "up", message)
        return original(channel, message, *more, **keys)

    @around(Channel, "receive")
    async def receive(original, channel, *given):
        message = await original(channel, *given)
        note(channel, "down", message)
        return message


def tap_learner() -> None:
    from splitlap.client.learner import Learner

    last: dict[str, Any] = {"block": None}

    @around(Learner, "__init__")
    def begin(original, learner, job, block, snapshot):
        original(learner, job, block, snapshot)
        labels = [snapshot.held_out_batch(at)[1] for at in range(snapshot.held_out)]
        for at in range(snapshot.held_out_feedback):
            labels.append(snapshot.held_out_rated(at)[2].labels)
        marks, text = sorted({int(x) for each in labels for x in each.flatten()}), None
        if snapshot.held_out:  # only the first is scored
            parts = *snapshot.held_out_batch(0), snapshot.held_out_opens(0)
            text = dict(zip(TEXT, (x.tolist() for x in parts), strict=True))
        put("HeldOut", marks=marks, text=text)

    @around(Learner, "_trimmed")
    def trimmed(original, *given):
        last["tensors"] = original(*given)
        return last["tensors"]

    @around(Learner, "carry_out")
    def carry_out(original, learner, work):
        made, kind = original(learner, work), type(work).__name__
        if kind in ("Forward", "Recall") and made.payload:
            inputs, labels, opens = (each.long().tolist() for each in last["tensors"][:3])
            text = {"inputs": inputs, "labels": labels, "opens": opens, "block": last["block"]}
            put(kind, seq=work.seq, digest=digest(made.payload), **text)
        elif kind in ("Adopt", "GoBack"):
            last["block"] = work.block.id if kind == "Adopt" else work.block
            put(kind)
        elif kind in ("Backward", "Update", "Undo"):
            put(kind, seq=getattr(work, "seq", None), steps=getattr(work, "steps", None))
        return made


def tap_server() -> None:
    from splitlap.learning.optimizer import BlockOptimizer
    from splitlap.learning.screening import ContributionScreen
    from splitlap.protocol import generation
    from splitlap.server import engine
    from splitlap.server.lanes import Lane
    from splitlap.server.member import Member

    if os.environ["RECORD_LARGE"]:
        generation.QUICK_SAVE_SECONDS = 0
    thread = threading.local()

    @around(Member, "__init__")
    def begin(original, member, order, start, *more, **keys):
        original(member, order, start, *more, **keys)
        record, train = start.record, order.job.train
        member.closed = {"version": record.version, "merges": record.merges}
        member.first_version = record.version
        member.steps = {
            "server": itertools.count(record.version),
            "client": itertools.count(record.merges + 1),
        }
        blocks = named(start.layouts[0], start.client) | named(start.layouts[1], start.server)
        keep(f"start-{order.generation}-{NODE}", blocks)
        job = msgspec.to_builtins(order.job)
        bounds = {"bound": train.bound, "max_lag": train.lag_bound}
        place = {"checkpoint": record.number, **member.closed}
        place["members"] = list(order.members)  # the first leads
        place["is_handed_on"] = member.is_handed_on = bool(
            order.salvage and order.salvage.is_planned
        )
        put("Start", generation=order.generation, job=job, **bounds, **place)

    @around(Member, "_step")
    def close(original, member, step):
        if member.is_handed_on and (FOLDER / f"{NODE}.doomed").exists():
            signal.raise_signal(signal.SIGSTOP)
        original(member, step)
        fields = {"merge": step.close.merge, "trails": member._served_ages[0]}
        fields["is_saved"] = step.close.barrier is not None
        fields["predicts"] = bool(member.shard.pipeline.max_lag)
        put("Close", generation=member.generation, **member.closed, **fields)
        member.closed["version"] += 1
        member.closed["merges"] += step.close.merge

    for method, side in ("_step_server", "server"), ("_merge_shared", "client"):

        @around(Member, method)
        def step(original, member, *given, side=side):
            thread.step = f"{side}-{member.generation}-{(number := next(member.steps[side]))}"
            thread.is_probed = number == member.first_version or number % PROBED_EVERY == 0
            return original(member, *given)

    @around(engine, "fit_to_save")
    def fit_to_save(original, start, at, order, *more):
        thread.step = f"client-{order.generation}-0"
        try:
            return original(start, at, order, *more)
        finally:
            del thread.step

    @around(sys.modules[BlockOptimizer.__module__], "with_noise_added")
    def add_noise(original, gradient, real):
        noisy = original(gradient, real)
        thread.noise = [*getattr(thread, "noise", []), noisy - gradient]
        return noisy

    @around(BlockOptimizer, "change")
    def change(original, optimizer, gradient, *more, **keys):
        given = named(optimizer.layout, gradient)
        if getattr(thread, "step", "").startswith("server") and thread.is_probed:
            spare, nothing = copy.deepcopy(optimizer), torch.zeros_like(gradient)
            echoes = [original(spare, nothing, more[0], 0.0) for _ in range(ECHO_STEPS + 1)]
            put("Owed", step=thread.step, lengths=[float(each.norm()) for each in echoes])
        moved = original(optimizer, gradient, *more, **keys)
        if hasattr(thread, "step"):
            shard = {"sum": given, "change": named(optimizer.layout, moved)}
            keep(f"{thread.step}-{NODE}", shard | {"noise": thread.__dict__.pop("noise", [])})
        return moved

    @around(Member, "_anchor_finished")
    def anchor_finished(original, member, work, done):
        member.last_anchor = work
        original(member, work, done)

    @around(Member, "_join_anchor")
    def join_anchor(original, member, joined):
        work = member.last_anchor
        target = digest(work.anchor.target)
        keep(f"target-{target}", member.sizes.held_out_codec.decode(2, [work.anchor.target]))
        fields = {"office": work.office, "digest": digest(work.anchor.activation), "target": target}
        fields |= {"computed_at": work.version, "weight": joined.weight}
        put("Anchor", generation=member.generation, **member.closed, **fields)
        original(member, joined)

    @around(ContributionScreen, "take")
    def take(original, screen, office, gradient, epoch, trips, tokens, seqs=()):
        share = original(screen, office, gradient, epoch, trips, tokens, seqs)
        if share != 1:
            put("Shortened", office=office, seqs=plain(seqs), share=share)
        return share

    @around(Lane, "run")
    def run(original, *given):
        done = original(*given)
        if (FOLDER / f"{NODE}.slow").exists():
            time.sleep((SLOWDOWN - 1) * done.seconds)
            done.seconds *= SLOWDOWN
        return done

    @around(os, "execv")
    def start_again(original, program, words):
        """A server whose pass hangs starts itself again, and must stay tapped."""
        original(program, [__spec__.name if word == "splitlap" else word for word in words])


if __name__ == "__main__":
    if sys.argv[1] == "server":
        tap_server()
    else:
        tap_messages()
        tap_learner()
    sys.exit(main())
