"""Names the kind of thing that stopped this office, for the operator. Details stay on the box."""

from collections.abc import Iterator
from contextlib import contextmanager

from splitlap.errors import is_disk_full
from splitlap.protocol import messages as m


@contextmanager
def blaming(kind: m.TroubleKind) -> Iterator[None]:
    """Marks an error that passes through, unless a step inside has done so."""
    try:
        yield
    except Exception as error:
        vars(error).setdefault("trouble", kind)
        raise


def kind_of(error: Exception) -> m.TroubleKind:
    if is_disk_full(error):
        return "disk"
    # torch's allocator raises a plain RuntimeError.
    if isinstance(error, MemoryError) or "can't allocate memory" in str(error):
        return "memory"
    kind: m.TroubleKind = vars(error).get("trouble", "other")
    return kind
