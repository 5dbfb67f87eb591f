"""Starts and finishes a rolling upgrade."""

from pathlib import Path

from packaging.version import InvalidVersion, Version

from splitlap.errors import UserError
from splitlap.operator.ancestry import trace_bases
from splitlap.operator.cluster import Cluster
from splitlap.operator.opening import commanding
from splitlap.operator.serials import next_serial
from splitlap.protocol.rollout import Rollout
from splitlap.storage.rollout import read_progress, read_rollout, write_rollout
from splitlap.wire.connect import RELEASE

LONGEST_VERSION = 40


def start(folder: Path, to: str) -> str:
    """Returns the upgrade's progress, in words."""
    try:
        release = Version(to if len(to) <= LONGEST_VERSION else "")
    except InvalidVersion:
        raise UserError(f"{to[:80]!r} is no release. Give a number such as {RELEASE}.") from None
    with commanding(folder) as cluster:
        roster, level = cluster.refresh(), read_rollout(cluster.shared).level
        if level and release < Version(level):
            raise UserError(f"the cluster uses the formats of {level}. Name that or a later one.")
        write_rollout(cluster.shared, Rollout(str(release), level, _serial(cluster)))
        return str(read_progress(cluster.shared, roster) or "No upgrade is under way now.")


def finish(folder: Path) -> str:
    """Lets the cluster use the new release's formats, and says which offices lack it."""
    with commanding(folder) as cluster:
        if (progress := read_progress(cluster.shared, cluster.refresh())) is None:
            raise UserError("no upgrade is under way. Start one with --to VERSION.")
        if progress.old_servers:
            raise UserError(f"not all servers have the release. {progress} Or revoke them.")
        if Version(RELEASE) < Version(to := progress.to):
            raise UserError(f"this machine has release {RELEASE}. Install {to} here first.")
        if not read_rollout(cluster.shared).is_current:  # since then, `submit` has noted it all
            trace_bases(cluster)
        write_rollout(cluster.shared, Rollout(to, to, _serial(cluster)))
    left = progress.lacking
    rest = f" Offices without it: {left}. They wait for it if its protocol differs." if left else ""
    return f"The cluster may now use the formats of {to}, and its servers cannot go back.{rest}"


def _serial(cluster: Cluster) -> int:
    return max(next_serial(cluster.folder, cluster.shared), read_rollout(cluster.shared).serial + 1)
