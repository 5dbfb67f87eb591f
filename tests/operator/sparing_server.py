"""A server that leaves a file beside its invite for each spare that it takes."""

from pathlib import Path

from splitlap.cli.main import main
from splitlap.protocol.shard.kept import Kept
from splitlap.server import bequests


def run(words):
    def taking(kept, giver, office, *rest):
        take(kept, giver, office, *rest)
        Path(words[1]).with_name(f"{office}.{kept.spares[office].sample.steps}").touch()

    take, Kept.take_spare, bequests.LOOK_SECONDS = Kept.take_spare, taking, 1
    return main(words)
