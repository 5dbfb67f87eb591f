"""The office's systemd unit, and the script that upgrades it, with stand-ins for what that runs."""

import configparser
import shutil
import subprocess
from pathlib import Path

import pytest

DEPLOY = Path(__file__).parents[2] / "deploy"
RESTARTS, SKIPS, FAILS = 0, 1, 255  # as systemd reads the status of an ExecCondition


def test_a_reader_that_runs_out_of_memory_does_not_end_the_offices_service():
    unit = configparser.ConfigParser(interpolation=None)
    unit.read(DEPLOY / "splitlap-client@.service")
    assert unit["Service"]["OOMPolicy"] == "continue"


@pytest.mark.parametrize(
    ("needed", "source", "splitlap", "pip", "status"),
    [
        ("2.0", "wheels", "echo 1.0", "true", RESTARTS),
        ("1.0", "wheels", "echo 1.0", "true", SKIPS),
        ("", "wheels", "echo 1.0", "true", SKIPS),
        ("2.0", "", "echo 1.0", "true", FAILS),
        ("2.0", "wheels", "exit 2", "true", FAILS),
        ("2.0", "wheels", "echo 1.0", "exit 2", FAILS),
    ],
)
def test_an_upgrade_that_fails_is_no_skip(tmp_path, needed, source, splitlap, pip, status):
    (tmp_path / "needed-release").write_text(needed)
    for name, line in ("splitlap", splitlap), ("pip", pip):
        (tmp_path / name).write_text(f"#!/bin/sh\n{line}\n")
        (tmp_path / name).chmod(0o700)
    script = shutil.copy(DEPLOY / "splitlap-upgrade", tmp_path)
    done = subprocess.run([script], env={"SOURCE": source, "STATE": tmp_path}, check=False)
    assert done.returncode == status
