"""The certificate authority that `init --new-etcd` makes for etcd, in the cluster's folder.

Each server's invite has a certificate of its own, which ends with it. Its number follows from the
invite's, so the roster alone says which to refuse. That of the member on the same machine is in no
invite, and ends only if the server is revoked, or is invited to another machine.
"""

import hashlib
from collections.abc import Iterable
from datetime import UTC, datetime
from pathlib import Path
from typing import cast

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric.ec import EllipticCurvePrivateKey
from msgspec import Struct
from msgspec.structs import replace

from splitlap.errors import UserError
from splitlap.operator import etcd_keys
from splitlap.operator.cluster import Cluster, reaching_registry, writing
from splitlap.storage.etcd import REVOKED_KEYS
from splitlap.storage.files import encode_sealed, locked, read_sealed, write_file
from splitlap.storage.registry import RegistrySettings
from splitlap.storage.roster import Member

FOLDER, AUTHORITY_FILE, REVOKED_FILE = "etcd", "authority.json", "crl.pem"
MEMBER_FILES = "member.pem", "member-key.pem"
UNSIGNED = b"revoked"  # as release 0.4.0 stored a certificate's revocation
# Each is INVITE/NUMBER: an invite that it has signed for, and its member's certificate or 0.
INVITE_KEYS, INVITES_FILE = "etcd/invites/", "invites.json"


class _Kept(Struct):
    authority: RegistrySettings  # its certificate and key


class _Invites(Struct):
    keys: list[str]


class EtcdAuthority:
    def __init__(self, cluster: Path) -> None:
        self.folder = cluster / FOLDER
        self.revoked_file, path = self.folder / REVOKED_FILE, self.folder / AUTHORITY_FILE
        try:
            self._own = read_sealed(path, _Kept).authority
        except (OSError, ValueError) as error:
            raise _damaged(path, error) from error

    @classmethod
    def create(cls, cluster: Path) -> "EtcdAuthority":
        """Makes it, unless an `init` that was cut short has, whose files may be in use."""
        path = cluster / FOLDER / AUTHORITY_FILE
        with writing(path), locked(cluster):
            if not path.exists():
                certificate, key = etcd_keys.self_signed()
                own = RegistrySettings(ca=certificate, certificate=certificate, key=key)
                write_file(path.with_name(REVOKED_FILE), _revocation_list(own, ()))
                write_file(path, encode_sealed(_Kept(own)))
        return cls(cluster)

    @classmethod
    def of(cls, cluster: Cluster) -> "EtcdAuthority | None":
        """Opens it with its list up to date, however old this copy of the folder is.

        Returns None if the cluster never had one, or has moved to an etcd with another.
        """
        own = cls(cluster.folder) if (cluster.folder / FOLDER / AUTHORITY_FILE).exists() else None
        if not own or own._own.ca != cluster.settings.ca:
            return None
        with reaching_registry():
            entries = cluster.shared.scan(REVOKED_KEYS).items()
            values = {int(key.removeprefix(REVOKED_KEYS)): entry.value for key, entry in entries}
            stored, unsigned = {*values}, {x for x in values if values[x] == UNSIGNED}
            own.revoke(stored | own._of_ended_invites(cluster))
            own._renew_members(news := own._revoked() - stored)
            for serial in news | unsigned:
                cluster.bar_certificate(serial)
        return own

    def access(self, settings: RegistrySettings) -> RegistrySettings:
        """Adds this authority, and a new certificate for the operator."""
        certificate, key = etcd_keys.issue(self._own, "operator")
        return replace(settings, ca=self._own.ca, certificate=certificate, key=key)

    def server_pair(self, cluster: Cluster, server: str, host: str, invite: str) -> tuple[str, str]:
        """Returns an invite's certificate and key. `host` is that of its member, if it has one."""
        number = _serial(self.member_pair(host)[0]) if host else 0
        invites = self._invites(cluster)
        for other in _servers(cluster):
            held = {*_given_to(cluster, other.name), *_members_of(other, invites)}
            if other.name != server and number in held:
                raise UserError(
                    f"the member at {host} is on the machine of {other.name!r}, and is shut out "
                    "with it. Give the member on this server's machine, or none."
                )
        self._invites(cluster, [f"{invite}/{number}"])
        return etcd_keys.issue(self._own, "server", serial=_number_for(invite))

    def note_member(self, cluster: Cluster, server: str, host: str) -> None:
        """Ties the certificate that the member has now to that server's present invite."""
        invite = cluster.roster.read().members[server].serial
        self._invites(cluster, [f"{invite}/{_serial(self.member_pair(host)[0])}"])

    def member_folder(self, host: str) -> Path:
        return self.folder / "members" / host

    def member_pair(self, host: str) -> tuple[str, str]:
        """Returns that member's certificate and key. It gets new files unless its own are good."""
        certificate, key = (self.member_folder(host) / name for name in MEMBER_FILES)
        with writing(certificate), locked(self.folder):
            try:
                if certificate.exists() and _serial(certificate.read_text()) not in self._revoked():
                    return certificate.read_text(), key.read_text()
            except (OSError, ValueError) as error:
                raise _damaged(certificate.parent, error) from error
            pair = etcd_keys.issue(self._own, "etcd member", [host])
            write_file(key.with_name("ca.pem"), str(self._own.ca).encode())
            write_file(key.with_name(REVOKED_FILE), self.revoked_file.read_bytes())
            write_file(key, pair[1].encode())
            write_file(certificate, pair[0].encode())  # last, since it vouches for the rest
        return pair

    def revoke(self, serials: Iterable[int]) -> None:
        """Adds them to the list that etcd must refuse, here and in each member's folder."""
        with writing(self.revoked_file), locked(self.folder):
            listed = _revocation_list(self._own, self._revoked().union(serials))
            for path in (self.revoked_file, *self.folder.glob(f"members/*/{REVOKED_FILE}")):
                write_file(path, listed)

    def _revoked(self) -> set[int]:
        try:
            return {x.serial_number for x in x509.load_der_x509_crl(self.revoked_file.read_bytes())}
        except (OSError, ValueError) as error:
            raise _damaged(self.revoked_file, error) from error

    def _member_serials(self) -> dict[Path, int]:
        serials = {}
        for path in sorted(self.folder.glob(f"members/*/{MEMBER_FILES[0]}")):
            try:
                serials[path.parent] = _serial(path.read_text())
            except (OSError, ValueError) as error:
                raise _damaged(path.parent, error) from error
        return serials

    def _renew_members(self, listed: set[int]) -> None:
        """etcd may still need a member whose certificate has just been listed."""
        for folder, serial in self._member_serials().items():
            if serial in listed:
                self.member_pair(folder.name)
                print(
                    f"{self.revoked_file} shuts out etcd's member at {folder.name}. Remove "
                    f"that member, or first give it the new files in {folder} and restart it."
                )

    def ends_earlier_invites(self, cluster: Cluster, server: str) -> bool:
        """Whether the list has the certificate of each invite that this server had before."""
        member = cluster.roster.read().members[server]
        earlier = member.invites - {member.serial}
        numbered = earlier & {invite for invite, _ in self._invites(cluster)}
        others = {*_given_to(cluster, server)} & self._revoked() - {*map(_number_for, numbered)}
        return len(others) >= len(earlier - numbered)

    def _of_ended_invites(self, cluster: Cluster) -> set[int]:
        ended, invites = set[int](), self._invites(cluster)
        for server in _servers(cluster):
            own = {*_given_to(cluster, server.name)}  # which need not be numbered after an invite
            own |= {_number_for(each.serial) for each in server.revocations}
            if server.state == "revoked":
                own |= _members_of(server, invites)
            elif cluster.has_invited(server) and (
                present := cluster.ways_into_etcd(server.name)[0].certificate
            ):
                own.discard(_serial(present))
            elif not any(invite == server.serial for invite, _ in invites):
                own -= {
                    *_given_to(cluster, server.name)
                }  # it may have been given one of them again
            if kept := {number for invite, number in invites if invite == server.serial}:
                left = _members_of(server, invites) - kept
                own |= left & {*self._member_serials().values()}  # which can be given new files
            ended |= own
        return ended

    def _invites(self, cluster: Cluster, new: Iterable[str] = ()) -> set[tuple[str, int]]:
        """Merges this folder's record of invites with the registry's, both ways."""
        path = self.folder / INVITES_FILE
        stored = {key.removeprefix(INVITE_KEYS) for key in cluster.shared.scan(INVITE_KEYS)}
        with writing(path), locked(self.folder):
            try:
                kept = read_sealed(path, _Invites).keys if path.exists() else []
            except (OSError, ValueError) as error:
                raise _damaged(path, error) from error
            if (keys := sorted({*kept, *stored, *new})) != kept:
                write_file(path, encode_sealed(_Invites(keys)))
        for key in {*keys} - stored:
            cluster.shared.put(INVITE_KEYS + key, b"issued")
        return {(invite, int(number)) for invite, number in (key.split("/") for key in keys)}


def _servers(cluster: Cluster) -> list[Member]:
    return [each for each in cluster.refresh().members.values() if each.role == "server"]


def _given_to(cluster: Cluster, server: str) -> list[int]:
    """Numbers the certificates in the invites that this folder made, but for the operator's."""
    ways = (
        x for x in cluster.ways_into_etcd(server) if not etcd_keys.same_key(x, cluster.settings)
    )
    return [_serial(each.certificate) for each in ways if each.certificate]


def _members_of(server: Member, invites: Iterable[tuple[str, int]]) -> set[int]:
    own = {server.serial, *(each.serial for each in server.revocations)}
    return {number for invite, number in invites if number and invite in own}


def _number_for(invite: str) -> int:
    return int.from_bytes(hashlib.sha256(invite.encode()).digest()[:19])


def _serial(certificate: str) -> int:
    return x509.load_pem_x509_certificate(certificate.encode()).serial_number


def _revocation_list(authority: RegistrySettings, serials: Iterable[int]) -> bytes:
    """Signs the list, in DER: etcd 3.6 reads no other. Members' settings still name it .pem."""
    signer, now = x509.load_pem_x509_certificate(str(authority.ca).encode()), datetime.now(UTC)
    key = serialization.load_pem_private_key(str(authority.key).encode(), None)
    builder = x509.CertificateRevocationListBuilder().issuer_name(signer.subject)
    builder = builder.last_update(now).next_update(signer.not_valid_after_utc)
    for serial in sorted(serials):
        entry = x509.RevokedCertificateBuilder().serial_number(serial).revocation_date(now)
        builder = builder.add_revoked_certificate(entry.build())
    signed = builder.sign(cast(EllipticCurvePrivateKey, key), hashes.SHA256())
    return signed.public_bytes(serialization.Encoding.DER)


def _damaged(path: Path, error: Exception) -> UserError:
    return UserError(f"cannot read {path} ({error}). Restore it from your copy of the cluster.")
