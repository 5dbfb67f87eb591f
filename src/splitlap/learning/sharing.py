"""Shares a server's cores among the passes under way, anew at each layer.

A pass that is left alone, as at the end of a version, then has all of them. Integer layers
spend their time in our own kernels, so a `Crew` shares the cores for them, at every moment.
"""

import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext
from contextvars import ContextVar
from dataclasses import dataclass
from functools import partial

import torch
from torch import Tensor

from splitlap.learning.kernels.team import Crew
from splitlap.learning.threads import FairShare, use_cores

_adjust: ContextVar[Callable[[], None] | None] = ContextVar("adjust", default=None)


def between_layers(hidden: Tensor) -> None:
    """Lets this thread's pass take or give up cores, and so the one that goes back through here."""
    if _adjust.get():
        _adjust_own()
        if hidden.requires_grad:
            hidden.register_hook(_adjust_own)


def _adjust_own(_gradient: Tensor | None = None) -> None:
    if adjust := _adjust.get():
        adjust()


@dataclass(eq=False)
class Share:
    cores: int = 1
    seconds: float = 0  # of the whole server, so far


class CoreShares:
    def __init__(self, cores: int, one_each: bool = False) -> None:
        """With `one_each` it only counts time, for passes that have a process and a core each."""
        self._most = self._cores = cores
        self._crew: Crew | None = None
        self._fair = None if one_each or cores == 1 else FairShare(cores)
        self._shares: list[Share] = []
        self._lock, self._counted_at, self._busy_seconds = threading.Lock(), time.monotonic(), 0.0

    @property
    def busy_seconds(self) -> float:
        """With the passes under way, or a slow server would look idle between their ends."""
        with self._counted():
            return self._busy_seconds

    @contextmanager
    def for_pass(self, in_kernels: bool = False) -> Iterator[Share]:
        is_helped, fair = in_kernels and self._fair, None if in_kernels else self._fair
        with self._counted():
            self._shares.append(share := Share(self._cores if is_helped else 1))
            if is_helped and not self._crew:
                self._crew = Crew(self._most)
        before = _adjust.set(partial(self._take_cores, fair, share) if fair else None)
        try:
            _adjust_own()
            if is_helped and torch.get_num_threads() > 1:  # from a job with other layers
                use_cores(1)
            with self._crew.helping() if self._crew and is_helped else nullcontext():
                yield share
        finally:
            _adjust.reset(before)
            with self._counted():
                self._shares.remove(share)

    def _take_cores(self, fair: FairShare, share: Share) -> None:
        """Takes an equal part, but none that another pass has yet to give up."""
        with self._counted():
            self._cores = fair.count()
            free = self._cores - sum(other.cores for other in self._shares if other is not share)
            share.cores = max(1, min(free, -(-self._cores // len(self._shares))))
        if share.cores != torch.get_num_threads():  # setting it empties oneDNN's cache
            use_cores(share.cores)

    @contextmanager
    def _counted(self) -> Iterator[None]:
        with self._lock:
            then, self._counted_at = self._counted_at, time.monotonic()
            held = sum(share.cores for share in self._shares)
            seconds_a_core = (self._counted_at - then) / max(self._cores, held)
            for share in self._shares:
                share.seconds += share.cores * seconds_a_core
            self._busy_seconds += held * seconds_a_core
            yield
