"""The file with which a node joins, and the two messages that turn it into a certificate."""

import hashlib
import unicodedata
from pathlib import Path
from typing import Annotated, Any, Literal

import msgspec
from cryptography import x509
from cryptography.exceptions import UnsupportedAlgorithm
from msgspec.structs import replace

from splitlap.errors import UserError
from splitlap.wire.credentials import key_from_text
from splitlap.wire.sockets import split_address

ENROL_PATH = "/enrol"
MAX_INVITE_BYTES = 2**20
MAX_NAME_BYTES = 255  # the longest folder name


class Invite(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    format: Literal[1]
    role: Literal["client", "server"]
    name: str
    serial: Annotated[str, msgspec.Meta(pattern="^[0-9a-f]{32}$")]
    servers: list[str]  # addresses, in the order to try
    root: str
    key: str  # an office's works once; a server's is its delegated authority
    chain: str
    address: str = ""  # where a server is reached
    registry: dict[str, Any] = {}  # a server's RegistrySettings
    checksum: str = ""


class CertificateRequest(msgspec.Struct):
    public_key: bytes


class CertificateReply(msgspec.Struct):
    chain: str = ""
    servers: list[str] = []
    refusal: str = ""


def check_name(name: str) -> None:
    """Any folder name will do, unless it could break a line of a log or steer a terminal."""
    unprintable = any(unicodedata.category(letter) in ("Cc", "Cs", "Zl", "Zp") for letter in name)
    unusable = name.strip() in ("", ".", "..") or "/" in name
    if unprintable or unusable or len(name.encode()) > MAX_NAME_BYTES:
        raise UserError(
            f"{name[:80]!r} cannot name a node. Choose a name of 1 to {MAX_NAME_BYTES} bytes "
            "that a folder could have, with no slash or control character."
        )


def encode_invite(invite: Invite) -> bytes:
    sealed = replace(invite, checksum=_checksum(invite))
    return msgspec.json.format(msgspec.json.encode(sealed)) + b"\n"


def read_invite(path: Path, role: str | None = None) -> Invite:
    cure = "Ask the operator for the file that `splitlap invite` wrote."
    try:
        with path.open("rb") as file:
            text = file.read(MAX_INVITE_BYTES).decode("utf-8-sig")
        invite = msgspec.json.decode(text, type=Invite)
        _check(invite)
    except OSError as error:
        raise UserError(f"cannot read the invite {path}: {error.strerror}. {cure}") from error
    except (ValueError, msgspec.DecodeError, RecursionError, UnsupportedAlgorithm) as error:
        raise UserError(f"{path} is not an invite, or it is damaged. {cure}") from error
    if role not in (None, invite.role):
        raise UserError(f"{path} invites a {invite.role}. Use it with `splitlap {invite.role}`.")
    return invite


def _check(invite: Invite) -> None:
    if invite.checksum != _checksum(invite):
        raise ValueError("wrong checksum")
    check_name(invite.name)
    for address in invite.servers:
        split_address(address)
    x509.load_pem_x509_certificate(invite.root.encode())
    certificate = x509.load_pem_x509_certificate(invite.chain.encode())
    if certificate.public_key() != key_from_text(invite.key).public_key():
        raise ValueError("the key is not the certificate's")


def _checksum(invite: Invite) -> str:
    """Invites travel by mail and clipboard. Damage is named here, before it looks like refusal."""
    return hashlib.sha256(msgspec.json.encode(replace(invite, checksum=""))).hexdigest()
