"""Settings of glibc's allocator that keep a node's memory from growing.

Its caches hold small freed blocks where they lie, between the holes that tensors have left, so the
holes cannot join and the heap grows. They can be turned off only as a process starts.
"""

import os
import sys

from splitlap import host

_TUNABLES = "glibc.malloc.tcache_count=0:glibc.malloc.mxfast=0"
_MARK = "SPLITLAP_ALLOCATOR_SET"  # glibc may hide its own variable from a privileged process


def allocator_environment() -> dict[str, str]:
    """Returns the variables that tune glibc's malloc. The operator's own come last, and win."""
    tunables = ":".join(filter(None, [_TUNABLES, os.environ.get("GLIBC_TUNABLES")]))
    return {"GLIBC_TUNABLES": tunables, _MARK: "1"}


def restart_with_allocator_settings() -> None:
    """Runs this command again in the same process, unless it has them already."""
    if host.HAS_GNU_RUNTIME and _MARK not in os.environ:
        command = [sys.executable, *sys.orig_argv[1:]]
        os.execve(sys.executable, command, os.environ | allocator_environment())
