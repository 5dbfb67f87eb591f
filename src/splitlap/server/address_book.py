"""The key-value store through which the members of a gloo group swap addresses.

It stands in for torch's TCPStore, whose client asks DNS for the name of every address, stalls
while that goes unanswered, and waits for ever on a leader that is paused.
"""

import socket
import threading
from contextlib import suppress
from socketserver import StreamRequestHandler, ThreadingTCPServer

import msgspec
import torch.distributed as dist

Entries = dict[str, bytes]

_LONGEST_LINE = 2**20
_MOST_ENTRIES = 256
_LONGEST_WAIT_SECONDS = 600


class AddressBook(ThreadingTCPServer):
    """A request is a JSON line: entries to add, keys to wait for. The answer is every entry."""

    daemon_threads = True
    request_queue_size = 128

    def __init__(self, host: str) -> None:
        self.address_family = socket.getaddrinfo(host, 0)[0][0]
        super().__init__((host, 0), _Visit)
        self._entries: Entries = {}
        self._changed = threading.Condition()
        self._closed = False
        threading.Thread(target=self.serve_forever, name="address book", daemon=True).start()

    def answer(self, entries: Entries, wanted: list[str]) -> Entries:
        with self._changed:
            if len(self._entries) + len(entries) <= _MOST_ENTRIES:
                self._entries = entries | self._entries
            self._changed.notify_all()
            self._changed.wait_for(
                lambda: self._closed or self._entries.keys() >= set(wanted), _LONGEST_WAIT_SECONDS
            )
            return self._entries

    def close(self) -> None:
        with self._changed:
            self._closed = True
            self._changed.notify_all()
        with suppress(OSError):
            self.socket.shutdown(socket.SHUT_RDWR)  # wakes the listening thread at once
        self.shutdown()
        self.server_close()


class _Visit(StreamRequestHandler):
    server: AddressBook
    timeout = _LONGEST_WAIT_SECONDS

    def handle(self) -> None:
        with suppress(OSError, msgspec.DecodeError):
            line = self.rfile.readline(_LONGEST_LINE)
            answer = self.server.answer(*msgspec.json.decode(line, type=tuple[Entries, list[str]]))
            self.wfile.write(msgspec.json.encode(answer))


class RemoteAddressBook(dist.Store):
    """The three methods that gloo calls. They raise if the leader is gone, silent or has closed."""

    def __init__(self, host: str, port: int, timeout: float) -> None:
        super().__init__()
        self._address, self._timeout = (host, port), timeout
        self._known: Entries = {}

    def set(self, key: str, value: bytes) -> None:  # type: ignore[override]
        self._ask({key: value}, [])

    def get(self, key: str) -> bytes:
        self.wait([key])
        return self._known[key]

    def wait(self, keys: list[str], timeout: object = None) -> None:
        if any(key not in self._known for key in keys):
            self._ask({}, keys)

    def _ask(self, entries: Entries, wanted: list[str]) -> None:
        with socket.create_connection(self._address, self._timeout) as connection:
            connection.sendall(msgspec.json.encode([entries, wanted]) + b"\n")
            with connection.makefile("rb") as answer:
                self._known = msgspec.json.decode(answer.read(_LONGEST_LINE), type=Entries)
        if any(key not in self._known for key in wanted):
            raise ConnectionError("the leader gave up the meeting")
