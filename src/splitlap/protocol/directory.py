"""The leader's live ledger, and which server has each client.

A client has one session in the whole tier. A new one begins only after the old one has handed back
its ledger, and after any checkpoint that the old one may have contributed to has been decided.
"""

from collections import Counter

from msgspec.structs import replace

from splitlap.protocol import tier_messages as t
from splitlap.protocol.effects import Core
from splitlap.protocol.leader_effects import ToShard
from splitlap.protocol.ledger import Account

MOST_OFFENCES = 5
UNSOUND_IN_A_ROW = 2
INCARNATIONS_A_GENERATION = 2**28


class Directory:
    def __init__(
        self, core: Core, generation: int, accounts: dict[str, Account], model: str
    ) -> None:
        self.core, self.generation, self.model = core, generation, model
        self.accounts = dict(accounts)
        self.owners: dict[str, str] = {}
        self.unsettled: set[str] = set()  # connected at the cut of the open checkpoint
        self.has_unsaved_work = False
        self.answered: set[str] = set()  # a Welcome, so that their servers know of their work
        self.newcomer_at = 0.0  # when that set last grew
        self.unsound: set[str] = set()  # clients whose tensors keep being bad
        self._waiting: dict[str, tuple[str, t.Claim]] = {}
        self._issued = generation * INCARNATIONS_A_GENERATION
        self._newest_alive: dict[str, int] = {}
        self._leads: dict[str, float] = {}
        self._offences: Counter[str] = Counter()
        self._bad_tensors: Counter[str] = Counter()
        self._barred: dict[str, tuple[float, str]] = {}

    def claim(self, server: str, claim: t.Claim, now: float) -> None:
        client = claim.client
        if denial := self._objection(claim, now):
            self.core.emit(ToShard(server, denial))
            return
        # Also here, or two processes could evict each other for ever before either has confirmed.
        self._note_alive(client, claim.hello.incarnation)
        if client in self._waiting:
            other_server, other = self._waiting.pop(client)
            denial = t.Deny(other.link, "the client connected again", for_good=False)
            self.core.emit(ToShard(other_server, denial))
        if client in self.owners:
            self.core.emit(ToShard(self.owners[client], t.Evict(client)))
        if client in self.owners or client in self.unsettled:
            self._waiting[client] = (server, claim)
            return
        hello = claim.hello
        self._issued += 1
        self.owners[client] = server
        # Work from another generation is about to be discarded, and needs no checkpoint.
        self.has_unsaved_work |= hello.has_unsaved_work and hello.generation == self.generation
        account = self.accounts.setdefault(client, Account(hello.digest, hello.per_epoch))
        incarnation = hello.incarnation or self._issued
        admit = t.Admit(client, claim.link, incarnation, account, self._leads.get(client, 0))
        self.core.emit(ToShard(server, admit))

    def confirm(self, confirm: t.Confirm, now: float) -> None:
        if confirm.client not in self.answered:
            self.answered.add(confirm.client)
            self.newcomer_at = now
        self._note_alive(confirm.client, confirm.incarnation)

    def release(self, release: t.Release, now: float) -> None:
        client = release.client
        del self.owners[client]
        self._leads[client] = release.lead
        self.accounts[client] = replace(self.accounts[client], server_set=release.server_set)
        if release.offence:
            self._offences[client] += 1
            self._barred[client] = (now + 2 ** self._offences[client], release.offence)
        if release.unsound:
            self._bad_tensors[client] += 1
            if self._bad_tensors[client] >= UNSOUND_IN_A_ROW:
                self.unsound.add(client)
        self._retry(client, now)

    def forgive(self, client: str) -> None:
        self._offences.pop(client, None)
        self._bad_tensors.pop(client, None)
        self.unsound.discard(client)

    def settle(self, now: float) -> None:
        self.unsettled = set()
        for client in list(self._waiting):
            self._retry(client, now)

    def _note_alive(self, client: str, incarnation: int) -> None:
        self._newest_alive[client] = max(incarnation, self._newest_alive.get(client, 0))

    def _retry(self, client: str, now: float) -> None:
        if client in self._waiting:
            self.claim(*self._waiting.pop(client), now)

    def _objection(self, claim: t.Claim, now: float) -> t.Deny | None:
        client, hello = claim.client, claim.hello
        known = self.accounts.get(client)
        barred_until, offence = self._barred.get(client, (now, ""))
        if hello.model != self.model:
            reason = "this office has another base model than the servers. Give it the job's model."
        elif known and (known.digest, known.per_epoch) != (hello.digest, hello.per_epoch):
            reason = (
                "this office has other data than it joined with. Give it those files (and delete "
                "any `snapshot` in its --dir), or ask for an invite under a new name."
            )
        elif 0 < hello.incarnation < self._newest_alive.get(client, 0):
            reason = "a newer process of this office has joined. Run only one."
        elif now >= barred_until:
            return None
        elif self._offences[client] >= MOST_OFFENCES:
            reason = f"this office was cut off repeatedly, last because {offence}. Check its box."
        else:
            return t.Deny(claim.link, f"cut off for a moment because {offence}", for_good=False)
        return t.Deny(claim.link, reason, for_good=True)
