"""Checks that the sums which wait in checkpoints need an office's secret, and opens the last."""

import hashlib
import hmac
from base64 import b64encode
from collections import defaultdict

import torch
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.keywrap import aes_key_unwrap
from safetensors.torch import load, load_file

from benchmarks.record.record import Findings, Record

FILE = "client-optimizer.safetensors"
TAG_BYTES, NONCE_BYTES = 8, 12
ARRIVAL_SECONDS = 1  # a merge may have begun just before a Hello


def secrets_of(record: Record) -> set[bytes]:
    hellos = (row for tap in record.offices.values() for row in tap if row["kind"] == "Hello")
    return {bytes.fromhex(row["fields"]["secret"]) for row in hellos}


def keys_of(state: dict[str, torch.Tensor], secrets: set[bytes]) -> dict[str, bytes]:
    keys = {}
    for label in (x for x in state if x.startswith("waiting_keys/")):
        name, rows = label.split("/")[1], [row.tobytes() for row in state[label].numpy()]
        wraps = {row[:TAG_BYTES]: row[TAG_BYTES:] for row in rows}
        for wrapping in (hmac.digest(secret, name.encode(), "sha256") for secret in secrets):
            if wrapped := wraps.get(hashlib.sha256(wrapping).digest()[:TAG_BYTES]):
                keys[name] = aes_key_unwrap(wrapping, wrapped)
    return keys


def key_bearers(record: Record, opening: dict, merges: int) -> set[str]:
    """Names the offices that had taught by that merge, and came back with their secret in time."""
    generation, bearers = int(opening["step"].split("-")[1]), set()
    for office, tap in record.offices.items():
        secret, own_generation, having_taught = "", 0, set()
        for row in (x for x in tap if x["time"] < opening["time"] - ARRIVAL_SECONDS):
            match row["kind"], row.get("fields"):
                case "Hello", fields:
                    secret = fields["secret"]
                case "Welcome", fields:
                    own_generation = fields["generation"]
                    if own_generation == generation and secret in having_taught:
                        bearers.add(office)
                case "Taken", fields:
                    if fields["merge"] <= min(merges, record.ends[own_generation]["merges"]):
                        having_taught.add(secret)
    return bearers


def unlocked(record: Record, findings: Findings) -> list[dict[str, torch.Tensor]]:
    """Returns each sum that waits in the last checkpoint."""
    state = load_file(record.checkpoint / FILE)
    keys, sums = keys_of(state, secrets_of(record)), defaultdict(dict)
    locked = [label for label in state if label.startswith("waiting_locked/")]
    names = {label.split("/")[1] for label in locked}
    findings.require(names <= keys.keys(), "saved: no office can open the waiting sum", names)
    for label in locked:
        if key := keys.get(name := label.split("/")[1]):
            data = state[label].numpy().tobytes()
            sums[name] |= load(AESGCM(key).decrypt(data[:NONCE_BYTES], data[NONCE_BYTES:], None))
    return list(sums.values()) or [state]


def check_locks(record: Record, findings: Findings) -> None:
    secrets = secrets_of(record)
    states = map(load_file, [record.checkpoint / FILE, *record.path.glob(f"seen/*/{FILE}")])
    keys = {key for state in states for key in keys_of(state, secrets).values()}
    seeds = {bytes.fromhex(start["seed"]) for start in record.starts.values()}
    spellings = [
        spelling
        for each in secrets | keys | seeds
        for spelling in (each, each.hex().encode(), b64encode(each))
    ]
    for file in record.servers_files():
        data = file.read_bytes().rstrip(b"\0")
        has_key = any(each in data for each in spellings)
        findings.require(not has_key, "private: a sum's key is on a server's disk", file)
        if file.name == FILE:  # which a fault may have damaged
            findings.counts["checkpoints searched for open sums"] += 1
            is_open = b'"waiting/' in data or b'/gathered"' in data
            findings.require(not is_open, "private: a waiting sum is in the clear", file)
