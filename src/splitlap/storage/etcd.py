"""The registry of a real cluster: etcd 3.4 or later, through its JSON gateway.

A request that timed out may still be applied, at any later time. So every write is conditional on
what was read before it, and a late one cannot undo a newer one.

etcd refuses a request of 1.5 MiB, and some releases an answer of 4 MiB. So a large value is written
in parts, and its key only names them. The transaction that changes a key removes its other parts.
"""

import contextlib
import math
import secrets
import zlib
from collections.abc import Callable, Sequence
from email.utils import parsedate_to_datetime
from functools import partial
from typing import Any

from msgspec import Struct
from msgspec.structs import replace

from splitlap.storage import etcd_reads
from splitlap.storage.commit import CLUSTER_KEYS
from splitlap.storage.etcd_gateway import Gateway
from splitlap.storage.etcd_reads import (
    PAGE_KEYS,
    PAGE_PARTS,
    Answer,
    EtcdMember,
    Pair,
    Read,
    together,
)
from splitlap.storage.etcd_survey import survey
from splitlap.storage.interface import Entry, RegistrySettings, RegistryUnavailable
from splitlap.storage.migration import PACKED, from_etcd

Op = dict[str, Any]  # of a transaction

RECEIPT_SECONDS = 60
LEASE_TRIES = 5
LARGEST_PLAIN_BYTES = 8 << 10
REVOKED_KEYS = "etcd/revoked/"  # one for each certificate's serial number
PART_BYTES = 256 << 10
IN_PARTS = b"\0parts:"


class Renewal(Struct):
    result: Answer


class EtcdRegistry:
    def __init__(self, settings: RegistrySettings, needs_tls: bool = True) -> None:
        self._prefix = settings.prefix.encode()
        self._entries = f"{settings.prefix}entries/".encode()
        marks = [self._entries + key.encode() for key in CLUSTER_KEYS]
        self._gateway = Gateway(settings, marks, needs_tls)
        self._leases = f"{settings.prefix}leases/".encode()
        self._receipts = f"{settings.prefix}receipts/".encode()
        self._parts = f"{settings.prefix}parts/".encode()
        self._joined: dict[bytes, tuple[bytes, bytes]] = {}  # by key: as last stored, and whole
        self._held: dict[tuple[bytes, str], int] = {}  # each lease, by its key and its holder

    def get(self, key: str) -> Entry | None:
        pair = self._read(self._entries + key.encode())
        return pair.entry if pair else None

    def scan(self, prefix: str, since: int = 0) -> dict[str, Entry]:
        pairs = self._read_all(self._entries, prefix, since)
        return {key: pair.entry for key, pair in pairs.items()}

    def put(self, key: str, value: bytes) -> None:
        while True:
            entry = self.get(key)
            if self.swap(key, entry.revision if entry else 0, value):
                return

    def delete(self, key: str) -> None:
        # If the condition fails, a rival wrote after our read, as if just after the deletion.
        if pair := self._read(self._entries + key.encode()):
            self._remove(pair)

    def swap(self, key: str, revision: int, value: bytes) -> int | None:
        """Swaps the value and writes a receipt, which tells a lost answer from a lost race.

        The value alone could not: a rival may write the same one, or overwrite ours. The receipt
        hangs on a lease, and once that is revoked no late copy of the transaction can be applied.
        """
        name = self._entries + key.encode()
        receipt = self._receipts + secrets.token_hex(16).encode()
        lease = self._grant(RECEIPT_SECONDS)
        answer = self._write(name, revision, value, 0, _put(receipt, b"", lease))
        new_revision: int | None
        if answer.succeeded:
            new_revision = answer.header.revision
        else:
            earlier_try = self._read(receipt)
            new_revision = earlier_try.mod_revision if earlier_try else None
            if new_revision is None and not self._renew(lease):
                raise RegistryUnavailable(f"too late to learn whether {key} was written")
        with contextlib.suppress(RegistryUnavailable):  # the lease also ends by itself
            self._call("lease/revoke", ID=str(lease))
        return new_revision

    def hold(self, key: str, holder: str, ttl: float) -> str:
        """Takes a lease, or renews it with a keep-alive, which adds nothing to etcd's history."""
        name = self._leases + key.encode()
        for _ in range(LEASE_TRIES):
            lease = self._held.pop((name, holder), 0)
            if lease:
                pair, is_live = together(partial(self._read, name), partial(self._renew, lease))
            else:
                pair, is_live = self._read(name), False
            if pair is None:
                # The next renewal must come back from this one's answer, and get there.
                lease = self._grant(math.ceil(ttl) + round(2 * self._gateway.slowness))
                self._write(name, 0, holder.encode(), lease)
                self._held[name, holder] = lease
            elif pair.value != holder.encode():
                return pair.value.decode()
            elif (is_live and pair.lease == lease) or self._renew(pair.lease):
                self._held[name, holder] = pair.lease
                return holder
            else:
                etcd_reads.note_write()  # so that the key is read again
        raise RegistryUnavailable(f"the lease {key} has ended, and etcd has yet to remove it")

    def holders(self, prefix: str) -> dict[str, str]:
        pairs = self._read_all(self._leases, prefix)
        return {key: pair.value.decode() for key, pair in pairs.items()}

    def release(self, key: str, holder: str) -> None:
        self._held.pop((self._leases + key.encode(), holder), None)
        pair = self._read(self._leases + key.encode())
        if pair and pair.value == holder.encode():
            self._remove(pair)

    def try_write(self) -> None:
        receipt = self._receipts + secrets.token_hex(16).encode()
        with etcd_reads.read_afresh():  # so that what has been read is not forgotten
            self._call("kv/txn", success=[_put(receipt, b"", self._grant(RECEIPT_SECONDS))])

    def now(self) -> float:
        with etcd_reads.read_afresh():
            self.members()
        return parsedate_to_datetime(self._gateway.last_date).timestamp()

    def learn_endpoints(self, known: Sequence[str] = ()) -> tuple[str, ...]:
        if known:
            self._gateway.use(known)
        with contextlib.suppress(RegistryUnavailable):
            revoked, members = together(partial(self.scan, REVOKED_KEYS), self.members)
            urls = [url for member in members for url in member.urls]
            if self._gateway.has_met_empty:  # the real members may only be out of reach
                urls += self._gateway.endpoints
            self._gateway.use(urls)
            self._gateway.bar([key.removeprefix(REVOKED_KEYS) for key in revoked])
        return self._gateway.endpoints

    def survey(self, known: Sequence[str], signed: Callable[[bytes], str]) -> None:
        """Asks each member, at `known` too. See `etcd_survey`."""
        prefix = self._entries + REVOKED_KEYS.encode()
        survey(self._gateway, Read(prefix, _after(prefix)), known, signed)

    def barred(self, known: Sequence[str] = ()) -> tuple[str, ...]:
        self._gateway.barred |= {*known}
        return tuple(sorted(self._gateway.barred))

    def members(self) -> list[EtcdMember]:
        return etcd_reads.members(self._gateway)

    def _read(self, name: bytes) -> Pair | None:
        answer = etcd_reads.read(self._gateway, self._prefix, Read(name))
        return self._whole(answer.kvs[0], answer.header.revision) if answer.kvs else None

    def _read_all(self, space: bytes, prefix: str, since: int = 0) -> dict[str, Pair]:
        pairs, revision = self._range(space + prefix.encode(), PAGE_KEYS, since=since)
        return {x.key.removeprefix(space).decode(): self._whole(x, revision) for x in pairs}

    def _range(
        self, prefix: bytes, limit: int, revision: int = 0, since: int = 0
    ) -> tuple[list[Pair], int]:
        """Reads the keys under a prefix in pages, all at one revision: by default the newest."""
        pairs: list[Pair] = []
        while True:
            start, end = pairs[-1].key + b"\0" if pairs else prefix, _after(prefix)
            request = Read(start, end, limit, revision, since)
            page = etcd_reads.read(self._gateway, self._prefix, request)
            pairs, revision = pairs + page.kvs, revision or page.header.revision
            if not page.more:
                return pairs, revision

    def _whole(self, pair: Pair, revision: int) -> Pair:
        """Puts a value together. Parts never change, so polling a key fetches them only once."""
        if pair.value.startswith(IN_PARTS):
            stored, whole = self._joined.get(pair.key, (b"", b""))
            if stored != pair.value:
                place = self._parts_of(pair.key) + pair.value.removeprefix(IN_PARTS)
                parts = self._range(place, PAGE_PARTS, revision)[0]
                try:
                    whole = zlib.decompress(b"".join(each.value for each in parts))
                except zlib.error as error:  # etcd was restored between the two reads
                    raise RegistryUnavailable(f"{pair.key.decode()} lacks a part") from error
                self._joined[pair.key] = pair.value, whole
            return replace(pair, value=whole)
        return replace(pair, value=from_etcd(pair.value))

    def _parts_of(self, name: bytes) -> bytes:
        return self._parts + name + b"\0"

    def _write(self, name: bytes, revision: int, value: bytes, lease: int, *more: Op) -> Answer:
        """Writes a value, and `more` in the same transaction, if its key is at that revision."""
        unchanged, every = _compare(name, "EQUAL", revision), self._parts_of(name)
        conditions, removals = [unchanged], [_delete(every, _after(every))]
        if len(value) > LARGEST_PLAIN_BYTES or value.startswith((IN_PARTS, PACKED)):
            packed, token = zlib.compress(value, 1), secrets.token_hex(16).encode()
            for start in range(0, len(packed), PART_BYTES):
                key, part = every + token + b"/%010d" % start, packed[start : start + PART_BYTES]
                self._call("kv/txn", compare=[unchanged], success=[_put(key, part, lease)])
                # A rival may make the key and delete it again, and the parts with it.
                conditions.append(_compare(key, "GREATER", 0))
            value, own = IN_PARTS + token, every + token
            removals = [_delete(every, own), _delete(_after(own), _after(every))]
        writes = [_put(name, value, lease), *removals, *more]
        return self._call("kv/txn", compare=conditions, success=writes)

    def _remove(self, pair: Pair) -> None:
        unchanged, parts = _compare(pair.key, "EQUAL", pair.mod_revision), self._parts_of(pair.key)
        removals = [_delete(pair.key), _delete(parts, _after(parts))]
        self._call("kv/txn", compare=[unchanged], success=removals)

    def _grant(self, seconds: int) -> int:
        return self._call("lease/grant", TTL=seconds).lease

    def _renew(self, lease: int) -> bool:
        return self._gateway.call("lease/keepalive", {"ID": str(lease)}, Renewal).result.ttl > 0

    def _call(self, method: str, **request: Any) -> Answer:
        etcd_reads.note_write()
        return self._gateway.call(method, request, Answer)


def _put(name: bytes, value: bytes, lease: int) -> Op:
    return {"request_put": {"key": name, "value": value, "lease": str(lease)}}


def _delete(start: bytes, end: bytes = b"") -> Op:
    return {"request_delete_range": {"key": start, "range_end": end}}


def _compare(name: bytes, result: str, revision: int) -> Op:
    return {"key": name, "target": "MOD", "result": result, "mod_revision": revision}


def _after(prefix: bytes) -> bytes:
    return prefix + b"\xff"  # which UTF-8 never has
