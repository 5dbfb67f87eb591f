"""The read-only live page, with the same status as JSON and as Prometheus metrics."""

import ipaddress
import math
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, urlsplit

import msgspec
from msgspec.structs import replace
from prometheus_client import CONTENT_TYPE_LATEST

from splitlap.errors import UserError
from splitlap.operator.monitoring import scorecards, words
from splitlap.operator.monitoring.metrics import prometheus_text
from splitlap.operator.pages import fill
from splitlap.protocol.status import Status

FRESH_SECONDS = 1
ANSWER_SECONDS = 5  # Prometheus gives up on a scrape after 10
SLOW = "The registry or a server is slow to answer, so these figures may be old."
HTML = "text/html; charset=utf-8"
POLICY = (
    "default-src 'none'; script-src 'self'; connect-src 'self'; style-src 'unsafe-inline'; "
    "img-src data:; frame-ancestors 'none'"
)

Complete = Callable[[Status | None], Status | None]  # adds what the leader does not know


def parse_address(text: str) -> tuple[str, int]:
    host, _, port = text.rpartition(":")
    if not (port.isdecimal() and len(port) <= 5 and int(port) < 2**16):
        raise UserError(f"--serve {text}: write PORT or HOST:PORT, such as 8000.")
    return host or "127.0.0.1", int(port)


@contextmanager
def serve(
    read: Callable[[], Status | None],
    host: str,
    port: int,
    complete: Complete = lambda status: status,
) -> Iterator[str]:
    """Serves from a thread until the block ends. Yields the page's address."""
    try:
        server = _Server(read, complete, host, port)
    except OSError as error:
        raise UserError(
            f"cannot listen on {host}:{port}: {error.strerror}. Choose another port, "
            "or an IPv4 address of this machine."
        ) from error
    with server:
        threading.Thread(target=server.serve_forever, args=(0.1,), daemon=True).start()
        try:
            yield f"http://{host}:{server.server_port}/"
        finally:
            server.shutdown()


class _Server(ThreadingHTTPServer):
    def __init__(
        self, read: Callable[[], Status | None], complete: Complete, host: str, port: int
    ) -> None:
        super().__init__((host, port), _Handler)
        self._host = host.lower()
        self._read, self._complete = read, complete
        self._reported: Status | None = None
        self._lock = threading.Lock()
        self._status: Status | None = None
        self._error: UserError | None = None
        self._read_at = -math.inf
        self._reader = threading.Thread()

    def status(self) -> Status | None:
        """Returns within `ANSWER_SECONDS`. However many watch, the job is asked once a second."""
        with self._lock:
            if not self._reader.is_alive() and time.monotonic() - self._read_at >= FRESH_SECONDS:
                self._reader = threading.Thread(target=self._refresh, daemon=True)
                self._reader.start()
            reader = self._reader
        reader.join(ANSWER_SECONDS)
        if error := self._error:
            raise error
        if (status := self._status) and reader.is_alive():
            return replace(status, notice=f"{status.notice} {SLOW}".strip())
        return status

    def _refresh(self) -> None:
        """Reads the status, and goes on while that is slow, so that a scrape finds a recent one."""
        while self.socket.fileno() >= 0:
            began = time.monotonic()
            try:
                self._status, self._error = self._newest(), None
            except UserError as error:
                self._error = error
            self._read_at = time.monotonic()
            if self._read_at - began < ANSWER_SECONDS:
                return

    def _newest(self) -> Status | None:
        """While no leader answers, the last figures stay, and the notice says why.

        An ending needs no leader, so then the job has been resumed.
        """
        try:
            last = self._reported and replace(self._reported, ending=None)
            self._reported = self._read() or (last and replace(last, notice=words.REGROUPING))
            return self._complete(self._reported)
        except UserError as error:
            if self._status is None:
                raise
            return replace(self._status, notice=str(error))

    def answers_to(self, host_header: str) -> bool:
        """Another site could point its own name at loopback, and read the page from a browser."""
        if not ipaddress.ip_address(self.socket.getsockname()[0]).is_loopback:
            return True
        return host_header.lower().partition(":")[0] in {"localhost", "127.0.0.1", self._host}


class _Handler(BaseHTTPRequestHandler):
    server: _Server
    timeout = 10

    def do_GET(self) -> None:
        if not self.server.answers_to(self.headers.get("Host", "")):
            self.send_error(HTTPStatus.FORBIDDEN, explain="Open this page as localhost")
            return
        try:
            answer = self._answer()
        except UserError as error:
            self.send_error(HTTPStatus.SERVICE_UNAVAILABLE, explain=str(error))
            return
        if answer is None:
            self.send_error(HTTPStatus.NOT_FOUND)
            return
        kind, body = answer
        self.send_response(HTTPStatus.OK)
        self.send_header("Content-Type", kind)
        self.send_header("Content-Length", str(len(body)))
        self.send_header("Content-Security-Policy", POLICY)
        self.send_header("X-Content-Type-Options", "nosniff")
        self.send_header("Cache-Control", "no-store")
        self.end_headers()
        self.wfile.write(body)

    def _answer(self) -> tuple[str, bytes] | None:
        address = urlsplit(self.path)
        query = dict(parse_qsl(address.query))
        match address.path:
            case "/":
                return HTML, page(self.server.status(), query).encode()
            case "/live.js":
                return "text/javascript; charset=utf-8", fill("live.js").encode()
            case "/status.json":
                return "application/json", msgspec.json.encode(self.server.status())
            case "/metrics":
                return CONTENT_TYPE_LATEST, prometheus_text(self.server.status())
        return None

    def handle(self) -> None:
        with suppress(ConnectionError):  # a closed tab
            super().handle()

    def log_message(self, format: str, *args: object) -> None:
        """Each open page asks every two seconds, which would bury the terminal."""


def page(status: Status | None, query: dict[str, str]) -> str:
    find = query.get("find", "")
    order = words.ORDERS.get(query.get("order", ""), words.ORDERS["attention"])
    offices = [
        office
        for office in (status.clients if status else [])
        if find.casefold()
        in " ".join(
            [office.name, office.state, office.server or "", office.why, words.box(office)]
        ).casefold()
    ]
    return fill(
        "live.html",
        status=status,
        offices=sorted(offices, key=order),
        chart=_loss_chart(status) if status else None,
        query=query,
        words=words,
        scorecards=scorecards,
    )


def _loss_chart(status: Status) -> dict[str, object] | None:
    """The held-out loss against tokens, as points in a square of side 100."""
    points = [(point.tokens, point.loss) for point in status.losses if math.isfinite(point.loss)]
    if len(points) < 2:
        return None
    tokens, losses = zip(*points, strict=True)
    width, high, low = max(tokens) or 1, max(losses), min(losses)
    height = high - low or 1
    line = " ".join(f"{100 * x / width:.2f},{100 * (high - y) / height:.2f}" for x, y in points)
    return {"line": line, "high": f"{high:.3f}", "low": f"{low:.3f}", "tokens": f"{width:,}"}
