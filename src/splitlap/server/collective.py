"""The exchange of tensors between the servers of one generation, over mutual TLS.

- Every two servers share a connection of their own, so a step takes one hop where a ring takes as
  many as there are servers, and no control message waits behind a tensor.
- Merges have a second such group, the *twin*, so that no step waits behind one.
- The thread that steps moves the bytes itself, so a step never waits for the event loop.
- Only silence times out: an exchange of any size goes on for as long as its bytes flow.
- A group that has failed once is closed, so that the others learn of it at once.
- A GPU's tensors go through host memory, so all this holds for every kind of server.
"""

import asyncio
import select
import struct
import threading
from collections.abc import Mapping, Sequence
from contextlib import ExitStack
from functools import partial
from itertools import product

import torch
from torch import Tensor

from splitlap.job import FIRST_JOB
from splitlap.learning.kernels.buffers import empty
from splitlap.wire.channel import Channel, ChannelClosed
from splitlap.wire.connect import dial_pipe
from splitlap.wire.credentials import Credentials
from splitlap.wire.pipe import Pipe

EXCHANGE_PATH = "/exchange/"  # and the job, the generation and the group
DIAL_SECONDS = 6.0

_LENGTH = struct.Struct("<Q")


class CollectiveError(Exception):
    """A server died, stalled or was cut off, or the group was closed."""


class Collective:
    def __init__(self, rank: int, pipes: Mapping[int, Pipe], device: str, silence: float) -> None:
        """`pipes` lead to all the other ranks."""
        self.rank, self.size, self.device = rank, len(pipes) + 1, device
        # Each begins with its next neighbour, so that they do not all send to one at first.
        self._pipes = dict(sorted(pipes.items(), key=lambda each: (each[0] - rank) % self.size))
        self._silence = silence
        self._closed = False
        self._in_use = threading.Lock()
        self.twin = self

    @classmethod
    def alone(cls, device: str) -> "Collective":
        return cls(0, {}, device, 0)

    def exchange(
        self, outgoing: Sequence[Tensor], sizes: list[int], into: Tensor | None = None
    ) -> Tensor:
        """Sends `outgoing[r]` to rank r. Returns the `sizes[r]` numbers of each rank, in turn.

        With other ranks and `into`, they are left there, on the host.
        """
        if self._closed:
            raise CollectiveError("the group is closed")
        if not self._pipes:
            return outgoing[0].to(self.device)
        pinned = self.device != "cpu"
        outgoing = _on_host(outgoing, pinned)
        received = into
        if received is None:
            allocate = partial(torch.empty, pin_memory=True) if pinned else empty
            received = allocate(sum(sizes), dtype=outgoing[0].dtype)
        parts = received.split_with_sizes(sizes)
        parts[self.rank].copy_(outgoing[self.rank])
        try:
            with self._in_use:
                self._transfer(outgoing, parts)
        except CollectiveError:
            self.close()
            raise
        return received if received is into else received.to(self.device, non_blocking=True)

    def close(self) -> None:
        """Fails its exchange and its twin's, and cuts the other members off. For any thread."""
        for group in self, self.twin:
            group._closed = True
            for pipe in group._pipes.values():
                pipe.cut()
        for group in self, self.twin:
            with group._in_use:  # or a new connection could get the number of one being polled
                for pipe in group._pipes.values():
                    pipe.socket.close()

    def _transfer(self, outgoing: Sequence[Tensor], parts: Sequence[Tensor]) -> None:
        lengths = {rank: memoryview(bytearray(_LENGTH.size)) for rank in self._pipes}
        poller, busy = select.poll(), {}

        def watch(rank: int, pipe: Pipe) -> None:
            number = pipe.socket.fileno()
            events = select.POLLIN if pipe.is_receiving else 0
            events |= select.POLLOUT if pipe.is_sending else 0
            if events:
                poller.register(number, events)
                busy[number] = rank, pipe
            elif busy.pop(number, None):
                poller.unregister(number)
            if not pipe.is_receiving and lengths[rank] != _LENGTH.pack(parts[rank].nbytes):
                raise ConnectionError("it is at another exchange")

        try:
            for rank, pipe in self._pipes.items():
                data = _bytes(outgoing[rank])
                pipe.send(memoryview(_LENGTH.pack(len(data))), data)
                pipe.fill(lengths[rank], _bytes(parts[rank]))
                watch(rank, pipe)
            while busy:
                if not (ready := poller.poll(1000 * self._silence)):
                    names = ", ".join(pipe.peer.name for _, pipe in busy.values())
                    raise CollectiveError(f"no gradients from {names} for {self._silence:.0f} s")
                for number, events in ready:
                    rank, pipe = busy[number]
                    pipe.advance(events != select.POLLOUT, events != select.POLLIN)
                    watch(rank, pipe)
        except OSError as error:
            raise CollectiveError(f"{pipe.peer.name} is missing: {error}") from error


class Meeting:
    """Connects a server to the others of each generation. It dials those of lower rank."""

    def __init__(self, credentials: Credentials, job: str = FIRST_JOB) -> None:
        self._credentials, self._job = credentials, job
        self._arrived: dict[tuple[str, str], Pipe] = {}  # by path and name
        self._arrival = asyncio.Event()

    def admit(self, channel: Channel) -> None:
        """Another server may dial before this one has heard of the generation."""
        key = (channel.path, channel.peer.name)
        if key not in self._arrived:
            self._arrived[key] = channel.detach()
            self._arrival.set()

    async def meet(
        self, generation: int, members: Mapping[str, str], device: str, silence: float
    ) -> Collective:
        """`members` are names with addresses, in rank order.

        It waits for the higher ranks until it is cancelled, since one may still be downloading.
        """
        names = list(members)
        paths = [f"{EXCHANGE_PATH}{self._job}/{generation}/{x}" for x in ("steps", "merges")]
        rank = names.index(self._credentials.identity.name)

        async def call(path: str, name: str) -> None:
            pipe = await dial_pipe(members[name], self._credentials, DIAL_SECONDS, path)
            self._arrived[path, name] = pipe
            if pipe.peer.name != name:
                raise ChannelClosed(f"{pipe.peer.name} answers at the address of {name}")

        with ExitStack() as cleanup:
            cleanup.callback(self.clear)
            try:
                async with asyncio.TaskGroup() as calls:
                    for key in product(paths, names[:rank]):
                        calls.create_task(call(*key))
            except* ChannelClosed as errors:
                raise CollectiveError(f"the servers cannot meet: {errors.exceptions[0]}") from None
            while any(key not in self._arrived for key in product(paths, names[rank + 1 :])):
                self._arrival.clear()
                await self._arrival.wait()
            others = [other for other in range(len(names)) if other != rank]
            pipes = [{x: self._arrived.pop((path, names[x])) for x in others} for path in paths]
        steps, merges = (Collective(rank, each, device, silence) for each in pipes)
        steps.twin, merges.twin = merges, steps
        return steps

    def clear(self) -> None:
        while self._arrived:
            self._arrived.popitem()[1].socket.close()


def _on_host(tensors: Sequence[Tensor], from_gpu: bool) -> Sequence[Tensor]:
    """One copy of each, however many peers get it, and one wait for them all."""
    if not from_gpu:
        return tensors
    distinct = {id(tensor): tensor for tensor in tensors}
    copies = {key: each.to("cpu", non_blocking=True) for key, each in distinct.items()}  # pinned
    torch.cuda.current_stream().synchronize()
    return [copies[id(tensor)] for tensor in tensors]


def _bytes(tensor: Tensor) -> memoryview:
    flat = tensor.contiguous().as_strided((tensor.numel(),), (1,))  # even of one number
    return flat.view(torch.uint8).numpy().data
