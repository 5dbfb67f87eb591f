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


def free_bytes() -> int:
    free = [int(psutil.virtual_memory().available)]
    for line in OWN_GROUPS.read_text().splitlines() if OWN_GROUPS.exists() else []:
        _, controller, own = line.split(":", 2)
        # A container may show its own group as the root, so every level is tried.
        for group in (Path(own), *Path(own).parents) if controller in FILES else ():
            with suppress(OSError, ValueError):  # no such group here, or its limit is "max"
                free.append(_room(GROUPS / controller / group.relative_to("/"), *FILES[controller]))
    return max(0, min(free))


def _room(group: Path, limit: str, used: str, prefix: str) -> int:
    room = int((group / limit).read_text()) - int((group / used).read_text())
    with suppress(OSError):  # cached files count as used, but are given up
        figures = dict(map(str.split, (group / "memory.stat").read_text().splitlines()))
        room += sum(int(figures.get(prefix + x, 0)) for x in ("active_file", "inactive_file"))
    return room
