"""An office's wheel asks for less, and its commands need no more."""

import platform
import subprocess
import sys
from importlib.metadata import Distribution
from zipfile import ZipFile

import pytest
from wheels import build_wheel

from splitlap.learning.kernels.builds import KERNELS

WITHOUT = """if True:
    import sys
    from importlib import import_module
    sys.modules.update(dict.fromkeys(["matplotlib", "prometheus_client", "PIL", "fontTools"]))
    for name in "client accept prepare check preview fetch ledger leave install evaluate".split():
        import_module(f"splitlap.cli.{name}")
    sys.exit(import_module("splitlap.cli.main").main(["status", "cluster"]))
"""
# It refuses one flag, as gcc 9 does, and otherwise writes an empty library.
OLD_COMPILER = """#!/bin/sh
case "$*" in *-mavx512bf16*) echo unrecognized option >&2; exit 1;; esac
while [ "$1" != -o ]; do shift; done; : > "$2"
"""


def test_an_offices_wheel_leaves_out_what_only_an_operator_needs(tmp_path, monkeypatch):
    def needs(release):
        (wheel,) = Distribution.discover(path=[str(build_wheel(tmp_path, release, kernels=True))])
        return set(wheel.requires)

    monkeypatch.setenv("PATH", "")  # so the hook runs, and compiles nothing
    everything = needs("9.0")
    monkeypatch.setenv("SPLITLAP_FOR", "office")
    left_out = {each.partition("<")[0] for each in everything ^ needs("9.1")}
    assert left_out == {"matplotlib", "prometheus-client"}
    done = subprocess.run([sys.executable, "-c", WITHOUT], capture_output=True, text=True)
    assert done.returncode == 2 and "without SPLITLAP_FOR" in done.stderr, done.stderr


@pytest.mark.skipif(platform.machine() != "x86_64", reason="only x86 wheels hold kernels")
def test_a_build_that_the_compiler_refuses_is_left_out_of_the_wheel(tmp_path, monkeypatch, capsys):
    (tmp_path / "cc").write_text(OLD_COMPILER)
    (tmp_path / "cc").chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path))
    with ZipFile(build_wheel(tmp_path, "9.0", kernels=True)) as wheel:
        built = sum(name.endswith(".so") for name in wheel.namelist())
    assert built == sum(len(kernel.variants) for kernel in KERNELS.values()) - 1
    assert "unrecognized option" in capsys.readouterr().err
