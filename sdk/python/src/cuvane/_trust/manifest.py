"""One key epoch's manifest, and the nodes' rules for its successor. internal/core/cluster/doc.go specifies them."""

import hashlib
import re
from collections.abc import Sequence
from dataclasses import asdict, dataclass, replace

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey

from cuvane._crypto.ed25519 import is_valid_public_key
from cuvane._text import Document, check_type, decode_object, encode_json, format_value

THRESHOLD = 3
OPERATORS = (1, 2, 3, 4, 5)
_MAX_NAME_SIZE = 128
_MAX_PLATFORM_KEY_COUNT = 64
_BASE_FIELDS = {"chain_id": int, "token": str, "token_name": str, "token_version": str}


@dataclass(frozen=True)
class Slot:
    """The fields are in canonical order. `state` is empty in the first manifest."""

    operator: int
    state: str
    name: str
    identity_key: str
    encryption_key: str


@dataclass(frozen=True)
class Manifest:
    """The first manifest has epoch 0, and its own hash as `cluster_id`."""

    hash: str
    cluster_id: str
    epoch: int
    predecessor: str
    shard_count: int
    slots: dict[int, Slot]
    platform_keys: list[str]
    base: Document
    solana_network: str

    def list_rotated_slots(self) -> list[Slot]:
        return [slot for slot in self.slots.values() if slot.state == "rotated"]


def normalize_hex(name: str, value: object) -> str:
    if not isinstance(value, str) or not re.fullmatch("[0-9a-fA-F]{64}", value):
        raise ValueError(f"{name} {format_value(value)} must be 64 hex digits")
    return value.lower()


def _parse_slot(document: Document) -> Slot:
    return Slot(
        check_type("operator", document["operator"], int),
        check_type("state", document.get("state", ""), str),
        check_type("name", document["name"], str),
        normalize_hex("identity_key", document["identity_key"]),
        normalize_hex("encryption_key", document["encryption_key"]),
    )


def parse_manifest(encoding: bytes) -> Manifest:
    document, manifest_hash = decode_object(encoding), hashlib.sha256(encoding).hexdigest()
    epoch = check_type("epoch", document.get("epoch", 0), int)
    version = 1 if epoch == 0 else 2
    if document["version"] != version:
        raise ValueError(f"the manifest has version = {format_value(document['version'])}: expected {version}")
    slots = [_parse_slot(slot) for slot in document["operators"]]
    if tuple(slot.operator for slot in slots) != OPERATORS:
        raise ValueError(f"the manifest's operators are not numbered 1 to {len(OPERATORS)}")
    # In this order, and without empty values, the fields are the canonical encoding.
    fields: Document = {
        "version": version,
        "cluster_id": epoch and normalize_hex("cluster_id", document["cluster_id"]),
        "epoch": epoch,
        "predecessor": epoch and normalize_hex("predecessor", document["predecessor"]),
        "abandons_unconfirmed": document.get("abandons_unconfirmed") is True,
        "shard_count": check_type("shard_count", document["shard_count"], int),
        "operators": [{key: value for key, value in asdict(slot).items() if value or key != "state"} for slot in slots],
        "platform_keys": [normalize_hex("platform key", key) for key in document["platform_keys"]],
        "base": {name: check_type(name, document["base"][name], kind) for name, kind in _BASE_FIELDS.items()},
        "solana_network": check_type("solana_network", document.get("solana_network", ""), str),
    }
    manifest = Manifest(
        hash=manifest_hash,
        cluster_id=fields["cluster_id"] or manifest_hash,
        epoch=epoch,
        predecessor=fields["predecessor"] or "",
        shard_count=fields["shard_count"],
        slots={slot.operator: slot for slot in slots},
        platform_keys=fields["platform_keys"],
        base=fields["base"],
        solana_network=fields["solana_network"] or "mainnet",
    )
    _validate_slots(slots)
    _validate_platform_keys(manifest.platform_keys)
    if encode_json({name: value for name, value in fields.items() if value}) != encoding:
        raise ValueError("the manifest's encoding is not canonical")
    return manifest


def _validate_slots(slots: Sequence[Slot]) -> None:
    """Without these rules, one key could count as several operators."""
    for index, slot in enumerate(slots):
        subject = f"operator {slot.operator}"
        if not is_valid_public_key(bytes.fromhex(slot.identity_key)):
            raise ValueError(f"{subject}: identity_key = {slot.identity_key} is not a valid public key")
        try:
            # A key exchange with a point of small order fails for every private key.
            X25519PrivateKey.generate().exchange(X25519PublicKey.from_public_bytes(bytes.fromhex(slot.encryption_key)))
        except ValueError:
            raise ValueError(f"{subject}: encryption_key = {slot.encryption_key} has small order") from None
        if (
            not re.fullmatch(r"[^\0-\x1f\x7f-\x9f\ud800-\udfff]+", slot.name)
            or len(slot.name.encode()) > _MAX_NAME_SIZE
        ):
            expected = f"1 to {_MAX_NAME_SIZE} bytes of UTF-8 without control characters"
            raise ValueError(f"{subject}: name = {format_value(slot.name)}: expected {expected}")
        for other in slots[:index]:
            if _shares_key(slot, other):
                raise ValueError(
                    f"operators {other.operator} and {slot.operator} have the same identity_key or encryption_key"
                )


def _shares_key(first: Slot, second: Slot) -> bool:
    return first.identity_key == second.identity_key or first.encryption_key == second.encryption_key


def _validate_platform_keys(keys: list[str]) -> None:
    if not 1 <= len(keys) <= _MAX_PLATFORM_KEY_COUNT:
        raise ValueError(f"platform_keys has {len(keys)} keys: expected 1 to {_MAX_PLATFORM_KEY_COUNT}")
    for index, key in enumerate(keys):
        if not is_valid_public_key(bytes.fromhex(key)):
            raise ValueError(f"platform_keys[{index}] = {key} is not a valid public key")
        if key in keys[:index]:
            raise ValueError(f"platform_keys contains {key} twice")


def check_successor(chain: Sequence[Manifest], successor: Manifest) -> None:
    """Raises ValueError unless `successor` may follow the last manifest of `chain`. It verifies no signature."""
    current = chain[-1]
    for name, actual, expected in (
        ("cluster_id", successor.cluster_id, current.cluster_id),
        ("epoch", successor.epoch, current.epoch + 1),
        ("predecessor", successor.predecessor, current.hash),
    ):
        if actual != expected:
            raise ValueError(f"{name} = {actual}: expected {expected}")
    if any(getattr(successor, name) != getattr(current, name) for name in ("shard_count", "base", "solana_network")):
        raise ValueError("shard_count, base and solana_network must equal those of the first manifest")
    replaced_count = 0
    for operator, slot in successor.slots.items():
        _check_slot(chain, slot)
        is_vacated = slot.state == "vacant" and current.slots[operator].state != "vacant"
        replaced_count += slot.state == "replaced" or is_vacated
    if (rotated_count := len(successor.list_rotated_slots())) < THRESHOLD:
        raise ValueError(f"{rotated_count} slots are rotated: expected at least {THRESHOLD}")
    if replaced_count > 1:
        raise ValueError(f"{replaced_count} slots are replaced or vacated: expected at most 1")


def _check_slot(chain: Sequence[Manifest], slot: Slot) -> None:
    previous = chain[-1].slots[slot.operator]
    if slot.state not in ("rotated", "carried", "replaced", "vacant"):
        expected = "rotated, carried, replaced or vacant"
        raise ValueError(f"operator {slot.operator} has state {format_value(slot.state)}: expected {expected}")
    subject = f"operator {slot.operator} is {slot.state}"
    if slot.state == "vacant":
        if slot != _derive_vacant_slot(chain[0].cluster_id, slot.operator):
            raise ValueError(f"{subject}, but its name or keys are not those of a vacant slot")
    elif slot.state != "replaced" and previous.state == "vacant":
        raise ValueError(f"{subject}, but its slot was vacant")
    elif slot.state == "carried":
        if slot != replace(previous, state="carried"):
            raise ValueError(f"{subject}, but its name or keys have changed")
    else:
        for manifest in chain:
            if any(_shares_key(slot, used) for used in manifest.slots.values()):
                raise ValueError(f"{subject}, but it reuses a key of epoch {manifest.epoch}")


def _derive_vacant_slot(cluster_id: str, operator: int) -> Slot:
    """The public keys are hashes, so that nobody has their private keys."""
    key = hashlib.sha256(b"cuvane-vacant-v1\n" + bytes.fromhex(cluster_id) + bytes([operator])).digest()
    while not is_valid_public_key(key):
        key = hashlib.sha256(key).digest()
    return Slot(operator, "vacant", "vacant", key.hex(), hashlib.sha256(key).hexdigest())
