"""Runs Windows' Python under Wine, as `install` has set it up."""

import os
import shutil
import subprocess
import threading
from pathlib import Path

ROOT = Path(__file__).parents[2]
WINE, WINE_SERVER = "/usr/lib/wine/wine64", "/usr/lib/wine/wineserver"
# Wine's own lack functions that torch calls.
MICROSOFTS = (
    *("ucrtbase", "vcruntime140", "vcruntime140_1"),
    *("msvcp140", "msvcp140_1", "msvcp140_2", "msvcp140_atomic_wait"),
)


def on_windows(path):
    return "Z:" + str(Path(path).absolute()).replace("/", "\\")


class Wine:
    def __init__(self, home):
        self.home = home
        self.prefix, self._python = home / "prefix", home / "python/python.exe"
        self._environment = os.environ | {
            "WINEPREFIX": str(self.prefix),
            "WINEDEBUG": "-all",
            "WINEDLLOVERRIDES": f"mscoree,mshtml,winemenubuilder.exe=;{','.join(MICROSOFTS)}=n,b",
            "PYTHONPATH": "",
            "PYTEST_ADDOPTS": "",
            "PYTHONUNBUFFERED": "1",
            "PYTHONDONTWRITEBYTECODE": "",
            "PYTHONPYCACHEPREFIX": on_windows(home / "bytecode"),
            "HF_HUB_ETAG_TIMEOUT": "300",  # Linux's own setting may be more than Windows takes
            "HF_HUB_DISABLE_SYMLINKS": "1",  # Wine says that it made one, where Windows refuses
            "KMP_AFFINITY": "disabled",  # Intel's OpenMP cannot read Wine's processors
        }

    def __enter__(self):
        """Starts Wine's own processes, which would else keep the first program's pipes open."""
        for command in [WINE_SERVER, "--persistent"], [WINE, "wineboot"]:
            subprocess.run(
                command, env=self._environment, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
            )
        return self

    def __exit__(self, *_):
        subprocess.run([WINE_SERVER, "--kill"], env=self._environment)  # this prefix's alone

    def share(self, folder, name):
        """Makes it the share `name` of the file server `files`, and returns its path there."""
        (link := self.prefix / "dosdevices/unc/files" / name).parent.mkdir(
            parents=True, exist_ok=True
        )
        link.unlink(missing_ok=True)
        link.symlink_to(folder)
        return rf"\\files\{name}"

    def launch(self, *words):
        """Runs a program that has windows, and returns its exit code."""
        quiet = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.DEVNULL)
        return subprocess.call([WINE, *words], env=self._environment, **quiet)

    def _open(self, words, errors, settings, folder=None):
        """Python under Wine takes only pipes for its standard streams."""
        return subprocess.Popen(
            [WINE, self._python, *words],
            env=self._environment | settings,
            cwd=folder,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=errors,
        )

    def run(self, *words, code=0, folder=None, **settings):
        """Returns what it printed, or its errors if it is to fail."""
        with self._open(words, subprocess.PIPE, settings, folder) as process:
            said, errors = (each.decode(errors="replace") for each in process.communicate())
        assert process.returncode == code, said + errors
        return errors if code else said

    def start(self, *words, log, **settings):
        process = self._open(words, subprocess.STDOUT, settings)

        def keep_log():
            with process.stdin, process.stdout, open(log, "ab", buffering=0) as file:
                shutil.copyfileobj(process.stdout.raw, file)

        threading.Thread(target=keep_log, daemon=True).start()
        return process
