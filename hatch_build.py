"""Puts every build of the C kernels into a wheel, so that a machine needs no compiler.

With SPLITLAP_FOR=office, the wheel also asks for none of the packages that only an operator needs.
An extra could only add packages. See journal/office-install.md.
SPLITLAP_FOR=windows makes such a wheel for an office on Windows, with mingw-w64's compiler.
"""

import os
import platform
import re
import runpy
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface

PACKAGE = "splitlap/learning/kernels"
OPERATORS_OWN = re.compile(r"(matplotlib|prometheus-client)\b")


class Wheel(BuildHookInterface):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        if (role := os.environ.get("SPLITLAP_FOR")) in ("office", "windows"):
            needs = self.metadata.core.dependencies
            needs[:] = [each for each in needs if not OPERATORS_OWN.match(each)]
        elif role:
            raise ValueError(
                f"SPLITLAP_FOR is {role!r}. Set it to office or windows, or leave it out."
            )
        builds = runpy.run_path(f"{self.root}/src/{PACKAGE}/builds.py")
        system, tag = ("win32", "win_amd64") if role == "windows" else ("linux", "linux_x86_64")
        if role == "windows" and not shutil.which(builds["COMPILE_FOR_WINDOWS"][0]):
            raise ValueError("A wheel for Windows needs Debian's gcc-mingw-w64-x86-64-win32.")
        is_native = (
            sys.platform == "linux" and platform.machine() == "x86_64" and shutil.which("cc")
        )
        if version == "editable" or not (role == "windows" or is_native):
            return
        self._folder = TemporaryDirectory()
        folder = Path(self._folder.name)

        def build(name: str, variant: tuple[str, ...]) -> None:
            try:
                built = folder / builds["file_name"](name, variant, system)
                builds["build"](name, variant, built, system)
            except subprocess.CalledProcessError as error:  # training needs none of them
                said = error.stderr.decode(errors="replace")
                self.app.display_warning(f"A build of the {name} kernel is left out: {said}")

        wanted = [(name, x) for name, kernel in builds["KERNELS"].items() for x in kernel.variants]
        with ThreadPoolExecutor() as threads:
            list(threads.map(lambda each: build(*each), wanted))
        build_data["force_include"][str(folder)] = f"{PACKAGE}/built"
        build_data.update(tag=f"py3-none-{tag}", pure_python=False)
