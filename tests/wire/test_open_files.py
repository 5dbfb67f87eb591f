"""A login shell or a service may open 1,024 files, and a server needs one for each connection."""

import socket
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

import pytest

SERVER = """
import asyncio, os, resource, sys
import uvloop
from wire_helpers import CLIENT, dial, listening

async def main():
    async with listening() as (address, _):
        print(address.rpartition(":")[2], flush=True)
        await asyncio.to_thread(input)
        (await dial(address, CLIENT, silence=10)).close()  # behind the strangers in the queue
        files = [open(os.devnull) for _ in range(int(sys.argv[3]))]

resource.setrlimit(resource.RLIMIT_NOFILE, (int(sys.argv[1]), int(sys.argv[2])))
uvloop.run(main())
"""


@pytest.mark.parametrize(("soft", "hard", "needed"), [(256, 1024, 500), (256, 256, 100)])
def test_idle_strangers_leave_a_server_its_files(soft, hard, needed):
    command = [sys.executable, "-c", SERVER, str(soft), str(hard), str(needed)]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with (
        subprocess.Popen(command, cwd=Path(__file__).parent, **pipes) as server,
        ExitStack() as held,
    ):
        address = ("127.0.0.1", int(server.stdout.readline()))
        for _ in range(400):
            held.enter_context(socket.create_connection(address))
        server.communicate(b"\n")
    assert server.returncode == 0
