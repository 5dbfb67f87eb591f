"""The root key's word that an invite has ended, which anyone may pass on and none can forge."""

from typing import Self, cast

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec

from splitlap.wire.credentials import Authority

SERVERS_PATH = "/servers"
SERVERS_BYTES = 2**22  # tens of thousands of revocations
_SCHEME = ec.ECDSA(hashes.SHA256())


class Revocation(msgspec.Struct, frozen=True, order=True):
    serial: str  # of the invite
    address: str  # that offices may forget; empty for an office, or if the next invite has it
    signature: bytes

    @classmethod
    def signed(cls, root: Authority, serial: str, address: str) -> Self:
        return cls(serial, address, root.key.sign(_statement(serial, address), _SCHEME))

    def is_signed_by(self, root: str) -> bool:
        certificate = x509.load_pem_x509_certificate(root.encode())
        key = cast(ec.EllipticCurvePublicKey, certificate.public_key())
        try:
            key.verify(self.signature, _statement(self.serial, self.address), _SCHEME)
        except InvalidSignature:
            return False
        return True


class Servers(msgspec.Struct, frozen=True):
    """What one server knows of them all."""

    addresses: list[str]
    revocations: list[Revocation]
    release: str = ""  # that this office is to install now, in a rolling upgrade


def _statement(serial: str, address: str) -> bytes:
    return msgspec.json.encode(["splitlap revoked server", serial, address])
