"""Public English in bulk, from Debian 12's manuals and dictionaries. Each keeps its own licence."""

import gzip
import re
import subprocess
from collections.abc import Iterator
from pathlib import Path
from tempfile import TemporaryDirectory

PACKAGES = {
    "linux-doc-6.1": "*.rst.txt",
    "python3.11-doc": "*.rst.txt",
    "perl-doc": "*.pod",
    "dict-foldoc": "*.dict.dz",
    "dict-gcide": "*.dict.dz",
    "dict-wn": "*.dict.dz",
}
LONGEST_DOCUMENT = 40_000  # characters: a dictionary is one file


def manuals() -> Iterator[str]:
    """Downloads the packages, and yields their documents without indents or ruled lines."""
    for package, pattern in PACKAGES.items():
        with TemporaryDirectory() as scratch:
            subprocess.run(["apt-get", "download", "-qq", package], cwd=scratch, check=True)
            subprocess.run(["dpkg-deb", "-x", *Path(scratch).glob("*.deb"), scratch], check=True)
            for file in sorted(Path(scratch).rglob(pattern)):
                if file.is_file() and "translations" not in file.parts:
                    yield from _documents(file)


def _documents(file: Path) -> Iterator[str]:
    data = gzip.decompress(file.read_bytes()) if file.suffix == ".dz" else file.read_bytes()
    text = re.sub(r"([^\w\s])\1{3,}", "", data.decode(errors="ignore"))
    text = "\n".join(" ".join(paragraph.split()) for paragraph in re.split(r"\n\s*\n", text))
    for start in range(0, len(text), LONGEST_DOCUMENT):
        yield text[start : start + LONGEST_DOCUMENT]
