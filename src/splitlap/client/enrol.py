"""An office's credentials: the key made on its own box, the invite spent on it, and renewal."""

import asyncio
import logging
import random
from collections.abc import Collection
from pathlib import Path

import msgspec
from msgspec.structs import replace

from splitlap.client.release import note_release, upgrade_advice
from splitlap.errors import UserError
from splitlap.storage.files import encode_sealed, read_sealed, write_file
from splitlap.wire.channel import ChannelClosed
from splitlap.wire.connect import dial
from splitlap.wire.credentials import Credentials, key_from_text, key_to_text, new_key, public_bytes
from splitlap.wire.invite import (
    ENROL_PATH,
    CertificateReply,
    CertificateRequest,
    Invite,
    read_invite,
)
from splitlap.wire.revocation import Revocation

CREDENTIALS_FILE = "credentials.json"
_PATIENCE_SECONDS = 20.0
_LONGEST_PAUSE_SECONDS = 30.0
_REPLY = msgspec.msgpack.Decoder(CertificateReply)

log = logging.getLogger(__name__)


class _Kept(msgspec.Struct, frozen=True):
    name: str
    serial: str
    root: str
    key: str
    servers: list[str]
    chain: str = ""  # empty until a server has answered
    revocations: frozenset[Revocation] = frozenset()

    def credentials(self, key: str, chain: str) -> Credentials:
        credentials = Credentials(self.root, key, chain)
        credentials.revoked.update(each.serial for each in self.revocations)
        return credentials


async def enrol(
    invite_path: Path, node_dir: Path, proxy: str | None = None, *, keep_trying: bool = True
) -> tuple[Credentials, list[str]]:
    """Returns the office's credentials, and the servers in the order to try them."""
    kept = _load(node_dir / CREDENTIALS_FILE)
    if kept is None or invite_path.exists():  # a spent invite may be thrown away
        invite = read_invite(invite_path, "client")
        if kept and (kept.root, kept.name) != (invite.root, invite.name):
            whose = "another cluster" if kept.root != invite.root else repr(kept.name)
            raise UserError(f"{node_dir} belongs to {whose}. Choose another folder with --dir.")
        if kept is None or kept.serial != invite.serial:
            revocations = kept.revocations if kept else frozenset()
            kept = await _spend(invite, revocations, node_dir, proxy, keep_trying)
    credentials = kept.credentials(kept.key, kept.chain)
    await renew_if_due(credentials, node_dir, proxy)
    return credentials, kept.servers


async def renew_if_due(credentials: Credentials, node_dir: Path, proxy: str | None = None) -> None:
    """Tries each server once. A failure can wait: months are left when renewal falls due."""
    if not credentials.due:
        return
    try:
        kept = _load(node_dir / CREDENTIALS_FILE)
        if kept is None:
            raise UserError(f"{node_dir / CREDENTIALS_FILE} is gone.")
        kept = await _certify(kept, credentials, proxy)
        credentials.replace(kept.chain)
        _save(node_dir / CREDENTIALS_FILE, kept)
    except (ChannelClosed, UserError) as error:
        log.warning(
            "The certificate ends on %s. Not renewed: %s", credentials.expires.date(), error
        )


def remember_servers(
    node_dir: Path, servers: list[str], revocations: Collection[Revocation] = ()
) -> None:
    """Keeps today's addresses for the next start, when those in the invite may all be gone."""
    kept = _load(node_dir / CREDENTIALS_FILE)
    if kept is None:
        return
    gone = {each.address for each in revocations if each not in kept.revocations} - {*servers}
    new = replace(
        kept,
        servers=[
            address for address in _with_servers(kept, servers).servers if address not in gone
        ],
        revocations=kept.revocations.union(revocations),
    )
    if new.servers and new != kept:
        _save(node_dir / CREDENTIALS_FILE, new)


def kept_revocations(node_dir: Path) -> frozenset[Revocation]:
    kept = _load(node_dir / CREDENTIALS_FILE)
    return kept.revocations if kept else frozenset()


def judged(closed: ChannelClosed, credentials: Credentials, address: str) -> ChannelClosed:
    """A server's clock may be wrong, so dates refuse an office only if its own clock agrees."""
    if not closed.by_date or (closed.refused and credentials.expired):
        return closed
    return ChannelClosed(
        f"the clocks of this box and of {address} are weeks apart. Check this box's, and tell the "
        "operator if it is right",
        by_date=True,
    )


async def _spend(
    invite: Invite,
    revocations: frozenset[Revocation],
    node_dir: Path,
    proxy: str | None,
    keep_trying: bool,
) -> _Kept:
    # The key is on disk before any server sees it, so a crash or a lost reply costs only a retry.
    pending_path = node_dir / f"enrolling-{invite.serial}.json"
    pending = _load(pending_path)
    if pending is None:
        key = key_to_text(new_key())
        pending = _Kept(invite.name, invite.serial, invite.root, key, invite.servers)
        _save(pending_path, pending)
    pending = replace(pending, revocations=revocations)
    bootstrap = pending.credentials(invite.key, invite.chain)
    pause, warned = 0.1, False
    while True:
        try:
            kept = await _certify(pending, bootstrap, proxy)
            break
        except ChannelClosed as closed:
            if closed.refused and not (closed.release and keep_trying):
                raise UserError(closed.reason) from closed
            if not keep_trying:
                raise
            if closed.release:
                if note_release(node_dir, closed.release) or not warned:
                    log.warning("%s", upgrade_advice(closed.release))
                warned = True
            elif pause > 1 and not warned:
                log.warning("No server has answered yet (%s). Still trying.", closed.reason)
                warned = True
        await asyncio.sleep(pause * random.uniform(0.5, 1))
        pause = min(pause * 1.3, _LONGEST_PAUSE_SECONDS)
    _save(node_dir / CREDENTIALS_FILE, kept)
    for spent in node_dir.glob("enrolling-*.json"):
        spent.unlink()
    return kept


async def _certify(kept: _Kept, credentials: Credentials, proxy: str | None) -> _Kept:
    """Asks the servers in turn. They share one roster, so one refusal speaks for all."""
    request = CertificateRequest(public_bytes(key_from_text(kept.key).public_key()))
    failure = ChannelClosed("no server is known")
    for address in kept.servers:
        try:
            reply = await _ask(address, credentials, request, proxy)
        except ChannelClosed as closed:
            failure = judged(closed, credentials, address)
            if failure.refused and not failure.release:  # servers upgrade one by one
                raise
        else:
            return _with_servers(replace(kept, chain=reply.chain), reply.servers)
    raise failure


async def _ask(
    address: str, credentials: Credentials, request: CertificateRequest, proxy: str | None
) -> CertificateReply:
    channel = await dial(
        address, credentials, proxy=proxy, silence=_PATIENCE_SECONDS, path=ENROL_PATH
    )
    try:
        channel.send(request)
        reply = await channel.receive(_REPLY)
    finally:
        channel.close()
    if reply.refusal:
        raise ChannelClosed(reply.refusal, refused=True)
    return reply


def _with_servers(kept: _Kept, servers: list[str]) -> _Kept:
    """Keeps the invite's order, which spreads the offices over the servers.

    A server can only add addresses. Taking one away needs the root key's word.
    """
    return replace(kept, servers=list(dict.fromkeys([*kept.servers, *servers])))


def _load(path: Path) -> _Kept | None:
    try:
        kept = read_sealed(path, _Kept)
        key_from_text(kept.key)
        if kept.chain:
            Credentials(kept.root, kept.key, kept.chain).context(listening=False)
    except FileNotFoundError:
        return None
    except (OSError, ValueError, msgspec.DecodeError) as error:
        raise UserError(
            f"cannot use {path} ({error}). Restore it from a backup, or remove it and ask the "
            "operator for a new invite."
        ) from error
    return kept


def _save(path: Path, kept: _Kept) -> None:
    try:
        write_file(path, encode_sealed(kept))
    except OSError as error:
        raise UserError(
            f"cannot write {path}: {error.strerror}. Make room, or choose another --dir."
        ) from error
