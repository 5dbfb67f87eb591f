"""Reads etcd in a few calls where its callers ask in many, so that a slow one is still of use.

Callers read one key after another, as they would from a quick registry. Within `read_ahead`,
`read_once` or `read_in_bursts`, most of those reads are answered from a call that was already made.
No answer is from before the block began, none is older than an earlier one, and a write forgets
them all.
"""

import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from contextvars import ContextVar, copy_context
from functools import partial
from typing import Protocol, TypeVar

import msgspec
from msgspec import Struct

from splitlap.storage.etcd_gateway import MEMBER_LIST, Gateway
from splitlap.storage.interface import Entry, RegistryFull, RegistryUnavailable

PAGE_KEYS, PAGE_PARTS = 400, 8
MOST_AHEAD = 64  # etcd takes 128 reads in one call
CONNECTIONS = 16

A = TypeVar("A")
B = TypeVar("B")


class Pair(Struct):
    key: bytes
    mod_revision: int
    value: bytes = b""
    lease: int = 0

    @property
    def entry(self) -> Entry:
        return Entry(self.value, self.mod_revision)


class Header(Struct):
    revision: int = 0


class Answer(Struct, rename={"ttl": "TTL", "lease": "ID"}):
    """The fields that we use of any answer. The gateway leaves out those that are zero."""

    header: Header
    kvs: list[Pair] = []
    succeeded: bool = False
    more: bool = False
    lease: int = 0
    ttl: int = 0


class EtcdMember(Struct, rename={"urls": "clientURLs"}):
    urls: list[str] = []


class MemberList(Struct):
    members: list[EtcdMember]


class Read(Struct, frozen=True, omit_defaults=True):
    key: bytes
    range_end: bytes = b""
    limit: int = 0
    revision: int = 0  # by default the newest
    min_mod_revision: int = 0
    keys_only: bool = False

    def covers(self, pair: Pair) -> bool:
        is_inside = pair.key == self.key or self.key < pair.key < self.range_end
        return is_inside and pair.mod_revision >= self.min_mod_revision


class _Response(Struct):
    response_range: Answer


class _Responses(Struct):
    header: Header
    responses: list[_Response]


class Reader(Protocol):
    def read(self, gateway: Gateway, prefix: bytes, request: Read) -> Answer: ...

    def forget(self) -> None: ...


_reader: ContextVar[Reader | None] = ContextVar("reader", default=None)


def read(gateway: Gateway, prefix: bytes, request: Read) -> Answer:
    """`prefix` is that of all the registry's keys."""
    reader = _reader.get()
    return reader.read(gateway, prefix, request) if reader else _alone(gateway, request)


def members(gateway: Gateway) -> list[EtcdMember]:
    reader = _reader.get()
    reader = reader.present if isinstance(reader, _Bursts) else reader
    known = reader.members.get(gateway) if isinstance(reader, _Once) else None
    return known or gateway.call(MEMBER_LIST, {}, MemberList, check_quorum=True).members


def note_write() -> None:
    if reader := _reader.get():
        reader.forget()


def together(first: Callable[[], A], second: Callable[[], B]) -> tuple[A, B]:
    """Makes both calls at once. Within `read_ahead`, only one of them may read a key."""
    with ThreadPoolExecutor(1) as thread:
        running = thread.submit(copy_context().run, second)
        return first(), running.result()


class Ahead:
    """For a poll: each read that must be sent brings all that the last round read after it."""

    def __init__(self) -> None:
        self._foreseen: list[tuple[Gateway, Read]] = []
        self._asked: dict[tuple[Gateway, Read], None] = {}
        self._answers: dict[tuple[Gateway, Read], Answer] = {}

    def begin_round(self) -> None:
        self._foreseen, self._asked = list(self._asked), {}
        self.forget()

    def forget(self) -> None:
        self._answers = {}

    def read(self, gateway: Gateway, prefix: bytes, request: Read) -> Answer:
        if request.revision:  # it continues an earlier answer
            return _alone(gateway, request)
        self._asked[gateway, request] = None
        if (gateway, request) not in self._answers:
            rest = [x for at, x in self._foreseen if at is gateway and (at, x) not in self._asked]
            answers = _in_one_call(gateway, [request, *rest][:MOST_AHEAD])
            self._answers = {(gateway, each): answer for each, answer in answers.items()}
        return self._answers[gateway, request]


class _Once:
    """For a command that only looks: its first read brings the whole registry."""

    def __init__(self) -> None:
        self._wholes: dict[Gateway, Answer] = {}
        self.members: dict[Gateway, list[EtcdMember]] = {}
        self._has_written = False

    def forget(self) -> None:
        self._has_written = True

    def read(self, gateway: Gateway, prefix: bytes, request: Read) -> Answer:
        if self._has_written:
            return _alone(gateway, request)
        if gateway not in self._wholes:
            both = together(partial(_whole, gateway, prefix), partial(_if_listed, gateway))
            self._wholes[gateway], self.members[gateway] = both
        whole = self._wholes[gateway]
        return Answer(whole.header, list(filter(request.covers, whole.kvs)))


class _Bursts:
    """For a command that writes and waits. It reads a slow registry whole, and a quick one not.

    An answer serves for as long as a new one would take to come.
    """

    def __init__(self) -> None:
        self._once: _Once | None = None
        self._until = 0.0

    @property
    def present(self) -> _Once | None:
        return self._once if time.monotonic() < self._until else None

    def forget(self) -> None:
        self._once = None

    def read(self, gateway: Gateway, prefix: bytes, request: Read) -> Answer:
        if not gateway.slowness:
            self.forget()
            return _alone(gateway, request)
        if once := self.present:
            return once.read(gateway, prefix, request)
        answer = (once := _Once()).read(gateway, prefix, request)
        self._once, self._until = once, time.monotonic() + gateway.slowness
        return answer


@contextmanager
def _reading(reader: Reader | None) -> Iterator[None]:
    token = _reader.set(reader)
    try:
        yield
    finally:
        _reader.reset(token)


@contextmanager
def read_ahead(poll: Ahead) -> Iterator[None]:
    """One round of a poll, in one thread."""
    poll.begin_round()
    with _reading(poll):
        yield


@contextmanager
def read_once() -> Iterator[None]:
    with _reading(_Once()):
        yield


@contextmanager
def read_in_bursts() -> Iterator[None]:
    """For a whole command. In one inside another, the outer would miss the inner's writes."""
    with _reading(_Bursts()):
        yield


@contextmanager
def read_afresh() -> Iterator[None]:
    """For a read that must show what has changed since its block began."""
    with _reading(None):
        yield


def _if_listed(gateway: Gateway) -> list[EtcdMember]:
    with suppress(RegistryUnavailable):  # whoever needs them asks again
        return members(gateway)
    return []


def _alone(gateway: Gateway, request: Read) -> Answer:
    return gateway.call("kv/range", msgspec.to_builtins(request), Answer)


def _in_one_call(gateway: Gateway, requests: list[Read]) -> dict[Read, Answer]:
    if len(requests) > 1:
        # At its quota, an older etcd refuses even a transaction that only reads.
        with suppress(RegistryFull):
            reads = [{"request_range": each} for each in requests]
            got = gateway.call("kv/txn", {"success": reads}, _Responses)
            return {
                request: Answer(got.header, x.response_range.kvs, more=x.response_range.more)
                for request, x in zip(requests, got.responses, strict=True)
            }
    return {requests[0]: _alone(gateway, requests[0])}


def _whole(gateway: Gateway, prefix: bytes) -> Answer:
    """Lists the keys, and then reads all their pages side by side, at that revision."""
    first, last = prefix + b"entries/", prefix + b"parts/\xff"  # the leases lie between
    listed = _alone(gateway, Read(first, last, keys_only=True))
    starts, room = [], 0
    for pair in listed.kvs:
        size = PAGE_KEYS // PAGE_PARTS if pair.key.startswith(prefix + b"parts/") else 1
        if size > room:
            starts.append(pair.key)
            room = PAGE_KEYS
        room -= size
    ends = [*starts[1:], last]
    pages = [Read(*x, revision=listed.header.revision) for x in zip(starts, ends, strict=False)]
    with ThreadPoolExecutor(CONNECTIONS) as threads:
        answers = list(threads.map(lambda page: _alone(gateway, page), pages))
    return Answer(listed.header, [pair for answer in answers for pair in answer.kvs])
