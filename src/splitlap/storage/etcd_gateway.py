"""Calls to etcd's JSON gateway, each tried on one member after another."""

import http.client
import math
import os
import select
import ssl
import time
from collections import defaultdict
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from fnmatch import fnmatchcase
from ipaddress import ip_address
from typing import Any, NamedTuple, TypeVar
from urllib.parse import urlsplit

import msgspec

from splitlap.errors import UserError
from splitlap.storage.interface import RegistryFull, RegistrySettings, RegistryUnavailable
from splitlap.wire.credentials import load_key_pair

Answer = TypeVar("Answer")
Idle = list[tuple[http.client.HTTPConnection, float]]

MEMBER_SECONDS = 2
SLOW_SECONDS = 0.4  # for one call. To take the leader's lease and renew it takes six.
SHUNNED_SECONDS = 30
IDLE_SECONDS = 5
UNRIVALLED_SECONDS = 5
ANSWER_LIMIT = 256 << 20
ANY_READ = msgspec.json.encode({"key": b"\0"})
MEMBER_LIST = "cluster/member/list"  # a member answers it with no quorum
FAILURES = OSError, http.client.HTTPException, msgspec.DecodeError


class _Origin(msgspec.Struct, frozen=True):
    cluster_id: int = 0
    member_id: int = 0
    revision: int = 0


class _Member(msgspec.Struct, rename={"id": "ID"}):
    id: int = 0


class _Reply(msgspec.Struct):
    """Of any method. A stream's is wrapped in `result`."""

    header: _Origin = _Origin()
    result: "_Reply | None" = None
    count: int = 0
    members: list[_Member] = []


class Shown(NamedTuple):
    """The certificate of one of etcd's members."""

    serial: str = ""
    hosts: frozenset[str] = frozenset()

    @classmethod
    def of(cls, certificate: dict[str, Any]) -> "Shown":
        hosts = (_spelt(host) for _, host in certificate.get("subjectAltName", ()))
        return cls(str(int(certificate["serialNumber"], 16)), frozenset(hosts))

    def covers(self, endpoint: str) -> bool:
        """Whether whoever has its key could answer there too."""
        return any(fnmatchcase(host_of(endpoint), each) for each in self.hosts)


def host_of(endpoint: str) -> str:
    return _spelt(urlsplit(endpoint).hostname or "")


def _spelt(host: object) -> str:
    with suppress(ValueError):
        return str(ip_address(str(host)))
    return str(host).lower()


def _decode(reply: bytes, kind: type[Answer]) -> Answer:
    # Not strict, because the gateway writes 64-bit numbers as strings.
    return msgspec.json.decode(reply, type=kind, strict=False)


class Gateway:
    """A call has its connection to itself, and a fork never takes up its parent's."""

    def __init__(
        self, settings: RegistrySettings, marks: Sequence[bytes] = (), needs_tls: bool = True
    ) -> None:
        """Checks the endpoints, and connects to none yet.

        An etcd that has none of the keys `marks` is empty. Loopback never needs TLS.
        """
        self._marks, self._home = marks, _Origin()  # the last answer of one that is not
        self._unrivalled = "", -math.inf  # an empty one's endpoint, and until when
        self.endpoints = self.given = settings.endpoints
        self._tls_given = bool(settings.ca or settings.certificate)
        self._tls = _tls_context(settings)
        self._idle: dict[tuple[int, str], Idle] = defaultdict(list)
        self._first = ""  # the member that answered last
        self.barred: frozenset[str] = frozenset()  # certificates, by their serial numbers
        self.shown: dict[str, Shown] = defaultdict(Shown)  # by endpoint
        self.last_date = ""  # the `Date` header of the last answer
        self._slow: dict[str, tuple[float, float]] = {}  # its last call's seconds, and when
        for endpoint in self.endpoints:
            _check_endpoint(endpoint, self._tls_given, needs_tls)

    def use(self, members: Sequence[str]) -> None:
        """Switches to these members. The given endpoints stay, as they may be the only way in."""
        usable = []
        for endpoint in members:
            with suppress(UserError):
                _check_endpoint(endpoint, self._tls_given)
                usable.append(endpoint)
        known = dict.fromkeys([*usable, *self.given])
        if known.keys() - self.endpoints:  # an empty etcd may have a rival now
            self._unrivalled = "", self._unrivalled[1]
        self.endpoints = tuple(sorted(known, key=lambda endpoint: endpoint != self._first))

    def bar(self, revoked: Iterable[str]) -> None:
        """Refuses those from now on, but for the member in use, which may be the only one."""
        self.barred |= {*revoked} - {self.shown[self._first].serial}

    def ask(self, endpoint: str, method: str, request: object, answer: type[Answer]) -> Answer:
        """Asks just that member, and takes it on trust. Raises one of `FAILURES`."""
        return _decode(self._post(endpoint, method, msgspec.json.encode(request)), answer)

    def begin_with(self, endpoint: str) -> None:
        self._first = endpoint

    def call(
        self, method: str, request: dict[str, Any], answer: type[Answer], check_quorum: bool = False
    ) -> Answer:
        """Sends a request to each member in turn until one answers. It must be safe to repeat.

        `check_quorum` is for a method that even a member outside the cluster would answer.
        """
        body = msgspec.json.encode(request)
        problems = []
        for endpoint in self._in_order():
            try:
                began, home = time.monotonic(), self._home
                post = self._post_with_quorum if check_quorum else self._post
                reply = post(endpoint, method, body)
                seconds, decoded = time.monotonic() - began, _decode(reply, answer)
                self._require_no_stray(endpoint, _decode(reply, _Reply), home)
            except FAILURES as error:
                problems.append(f"{endpoint}: {error}")
                self._slow[endpoint] = MEMBER_SECONDS, time.monotonic()
            else:
                self._slow[endpoint] = seconds if seconds > SLOW_SECONDS else 0, time.monotonic()
                self._first = endpoint
                return decoded
        is_full = any("database space exceeded" in each for each in problems)
        failure = RegistryFull if is_full else RegistryUnavailable
        raise failure(f"no etcd member answered ({'; '.join(problems)})")

    @property
    def slowness(self) -> float:
        """The seconds of the last call, or 0 if that was quick."""
        return self._slow.get(self._first, (0, 0))[0]

    @property
    def has_met_empty(self) -> bool:
        """Tells whether a recent answer may have come from an empty etcd."""
        return time.monotonic() < self._unrivalled[1] + UNRIVALLED_SECONDS

    def _require_no_stray(self, endpoint: str, reply: _Reply, home: _Origin) -> None:
        """Refuses a member that lost its disk and came back as an etcd of its own.

        It has the old id if it founded the real one. An empty etcd is also how a recovery begins,
        so it counts for as long as no other answers.
        """
        origin = (reply.result or reply).header
        if origin.cluster_id == home.cluster_id and origin.revision >= home.revision:
            self._home = origin
            return
        for key in self._marks:
            if (mark := self._ask(endpoint, "kv/range", key=key, count_only=True)).count:
                self._home = mark.header
                return
        if endpoint == self._unrivalled[0] and time.monotonic() < self._unrivalled[1]:
            return
        listed = self._ask(endpoint, MEMBER_LIST).members
        fellows = {(origin.cluster_id, each.id) for each in listed}
        others = [each for each in self.endpoints if each != endpoint]
        with ThreadPoolExecutor(len(others) + 1) as threads:
            for other, theirs in zip(others, threads.map(self._origin_of, others), strict=True):
                if theirs and (theirs.cluster_id, theirs.member_id) not in fellows:
                    raise http.client.HTTPException(
                        f"it is empty, and belongs to another etcd than {other}"
                    )
        self._unrivalled = endpoint, time.monotonic() + UNRIVALLED_SECONDS

    def _origin_of(self, endpoint: str) -> _Origin | None:
        with suppress(*FAILURES):
            return self._ask(endpoint, MEMBER_LIST).header
        return None

    def _ask(self, endpoint: str, method: str, **request: Any) -> _Reply:
        return self.ask(endpoint, method, request, _Reply)

    def _in_order(self) -> list[str]:
        """Orders the members: first the last to answer, unless another may be quicker."""
        endpoints, first, now = self.endpoints, self._first, time.monotonic()
        start = endpoints.index(first) if first in endpoints else 0

        def slowness(endpoint: str) -> float:
            seconds, at = self._slow.get(endpoint, (0, 0))
            return seconds if now < at + SHUNNED_SECONDS else 0

        return sorted(endpoints[start:] + endpoints[:start], key=slowness)

    def _post_with_quorum(self, endpoint: str, method: str, body: bytes) -> bytes:
        with ThreadPoolExecutor(1) as thread:
            reading = thread.submit(self._post, endpoint, "kv/range", ANY_READ)
            reply = self._post(endpoint, method, body)
            reading.result()
        return reply

    def _post(self, endpoint: str, method: str, body: bytes) -> bytes:
        idle = self._idle[os.getpid(), endpoint]
        connection = _still_open(idle) or self._connect(endpoint)
        with ExitStack() as on_failure:
            on_failure.callback(connection.close)
            self._require_unbarred(endpoint, connection)
            connection.request("POST", f"/v3/{method}", body)
            with connection.getresponse() as response:
                if response.status != http.client.OK:
                    raise http.client.HTTPException(f"{response.status} {response.read(200)!r}")
                reply, self.last_date = response.read(ANSWER_LIMIT), response.headers["Date"]
            on_failure.pop_all()
        idle.append((connection, time.monotonic()))
        return reply

    def _require_unbarred(self, endpoint: str, connection: http.client.HTTPConnection) -> None:
        if not connection.sock:
            connection.connect()
            if isinstance(connection.sock, ssl.SSLSocket):
                self.shown[endpoint] = Shown.of(connection.sock.getpeercert() or {})
        if self.shown[endpoint].serial in self.barred:
            raise http.client.HTTPException("its certificate is revoked, so give it its new files")

    def _connect(self, endpoint: str) -> http.client.HTTPConnection:
        url = urlsplit(endpoint)
        if url.scheme == "https":
            return http.client.HTTPSConnection(
                url.netloc, timeout=MEMBER_SECONDS, context=self._tls
            )
        return http.client.HTTPConnection(url.netloc, timeout=MEMBER_SECONDS)


def _still_open(idle: Idle) -> http.client.HTTPConnection | None:
    with suppress(IndexError):
        while True:
            connection, since = idle.pop()
            if connection.sock and time.monotonic() - since < IDLE_SECONDS:
                news = select.poll()  # the only news on an idle connection is its end
                news.register(connection.sock, select.POLLIN)
                if not news.poll(0):
                    return connection
            connection.close()
    return None


def _check_endpoint(endpoint: str, tls_given: bool, needs_tls: bool = True) -> None:
    try:
        url = urlsplit(endpoint)
        valid = url.scheme in ("http", "https") and url.hostname and url.port and not url.username
    except ValueError:
        valid = False
    if not valid:
        raise UserError(f"{endpoint!r} is not an etcd endpoint. Write https://HOST:2379.")
    if tls_given and url.scheme == "http":
        raise UserError(f"{endpoint} would not use the given certificates. Write https://.")
    if needs_tls and url.scheme == "http" and not _is_loopback(url.hostname or ""):
        raise UserError(
            f"{endpoint} has no TLS, so anyone on the network could control the job. Give etcd "
            "certificates and write https://. `splitlap recover --etcd` moves a cluster there."
        )


def _is_loopback(host: str) -> bool:
    try:
        return ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def _tls_context(settings: RegistrySettings) -> ssl.SSLContext:
    try:
        context = ssl.create_default_context(cadata=settings.ca)
        # From Python 3.13 it would refuse an authority that etcd, and older Pythons, accept.
        context.verify_flags &= ~ssl.VERIFY_X509_STRICT
        if settings.certificate or settings.key:
            load_key_pair(context, f"{settings.certificate}\n{settings.key}")
    except (ssl.SSLError, TypeError, ValueError) as error:
        raise UserError(
            f"cannot use etcd's TLS material: {error}. Give the authority, and a client "
            "certificate with its unencrypted key, all in PEM."
        ) from error
    return context
