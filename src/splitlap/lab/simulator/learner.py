"""The client block as symbols: does with each effect what the real learner does with tensors."""

from msgspec.structs import replace

from splitlap.lab.simulator.referee import Referee, require
from splitlap.lab.simulator.scenario import TOKENS, OfficeSpec
from splitlap.lab.simulator.symbols import Checkpoint, Key, Symbol, Term, read
from splitlap.protocol import client as c
from splitlap.protocol import messages as m
from splitlap.protocol.effects import Effect

MASK = bytes([2**TOKENS - 1])


class Learner:
    def __init__(self, spec: OfficeSpec, referee: Referee) -> None:
        self.spec, self.referee = spec, referee
        self.shared = self._scoring = Checkpoint()
        self._version = self._scored = 0
        self._tapes: dict[int, Term] = {}
        self._gradient: list[Term] = []
        self._unmerged: dict[Key, Term] = {}
        self._offered: dict[Key, Term] = {}

    def carry_out(self, work: Effect | m.Message) -> m.Message | None:
        match work:
            case c.Forward(seq):
                self._tapes[seq] = Term((self.spec.name, seq), self._version, self.shared.merges)
                return m.Activation(seq, Symbol.of(self._tapes[seq]))
            case c.Loss(seq, payload):
                return m.Gradient(seq, MASK, Symbol.of(self._answered(seq, payload)))
            case c.Backward(seq, payload):
                self._gradient.append(self._answered(seq, payload))
                del self._tapes[seq]
            case c.Update():
                self._update()
            case c.Forget(seq):
                del self._tapes[seq]
            case c.SetAside():
                require(
                    not self._offered, "once", "a contribution went before the last was settled"
                )
                self._offered, self._unmerged = self._unmerged, {}
            case c.Contribute(message):
                change = Symbol.of(*self._offered.values())
                return replace(message, tokens=TOKENS * len(change.terms), payload=change)
            case c.Settle(merged):
                self._unmerged |= {} if merged else self._offered
                self._offered = {}
            case c.Adopt(block):
                self.shared = read(block).checkpoint
            case c.Discard():
                self._unmerged, self._offered = {}, {}
            case m.Evaluate() | m.HeldOutOutput():
                self._scored += 1
                if isinstance(work, m.Evaluate):
                    self._scored, self._scoring = 0, self.shared
                if self._scored < self.spec.held_out:
                    return m.HeldOutActivation(Symbol.of(checkpoint=self._scoring))
                return m.Score(1 / (1 + self._scoring.merges), TOKENS)
        return None

    def check_weights(self) -> None:
        twice = [key for key in self._unmerged if key in self.shared.client]
        require(not twice, "once", "{} is both in the shared block and on top of it", twice)

    def _answered(self, seq: int, payload: bytes) -> Term:
        term = self._tapes[seq]
        mine = self.referee.sees(self.spec.name, payload).terms == (term,)
        require(mine, "once", "{} got the answer to another attempt", term)
        return term

    def _update(self) -> None:
        for term in self._gradient:
            key = term.key
            repeat = key in self.shared.client or key in self._unmerged or key in self._offered
            self.referee.applies("client", term, self._version, repeat)
            self._unmerged[key] = term
        self._gradient = []
        self._version += 1
