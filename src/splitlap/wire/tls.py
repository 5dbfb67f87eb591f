"""Mutual TLS over one TCP connection.

asyncio's own TLS transport drops the alert that tells a peer why its certificate was refused, and
hides the arrival of bytes until a record is whole, which on a slow link looks like silence.
"""

import asyncio
import socket
import ssl
import threading
import time
from collections.abc import Callable
from typing import cast

from cryptography import x509

from splitlap.wire.credentials import Identity, identify, issuer_of
from splitlap.wire.sockets import tune

READ_BYTES = 256 * 1024
SLICE_BYTES = 64 * 1024  # at a time through OpenSSL, whose buffers never shrink
RECORD_BYTES = 16 * 1024
_HEADER_BYTES = 5
_DATA_HEADERS = b"\x17\x03\x03", b"\x17\x03\x03\x41\x00"  # to the longest that TLS 1.3 allows
_UNKNOWN_CA = "TLSV1_ALERT_UNKNOWN_CA"
_ALERTS = {
    "SSLV3_ALERT_CERTIFICATE_EXPIRED": "this node's certificate or invite has expired",
    "SSLV3_ALERT_BAD_CERTIFICATE": "this node's certificate is not valid there",
    _UNKNOWN_CA: "this node's certificate is from another cluster",
}
_CURE = "Ask the operator to check the server's clock, or for a new invite."
_NOT_YET_VALID, _EXPIRED = 9, 10  # OpenSSL's verification codes


class ChannelClosed(Exception):
    """`refused` means that the credentials were the cause, so dialling again will not help.

    `by_date` means that one end found the other's certificate out of date, by its own clock.
    `release` is the server's, if it speaks another protocol.
    """

    def __init__(
        self, reason: str, *, refused: bool = False, by_date: bool = False, release: str = ""
    ) -> None:
        super().__init__(reason)
        self.reason = reason
        self.refused = refused
        self.by_date = by_date
        self.release = release


class _Scratch(threading.local):
    """Two buffers serve all of a loop's connections: each read is consumed at once."""

    def __init__(self) -> None:
        self.buffer = memoryview(bytearray(READ_BYTES))
        self.plain = memoryview(bytearray(READ_BYTES + 2 * RECORD_BYTES))  # one was begun before


_scratch = _Scratch()


class _Records:
    """Follows where TLS records end. A read before that only queues for the interpreter."""

    def __init__(self) -> None:
        self._header, self._missing = b"", 0

    def is_worth_reading(self, data: memoryview) -> bool:
        """Takes the next bytes. Anything but the middle of a sound record of data is."""
        has_ended = False
        while data:
            if wanted := _HEADER_BYTES - len(self._header):
                self._header += data[:wanted]
                self._missing, data = int.from_bytes(self._header[3:]), data[wanted:]
            self._missing, data = max(0, self._missing - len(data)), data[self._missing :]
            if len(self._header) == _HEADER_BYTES and not self._missing:
                self._header, has_ended = b"", True
        return has_ended or not _DATA_HEADERS[0] < self._header <= _DATA_HEADERS[1]


class TlsStream(asyncio.BufferedProtocol):
    """Its owner sets the three callbacks. `on_data` runs for every read, even of half a record."""

    transport: asyncio.Transport

    def __init__(self, context: ssl.SSLContext, host: str | None = None) -> None:
        """Dials `host`, or answers if there is none."""
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls = context.wrap_bio(self._incoming, self._outgoing, host is None, host)
        self._spoke_at, self._records = 0.0, _Records()
        self.peer: Identity | None = None
        self.peer_expires_at = 0.0
        self.peer_issuer = ""
        self.closed: ChannelClosed | None = None
        self.writable = True
        self.handshake_rtt = 0.0
        self.address = ""
        self.bytes_sent = 0
        self.bytes_received = 0
        self.on_data: Callable[[bytes | memoryview], None] = lambda data: None
        self.on_writable: Callable[[], None] = lambda: None
        self.on_closed: Callable[[ChannelClosed], None] = lambda closed: None

    def write(self, data: bytes) -> None:
        if data and self.closed is None:
            sealed, whole = [], memoryview(data)
            for at in range(0, len(data), SLICE_BYTES):
                self._tls.write(whole[at : at + SLICE_BYTES])
                sealed.append(self._outgoing.read())
            self._send(sealed)

    def close(self, closed: ChannelClosed) -> None:
        if self.closed is None:
            if hasattr(self, "transport"):
                self.transport.abort()
            self._report(closed)

    def detach(self) -> tuple[socket.socket, ssl.SSLObject, ssl.MemoryBIO, ssl.MemoryBIO]:
        """Takes the open connection off the event loop, with what comes in and what goes out."""
        sock = self.transport.get_extra_info("socket").dup()
        self.close(ChannelClosed("the connection was handed over"))
        return sock, self._tls, self._incoming, self._outgoing

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        if self.closed:
            self.transport.abort()
            return
        self.transport.set_write_buffer_limits(0)
        sock = transport.get_extra_info("socket")
        self.address = (transport.get_extra_info("peername") or [""])[0]
        tune(sock)
        self._advance(memoryview(b""))

    def get_buffer(self, sizehint: int) -> memoryview:
        return _scratch.buffer

    def buffer_updated(self, nbytes: int) -> None:
        if self.closed is None:
            self.bytes_received += nbytes
            data = _scratch.buffer[:nbytes]
            if self._records.is_worth_reading(data) or self.peer is None:
                self._advance(data)
            else:
                self._incoming.write(data)
                self.on_data(b"")

    def pause_writing(self) -> None:
        self.writable = False

    def resume_writing(self) -> None:
        self.writable = True
        self.on_writable()

    def eof_received(self) -> None:
        self.close(ChannelClosed("the peer closed the connection"))

    def connection_lost(self, exc: Exception | None) -> None:
        if self.closed is None:
            self._report(ChannelClosed(f"the connection was lost ({exc})"))

    def _advance(self, data: memoryview) -> None:
        size = 0
        try:
            for at in range(0, len(data) or 1, SLICE_BYTES):
                self._incoming.write(data[at : at + SLICE_BYTES])
                size = self._decrypt(size)
        except (ssl.SSLError, ValueError) as error:
            self._fail(error)
            return
        if self._outgoing.pending:
            if self.peer is not None and not self.writable:
                self.close(ChannelClosed("the peer asks for TLS replies and does not read them"))
                return
            self._spoke_at = time.monotonic()
            self._flush()
        if self.peer is not None:
            self.on_data(_scratch.plain[:size])

    def _decrypt(self, size: int) -> int:
        """Adds all whole records to the `size` plain bytes so far, and returns the new size."""
        plain, read = _scratch.plain, cast("Callable[[int, memoryview], int]", self._tls.read)
        try:
            if self.peer is None:
                self._shake_hands()
            while self._incoming.pending:
                if not (more := read(RECORD_BYTES, plain[size:])):
                    raise ssl.SSLZeroReturnError("the peer ended the session")
                size += more
        except ssl.SSLWantReadError:
            pass
        return size

    def _shake_hands(self) -> None:
        self._tls.do_handshake()
        self.handshake_rtt = time.monotonic() - self._spoke_at
        certificate = x509.load_der_x509_certificate(self._tls.getpeercert(True) or b"")
        self.peer, self.peer_issuer = identify(certificate), issuer_of(certificate)
        self.peer_expires_at = certificate.not_valid_after_utc.timestamp()

    def _flush(self) -> None:
        if self._outgoing.pending:
            self._send([self._outgoing.read()])

    def _send(self, sealed: list[bytes]) -> None:
        if not self.transport.is_closing():
            self.bytes_sent += sum(map(len, sealed))
            self.transport.write(b"".join(sealed))

    def _fail(self, error: Exception) -> None:
        closed = _explain(error, is_authentic=self.peer is not None)
        if self.peer is None and self._outgoing.pending:
            # Closing over unread bytes would reset the connection, and the alert would be lost.
            self._flush()
            asyncio.get_running_loop().call_later(1, self.transport.abort)
            self._report(closed)
        else:
            self.close(closed)

    def _report(self, closed: ChannelClosed) -> None:
        self.closed = closed
        on_closed = self.on_closed
        # Without the cycle through the owner, buffers are freed now and not at a later collection.
        self.on_data = lambda data: None
        self.on_closed = lambda closed: None
        self.on_writable = lambda: None
        on_closed(closed)


def _explain(error: Exception, is_authentic: bool) -> ChannelClosed:
    """Until the peer has shown its certificate, an alert may come from anything on the way."""
    if isinstance(error, ssl.SSLCertVerificationError):
        # Not a refusal: a hotel's login page or a wrong clock says nothing about our credentials.
        if error.verify_code in (_NOT_YET_VALID, _EXPIRED):
            return ChannelClosed(
                "the peer's certificate is out of date. Check both clocks", by_date=True
            )
        return ChannelClosed(
            f"the peer is not of this cluster ({error.verify_message}). Check the address, and "
            "exempt it from any firewall that inspects TLS"
        )
    if is_authentic and (cause := _ALERTS.get(alert := getattr(error, "reason", ""))):
        return ChannelClosed(f"{cause}. {_CURE}", refused=True, by_date=alert != _UNKNOWN_CA)
    return ChannelClosed(f"TLS failed: {error}")
