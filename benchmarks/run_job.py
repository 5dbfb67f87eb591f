"""`splitlap run` for a job whose keys come on the standard input. The release can run this too.

Its argument is the run's folder.
"""

import sys

import msgspec

import splitlap

if __name__ == "__main__":
    table = msgspec.json.decode(sys.stdin.read())
    splitlap.run(msgspec.convert(table, splitlap.Job), sys.argv[1], progress=True)
