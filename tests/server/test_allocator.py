import os
import subprocess
import sys

PROGRAM = """
import os, sys
from splitlap.server.allocator import restart_with_allocator_settings
print(os.getpid(), flush=True)
restart_with_allocator_settings()
print(os.environ["GLIBC_TUNABLES"], sys.argv[1])
"""


def test_a_command_starts_again_once_with_its_arguments_and_the_operators_settings():
    environment = {name: value for name, value in os.environ.items() if "ALLOCATOR" not in name}
    environment["GLIBC_TUNABLES"] = "glibc.malloc.perturb=0"
    command = [sys.executable, "-c", PROGRAM, "word"]
    printed = subprocess.check_output(command, env=environment, text=True, timeout=60)
    first, second, tunables, word = printed.split()
    assert (first, word) == (second, "word")
    assert tunables.startswith("glibc.malloc.tcache_count=0:")
    assert tunables.endswith(":glibc.malloc.perturb=0")
