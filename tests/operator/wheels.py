"""Builds this checkout as a wheel of another release."""

import shutil
from pathlib import Path

from hatchling.builders.wheel import WheelBuilder

from splitlap.wire.connect import RELEASE

ROOT = Path(__file__).parents[2]


def build_wheel(folder, release, *changes, kernels=False, without=()):
    """Each change is a module's path, some text in it, and what replaces that.

    `without` names packages to leave out, since an installation compiles every module.
    """
    tree = folder / f"tree-{release}"
    left_out = shutil.ignore_patterns("__pycache__", *without)
    shutil.copytree(ROOT / "src", tree / "src", ignore=left_out)
    for name in "pyproject.toml", "hatch_build.py", "README.md", "LICENSE":
        shutil.copy(ROOT / name, tree)
    changes = [(f"src/splitlap/{path}", *rest) for path, *rest in changes]
    changes.append(("pyproject.toml", f'version = "{RELEASE}"', f'version = "{release}"'))
    if not kernels:
        changes.append(("pyproject.toml", "[tool.hatch.build.targets.wheel.hooks.custom]", ""))
    for path, old, new in changes:
        text = (tree / path).read_text()
        assert old in text
        (tree / path).write_text(text.replace(old, new))
    [wheel] = WheelBuilder(str(tree)).build(directory=str(folder / "wheels"), versions=["standard"])
    return Path(wheel)
