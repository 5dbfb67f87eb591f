"""Calls to etcd's JSON gateway, each tried on one member after another."""

import http.client
import os
import select
import ssl
import tempfile
import time
from collections import defaultdict
from collections.abc import Sequence
from contextlib import ExitStack, suppress
from ipaddress import ip_address
from typing import Any, TypeVar
from urllib.parse import urlsplit

import msgspec

from splitlap.errors import UserError
from splitlap.storage.registry import RegistrySettings, RegistryUnavailable

Answer = TypeVar("Answer")
Idle = list[tuple[http.client.HTTPConnection, float]]

MEMBER_SECONDS = 2
IDLE_SECONDS = 5
ANSWER_LIMIT = 256 << 20


class Gateway:
    """A call has its connection to itself, and a fork never takes up its parent's."""

    def __init__(self, settings: RegistrySettings) -> None:
        self.endpoints = self._given = settings.endpoints
        self._tls_given = bool(settings.ca or settings.certificate)
        self._tls = _tls_context(settings)
        self._idle: dict[tuple[int, str], Idle] = defaultdict(list)
        self._first = ""  # the member that answered last
        for endpoint in self.endpoints:
            _check_endpoint(endpoint, self._tls_given)

    def use(self, members: Sequence[str]) -> None:
        """The given endpoints stay as a last resort: they may be the only way to reach etcd."""
        usable = []
        for endpoint in members:
            with suppress(UserError):
                _check_endpoint(endpoint, self._tls_given)
                usable.append(endpoint)
        known = dict.fromkeys([*usable, *self._given])
        self.endpoints = tuple(sorted(known, key=lambda endpoint: endpoint != self._first))

    def call(self, method: str, request: dict[str, Any], answer: type[Answer]) -> Answer:
        """The request may reach several members, so it must be safe to repeat."""
        body = msgspec.json.encode(request)
        endpoints, first = self.endpoints, self._first
        start = endpoints.index(first) if first in endpoints else 0
        problems = []
        for endpoint in endpoints[start:] + endpoints[:start]:
            try:
                reply = self._post(endpoint, method, body)
                # Not strict, because the gateway writes 64-bit numbers as strings.
                decoded = msgspec.json.decode(reply, type=answer, strict=False)
            except (OSError, http.client.HTTPException, msgspec.DecodeError) as error:
                problems.append(f"{endpoint}: {error}")
            else:
                self._first = endpoint
                return decoded
        raise RegistryUnavailable(f"no etcd member answered ({'; '.join(problems)})")

    def _post(self, endpoint: str, method: str, body: bytes) -> bytes:
        idle = self._idle[os.getpid(), endpoint]
        connection = _still_open(idle) or self._connect(endpoint)
        with ExitStack() as on_failure:
            on_failure.callback(connection.close)
            connection.request("POST", f"/v3/{method}", body)
            with connection.getresponse() as response:
                if response.status != http.client.OK:
                    raise http.client.HTTPException(f"{response.status} {response.read(200)!r}")
                reply = response.read(ANSWER_LIMIT)
            on_failure.pop_all()
        idle.append((connection, time.monotonic()))
        return reply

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


def _check_endpoint(endpoint: str, tls_given: bool) -> None:
    try:
        url = urlsplit(endpoint)
        valid = url.scheme in ("http", "https") and url.hostname and url.port and not url.username
    except ValueError:
        valid = False
    if not valid:
        raise UserError(f"{endpoint!r} is not an etcd endpoint. Write https://HOST:2379.")
    if tls_given and url.scheme == "http":
        raise UserError(f"{endpoint} would not use the given certificates. Write https://.")
    if url.scheme == "http" and not _is_loopback(url.hostname or ""):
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
            with tempfile.NamedTemporaryFile("w") as pair:  # ssl reads a key only from a file
                pair.write(f"{settings.certificate}\n{settings.key}")
                pair.flush()
                context.load_cert_chain(pair.name, password="")
    except (ssl.SSLError, TypeError, ValueError) as error:
        raise UserError(
            f"cannot use etcd's TLS material: {error}. Give the authority, and a client "
            "certificate with its unencrypted key, all in PEM."
        ) from error
    return context
