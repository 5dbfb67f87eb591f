"""The registry of a real cluster: etcd 3.4 or later, through its JSON gateway.

A request that timed out may still be applied, at any later time. So every write is conditional on
what was read before it, and a late one cannot undo a newer one.
"""

import contextlib
import math
import secrets
import zlib
from collections.abc import Sequence
from typing import Any

from msgspec import Struct

from splitlap.storage.commit import JOB_KEY, OWNER_KEY
from splitlap.storage.etcd_gateway import MEMBER_LIST, Gateway
from splitlap.storage.interface import Entry, RegistrySettings, RegistryUnavailable

RECEIPT_SECONDS = 60
LEASE_TRIES = 5
LARGEST_PLAIN_BYTES = 1 << 20  # etcd refuses a request of 1.5 MiB, so larger values are compressed
PACKED = b"\0zlib:"


class Pair(Struct):
    key: bytes
    mod_revision: int
    value: bytes = b""
    lease: int = 0

    @property
    def entry(self) -> Entry:
        is_packed = self.value.startswith(PACKED)
        value = zlib.decompress(self.value.removeprefix(PACKED)) if is_packed else self.value
        return Entry(value, self.mod_revision)


class Header(Struct):
    revision: int = 0


class Answer(Struct, rename={"ttl": "TTL", "lease": "ID"}):
    """The fields that we use of any answer. The gateway leaves out those that are zero."""

    header: Header
    kvs: list[Pair] = []
    succeeded: bool = False
    lease: int = 0
    ttl: int = 0


class Renewal(Struct):
    result: Answer


class EtcdMember(Struct, rename={"urls": "clientURLs"}):
    urls: list[str] = []


class MemberList(Struct):
    members: list[EtcdMember]


class EtcdRegistry:
    def __init__(self, settings: RegistrySettings, needs_tls: bool = True) -> None:
        self._entries = f"{settings.prefix}entries/".encode()
        # Only `init` and `recover` make these. Release 0.1.0 named no owner.
        marks = [self._entries + key.encode() for key in (OWNER_KEY, JOB_KEY)]
        self._gateway = Gateway(settings, marks, needs_tls)
        self._leases = f"{settings.prefix}leases/".encode()
        self._receipts = f"{settings.prefix}receipts/".encode()

    def get(self, key: str) -> Entry | None:
        pair = self._read(self._entries + key.encode())
        return pair.entry if pair else None

    def scan(self, prefix: str) -> dict[str, Entry]:
        pairs = self._read_all(self._entries, prefix)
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
        """The transaction also writes a receipt, which tells a lost answer from a lost race.

        The value alone could not: a rival may write the same one, or overwrite ours. The receipt
        hangs on a lease, and once that is revoked no late copy of the transaction can be applied.
        """
        name = self._entries + key.encode()
        receipt = self._receipts + secrets.token_hex(16).encode()
        if len(value) > LARGEST_PLAIN_BYTES or value.startswith(PACKED):
            value = PACKED + zlib.compress(value)
        lease = self._grant(RECEIPT_SECONDS)
        writes = _put(name, value), _put(receipt, b"", lease)
        answer = self._change(name, revision, *writes)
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
        """A renewal is a keep-alive, which adds nothing to etcd's history."""
        name = self._leases + key.encode()
        for _ in range(LEASE_TRIES):
            pair = self._read(name)
            if pair is None:
                lease = self._grant(math.ceil(ttl))
                self._change(name, 0, _put(name, holder.encode(), lease))
            elif pair.value != holder.encode() or self._renew(pair.lease):
                return pair.value.decode()
        raise RegistryUnavailable(f"the lease {key} has ended, and etcd has yet to remove it")

    def holders(self, prefix: str) -> dict[str, str]:
        pairs = self._read_all(self._leases, prefix)
        return {key: pair.value.decode() for key, pair in pairs.items()}

    def release(self, key: str, holder: str) -> None:
        pair = self._read(self._leases + key.encode())
        if pair and pair.value == holder.encode():
            self._remove(pair)

    def learn_endpoints(self, known: Sequence[str] = ()) -> tuple[str, ...]:
        if known:
            self._gateway.use(known)
        with contextlib.suppress(RegistryUnavailable):
            urls = [url for member in self.members() for url in member.urls]
            if self._gateway.has_met_empty:  # the real members may only be out of reach
                urls += self._gateway.endpoints
            self._gateway.use(urls)
        return self._gateway.endpoints

    def members(self) -> list[EtcdMember]:
        return self._gateway.call(MEMBER_LIST, {}, MemberList, check_quorum=True).members

    def _read(self, name: bytes) -> Pair | None:
        return next(iter(self._call("kv/range", key=name).kvs), None)

    def _read_all(self, space: bytes, prefix: str) -> dict[str, Pair]:
        start = space + prefix.encode()
        pairs = self._call("kv/range", key=start, range_end=start + b"\xff").kvs  # not in UTF-8
        return {pair.key.removeprefix(space).decode(): pair for pair in pairs}

    def _change(self, name: bytes, revision: int, *writes: dict[str, Any]) -> Answer:
        unchanged = {"key": name, "target": "MOD", "result": "EQUAL", "mod_revision": revision}
        return self._call("kv/txn", compare=[unchanged], success=writes)

    def _remove(self, pair: Pair) -> None:
        self._change(pair.key, pair.mod_revision, {"request_delete_range": {"key": pair.key}})

    def _grant(self, seconds: int) -> int:
        return self._call("lease/grant", TTL=seconds).lease

    def _renew(self, lease: int) -> bool:
        return self._gateway.call("lease/keepalive", {"ID": str(lease)}, Renewal).result.ttl > 0

    def _call(self, method: str, **request: Any) -> Answer:
        return self._gateway.call(method, request, Answer)


def _put(name: bytes, value: bytes, lease: int = 0) -> dict[str, Any]:
    return {"request_put": {"key": name, "value": value, "lease": str(lease)}}
