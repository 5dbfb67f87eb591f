"""Runs LibreOffice and Tesseract, which only some files need. Each run has a time limit."""

import os
import shutil
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from tempfile import mkdtemp
from typing import Any

from splitlap.records.documents import Unusable
from splitlap.records.formats.found import NEEDS, whole
from splitlap.records.formats.guard import TOO_HARD

SECONDS = 300
MISSING = {
    "soffice": f"{NEEDS} LibreOffice, for its drawn lines or clause numbers; install "
    "libreoffice-writer, or save it as PDF",
    "tesseract": f"{NEEDS} Tesseract, to compare a scan with its text; install tesseract-ocr",
}
# LibreOffice's whole profile: it runs no macro, and follows no link to a file or an address.
SETTINGS = [
    ("Common/Security/Scripting", "DisableMacrosExecution", "true"),
    ("Common/Security/Scripting", "DisableActiveContent", "true"),
    ("Common/Security/Scripting", "BlockUntrustedRefererLinks", "true"),
    ("Writer/Content/Update", "Link", "0"),
]
SETTING = (
    '<item oor:path="/org.openoffice.Office.{}"><prop oor:name="{}"><value>{}</value></prop></item>'
)
PROFILE = '<oor:items xmlns:oor="http://openoffice.org/2001/registry">{}</oor:items>'


def converted(content: bytes, kind: str, wanted: str) -> bytes:
    """Converts a word processor's file to another format with LibreOffice."""
    with _scratch() as (folder, hold):
        source, profile = Path(folder, f"file.{kind}"), Path(folder, "user")
        source.write_bytes(content)
        profile.mkdir()
        settings = "".join(SETTING.format(*each) for each in SETTINGS)
        (profile / "registrymodifications.xcu").write_text(PROFILE.format(settings))
        options = f"-env:UserInstallation={Path(folder).as_uri()}", "--headless"
        _run(
            "soffice",
            [*options, "--convert-to", wanted, "--outdir", folder, str(source)],
            folder,
            hold,
        )
        if not (result := source.with_suffix(f".{wanted}")).exists():
            raise Unusable(TOO_HARD)
        with result.open("rb") as file:
            return whole(file)


def recognised(grey: Any) -> list[tuple[str, float, list[int]]]:
    """Each word that Tesseract reads in a picture, its confidence, and x, y, width, height."""
    picture = b"P5 %d %d 255\n%b" % (*grey.shape[::-1], grey.tobytes())
    with _scratch() as (folder, hold):
        table = _run("tesseract", ["-", "-", "--psm", "6", "tsv"], folder, hold, picture)
    rows = (line.split("\t") for line in table.decode().splitlines()[1:])
    return [(row[11], float(row[10]), list(map(int, row[6:10]))) for row in rows if row[11].strip()]


@contextmanager
def _scratch() -> Iterator[tuple[str, int]]:
    """Yields a folder, and a descriptor. The folder goes once no process has that open.

    A reader may be killed at any time, so a process of its own removes the file's raw copy.
    """
    command = ["/bin/sh", "-c", 'read -r _; exec rm -rf -- "$0"', folder := mkdtemp()]
    with subprocess.Popen(command, stdin=subprocess.PIPE, env={}, process_group=0) as sweeper:
        assert sweeper.stdin
        yield folder, sweeper.stdin.fileno()


def _run(name: str, arguments: list[str], folder: str, hold: int, given: bytes = b"") -> bytes:
    if not (program := shutil.which(name)):
        raise Unusable(MISSING[name])
    own = {key: value for key, value in os.environ.items() if key == "TESSDATA_PREFIX"}
    # `timeout` ends the program's children too, and does so even if this process has ended.
    ended = subprocess.run(
        ["timeout", "--signal=KILL", str(SECONDS), program, *arguments],
        input=given,
        capture_output=True,
        pass_fds=[hold],
        env=own | {"HOME": folder, "TMPDIR": folder, "LANG": "C.UTF-8", "OMP_THREAD_LIMIT": "1"},
    )
    if ended.returncode:
        raise Unusable(TOO_HARD)
    return ended.stdout
