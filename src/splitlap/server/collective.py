"""The servers' group in `torch.distributed`. It has no TLS, so it binds only to the given address.

Its one operation is a direct exchange between all servers: one network hop, where a ring takes
as many as there are servers. A group that has failed once is closed, and never used again.
A GPU's tensors go through host memory, so that this holds for every kind of server.
"""

import atexit
import threading
from collections.abc import Callable, Sequence
from contextlib import suppress
from datetime import timedelta
from functools import partial
from queue import Empty, SimpleQueue
from typing import Any

import torch
import torch.distributed as dist
from torch import Tensor

from splitlap.server.address_book import AddressBook, RemoteAddressBook

_DATA, _NEVER_SENT = 0, 1  # message tags
_AT_ONCE = timedelta(milliseconds=1)
_PARTING_SECONDS = 0.25
_LATE_SECONDS = 1.0  # lets gloo's timeout come first, since it says more


class CollectiveError(Exception):
    """A server died, stalled or was cut off, or the group was closed."""


class Rendezvous:
    """Where the members of one group learn each other's addresses."""

    def __init__(self, host: str) -> None:
        try:
            self._book = AddressBook(host)
        except OSError as error:
            raise CollectiveError(f"cannot listen on {host}: {error.strerror}") from error
        self.port: int = self._book.server_address[1]

    def close(self) -> None:
        self._book.close()


class Collective:
    """One generation's group. The constructor blocks until every member has joined."""

    def __init__(
        self,
        rank: int,
        size: int,
        host: str,
        leader_host: str,
        port: int,
        device: str,
        timeout: float,
    ) -> None:
        self.rank, self.size, self.device = rank, size, device
        self._peers = [(rank + step) % size for step in range(1, size)]
        self._closed = False
        self._closing = threading.Lock()
        self._group: Any = None  # torch's stubs leave out the methods of a gloo group
        self._calls: SimpleQueue[Callable[[], None] | None] = SimpleQueue()
        self._replies: SimpleQueue[CollectiveError | None] = SimpleQueue()
        # Some of gloo's waits cannot be interrupted, so they happen on a thread that can be left.
        self._thread = threading.Thread(target=self._serve, name="collective", daemon=True)
        if size > 1:
            self._thread.start()
            atexit.register(self.close)
            join = partial(self._join, host, leader_host, port, timeout)
            self._call(join, timeout + _LATE_SECONDS)

    def exchange(self, outgoing: Sequence[Tensor], sizes: list[int]) -> Tensor:
        """Sends `outgoing[r]` to rank r. Returns the `sizes[r]` numbers of each rank, in turn."""
        if self._closed:
            raise CollectiveError("the group is closed")
        if not self._peers:
            return outgoing[0].to(self.device)
        received = torch.empty(sum(sizes), dtype=outgoing[0].dtype)
        parts = received.split_with_sizes(sizes)
        parts[self.rank].copy_(outgoing[self.rank])
        self._call(partial(self._transfer, outgoing, parts))
        return received.to(self.device)

    def close(self) -> None:
        """Fails the exchange under way, and cuts the other members off. For any thread."""
        with self._closing:
            if self._closed:
                return
            self._closed = True
            self._replies.put(CollectiveError("the group is closed"))
            self._cut()
            self._calls.put(None)
            if self._peers:
                # A thread that comes back from gloo while Python exits aborts the process.
                self._thread.join(_PARTING_SECONDS)
            atexit.unregister(self.close)

    def _call(self, call: Callable[[], None], timeout: float | None = None) -> None:
        self._calls.put(call)
        try:
            error = self._replies.get(timeout=timeout)
        except Empty:
            error = CollectiveError("the servers did not all meet in time")
        if error:
            self.close()  # the others learn of it now, and not at their own timeout
            raise error

    def _serve(self) -> None:
        while call := self._calls.get():
            try:
                self._replies.put(call())
            except Exception as error:
                self._replies.put(CollectiveError(f"a server is missing: {_first_line(error)}"))
        self._group = None

    def _join(self, host: str, leader_host: str, port: int, timeout: float) -> None:
        store = RemoteAddressBook(leader_host, port, timeout)
        options = dist.ProcessGroupGloo._Options()  # type: ignore[attr-defined]
        options._devices = [dist.ProcessGroupGloo.create_device(hostname=host)]
        options._timeout = timedelta(seconds=timeout)
        options._threads = 1
        self._group = dist.ProcessGroupGloo(store, self.rank, self.size, options)

    def _transfer(self, outgoing: Sequence[Tensor], received: Sequence[Tensor]) -> None:
        sent = [part if part.is_cpu else part.cpu() for part in outgoing]
        # Receives first: gloo's own all-to-all queues its "ready" behind its data, and the two
        # directions of a link then take turns.
        pending = [self._group.recv([received[peer]], peer, _DATA) for peer in self._peers]
        pending += [self._group.send([sent[peer]], peer, _DATA) for peer in self._peers]
        for work in pending:
            work.wait()

    def _cut(self) -> None:
        """gloo has no abort, but a receive that times out cuts every connection of its group."""
        for peer in self._peers if self._group else ():
            with suppress(RuntimeError):
                self._group.recv([torch.empty(1)], peer, _NEVER_SENT).wait(_AT_ONCE)


def _first_line(error: Exception) -> str:
    return str(error).partition("\n")[0]
