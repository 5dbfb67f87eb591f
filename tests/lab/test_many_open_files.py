import os
import resource
from contextlib import ExitStack

from splitlap.lab.forkserver import Launch
from splitlap.lab.launcher import Launcher


def test_a_program_with_over_a_thousand_open_files_starts_its_nodes(tmp_path):
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    with ExitStack() as cleanup:
        resource.setrlimit(resource.RLIMIT_NOFILE, (limits[1], limits[1]))
        cleanup.callback(resource.setrlimit, resource.RLIMIT_NOFILE, limits)
        for _ in range(1024):
            cleanup.callback(os.close, os.open(os.devnull, os.O_RDONLY))
        launcher = cleanup.enter_context(Launcher())
        node = launcher.start(Launch("builtins:len", ["a", "b", "c"], str(tmp_path / "log")))
        assert node.exit_code.result() == 3
