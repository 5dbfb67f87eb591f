"""Compiles a C kernel once into the user's cache. Every kernel has a slower twin in torch."""

import ctypes
import hashlib
import logging
import os
import subprocess
from functools import cache
from pathlib import Path
from tempfile import TemporaryDirectory

COMPILE = ("cc", "-O3", "-shared", "-fPIC", "-fno-strict-aliasing")

log = logging.getLogger(__name__)


@cache
def compiled(source: Path, *flags: str) -> ctypes.CDLL | None:
    """The loaded library, or None on a machine that cannot build it."""
    version = hashlib.sha256(source.read_bytes() + str(COMPILE + flags).encode()).hexdigest()[:16]
    caches = Path(os.environ.get("XDG_CACHE_HOME") or "~/.cache").expanduser()
    built = caches / "splitlap" / f"{source.stem}-{version}.so"
    try:
        if not built.exists():
            built.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            with TemporaryDirectory(dir=built.parent) as scratch:
                fresh = Path(scratch, built.name)
                command = [*COMPILE, str(source), "-o", str(fresh), *flags]
                subprocess.run(command, check=True, capture_output=True)
                fresh.replace(built)
        return ctypes.CDLL(str(built))
    except (OSError, subprocess.CalledProcessError) as error:
        log.warning(
            "The fast %s kernel needs gcc and a writable %s (%s). "
            "Training is the same without it, but slower.",
            source.stem,
            built.parent,
            error,
        )
        return None
