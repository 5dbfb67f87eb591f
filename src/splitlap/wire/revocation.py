"""Signed words about invites, which anyone may pass on and none can forge.

The root key says that one has ended, or a certificate for etcd.
A server says that another's invite has not.
"""

import asyncio
from collections.abc import Iterable
from contextlib import suppress
from typing import Self, cast

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec

from splitlap.wire.channel import Channel
from splitlap.wire.credentials import Authority, delegated_to

SERVERS_PATH, VOUCHER_PATH = "/servers", "/voucher"
SERVERS_BYTES = 2**22  # tens of thousands of revocations
_CERTIFICATE = "etcd/"  # which no invite's serial has
_SCHEME = ec.ECDSA(hashes.SHA256())


class Revocation(msgspec.Struct, frozen=True, order=True):
    serial: str  # of the invite
    address: str  # that offices may forget; empty for an office, or if the next invite has it
    signature: bytes

    @classmethod
    def signed(cls, root: Authority, serial: str, address: str) -> Self:
        return cls(serial, address, root.key.sign(_statement(serial, address), _SCHEME))

    @classmethod
    def of_certificate(cls, root: Authority, number: int) -> Self:
        """Of one that opens etcd, or that a member of etcd shows."""
        return cls.signed(root, f"{_CERTIFICATE}{number}", "")

    @property
    def certificate(self) -> str:
        """That one's serial number. Empty for an invite's revocation."""
        return self.serial.partition(_CERTIFICATE)[2]

    def is_signed_by(self, root: str) -> bool:
        certificate = x509.load_pem_x509_certificate(root.encode())
        return _has_signed(certificate, self.signature, _statement(self.serial, self.address))


class Servers(msgspec.Struct, frozen=True):
    """What one server knows of them all."""

    addresses: list[str]
    revocations: list[Revocation]
    release: str = ""  # that this office is to install now, in a rolling upgrade


class Challenge(msgspec.Struct, frozen=True):
    nonce: bytes


class Voucher(msgspec.Struct, frozen=True):
    """A server's word that, after a challenge was made, another was still on the roster."""

    authority: str  # the signer's certificate
    signature: bytes

    @classmethod
    def signed(cls, own: Authority, serial: str, challenge: Challenge) -> Self:
        return cls(own.text, own.key.sign(_vouching(serial, challenge), _SCHEME))

    def signer(self, root: str, serial: str, challenge: Challenge) -> str | None:
        """The serial of the server that vouches for that invite, if one does."""
        with suppress(ValueError, x509.InvalidVersion):
            certificate = x509.load_pem_x509_certificate(self.authority.encode())
            signer = delegated_to(certificate, root)
            if _has_signed(certificate, self.signature, _vouching(serial, challenge)):
                return signer
        return None


async def ask_voucher(channel: Channel, challenge: Challenge) -> Voucher:
    channel.send(challenge)
    return await channel.receive(msgspec.msgpack.Decoder(Voucher))


async def trade_revocations(channel: Channel, own: Iterable[Revocation]) -> Servers:
    """Takes a server's answer on `SERVERS_PATH`, and hands back those that it lacks."""
    channel.limit = SERVERS_BYTES
    answer = await channel.receive(msgspec.msgpack.Decoder(Servers))
    known = {each.serial for each in answer.revocations}
    if lacking := [each for each in own if each.serial not in known]:
        channel.send(Servers([], lacking))
        await asyncio.wait([channel.ended])  # the server hangs up once it has them
    return answer


def _has_signed(certificate: x509.Certificate, signature: bytes, statement: bytes) -> bool:
    key = cast(ec.EllipticCurvePublicKey, certificate.public_key())
    try:
        key.verify(signature, statement, _SCHEME)
    except InvalidSignature:
        return False
    return True


def _vouching(serial: str, challenge: Challenge) -> bytes:
    return msgspec.json.encode(["splitlap current server", serial, challenge.nonce])


def _statement(serial: str, address: str) -> bytes:
    return msgspec.json.encode(["splitlap revoked server", serial, address])
