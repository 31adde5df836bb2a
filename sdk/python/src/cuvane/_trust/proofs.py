"""Address proofs and receipts, which need a quorum of the newest manifest. api/openapi.yaml defines them."""

import hashlib

from cuvane._crypto.ed25519 import verify_zip215
from cuvane._payment import Payment
from cuvane._text import Document, check_type, decode_base64, decode_object, describe_error, format_value
from cuvane._trust.manifest import OPERATORS, THRESHOLD, Manifest
from cuvane._values import parse_address

_QUORUMS = {"applied": 4, "cleared": 3}


class UnknownEpochError(ValueError):
    """An answer names a key epoch after the newest known one."""


class InvalidReceiptError(ValueError):
    """A verdict rests on one node's word, so the call's outcome is still unknown."""


def _hash_lines(*lines: object) -> bytes:
    return hashlib.sha256("\n".join(map(str, lines)).encode()).digest()


def _compute_root(leaf: bytes, proof: Document) -> bytes:
    for text in proof["path"] or ():
        if len(sibling := bytes.fromhex(text)) != len(leaf):
            raise ValueError(f"the path has the element {format_value(text)}, expected {len(leaf)} bytes in hex")
        leaf = hashlib.sha256(b"\x01" + min(leaf, sibling) + max(leaf, sibling)).digest()
    return leaf


def _list_signers(manifest: Manifest, proof: Document, label: bytes, fields: bytes) -> set[int]:
    """Requires the newest epoch, because earlier keys may have leaked."""
    epoch = check_type("epoch", proof.get("epoch", 0), int)
    if epoch > manifest.epoch:
        raise UnknownEpochError(f"unknown key epoch {epoch}: the chain of manifests ends at epoch {manifest.epoch}")
    if epoch < manifest.epoch:
        raise ValueError(f"stale key epoch: the signatures are of epoch {epoch}, expected {manifest.epoch}")
    # Without the prefix, the signature of a carried key would count in two epochs.
    prefix = b"cuvane-epoch-v1\n" + bytes.fromhex(manifest.hash) if epoch else b""
    message = prefix + label + bytes.fromhex(manifest.cluster_id) + fields
    return {
        slot.operator
        for signed in proof["signatures"][: len(OPERATORS)]
        if (slot := manifest.slots.get(signed["operator"]))
        and verify_zip215(bytes.fromhex(slot.identity_key), message, decode_base64(signed["signature"]))
    }


def confirm_address(manifest: Manifest, business: str, wallet: Document) -> list[int]:
    """Requires three operators' signatures of the address, and returns the operators that have not confirmed it."""
    subject = f"address {format_value(wallet['address'])} of wallet {format_value(wallet['id'])}"
    if parse_address(wallet["address"])[0] != wallet["chain"]:
        raise ValueError(f"{subject} is not on chain {format_value(wallet['chain'])}")
    proof = wallet["address_proof"]
    leaf = _hash_lines("\0" + business, wallet["id"], wallet["chain"], wallet["address"])
    if (holders := proof.get("holders")) is not None:
        leaf = _hash_lines("\2" + leaf.hex(), proof.get("epoch", 0), *holders)
    signers = _list_signers(manifest, proof, b"cuvane-wallets-v1\n", _compute_root(leaf, proof))
    if len(signers) < THRESHOLD:
        raise ValueError(f"{subject} has valid signatures of {len(signers)} operators, expected {THRESHOLD}")
    return [operator for operator in OPERATORS if operator not in (signers if holders is None else holders)]


def verify_receipt(manifest: Manifest, shard: int, receipt: str | Document | None, leaf: bytes) -> None:
    try:
        if receipt is None:
            raise ValueError("header Cuvane-Receipt is missing; the nodes may run an earlier release than this client")
        proof = decode_object(receipt) if isinstance(receipt, str) else receipt
        level = proof["level"]
        if level not in _QUORUMS:
            raise ValueError(f'level is {format_value(level)}, expected "applied" or "cleared"')
        fields = shard.to_bytes(2) + _compute_root(leaf, proof) + level.encode()
        count = len(_list_signers(manifest, proof, b"cuvane-receipt-v1\n", fields))
        if count < _QUORUMS[level]:
            raise ValueError(f'{count} operators signed the verdict at level "{level}", expected {_QUORUMS[level]}')
    except (ValueError, TypeError, KeyError, AttributeError) as error:
        raise InvalidReceiptError(f"the answer has no valid receipt: {describe_error(error)}") from error


def hash_payment_leaf(business: str, payment: Payment) -> bytes:
    """Returns the Merkle leaf of a refused, failed or signed payment."""
    ids, intent, reason = (business, payment.wallet, payment.request_id), payment.intent, payment.reason
    if payment.status == "failed":
        return _hash_lines("\0failure", *ids)
    lines = (*ids, intent.asset, intent.payee, intent.amount, _hash_lines(intent.description).hex())
    if reason is None:
        units = (payment.document.get("withdrawal") or {}).get("units", "")
        return _hash_lines("\0seal", *lines, units, hashlib.sha256(payment.transaction).hexdigest())
    version = payment.document["policy_version"]
    verdict = (version["business"], version["wallet"], reason.code, reason.limit, reason.remaining, reason.objector)
    return _hash_lines("\0refusal", *lines, *verdict)


def hash_recovery_leaf(time: int) -> bytes:
    return _hash_lines("\0recovery", time)
