"""A successor manifest with the signatures, by keys of its predecessor, that authorize and select it."""

from collections.abc import Sequence
from itertools import pairwise

from cuvane._bytes import ByteReader
from cuvane._crypto.ed25519 import verify_zip215
from cuvane._trust.manifest import OPERATORS, THRESHOLD, Manifest, check_successor, parse_manifest

_ENCODING_VERSION = 1
# Allows for every operator and one platform key.
_MAX_APPROVAL_COUNT = len(OPERATORS) + 1


def verify_certificate(chain: Sequence[Manifest], encoding: bytes) -> Manifest:
    """Returns the certified successor of the last manifest of `chain`, or raises ValueError."""
    reader = ByteReader(encoding)
    if (version := reader.read_byte("version")) != _ENCODING_VERSION:
        raise ValueError(f"encoding version = {version}: expected {_ENCODING_VERSION}")
    successor = parse_manifest(reader.read_bytes("manifest", int.from_bytes(reader.read_bytes("manifest", 2))))
    check_successor(chain, successor)
    _verify_rotations(reader, chain[-1], successor)
    _verify_approvals(reader, chain[-1], successor)
    _verify_attestations(reader, chain[-1], successor)
    reader.check_end()
    return successor


def _verify_statement(key: str, kind: str, fields: bytes, signature: bytes) -> bool:
    return verify_zip215(bytes.fromhex(key), f"cuvane-epoch-{kind}-v1\n".encode() + fields, signature)


def _verify_rotations(reader: ByteReader, predecessor: Manifest, successor: Manifest) -> None:
    for slot in successor.list_rotated_slots():
        previous_key = predecessor.slots[slot.operator].identity_key
        keys = bytes.fromhex(previous_key + slot.identity_key + slot.encryption_key)
        fields = bytes([slot.operator]) + keys + slot.name.encode()
        for role, key in (("previous", previous_key), ("new", slot.identity_key)):
            if not _verify_statement(key, "rotation", fields, reader.read_bytes("rotations", 64)):
                raise ValueError(f"the rotation of operator {slot.operator} is not signed by its {role} key {key}")


def _verify_approvals(reader: ByteReader, predecessor: Manifest, successor: Manifest) -> None:
    """Requires three rotating operators, and a platform key or a fourth operator."""
    if (count := reader.read_byte("approvals")) > _MAX_APPROVAL_COUNT:
        raise ValueError(f"the proposal has {count} approvals: expected at most {_MAX_APPROVAL_COUNT}")
    operators_by_key = {slot.identity_key: operator for operator, slot in predecessor.slots.items()}
    keys = []
    for _ in range(count):
        key_bytes, time, signature = (reader.read_bytes("approvals", size) for size in (32, 8, 64))
        keys.append(key := key_bytes.hex())
        subject = f"the approval by key {key}"
        if key not in operators_by_key and key not in predecessor.platform_keys:
            raise ValueError(f"{subject} is not by an operator or a platform key of epoch {predecessor.epoch}")
        if not _verify_statement(key, "approval", bytes.fromhex(successor.hash) + time, signature):
            raise ValueError(f"{subject} is not a signature of manifest {successor.hash}")
    if any(first >= second for first, second in pairwise(keys)):
        raise ValueError("the approvals' keys are not distinct and ascending")
    states = [successor.slots[operators_by_key[key]].state for key in keys if key in operators_by_key]
    if (rotating_count := states.count("rotated")) < THRESHOLD:
        raise ValueError(f"{rotating_count} rotating operators approved: expected at least {THRESHOLD}")
    if len(states) <= THRESHOLD and set(keys).isdisjoint(predecessor.platform_keys):
        raise ValueError(f"neither a platform key of epoch {predecessor.epoch} nor a fourth operator approved")


def _verify_attestations(reader: ByteReader, predecessor: Manifest, successor: Manifest) -> None:
    attesters = reader.read_byte("attesters")
    if attesters >> len(OPERATORS):
        raise ValueError(f"attesters = {attesters}: expected a set of operators 1 to {len(OPERATORS)}")
    for operator in OPERATORS:
        if attesters >> (operator - 1) & 1:
            key, signature = predecessor.slots[operator].identity_key, reader.read_bytes("attestations", 64)
            if not _verify_statement(key, "attestation", bytes.fromhex(successor.hash), signature):
                expected = f"a signature of this manifest by its key of epoch {predecessor.epoch}"
                raise ValueError(f"the attestation of operator {operator} is not {expected}")
    if attesters.bit_count() < THRESHOLD:
        raise ValueError(f"{attesters.bit_count()} operators attested: expected at least {THRESHOLD}")
