"""Tells an editor's save from a move. A save makes a file and puts it in its place at one go.

Only the times that the file system itself stamps are compared, and never with this box's clock.
"""

from collections.abc import Iterable
from pathlib import Path

from splitlap.host import birth, stat

SAVE_SECONDS = 1  # an editor may take so long, and leave the file's place empty meanwhile


def was_moved(path: Path) -> bool:
    """Tells whether it may have come to its place later than it was made."""
    return _touched(path) - _born(path) > SAVE_SECONDS


def was_saved_with(path: Path, backup: Path, rivals: Iterable[Path]) -> bool:
    """Tells whether the save that left `backup` made this file, and none of the `rivals`."""
    saved, came = _touched(backup), _touched(path)
    is_prompt = came - saved <= SAVE_SECONDS
    return is_prompt and not any(saved - SAVE_SECONDS <= _born(each) < came for each in rivals)


def _born(path: Path) -> float:
    return born[1] + born[2] / 1e9 if (born := birth(str(path))) else _touched(path)


def _touched(path: Path) -> float:
    try:
        return stat(path).st_ctime
    except OSError:
        return 0
