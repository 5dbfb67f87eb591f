"""The stream shaper's relay, which also copies each direction of each connection to a file."""

import os
import sys
import tempfile

import uvloop

from splitlap.lab.network import proxy

real_take = proxy.Flow.take


async def take(self, reader):
    with tempfile.NamedTemporaryFile(dir=os.environ["CAPTURE"], buffering=0, delete=False) as file:

        async def read(size, real_read=reader.read):
            file.write(chunk := await real_read(size))
            return chunk

        reader.read = read
        await real_take(self, reader)


if __name__ == "__main__":
    proxy.Flow.take = take
    uvloop.run(proxy._main(int(sys.argv[1])))
