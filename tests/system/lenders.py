"""Starts nodes of a tier in which each server has the others run its passes."""

import itertools
import os
import signal
import time

import lagging
from altered_nodes import folder_of, with_known_gradients, with_known_noise
from msgspec.structs import replace

from splitlap.cli.main import main
from splitlap.protocol.leader.broker import Broker
from splitlap.protocol.shard import borrowing
from splitlap.protocol.shard.lending import Lending
from splitlap.server.member import Member

FAULTS = {5: "paused", 10: "cut", 15: "killed"}  # at a lender's nth gradient. Each leaves a file


def start(words, then=main):
    terms = Broker.terms
    Broker._overloads = lambda self: dict.fromkeys(self._placement.servers, 1)
    Broker.terms = lambda *given: replace(terms(*given), is_slow=True)
    return lagging.start(words, then)


def start_exactly(words):
    return start(words, with_known_noise)


def start_with_failing_lenders(words, strikes_leader=False):
    finished, counter = Member._guest_finished, itertools.count(1)

    def failing(self, guest, done):
        leads = folder_of(words).name == next(iter(self.shard.addresses))
        fault = done.gradient is not None and leads == strikes_leader and FAULTS.get(next(counter))
        if fault and not (mark := folder_of(words).parent.parent / fault).exists():
            mark.touch()
            if fault == "paused":
                time.sleep(3)
            elif fault == "cut":
                self.loans.close()
            else:  # its answer has left, so the home takes a gradient that dies here
                finished(self, guest, done)
                os.kill(os.getpid(), signal.SIGKILL)
        finished(self, guest, done)

    Member._guest_finished, borrowing.SHUNNED_IF_LATE = failing, 0.1
    return start(words, with_known_gradients)


def start_with_a_failing_leader(words):
    return start_with_failing_lenders(words, strikes_leader=True)


def start_with_forgetful_lenders(words):
    gradients = Lending.gradients
    Lending.gradients = lambda *given: itertools.islice(gradients(*given), 1, None)
    return start(words)
