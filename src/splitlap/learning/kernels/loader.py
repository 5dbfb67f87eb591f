"""Loads a C kernel from the wheel, or compiles it once into the user's cache."""

import ctypes
import logging
import os
import subprocess
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import Any

from splitlap import host
from splitlap.learning.kernels.builds import SOURCES, build, file_name, is_whole

FROM_WHEEL = SOURCES / "built"
NOT_IN_WHEEL = (
    "The fast %s kernel is missing. Training is the same without it, but several times slower. "
    "Ask the operator for the wheel for Windows."
)

log = logging.getLogger(__name__)


@cache
def compiled(kernel: str, *variant: str) -> ctypes.CDLL | None:
    """The loaded library, or None on a machine that lacks it and cannot build it."""
    name = file_name(kernel, variant)
    with suppress(OSError):  # the wheel may need a newer glibc than this machine's
        if is_whole(FROM_WHEEL / name):
            return ctypes.CDLL(str(FROM_WHEEL / name))
    if not host.COMPILES_KERNELS:
        log.warning(NOT_IN_WHEEL, kernel)
        return None
    built = Path(os.environ.get("XDG_CACHE_HOME") or "~/.cache", "splitlap", name)
    try:
        built = built.expanduser()  # a RuntimeError for a user with no home
        if not is_whole(built):
            built.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            build(kernel, variant, built)
        return ctypes.CDLL(str(built))
    except (OSError, RuntimeError, subprocess.CalledProcessError) as error:
        log.warning(
            "The fast %s kernel needs gcc and a writable %s (%s). "
            "Training is the same without it, but slower.",
            kernel,
            built.parent,
            error,
        )
        return None


def addresses(*tensors: Any) -> tuple[int | None, ...]:
    return tuple(None if tensor is None else tensor.data_ptr() for tensor in tensors)
