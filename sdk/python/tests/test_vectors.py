"""The vectors that the Go and TypeScript SDKs pass too."""

import base64
import json
import re
from contextlib import nullcontext
from dataclasses import replace
from types import SimpleNamespace

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from cuvane import Intent, Key, ManifestConflictError, format_amount, parse_amount
from cuvane._chains.solana import SolanaAccount
from cuvane._retry.call import AttemptResult, CallRequest
from cuvane._retry.nodes import NodeSet, NodeState
from cuvane._retry.scheduler import LaneLimits, Scheduler
from cuvane._trust.chain import merge_chains, verify_chain
from cuvane._trust.proofs import confirm_address, verify_receipt
from support.cluster import REPOSITORY

EPOCHS = json.loads((REPOSITORY / "internal/core/cluster/testdata/vectors.json").read_text())
RETRIES = json.loads((REPOSITORY / "internal/lib/retry/testdata/vectors.json").read_text())
MESSAGES = [
    json.loads(line)
    for line in (REPOSITORY / "internal/core/chain/solana/testdata/cases.jsonl").read_text().splitlines()
]


def parametrize_vectors(vectors):
    return pytest.mark.parametrize("vector", vectors, ids=lambda vector: vector["name"])


def build_chain(indexes, overrides=None):
    root = EPOCHS | (overrides or {})
    successors = [EPOCHS["certificates"][index] for index in indexes]
    return verify_chain(root["cluster_id"], {"manifest": root["manifest"], "successors": successors})


def expect_verdict(vector, error_type=ValueError):
    return pytest.raises(error_type, match=re.escape(vector["error"])) if "error" in vector else nullcontext()


@parametrize_vectors(EPOCHS["chains"])
def test_chain(vector):
    with expect_verdict(vector):
        assert build_chain(vector["successors"], vector)[-1].hash == vector["newest_hash"]


@parametrize_vectors(EPOCHS["merges"])
def test_merge(vector):
    with expect_verdict(vector, ManifestConflictError):
        assert (
            merge_chains(build_chain(vector["known"]), build_chain(vector["offered"]))[-1].hash == vector["newest_hash"]
        )


@parametrize_vectors(EPOCHS["receipts"])
def test_receipt_and_address_proof(vector):
    manifest = build_chain(vector["successors"])[-1]
    with expect_verdict(vector):
        verify_receipt(manifest, 0, vector["header"], bytes.fromhex(vector["leaf"]))
    with expect_verdict(vector):
        confirm_address(manifest, "acme", vector["wallet"])


@pytest.mark.parametrize(("level", "quorum"), [("applied", 4), ("cleared", 3)])
def test_receipt_needs_the_quorum_of_its_level_from_distinct_operators(level, quorum):
    manifest, leaf = build_chain([])[-1], bytes(32)
    keys = {operator: Key(Ed25519PrivateKey.generate()) for operator in manifest.slots}
    slots = {
        operator: replace(slot, identity_key=keys[operator].public_key) for operator, slot in manifest.slots.items()
    }
    statement = b"cuvane-receipt-v1\n" + bytes.fromhex(manifest.cluster_id) + b"\0\7" + leaf + level.encode()
    signatures = [
        {"operator": operator, "signature": base64.b64encode(key.sign(statement))} for operator, key in keys.items()
    ]

    def verify_signatures(selected):
        verify_receipt(replace(manifest, slots=slots), 7, {"level": level, "path": [], "signatures": selected}, leaf)

    verify_signatures(signatures[:quorum])
    with pytest.raises(ValueError, match=f"{quorum - 1} operators"):
        verify_signatures(signatures[: quorum - 1] + signatures[:1])


def test_holders_are_signed_and_replace_the_signers():
    [vector] = [vector for vector in EPOCHS["receipts"] if vector["name"] == "named holders"]
    manifest, wallet = build_chain(vector["successors"])[-1], vector["wallet"]
    assert confirm_address(manifest, "acme", wallet) == [1, 3, 5]
    with pytest.raises(ValueError, match="0 operators"):
        confirm_address(manifest, "acme", wallet | {"address_proof": wallet["address_proof"] | {"holders": [1, 2, 4]}})


def test_certificate_with_a_changed_byte_is_invalid():
    valid = base64.b64decode(EPOCHS["certificates"][0])
    for index in range(0, len(valid), 7):
        changed = valid[:index] + bytes([valid[index] ^ 1 << index % 8]) + valid[index + 1 :]
        with pytest.raises(ValueError, match="successor of epoch 0"):
            verify_chain(EPOCHS["cluster_id"], EPOCHS | {"successors": [base64.b64encode(changed).decode()]})


@parametrize_vectors([vector for vector in MESSAGES if vector["expect"] == "accept"])
def test_accepted_message_matches_only_its_intent(vector):
    account, message = SolanaAccount(vector["wallet"], "mainnet"), base64.b64decode(vector["message"])
    payee, amount = vector["intent"]["payee"], vector["intent"]["amount"]
    account.check_transfer(message, Intent(payee, amount))
    for intent in Intent(payee, format_amount(parse_amount(amount) ^ 1)), Intent(account.mint, amount):
        with pytest.raises(ValueError, match="not one transfer"):
            account.check_transfer(message, intent)
    for size in range(len(message)):
        with pytest.raises(ValueError, match="data ends"):
            account.check_transfer(message[:size], Intent(payee, amount))


class RetryRunner:
    def __init__(self, vector):
        self.now, self.outputs, self.calls = 0, [], {}
        self.nodes = NodeSet(400, lambda _count: 0, lambda node: self.record_output(f"probe {node}"))
        self.nodes.states = {str(node): NodeState() for node in range(vector.get("node_count", 5))}
        self.nodes.leaders[0] = "0"
        limits = LaneLimits(vector.get("max_in_flight", 100), vector.get("max_queued", 100), 1, 4)
        self.scheduler = Scheduler(self.nodes, limits)

    def record_output(self, text):
        self.outputs.append(f"{self.now:.0f} {text}")

    def run_step(self, step):
        self.outputs, node = [], str(step.get("node"))
        while self.scheduler.wake_at <= step["at_ms"]:
            self.now = self.scheduler.wake_at
            self.scheduler.handle_timeouts(self.now)
        self.now = step["at_ms"]
        if step["action"] == "activity":
            self.nodes.states[node].active_at = self.now
        elif step["action"] == "probe_answer":
            self.nodes.record_probe_answer(node, self.now)
        for name in step.get("calls", []):
            self.apply_step(step, name, node)
        return self.outputs

    def apply_step(self, step, name, node):
        if step["action"] == "submit":
            output = SimpleNamespace(
                start_attempt=lambda target: self.record_output(f"attempt {name} {target}"),
                end_call=lambda outcome: self.record_output(f"end {name} {outcome}"),
            )
            timeouts = step.get("timeout_ms", 30_000), step.get("allowance_ms", 0)
            request = CallRequest(step.get("shard", 0), step.get("class", "payment"), *timeouts, step.get("wallet"))
            self.calls[name] = self.scheduler.submit_call(request, output, self.now)
        elif step["action"] == "finish":
            details = step.get("may_have_applied", False), str(step.get("leader", 0)), step.get("retry_after_ms", 0)
            self.scheduler.finish_attempt(self.calls[name], node, AttemptResult(step["status"], *details), self.now)
        elif step["action"] == "cancel":
            self.scheduler.cancel_call(self.calls[name], self.now)
        elif not self.scheduler.record_progress(self.calls[name], node, step["size"], self.now):
            self.record_output(f"stop {name} {node}")


# Only the load generator ends a call after a 429.
@parametrize_vectors([vector for vector in RETRIES if not any("ends_when_shed" in step for step in vector["steps"])])
def test_retries(vector):
    runner = RetryRunner(vector)
    assert [runner.run_step(step) for step in vector["steps"]] == [step["expected"] for step in vector["steps"]]
