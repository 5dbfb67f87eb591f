"""What an office needs to run in Windows' Python, as tests/windows/install has set it up."""

import os
from pathlib import Path

import splitlap

ROOT = Path(__file__).parents[2]
HOME = Path(os.environ.get("SPLITLAP_WINDOWS", ROOT / ".venv/windows")).absolute()
WINE = "/usr/lib/wine/wine64"
SERVER = ["/usr/lib/wine/wineserver", "--foreground", "--persistent"]
PYTHON = [WINE, str(HOME / "python/python.exe")]
# The settings are those of tests/windows/wine.py, which gives the reasons.
MICROSOFTS = (
    "ucrtbase,vcruntime140,vcruntime140_1,msvcp140,msvcp140_1,msvcp140_2,msvcp140_atomic_wait"
)


def environment() -> dict[str, str]:
    return {
        "WINEPREFIX": str(HOME / "prefix"),
        "WINEDEBUG": "-all",
        "WINEDLLOVERRIDES": f"mscoree,mshtml,winemenubuilder.exe=;{MICROSOFTS}=n,b",
        "PYTHONPATH": f"Z:{ROOT}",
        "PYTHONUNBUFFERED": "1",
        "PYTHONDONTWRITEBYTECODE": "",
        "PYTHONPYCACHEPREFIX": f"Z:{HOME / 'bytecode'}",
        "HF_HUB_ETAG_TIMEOUT": "300",
        "HF_HUB_DISABLE_SYMLINKS": "1",
        "KMP_AFFINITY": "disabled",
    }


def is_current() -> bool:
    """Tells whether Windows' Python has the code that the other nodes run."""
    ours, theirs = Path(splitlap.__file__).parent, HOME / "python/Lib/site-packages/splitlap"
    pairs = ((file, theirs / file.relative_to(ours)) for file in ours.rglob("*.py"))
    return all(copy.exists() and copy.read_bytes() == file.read_bytes() for file, copy in pairs)
