"""Encrypts the sums that wait for a cover, since they may be one office's gradient alone.

1. No sum that waits leaves a server's optimizer in the clear. So neither a checkpoint shows one,
   nor the difference between two.
2. No server writes the key. A checkpoint has it only wrapped, once under the secret of each office
   that has come to the job. An office gives its secret with every Hello. Invites give all offices
   the same one, so any will do, but those that release 0.4.0 invited have one each.
3. A merge begins by opening what any server has the key to, so it sums what it would have summed
   with no restart. Whatever no server can open yet waits on, from checkpoint to checkpoint.
4. A sum is fresh only for the weights that it waited beside. So if the block steps on other text
   before any server can open it, it is too old for good, and the job's ending says so.
5. A sum that release 0.4.0 wrote in the clear stays so until some office has given its secret.

See journal/locked-sums.md.
"""

import hashlib
import hmac
import os
from collections import defaultdict
from dataclasses import dataclass, field

import numpy as np
import torch
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.keywrap import aes_key_unwrap, aes_key_wrap
from torch import Tensor

from splitlap.learning.rare_steps import COUNTS, SUM
from splitlap.server.collective import Collective
from splitlap.storage.contents import Contents, read_sealed, to_file

WAITING = "waiting"  # begins every label of the sum that waits for the shared block's next step
# Each of these begins a label, and is followed by a key's name and then by who wrote it.
LOCKED, SIZE, WRAPPED = "waiting_locked", "waiting_size", "waiting_keys"
TOO_OLD = "too_old"  # the micro-batches of rule 4, over the whole job
KEY_BYTES, NONCE_BYTES, TAG_BYTES, WRAPPED_BYTES = 32, 12, 8, 40
NO_KEY = bytes(KEY_BYTES)

State = dict[str, Tensor]
Wraps = dict[bytes, bytes]  # of one key, by the tag of an office's secret


@dataclass
class Keyring:
    """What a server keeps from one generation to the next, in memory only."""

    secrets: dict[str, bytes] = field(default_factory=dict)  # by office
    keys: dict[str, bytes] = field(default_factory=dict)  # by name

    def key(self, name: str, wraps: Wraps) -> bytes:
        if name in self.keys:
            return self.keys[name]
        for tag, wrapping_key in self.wrapping_keys(name).items():
            if tag in wraps:
                return aes_key_unwrap(wrapping_key, wraps[tag])
        return NO_KEY

    def wrapping_keys(self, name: str) -> dict[bytes, bytes]:
        """Returns each office's, by its tag."""
        secrets = list(self.secrets.values())  # another thread adds to them
        keys = (hmac.digest(secret, name.encode(), "sha256") for secret in secrets)
        return {hashlib.sha256(key).digest()[:TAG_BYTES]: key for key in keys}


class LockedSums:
    """One server's part in locking one generation's sums. Use it from the thread that merges."""

    def __init__(self, saved: State, keyring: Keyring, collective: Collective, seed: bytes) -> None:
        """The `seed` is the same on every server, and makes a key if they can open no other."""
        self._keyring, self._collective = keyring, collective
        self._key = hmac.digest(seed, LOCKED.encode(), "sha256")
        self._wraps: Wraps = {}  # of that key, which every server has
        self._own_wraps: Wraps = {}
        self._too_old = int(saved.get(TOO_OLD, 0))
        self._stays_clear = any(map(is_sum, saved))
        self._has_tried = False  # to open the start's
        self._closed: defaultdict[str, State] = defaultdict(dict)  # by their key's name
        for label in filter(_is_locked, saved):
            self._closed[label.split("/")[1]][label] = saved[label]

    def open(self) -> list[State]:
        """Returns the sums that can now be opened. All servers must call it together."""
        opened, self._has_tried = [], True
        if self._stays_clear:
            self._stays_clear = not self._gathered(bytes([bool(self._keyring.secrets)])).any()
        for name, key in self._tiers_keys().items():
            wraps = _wraps_in(self._closed[name])
            if key != NO_KEY:
                opened.append(_decrypted(self._closed[name], key))
                if len(wraps) >= len(self._wraps):  # so that the most offices can open the next
                    self._key, self._wraps, self._own_wraps = key, wraps, {}
            if key != NO_KEY or not wraps:  # the latter was locked before any office had come
                del self._closed[name]
        self._keyring.keys[_name_of(self._key)] = self._key
        return opened

    def _tiers_keys(self) -> dict[str, bytes]:
        if not (names := sorted(self._closed)):
            return {}
        own = b"".join(self._keyring.key(x, _wraps_in(self._closed[x])) for x in names)
        by_name = self._gathered(own).view(-1, len(names), KEY_BYTES).unbind(1)
        return {name: max(map(_bytes, keys)) for name, keys in zip(names, by_name, strict=True)}

    def _gathered(self, own: bytes) -> Tensor:
        servers = self._collective.size
        return self._collective.exchange([_tensor(own)] * servers, [len(own)] * servers).cpu()

    def note_step(self) -> None:
        """Applies rule 4. The keys stay, for the offices that may yet bring theirs."""
        for name, closed in self._closed.items():
            self._too_old += count_locked(closed)
            self._closed[name] = {x: closed[x] for x in closed if x.startswith(WRAPPED)}

    @property
    def unopened(self) -> int:
        """Counts the micro-batches whose sum no server could open."""
        return self._too_old + (count_locked(self.carried()) if self._has_tried else 0)

    def lock(self, own: State) -> State:
        """Takes this server's part of the optimizer's state. Only counts stay as they are."""
        if self._stays_clear:
            return own
        name, rank = _name_of(self._key), self._collective.rank
        parcel = {x: own[x] for x in own if x.startswith(WAITING) or x.endswith((SUM, COUNTS))}
        state = {label: x for label, x in own.items() if not is_sum(label)}
        if parcel:
            state[f"{LOCKED}/{name}/{rank}"] = _encrypted(parcel, self._key)
        if WAITING in own:
            state[f"{SIZE}/{name}/all"] = own[WAITING][1].long()
        if COUNTS in own:  # until its sums are opened, A has had its steps and no more text
            state[COUNTS] = own[COUNTS] * torch.tensor([1, 0, 0])
        for tag, wrapping_key in self._keyring.wrapping_keys(name).items():
            if tag not in self._wraps and tag not in self._own_wraps:
                self._own_wraps[tag] = aes_key_wrap(wrapping_key, self._key)
        return state | _table(f"{WRAPPED}/{name}/{rank}", self._own_wraps)

    def carried(self) -> State:
        """Returns what goes on from the generation's start, which every server has alike."""
        closed = {label: x for each in self._closed.values() for label, x in each.items()}
        if self._too_old:
            closed[TOO_OLD] = torch.tensor(self._too_old)
        return closed | _table(f"{WRAPPED}/{_name_of(self._key)}/earlier", self._wraps)


def is_sum(label: str) -> bool:
    return label.startswith(f"{WAITING}/") or label.endswith(f"/{SUM}")


def has_locks(saved: Contents) -> bool:
    return any(map(_is_locked, saved.client_optimizer))


def count_locked(state: State) -> int:
    """Counts the micro-batches that wait in its locked sums."""
    return sum(int(size) for label, size in state.items() if label.startswith(SIZE))


def _is_locked(label: str) -> bool:
    return label.partition("/")[0] in (LOCKED, SIZE, WRAPPED)


def _name_of(key: bytes) -> str:
    return hashlib.sha256(key).hexdigest()[:16]


def _encrypted(parcel: State, key: bytes) -> Tensor:
    nonce = os.urandom(NONCE_BYTES)
    return _tensor(nonce + AESGCM(key).encrypt(nonce, to_file(parcel), None))


def _decrypted(closed: State, key: bytes) -> State:
    """Joins every server's part."""
    state: State = {}
    for data in (_bytes(x) for label, x in closed.items() if label.startswith(LOCKED)):
        state |= read_sealed(AESGCM(key).decrypt(data[:NONCE_BYTES], data[NONCE_BYTES:], None))
    return state


def _table(label: str, wraps: Wraps) -> State:
    rows = b"".join(tag + wrapped for tag, wrapped in sorted(wraps.items()))
    return {label: _tensor(rows).view(-1, TAG_BYTES + WRAPPED_BYTES)} if wraps else {}


def _wraps_in(closed: State) -> Wraps:
    tables = (x.numpy() for label, x in closed.items() if label.startswith(WRAPPED))
    rows = (row.tobytes() for table in tables for row in table)
    return {row[:TAG_BYTES]: row[TAG_BYTES:] for row in rows}


def _tensor(data: bytes) -> Tensor:
    return torch.from_numpy(np.frombuffer(data, np.int8).copy())


def _bytes(tensor: Tensor) -> bytes:
    return tensor.numpy().tobytes()
