"""Who a node is, and the certificates that prove it.

A certificate's role and serial are spelled in its one DNS name, which is never looked up. They
live there because that is where TLS enforces an issuer's name constraints: see `Authority`.
"""

import hashlib
import secrets
import ssl
import time
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from typing import Literal, Self, cast, get_args

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, PrivateFormat, PublicFormat
from cryptography.x509.oid import NameOID

from splitlap.host import secret_file

Role = Literal["server", "client", "operator", "invite"]

CLOCK_SKEW = timedelta(days=30)  # every certificate is valid from this long before it was made
RENEW_AFTER = timedelta(days=30)
LIFETIME = timedelta(days=730)  # an office may skip quarters; the roster is what shuts one out
INVITE_LIFETIME = timedelta(days=30)
AUTHORITY_LIFETIME = timedelta(days=3650)
_DOMAIN = "splitlap.invalid"
_ISSUER = "splitlap issuer "


class Identity(msgspec.Struct, frozen=True):
    role: Role
    name: str
    serial: str  # of the invite that it stems from, so renewal keeps it
    key: str = ""  # fingerprint of the public key


def new_key() -> ec.EllipticCurvePrivateKey:
    return ec.generate_private_key(ec.SECP256R1())


def key_to_text(key: ec.EllipticCurvePrivateKey) -> str:
    plain = serialization.NoEncryption()
    return key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, plain).decode()


def key_from_text(text: str) -> ec.EllipticCurvePrivateKey:
    key = serialization.load_pem_private_key(text.encode(), None)
    if not isinstance(key, ec.EllipticCurvePrivateKey):
        raise ValueError("not an elliptic-curve key")
    return key


def public_bytes(key: ec.EllipticCurvePublicKey) -> bytes:
    return key.public_bytes(Encoding.X962, PublicFormat.UncompressedPoint)


def public_key(point: bytes) -> ec.EllipticCurvePublicKey:
    return ec.EllipticCurvePublicKey.from_encoded_point(ec.SECP256R1(), point)


def fingerprint(key: ec.EllipticCurvePublicKey) -> str:
    return hashlib.sha256(public_bytes(key)).hexdigest()


def identify(certificate: x509.Certificate) -> Identity:
    """Reads a certificate whose chain TLS has verified. ValueError if it is not a node's."""
    try:
        names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName)
    except x509.ExtensionNotFound as error:
        raise ValueError("the certificate names no role") from error
    (dns_name,) = names.value.get_values_for_type(x509.DNSName)
    (attribute,) = certificate.subject.get_attributes_for_oid(NameOID.PSEUDONYM)
    _, serial, role, *_ = dns_name.split(".")
    key = certificate.public_key()
    if role not in get_args(Role) or not isinstance(key, ec.EllipticCurvePublicKey):
        raise ValueError("the certificate is not a node's")
    identity = Identity(cast(Role, role), str(attribute.value), serial, fingerprint(key))
    if dns_name != _dns_name(identity).value:
        raise ValueError("the certificate was issued for another name")
    return identity


def issuer_of(certificate: x509.Certificate) -> str:
    """The serial of the server that signed it. Empty if the root did."""
    (attribute,) = certificate.issuer.get_attributes_for_oid(NameOID.PSEUDONYM)
    return str(attribute.value).partition(_ISSUER)[2]


def delegated_to(certificate: x509.Certificate, root: str) -> str:
    """The serial of the server whose authority this is. ValueError if it is no server's."""
    try:
        certificate.verify_directly_issued_by(x509.load_pem_x509_certificate(root.encode()))
        certificate.extensions.get_extension_for_class(x509.NameConstraints)
    except (TypeError, InvalidSignature, x509.ExtensionNotFound) as error:
        raise ValueError("the root has not delegated to it") from error
    (attribute,) = certificate.subject.get_attributes_for_oid(NameOID.PSEUDONYM)
    return str(attribute.value).removeprefix(_ISSUER)


def _dns_name(identity: Identity) -> x509.DNSName:
    name = hashlib.sha256(identity.name.encode()).hexdigest()[:32]
    return x509.DNSName(f"{name}.{identity.serial}.{identity.role}.{_DOMAIN}")


@dataclass(frozen=True)
class Authority:
    """A key that signs certificates: the cluster's root, or the part delegated to one server."""

    key: ec.EllipticCurvePrivateKey
    certificate: x509.Certificate

    @classmethod
    def create(cls) -> Self:
        key = new_key()
        subject = _subject(f"splitlap cluster {secrets.token_hex(8)}")
        draft = _authority_draft(subject, key.public_key(), path_length=1)
        return cls(key, draft.issuer_name(subject).sign(key, hashes.SHA256()))

    @classmethod
    def load(cls, key: str, certificate: str) -> Self:
        loaded = cls(key_from_text(key), x509.load_pem_x509_certificate(certificate.encode()))
        if loaded.key.public_key() != loaded.certificate.public_key():
            raise ValueError("the key is not the certificate's")
        return loaded

    @property
    def text(self) -> str:
        return self.certificate.public_bytes(Encoding.PEM).decode()

    def delegate(self, server: Identity) -> "Authority":
        """An authority that can vouch for offices and for `server` itself, and nobody else."""
        key = new_key()
        permitted = [x509.DNSName(f"client.{_DOMAIN}"), _dns_name(server)]
        subject = _subject(_ISSUER + server.serial)
        draft = _authority_draft(subject, key.public_key(), path_length=0)
        draft = draft.add_extension(x509.NameConstraints(permitted, None), critical=True)
        return Authority(key, self._sign(draft))

    def issue(self, identity: Identity, key: ec.EllipticCurvePublicKey) -> str:
        """Returns the certificate, followed by this authority's own."""
        lifetime = INVITE_LIFETIME if identity.role == "invite" else LIFETIME
        draft = _draft(_subject(identity.name), key, lifetime)
        draft = draft.add_extension(x509.BasicConstraints(False, None), critical=True)
        draft = draft.add_extension(x509.SubjectAlternativeName([_dns_name(identity)]), False)
        return self._sign(draft).public_bytes(Encoding.PEM).decode() + self.text

    def _sign(self, draft: x509.CertificateBuilder) -> x509.Certificate:
        issuer = x509.AuthorityKeyIdentifier.from_issuer_public_key(self.key.public_key())
        draft = draft.issuer_name(self.certificate.subject).add_extension(issuer, critical=False)
        return draft.sign(self.key, hashes.SHA256())


def _subject(name: str) -> x509.Name:
    # A common name holds only 64 bytes, and TLS libraries may take it for a host name.
    return x509.Name([x509.NameAttribute(NameOID.PSEUDONYM, name)])


def _draft(
    subject: x509.Name, key: ec.EllipticCurvePublicKey, lifetime: timedelta
) -> x509.CertificateBuilder:
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .public_key(key)
        .serial_number(x509.random_serial_number())
        .not_valid_before(now() - CLOCK_SKEW)
        .not_valid_after(now() + lifetime)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key), critical=False)
    )


def _authority_draft(
    subject: x509.Name, key: ec.EllipticCurvePublicKey, path_length: int
) -> x509.CertificateBuilder:
    draft = _draft(subject, key, AUTHORITY_LIFETIME)
    return draft.add_extension(x509.BasicConstraints(True, path_length), critical=True)


def now() -> datetime:
    return datetime.now(UTC)


def load_key_pair(context: ssl.SSLContext, pem: str) -> None:
    """`ssl` reads a key only from a file."""
    with secret_file(pem) as path:
        context.load_cert_chain(path, password="")


class Credentials:
    """One node's key and certificate chain, and the cluster's root certificate, all in PEM."""

    def __init__(self, root: str, key: str, chain: str) -> None:
        self.root = root
        self.key = key
        self.revoked: set[str] = set()  # the serials of servers that it will not talk to
        self.replace(chain)

    def replace(self, chain: str) -> None:
        """Takes a renewed certificate. Connections that are open are not affected."""
        certificate = x509.load_pem_x509_certificate(chain.encode())
        self.identity = identify(certificate)
        self.chain = chain
        self.expires = certificate.not_valid_after_utc
        self._issued = certificate.not_valid_before_utc + CLOCK_SKEW
        self._contexts: dict[bool, ssl.SSLContext] = {}

    @property
    def due(self) -> bool:
        return abs(now() - self._issued) > RENEW_AFTER

    @property
    def expired(self) -> bool:
        """By the clock that TLS uses on this machine."""
        return time.time() > self.expires.timestamp()

    def context(self, *, listening: bool) -> ssl.SSLContext:
        if listening not in self._contexts:
            self._contexts[listening] = self._new_context(listening)
        return self._contexts[listening]

    def _new_context(self, listening: bool) -> ssl.SSLContext:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if listening else ssl.PROTOCOL_TLS_CLIENT)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        context.check_hostname = False  # the role is checked instead
        context.verify_mode = ssl.CERT_REQUIRED
        context.load_verify_locations(cadata=self.root)
        if listening:
            context.num_tickets = 0  # every connection shows its certificate afresh
        load_key_pair(context, self.key + self.chain)
        return context


class SelfIssuedCredentials(Credentials):
    """A server's or the operator's: made in memory from their authority, and again when due."""

    def __init__(self, root: str, authority: Authority, identity: Identity) -> None:
        key = new_key()
        super().__init__(root, key_to_text(key), authority.issue(identity, key.public_key()))
        self.authority = authority

    def context(self, *, listening: bool) -> ssl.SSLContext:
        if self.due:
            key = new_key()
            self.key = key_to_text(key)
            self.replace(self.authority.issue(self.identity, key.public_key()))
        return super().context(listening=listening)
