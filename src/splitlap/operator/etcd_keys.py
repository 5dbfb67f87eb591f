"""Each server's own certificate and key for etcd, so that etcd can shut out one server alone."""

from collections.abc import Sequence
from contextlib import suppress
from datetime import datetime
from ipaddress import ip_address
from typing import cast

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric.types import CertificateIssuerPrivateKeyTypes

from splitlap.errors import UserError
from splitlap.storage.registry import RegistrySettings
from splitlap.wire.credentials import key_to_text, new_key


def self_signed(hosts: Sequence[str] = ()) -> tuple[str, str]:
    """Returns a new authority's certificate and key. With `hosts`, it serves their members too."""
    key, name = new_key(), x509.Name.from_rfc4514_string("O=splitlap etcd")
    certificate = (
        _builder(hosts)
        .subject_name(name)
        .issuer_name(name)
        .public_key(key.public_key())
        .not_valid_before(datetime(2000, 1, 1))
        .not_valid_after(datetime(9999, 1, 1))
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .sign(key, hashes.SHA256())
    )
    return certificate.public_bytes(serialization.Encoding.PEM).decode(), key_to_text(key)


def issue(
    operator: RegistrySettings, holder: str, hosts: Sequence[str] = (), serial: int = 0
) -> tuple[str, str]:
    """Returns a new certificate and key. The operator's certificate must be able to sign."""
    chain = x509.load_pem_x509_certificates(_pem(operator))
    signer, key = chain[0], new_key()
    if not any(
        isinstance(x.value, x509.BasicConstraints) and x.value.ca for x in signer.extensions
    ):
        raise UserError(
            "a server needs its own certificate for etcd, so that it can be shut out alone. Have "
            "etcd's authority sign one, and give it with --etcd-cert and --etcd-key."
        )
    signing_key = serialization.load_pem_private_key(_pem(operator), None)
    certificate = (
        _builder(hosts, serial)
        .subject_name(x509.Name.from_rfc4514_string(f"O=splitlap {holder}"))
        .issuer_name(signer.subject)
        .public_key(key.public_key())
        .not_valid_before(signer.not_valid_before_utc)
        .not_valid_after(signer.not_valid_after_utc)
        .sign(
            cast(CertificateIssuerPrivateKeyTypes, signing_key),
            hashes.SHA256() if signer.signature_hash_algorithm else None,  # Ed25519 takes none
        )
    )
    texts = (x.public_bytes(serialization.Encoding.PEM).decode() for x in (certificate, *chain))
    return "".join(texts), key_to_text(key)


def same_key(one: RegistrySettings, other: RegistrySettings) -> bool:
    """Compares the certificates' public keys, however their files were written."""
    if not (has_key(one) and has_key(other)):
        return False
    first, second = (x509.load_pem_x509_certificate(_pem(x)).public_key() for x in (one, other))
    return first == second


def is_authority(one: RegistrySettings, other: RegistrySettings) -> bool:
    """Whether `one` has the key of an authority that `other` trusts, or was signed by."""
    if not (has_key(one) and has_key(other)):
        return False
    given = x509.load_pem_x509_certificate(_pem(one))
    own, *authorities = x509.load_pem_x509_certificates(_pem(other) + f"\n{other.ca}".encode())
    for each in own, *authorities:  # etcd may have one authority for itself, and one for clients
        with suppress(ValueError, TypeError, InvalidSignature):
            each.verify_directly_issued_by(given)
            return True
    return any(each.public_key() == given.public_key() for each in authorities)


def has_key(settings: RegistrySettings) -> bool:
    return bool(settings.endpoints and (settings.certificate or settings.key))


def _builder(hosts: Sequence[str], serial: int = 0) -> x509.CertificateBuilder:
    def named(host: str) -> x509.GeneralName:
        with suppress(ValueError):
            return x509.IPAddress(ip_address(host))
        return x509.DNSName(host)

    builder = x509.CertificateBuilder().serial_number(serial or x509.random_serial_number())
    if not hosts:
        return builder
    names = x509.SubjectAlternativeName(map(named, sorted({*hosts})))
    return builder.add_extension(names, critical=False)


def _pem(settings: RegistrySettings) -> bytes:
    return f"{settings.certificate}\n{settings.key}".encode()  # one file may hold both
