"""A server starts although no disk has room."""

import subprocess
import sys

START = """
import tempfile
tempfile._candidate_tempdir_list = lambda: []
from splitlap.cli.main import main
main(["server", "--help"])
"""


def test_a_server_needs_no_temporary_folder_on_a_disk():
    done = subprocess.run([sys.executable, "-c", START], capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
