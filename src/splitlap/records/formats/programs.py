"""Runs LibreOffice and Tesseract, which only some files need. Each run has a time limit."""

import os
from pathlib import Path
from typing import Any

from splitlap import host
from splitlap.records.document import Unusable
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
    with host.scratch() as scratch:
        folder = scratch.folder
        source, profile = Path(folder, f"file.{kind}"), Path(folder, "user")
        source.write_bytes(content)
        profile.mkdir()
        settings = "".join(SETTING.format(*each) for each in SETTINGS)
        (profile / "registrymodifications.xcu").write_text(PROFILE.format(settings))
        options = f"-env:UserInstallation={Path(folder).as_uri()}", "--headless"
        _run(
            "soffice", [*options, "--convert-to", wanted, "--outdir", folder, str(source)], scratch
        )
        if not (result := source.with_suffix(f".{wanted}")).exists():
            raise Unusable(TOO_HARD)
        with result.open("rb") as file:
            return whole(file)


def recognised(grey: Any) -> list[tuple[str, float, list[int]]]:
    """Each word that Tesseract reads in a picture, its confidence, and x, y, width, height."""
    picture = b"P5 %d %d 255\n%b" % (*grey.shape[::-1], grey.tobytes())
    with host.scratch() as scratch:
        table = _run("tesseract", ["-", "-", "--psm", "6", "tsv"], scratch, picture)
    rows = (line.split("\t") for line in table.decode().splitlines()[1:])
    return [(row[11], float(row[10]), list(map(int, row[6:10]))) for row in rows if row[11].strip()]


def _run(name: str, arguments: list[str], scratch: host.Scratch, given: bytes = b"") -> bytes:
    if not (program := host.find_program(name)):
        raise Unusable(MISSING[name])
    own = {key: value for key, value in os.environ.items() if key == "TESSDATA_PREFIX"}
    output = scratch.run([program, *arguments], own | {"OMP_THREAD_LIMIT": "1"}, SECONDS, given)
    if output is None:
        raise Unusable(TOO_HARD)
    return output
