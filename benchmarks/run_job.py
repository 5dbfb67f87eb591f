"""`splitlap run` for a job whose keys come on the standard input. The release can run this too.

Its argument is the run's folder.
"""

import sys

import msgspec

import splitlap
from splitlap.job import Local

if __name__ == "__main__":
    table = msgspec.json.decode(sys.stdin.read())
    if "pseudonymise" not in Local.__struct_fields__:  # the release keeps names anyway
        table["local"].pop("pseudonymise", None)
    splitlap.run(msgspec.convert(table, splitlap.Job), sys.argv[1], progress=True)
