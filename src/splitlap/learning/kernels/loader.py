"""Compiles a C kernel once into the user's cache. Every kernel has a slower twin in torch."""

import ctypes
import hashlib
import logging
import os
import subprocess
from functools import cache
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

COMPILE = ("cc", "-O3", "-shared", "-fPIC", "-fno-strict-aliasing")
HEADERS = [Path(__file__).with_name(name) for name in ("vectors.h", "floats.h")]
DIGEST_BYTES = hashlib.sha256().digest_size

log = logging.getLogger(__name__)


@cache
def compiled(source: Path, *flags: str) -> ctypes.CDLL | None:
    """The loaded library, or None on a machine that cannot build it."""
    text = b"".join(path.read_bytes() for path in (source, *HEADERS))
    version = hashlib.sha256(text + str(COMPILE + flags).encode()).hexdigest()[:16]
    caches = Path(os.environ.get("XDG_CACHE_HOME") or "~/.cache")
    built = caches / "splitlap" / f"{source.stem}-{version}.so"
    try:
        built = built.expanduser()  # a RuntimeError for a user with no home
        if not _is_whole(built):
            built.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            with TemporaryDirectory(dir=built.parent) as scratch:
                fresh = Path(scratch, built.name)
                command = [*COMPILE, str(source), "-o", str(fresh), *flags]
                subprocess.run(command, check=True, capture_output=True)
                library = fresh.read_bytes()
                fresh.write_bytes(library + hashlib.sha256(library).digest())
                fresh.replace(built)
        return ctypes.CDLL(str(built))
    except (OSError, RuntimeError, subprocess.CalledProcessError) as error:
        log.warning(
            "The fast %s kernel needs gcc and a writable %s (%s). "
            "Training is the same without it, but slower.",
            source.stem,
            built.parent,
            error,
        )
        return None


def addresses(*tensors: Any) -> tuple[int | None, ...]:
    return tuple(None if tensor is None else tensor.data_ptr() for tensor in tensors)


def _is_whole(built: Path) -> bool:
    """A library ends in its own digest, since a damaged one would crash or give wrong numbers."""
    data = built.read_bytes() if built.exists() else b""
    return data[-DIGEST_BYTES:] == hashlib.sha256(data[:-DIGEST_BYTES]).digest()
