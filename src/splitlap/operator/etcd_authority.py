"""The certificate authority that `init --new-etcd` makes for etcd, in the cluster's folder."""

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
from splitlap.storage.files import encode_sealed, locked, read_sealed, write_file
from splitlap.storage.registry import RegistrySettings

FOLDER, AUTHORITY_FILE, REVOKED_FILE = "etcd", "authority.json", "crl.pem"
MEMBER_FILES = "member.pem", "member-key.pem"
REVOKED_KEYS = "etcd/revoked/"  # in the registry, one for each certificate's serial number


class _Kept(Struct):
    authority: RegistrySettings  # its certificate and key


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
            stored = {int(x.removeprefix(REVOKED_KEYS)) for x in cluster.shared.scan(REVOKED_KEYS)}
            own.revoke(stored | own._of_ended_invites(cluster))
            for serial in own._revoked() - stored:
                cluster.shared.put(f"{REVOKED_KEYS}{serial}", b"revoked")
        return own

    def access(self, settings: RegistrySettings) -> RegistrySettings:
        """Adds this authority, and a new certificate for the operator."""
        certificate, key = self.client_pair("operator")
        return replace(settings, ca=self._own.ca, certificate=certificate, key=key)

    def client_pair(self, holder: str) -> tuple[str, str]:
        return etcd_keys.issue(self._own, holder)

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

    def ends_earlier_invites(self, cluster: Cluster, server: str) -> bool:
        """Whether the list has the certificate of each invite that this server had before."""
        earlier = {
            _serial(x.certificate) for x in cluster.ways_into_etcd(server)[1:] if x.certificate
        }
        invites = {each.serial for each in cluster.roster.read().members[server].revocations}
        return len(earlier & self._revoked()) >= len(invites)

    def _of_ended_invites(self, cluster: Cluster) -> set[int]:
        """A server that is invited again keeps only its new one, and those of etcd's members."""
        members = {x.read_text() for x in self.folder.glob(f"members/*/{MEMBER_FILES[0]}")}
        ended: set[str | None] = set()
        for server in (x for x in cluster.refresh().members.values() if x.role == "server"):
            ways = cluster.ways_into_etcd(server.name)
            own = {x.certificate for x in ways if not etcd_keys.same_key(x, cluster.settings)}
            ended |= own if server.state == "revoked" else own - {ways[0].certificate, *members}
        return set(map(_serial, filter(None, ended)))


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
