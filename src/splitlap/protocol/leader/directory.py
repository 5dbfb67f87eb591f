"""The leader's live ledger, and which server has each client.

A client has one session in the whole tier. A new one begins only after the old one has handed back
its ledger.

A client that a server pauses is a suspect until a checkpoint has new work of its own. It may try
again whenever it likes, but the job waits for it only long enough to ride out a passing fault.
"""

from collections import Counter
from typing import NamedTuple

from splitlap.protocol import tier_messages as t
from splitlap.protocol.effects import Core
from splitlap.protocol.leader.effects import ToShard
from splitlap.protocol.ledger import Account
from splitlap.protocol.messages import Hello, Texts
from splitlap.protocol.ranges import Ranges
from splitlap.protocol.rounds import Offer, RoundBook

MOST_OFFENCES = 5
LET_GO = "The job goes on without the rest of its text."
OTHER_DATA = (
    "this office has other data than it joined with. Give it those files (and delete any "
    "`snapshot` in its --dir), or go on with the folder as it is: give --reread. "
    "If it was someone else who trained under this name, give --reread-all."
)
SUPERSEDED = "a newer process of this office has joined. Run only one."
SUSPECT_AWAITED_SECONDS = 60
RETURN_SECONDS, TALLY_SECONDS = 5, 0.25  # for an office to dial again, and then to be counted
INCARNATIONS_A_GENERATION = 2**28
CLOSING_SHARE, CLOSING_SECONDS = 1 / 3, 600  # the end of its hours, whichever is shorter


class Suspect(NamedTuple):
    reason: str
    awaited_until: float
    merged: int  # micro-batches of its own in the client block, when it was last paused


class Directory:
    def __init__(
        self,
        core: Core,
        generation: int,
        accounts: dict[str, Account],
        model: str,
        epochs: int = 1,
        rounds: RoundBook | None = None,
    ) -> None:
        self.core, self.generation, self.model = core, generation, model
        self.accounts, self.epochs = dict(accounts), epochs
        self._rounds = rounds or RoundBook()
        self.offers = dict(self._rounds.offers)
        self._reread: set[str] = set()
        self.owners: dict[str, str] = {}
        self.answered: set[str] = set()  # a Welcome, so that their servers know of their work
        self.newcomer_at = 0.0  # when that set last grew
        self.scorers: set[str] = set()  # those with held-out text
        self.held_out_digests: dict[str, str] = {}
        self.exits: dict[str, bool] = {}  # when the job ends
        self.stays: dict[str, tuple[float, int | None]] = {}  # when each came, and for how long
        self.texts: dict[str, Texts] = {}
        self.suspects: dict[str, Suspect] = {}
        self.lost_text: set[str] = set()  # clients that can never send the rest of theirs
        self._waiting: dict[str, tuple[str, t.Claim]] = {}
        self._issued = generation * INCARNATIONS_A_GENERATION
        self._newest_alive: dict[str, int] = {}
        self._leads: dict[str, float] = {}
        self._offences: Counter[str] = Counter()
        self._merged_at_offence: dict[str, int] = {}
        self._barred: dict[str, tuple[float, str]] = {}
        self._returns: dict[str, tuple[int, float]] = {}  # its parts when it left, and by when

    def claim(self, server: str, claim: t.Claim, now: float) -> None:
        client = claim.client
        if denial := self._objection(claim, now):
            self.core.emit(ToShard(server, denial))
            return
        if claim.fault:
            self._pause(client, claim.fault, now)
            self.core.emit(ToShard(server, t.Deny(claim.link, claim.fault, False, paused=True)))
            return
        # Also here, or two processes could evict each other for ever before either has confirmed.
        self._note_alive(client, claim.hello.incarnation)
        if client in self._waiting:
            other_server, other = self._waiting.pop(client)
            denial = t.Deny(other.link, "the client connected again", for_good=False)
            self.core.emit(ToShard(other_server, denial))
        if client in self.owners:
            self.core.emit(ToShard(self.owners[client], t.Evict(client)))
            self._waiting[client] = (server, claim)
            return
        hello = claim.hello
        if self._has_other_text(claim):  # only now is its ledger final
            denial = t.Deny(claim.link, "it has other text", False, account=self.accounts[client])
            self.core.emit(ToShard(server, denial))
            return
        # A recovery can lose generations, in which an older process got a higher number.
        self._issued = max(self._issued, self._newest_alive[client]) + 1
        self.owners[client] = server
        account = self._open_account(client, hello)
        self.lost_text.discard(client)
        (self.scorers.add if hello.held_out else self.scorers.discard)(client)
        self.held_out_digests[client] = hello.held_out_digest
        self.stays[client] = now, hello.leaves_in_seconds
        self.texts[client], self.exits[client] = hello.texts, hello.exits
        incarnation = hello.incarnation or self._issued
        chats = min(hello.offer.chats, account.per_epoch + account.rereads.added)
        self.offers[client] = Offer(chats, hello.offer.most_rounds, hello.offer.is_bounded)
        round_ = self.round_of(client) if self._rounds.pupils else None
        lead = self._leads.get(client, 0)
        admit = t.Admit(client, claim.link, incarnation, account, lead, round_)
        self.core.emit(ToShard(server, admit))

    def take_rereads(self) -> set[str]:
        """Names those whose text has changed since the last call."""
        reread, self._reread = self._reread, set()
        return reread

    def restart_wait(self, now: float) -> None:
        self.newcomer_at = now

    def note_accounts(self, accounts: dict[str, Account]) -> None:
        self.accounts.update(accounts)

    def round_of(self, client: str) -> Ranges:
        """Returns its numbers in the open round. Its terms may have changed since the call."""
        book, offer = self._rounds, self.offers.get(client, Offer())
        return book.numbers(client)[-1] & offer.numbers if client in book.pupils else Ranges()

    def is_closing(self, client: str, now: float) -> bool:
        """Tells whether its hours are nearly over."""
        came_at, seconds = self.stays.get(client, (0, None))
        if seconds is None:
            return False
        return 0 <= came_at + seconds - now <= min(CLOSING_SHARE * seconds, CLOSING_SECONDS)

    def _open_account(self, client: str, hello: Hello) -> Account:
        known = self.accounts.get(client, Account(hello.digest, hello.per_epoch, rebuildable=True))
        account = self.accounts[client] = known.after(hello.rereads, self.epochs)
        rereads, scored = account.rereads, self.held_out_digests.get(client)
        if rereads != known.rereads and rereads.digests:
            if rereads.was_reread or scored not in (None, hello.held_out_digest):
                self._reread.add(client)  # a part alone outdates no score and no anchor
            self.core.log(
                "reread", client=client, added=rereads.added, seqs=rereads.withdrawn.edges
            )
        return account

    def _has_other_text(self, claim: t.Claim) -> bool:
        known, hello = self.accounts.get(claim.client), claim.hello
        return bool(known and not known.leads_to(hello.digest, hello.per_epoch, hello.rereads))

    def between_parts(self, now: float) -> list[str]:
        """Lists the clients that may have hung up only to come back with more of their text."""
        return [client for client, (_, until) in self._returns.items() if now < until]

    def confirm(self, confirm: t.Confirm, now: float) -> None:
        if awaited := self._returns.get(confirm.client):
            self._returns[confirm.client] = awaited[0], min(awaited[1], now + TALLY_SECONDS)
        if confirm.client not in self.answered:
            self.answered.add(confirm.client)
            self.newcomer_at = now
        self._note_alive(confirm.client, confirm.incarnation)

    def release(self, release: t.Release, now: float) -> None:
        client = release.client
        del self.owners[client]
        self._leads[client] = release.lead
        self.accounts[client] = release.account
        parts = len(release.account.rereads.digests)
        if release.account.rereads.pending and parts > self._returns.get(client, (-1, 0))[0]:
            self._returns[client] = parts, now + RETURN_SECONDS
        if release.offence:
            merged = len(release.account.client_set)
            if merged > self._merged_at_offence.get(client, 0):  # whether or not any was saved
                self._offences[client] = 0
            self._merged_at_offence[client] = merged
            self._offences[client] += 1
            self._barred[client] = (now + 2 ** self._offences[client], release.offence)
        if release.fault:
            self._pause(client, release.fault, now)
        self._retry(client, now)

    def forgive(self, client: str, saved: Account) -> None:
        self._offences.pop(client, None)
        if client in self.suspects and len(saved.client_set) > self.suspects[client].merged:
            del self.suspects[client]

    def given_up(self, now: float) -> set[str]:
        """Names the suspects for which the job no longer waits."""
        overdue = (client for client, each in self.suspects.items() if now > each.awaited_until)
        return set(overdue) - self.owners.keys()

    def _pause(self, client: str, reason: str, now: float) -> None:
        earlier = self.suspects.get(client)
        until = earlier.awaited_until if earlier else now + SUSPECT_AWAITED_SECONDS
        merged = len(self.accounts[client].client_set) if client in self.accounts else 0
        self.suspects[client] = Suspect(reason, until, merged)
        self.core.log("pause", client=client, reason=reason)

    def _note_alive(self, client: str, incarnation: int) -> None:
        self._newest_alive[client] = max(incarnation, self._newest_alive.get(client, 0))

    def _retry(self, client: str, now: float) -> None:
        if client in self._waiting:
            self.claim(*self._waiting.pop(client), now)

    def _objection(self, claim: t.Claim, now: float) -> t.Deny | None:
        client, hello = claim.client, claim.hello
        known = self.accounts.get(client)
        barred_until, offence = self._barred.get(client, (now, ""))
        has_other_data = self._has_other_text(claim) and not hello.may_reread
        if hello.model != self.model:
            reason = "this office has another base model than the servers. Give it the job's model."
        elif 0 < hello.incarnation < self._newest_alive.get(client, 0):
            reason = SUPERSEDED
        elif has_other_data and known and not known.rebuildable:
            self.lost_text.add(client)
            reason = (
                "this office has other data than it joined with under an earlier release, whose "
                f"snapshot cannot be made again. {LET_GO} "
                "Restore `snapshot` in its --dir from a backup, or wait for the next job."
            )
        elif has_other_data:
            reason = OTHER_DATA
        elif now >= barred_until:
            return None
        elif self._offences[client] >= MOST_OFFENCES:
            reason = f"this office was cut off repeatedly, last because {offence}. Check its box."
        else:
            return t.Deny(claim.link, f"cut off for a moment because {offence}", for_good=False)
        return t.Deny(claim.link, reason, for_good=True)
