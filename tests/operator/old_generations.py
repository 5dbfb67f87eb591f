"""Nodes for `test_old_generations.py`: a server that counts them, and an office that is slow."""

import gc
import weakref

from splitlap.cli.main import main
from splitlap.protocol import messages as m
from splitlap.server.member import Member
from splitlap.wire.channel import Channel


def counting(words):
    alive, real = weakref.WeakSet(), Member.__init__

    def begin(self, *given):
        real(self, *given)
        print(f"Generations in memory beside {self.generation}: {len(alive)}.", flush=True)
        alive.add(self)

    Member.__init__ = begin
    gc.set_threshold(0)  # so that no chance collection helps
    return main(words)


def never_answering(words):
    real = Channel.send

    def send(self, message, *more, **named):
        if not isinstance(message, m.Regroup):
            real(self, message, *more, **named)

    Channel.send = send
    return main(words)
