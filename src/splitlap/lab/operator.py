"""The operator's folder: the cluster's root key, its registry, and the invites that it makes."""

import os
import secrets
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from functools import cached_property
from pathlib import Path
from typing import Literal, Self

import msgspec
from msgspec.structs import replace

from splitlap.errors import UserError
from splitlap.job import Job
from splitlap.storage.files import make_folder, write_file
from splitlap.storage.head import JOB_KEY
from splitlap.storage.registry import RegistrySettings, RegistryUnavailable, open_registry
from splitlap.storage.roster import Member, Roster
from splitlap.wire.credentials import (
    Authority,
    Credentials,
    Identity,
    SelfIssuedCredentials,
    key_to_text,
    new_key,
)
from splitlap.wire.invite import Invite, check_name, encode_invite
from splitlap.wire.sockets import split_address

CLUSTER_FILE = "cluster.json"


class _Kept(msgspec.Struct, frozen=True):
    format: Literal[1]
    key: str
    root: str
    registry: RegistrySettings  # a path starts at this folder, so that a copy has its own registry


class Cluster:
    def __init__(self, folder: Path, kept: _Kept) -> None:
        self.folder = folder
        self.settings = kept.registry
        if kept.registry.path:
            self.settings = replace(
                kept.registry, path=str((folder / kept.registry.path).resolve())
            )
        self._root = Authority.load(kept.key, kept.root)
        self.registry = open_registry(self.settings)
        self.roster = Roster(self.registry)

    @classmethod
    def open(cls, folder: Path) -> Self:
        path = folder / CLUSTER_FILE
        try:
            return cls(folder, msgspec.json.decode(path.read_bytes(), type=_Kept))
        except OSError as error:
            raise UserError(
                f"cannot read {path}: {error.strerror}. Give the folder that `splitlap init` made."
            ) from error
        except (ValueError, msgspec.DecodeError) as error:
            raise UserError(f"{path} is damaged ({error}). Restore it from a backup.") from error

    @cached_property
    def credentials(self) -> Credentials:
        operator = Identity("operator", "operator", secrets.token_hex(16))
        return SelfIssuedCredentials(self._root.text, self._root, operator)

    def invite_client(self, name: str, out: Path) -> None:
        self.invite_clients({name: out})

    def invite_clients(self, files: Mapping[str, Path]) -> None:
        """Inviting a name again ends its earlier invite and credentials."""
        for name in files:
            check_name(name)
        with reaching_registry():
            self.roster.require_free("client", files)
            servers = list(self.roster.servers().values())
            if not servers:
                raise UserError(
                    "an office's invite lists the servers, and there is none yet. Invite one "
                    "first, with `splitlap invite CLUSTER NAME --server HOST:PORT`."
                )
            invites = {}
            for turn, (name, out) in enumerate(files.items(), self.roster.changes()):
                first = turn % len(servers)  # so that offices start evenly spread
                invites[out] = self._office_invite(name, servers[first:] + servers[:first])
            self._hand_out(invites)

    def invite_server(self, name: str, address: str, out: Path) -> None:
        check_name(name)
        split_address(address)
        with reaching_registry():
            self.roster.require_free("server", [name])
            others = {at: other for other, at in self.roster.servers().items() if other != name}
            if address in others:
                raise UserError(
                    f"{address} is the address of {others[address]!r}. Choose another address, "
                    "or revoke that server first."
                )
            identity = Identity("server", name, secrets.token_hex(16))
            authority = self._root.delegate(identity)
            invite = Invite(
                format=1,
                role="server",
                name=name,
                serial=identity.serial,
                servers=list(others),
                root=self._root.text,
                key=key_to_text(authority.key),
                chain=authority.text,
                address=address,
                registry=msgspec.to_builtins(self.settings),
            )
            self._hand_out({out: invite})

    def revoke(self, name: str) -> None:
        check_name(name)
        with reaching_registry():
            self.roster.revoke(name)

    def _office_invite(self, name: str, servers: list[str]) -> Invite:
        identity, key = Identity("invite", name, secrets.token_hex(16)), new_key()
        return Invite(
            format=1,
            role="client",
            name=name,
            serial=identity.serial,
            servers=servers,
            root=self._root.text,
            key=key_to_text(key),
            chain=self._root.issue(identity, key.public_key()),
        )

    def _hand_out(self, invites: dict[Path, Invite]) -> None:
        # The files come first: if one cannot be written, the earlier credentials still work.
        for out, invite in invites.items():
            with _writing(out):
                write_file(out, encode_invite(invite))
        self.roster.add(
            Member(invite.role, invite.name, invite.serial, address=invite.address)
            for invite in invites.values()
        )


def init_cluster(folder: Path, job: Job, registry: RegistrySettings) -> Cluster:
    if (folder / CLUSTER_FILE).exists():
        raise UserError(f"{folder} already holds a cluster. Use it, or choose another folder.")
    with _writing(folder):
        make_folder(folder)
    if registry.path:
        registry = replace(
            registry, path=os.path.relpath(Path(registry.path).resolve(), folder.resolve())
        )
    root = Authority.create()
    kept = _Kept(1, key_to_text(root.key), root.text, registry)
    cluster = Cluster(folder, kept)
    with reaching_registry():
        if cluster.roster.changes():
            raise UserError(
                f"{cluster.settings} already serves another cluster. Choose another --etcd-prefix."
            )
        cluster.registry.put(JOB_KEY, msgspec.json.encode(job))
    with _writing(folder / CLUSTER_FILE):  # last, so that a failed attempt can be made again
        write_file(folder / CLUSTER_FILE, msgspec.json.encode(kept))
    return cluster


@contextmanager
def reaching_registry() -> Iterator[None]:
    try:
        yield
    except RegistryUnavailable as error:
        raise UserError(
            f"the registry did not answer ({error}). Check that it is up, and run this again."
        ) from error


@contextmanager
def _writing(path: Path) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise UserError(f"cannot write {path}: {error.strerror}. Choose another place.") from error
