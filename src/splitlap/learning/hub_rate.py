"""A cap on how quickly this process downloads from the hub."""

import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial

from huggingface_hub import constants, get_session, set_client_factory
from huggingface_hub.utils import httpx  # type: ignore[attr-defined]

from splitlap.errors import UserError


class _Pacer:
    """For all the files that are downloaded at once."""

    def __init__(self, bytes_a_second: float) -> None:
        self._rate, self._turn, self._free_at = bytes_a_second, threading.Lock(), 0.0

    def hook(self, response: httpx.Response) -> None:
        assert isinstance(response.stream, httpx.SyncByteStream)
        response.stream = _Paced(response.stream, self)

    def wait(self, size: int) -> None:
        with self._turn:
            time.sleep(max(0, self._free_at - time.monotonic()))
            self._free_at = time.monotonic() + size / self._rate


class _Paced(httpx.SyncByteStream):
    """TCP slows the sender to the rate at which this is read."""

    def __init__(self, stream: httpx.SyncByteStream, pacer: _Pacer) -> None:
        self._stream, self._pacer = stream, pacer

    def __iter__(self) -> Iterator[bytes]:
        for piece in self._stream:
            self._pacer.wait(len(piece))
            yield piece

    def close(self) -> None:
        self._stream.close()


@contextmanager
def downloading_at(mbps: float) -> Iterator[None]:
    try:
        usual, had_no_xet = get_session(), constants.HF_HUB_DISABLE_XET
    except (ImportError, ValueError, httpx.InvalidURL) as error:  # its words may hold a password
        raise UserError(
            "a proxy variable is not usable. Give --proxy http://HOST:PORT, or --proxy none."
        ) from error
    client = partial(httpx.Client, follow_redirects=usual.follow_redirects, timeout=usual.timeout)
    hooks = usual.event_hooks
    paced = hooks | {"response": [*hooks["response"], _Pacer(mbps * 1e6 / 8).hook]}
    constants.HF_HUB_DISABLE_XET = True  # which has connections of its own
    set_client_factory(partial(client, event_hooks=paced))
    try:
        yield
    finally:
        constants.HF_HUB_DISABLE_XET = had_no_xet
        set_client_factory(partial(client, event_hooks=hooks))
