"""Puts the page into a Linux desktop's menu, and starts it at each sign-in."""

import os
import re
import sys
from pathlib import Path

from splitlap.errors import UserError
from splitlap.page.app import STATIC
from splitlap.storage.files import write_file

NAME = "splitlap.desktop"


def add_shortcuts(home: Path) -> list[Path]:
    """Returns the files that it wrote."""
    if sys.platform != "linux":
        raise UserError("--add-shortcut is for Linux. On Windows, the installer makes them.")
    data = Path(os.environ.get("XDG_DATA_HOME") or Path.home() / ".local/share")
    config = Path(os.environ.get("XDG_CONFIG_HOME") or Path.home() / ".config")
    command = [sys.executable, "-P", "-m", "splitlap", "page", f"--home={home}"]
    files = {
        data / "applications" / NAME: command,
        config / "autostart" / NAME: [*command, "--no-browser"],
    }
    for path, words in files.items():
        lines = "[Desktop Entry]", "Type=Application", "Name=splitlap", f"Icon={STATIC}/icon.svg"
        text = "\n".join([*lines, f"Exec={' '.join(map(_quoted, words))}", ""])
        try:
            write_file(path, os.fsencode(text))
        except OSError as error:
            raise UserError(f"cannot write {path}: {error.strerror}. Mend that.") from error
    return list(files)


def _quoted(word: str) -> str:
    """A desktop entry's escapes are undone twice: as a value's, and then as an argument's."""
    inner = re.sub(r'["`$\\]', r"\\\g<0>", word)
    return '"' + inner.replace("\\", "\\\\").replace("\n", "\\n").replace("%", "%%") + '"'
