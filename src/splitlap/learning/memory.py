"""The memory that this process could still get, within any container's or service's limit."""

from contextlib import suppress
from pathlib import Path

import psutil

GROUPS, OWN_GROUPS = Path("/sys/fs/cgroup"), Path("/proc/self/cgroup")
# By controller, for versions 2 and 1 of cgroups: the limit, the use, and the statistics' prefix.
FILES = {
    "": ("memory.max", "memory.current", ""),
    "memory": ("memory.limit_in_bytes", "memory.usage_in_bytes", "total_"),
}


def free_bytes(own: int = 0) -> int:
    """If this process gave up `own` bytes."""
    return _within_groups(int(psutil.virtual_memory().available) + own, own)


def total_bytes() -> int:
    """If nothing were in use."""
    total = int(psutil.virtual_memory().total)
    return _within_groups(total, total)


def _within_groups(on_machine: int, own: int) -> int:
    free = [on_machine]
    for line in OWN_GROUPS.read_text().splitlines() if OWN_GROUPS.exists() else []:
        _, controller, path = line.split(":", 2)
        # A container may show its own group as the root, so every level is tried.
        for group in (Path(path), *Path(path).parents) if controller in FILES else ():
            with suppress(OSError, ValueError):  # no such group here, or its limit is "max"
                folder = GROUPS / controller / group.relative_to("/")
                free.append(_room(folder, own, *FILES[controller]))
    return max(0, min(free))


def _room(group: Path, own: int, limit: str, usage: str, prefix: str) -> int:
    most, used = (int((group / name).read_text()) for name in (limit, usage))
    with suppress(OSError):  # cached files count as used, but are given up
        figures = dict(map(str.split, (group / "memory.stat").read_text().splitlines()))
        used -= sum(int(figures.get(prefix + x, 0)) for x in ("active_file", "inactive_file"))
    return most - max(0, used - own)
