"""The servers' group in `torch.distributed`. It has no TLS, so it binds only to the given address.

Its one operation is a direct exchange between all servers: one network hop, where a ring takes
as many as there are servers. A group that has failed once is closed, and never used again.
A GPU's tensors go through host memory, so that this holds for every kind of server.
"""

import atexit
import socket
import threading
from concurrent.futures import Future
from contextlib import suppress
from datetime import timedelta
from typing import Any

import torch
import torch.distributed as dist
from torch import Tensor

_POLL = timedelta(milliseconds=50)  # how soon a waiting thread sees that the group was closed
_LATE_SECONDS = 1.0  # lets gloo's timeout come first, since it says more


class CollectiveError(Exception):
    """A server died, stalled or was cut off, or the group was closed."""


class Rendezvous:
    """Where the members of one group learn each other's addresses."""

    def __init__(self, host: str) -> None:
        try:
            family, *_, address = socket.getaddrinfo(host, 0, type=socket.SOCK_STREAM)[0]
            # The store would listen on every interface, unless it is handed a bound socket.
            listener = socket.create_server(address, family=family)
            self.port: int = listener.getsockname()[1]
            self._store: dist.TCPStore | None = dist.TCPStore(
                host,
                self.port,
                is_master=True,
                wait_for_workers=False,
                master_listen_fd=listener.detach(),
            )
        except (OSError, RuntimeError) as error:
            raise CollectiveError(f"cannot listen on {host}: {_first_line(error)}") from error

    def close(self) -> None:
        self._store = None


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
        self._closed = False
        self._in_use = threading.Lock()
        self._group: Any = None  # torch's stubs leave out the methods of a gloo group
        if size == 1:
            return
        met: Future[dist.ProcessGroupGloo] = Future()

        def meet() -> None:
            try:
                met.set_result(_join(rank, size, host, leader_host, port, timeout))
            except RuntimeError as error:
                met.set_exception(error)

        # The store's own timeout does not cover a leader that accepts and then says nothing.
        threading.Thread(target=meet, name="rendezvous", daemon=True).start()
        try:
            self._group = met.result(timeout + _LATE_SECONDS)
        except (RuntimeError, TimeoutError) as error:
            reason = _first_line(error) or "the leader is silent"
            raise CollectiveError(f"the servers did not all meet: {reason}") from None
        atexit.register(self.close)

    def exchange(self, outgoing: list[Tensor], sizes: list[int]) -> list[Tensor]:
        """Sends `outgoing[r]` to rank r, and returns the `sizes[r]` numbers that rank r sent."""
        try:
            with self._in_use:
                if self._closed:
                    raise CollectiveError("the group is closed")
                return outgoing if self.size == 1 else self._all_to_all(outgoing, sizes)
        except RuntimeError as error:
            reason = _first_line(error)
        self.close()  # the others learn of it now, and not at their own timeout
        raise CollectiveError(f"a server stopped answering: {reason}")

    def close(self) -> None:
        """Fails the exchange under way, and any member's wait for this one. For any thread."""
        self._closed = True
        with self._in_use:
            group, self._group = self._group, None
        if group is None:
            return
        atexit.unregister(self.close)
        # gloo has no abort, but a receive that times out cuts every connection of its group.
        for peer in set(range(self.size)) - {self.rank}:
            with suppress(RuntimeError):
                group.recv([torch.empty(1)], peer, 0).wait(timedelta(milliseconds=1))

    def _all_to_all(self, outgoing: list[Tensor], sizes: list[int]) -> list[Tensor]:
        sent = torch.cat(outgoing).cpu()
        received = sent.new_empty(sum(sizes))
        work = self._group.alltoall_base(
            received, sent, sizes, [len(part) for part in outgoing], dist.AllToAllOptions()
        )
        while not work.is_completed():
            if self._closed:
                raise CollectiveError("the group is closed")
            with suppress(RuntimeError):
                work.wait(_POLL)
        work.wait()
        return list(received.to(self.device).split_with_sizes(sizes))


def _join(
    rank: int, size: int, host: str, leader_host: str, port: int, timeout: float
) -> dist.ProcessGroupGloo:
    limit = timedelta(seconds=timeout)
    store = dist.TCPStore(leader_host, port, timeout=limit)
    options = dist.ProcessGroupGloo._Options()  # type: ignore[attr-defined]
    options._devices = [dist.ProcessGroupGloo.create_device(hostname=host)]
    options._timeout = limit
    options._threads = 1
    return dist.ProcessGroupGloo(store, rank, size, options)


def _first_line(error: Exception) -> str:
    return str(error).partition("\n")[0]
