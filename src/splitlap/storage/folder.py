"""A node's folder belongs to one process at a time."""

import os
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from splitlap.errors import UserError
from splitlap.storage.files import locked, make_folder, write_file


@contextmanager
def occupy(folder: Path) -> Iterator[None]:
    """Locks the folder, and writes `pid`."""
    held = ExitStack()
    try:
        make_folder(folder)
        held.enter_context(locked(folder, wait=False))
    except BlockingIOError:
        raise UserError(f"another node is running in {folder}. Stop it, or use --dir.") from None
    except OSError as error:
        raise UserError(f"cannot use {folder}: {error.strerror}. Choose another --dir.") from error
    with suppress(OSError):  # a full disk must not keep a node from serving
        write_file(folder / "pid", f"{os.getpid()}\n".encode(), sync=False)
    with held:
        yield
