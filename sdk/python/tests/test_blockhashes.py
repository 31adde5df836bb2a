import base64
import json
import time
from urllib.parse import parse_qs, urlsplit

import pytest

import cuvane
from cuvane._chains.solana import GENESIS_HASHES, TOKEN_PROGRAM, derive_token_account
from cuvane._crypto.base58 import encode_key
from support.cluster import PAYEES, SECOND_PAYEES
from support.servers import OFFERS, Forwarder, Reply, create_problem

TERMS = {"payee": PAYEES["solana"], "amount": "1"}
TOKEN_ACCOUNT = {"value": {"owner": TOKEN_PROGRAM, "data": [base64.b64encode(b"\1" * 165).decode(), "base64"]}}


@pytest.fixture
def rpc(stack, cluster):
    """`answers` replaces the answer to a method, or to a method with a first parameter."""
    forwarder = Forwarder(stack, cluster.rpc_url)
    forwarder.answers = {}

    def intercept(request, forward):
        call = json.loads(request.body)
        answer = forwarder.answers.get(call["method"]) or forwarder.answers.get(
            (call["method"], str(call["params"][:1]))
        )
        return Reply(200, answer) if answer else forward()

    forwarder.intercept = intercept
    return forwarder


def measure_lifetime_ms(proxies, pay):
    """The estimate of the cluster's time cancels out, because the deadline is 5 s after it."""
    proxies.intercept = lambda *_: create_problem(403, "forbidden")
    with pytest.raises((cuvane.ProblemError, cuvane.OutcomeUnknownError), match="forbidden"):
        pay()
    request = proxies.requests[-1][1]
    return (
        int(parse_qs(urlsplit(request.path).query)["valid_until"][0]) - int(request.headers["Cuvane-Deadline"]) + 5000
    )


@pytest.mark.parametrize(
    ("samples", "lifetime_ms"), [([600], 5000), ([300], 10_000), ([150], 10_000), ([0], 10_000), ([], 10_000)]
)
def test_bytes_may_be_signed_for_50_slots_and_at_most_10_seconds(
    solana_business, open_wallet, proxies, rpc, samples, lifetime_ms, monkeypatch
):
    monkeypatch.setattr("cuvane._chains.rpc._SLOT_SAMPLE_TIMEOUT_MS", 60_000)
    rpc.answers["getRecentPerformanceSamples"] = {
        "result": [{"samplePeriodSecs": 60, "numSlots": count} for count in samples]
    }
    wallet = open_wallet(solana_business, urls=proxies.urls, rpc_url=rpc.url)
    started_at = time.monotonic()
    actual_ms = measure_lifetime_ms(proxies, lambda: wallet.pay("order", **TERMS))
    assert lifetime_ms - 1000 * (time.monotonic() - started_at) - 2 <= actual_ms <= lifetime_ms + 1


def test_relay_reports_the_duration_of_a_slot(solana_business, open_wallet, proxies, stack, cluster):
    solana_business.fund_wallet("1")
    forwarder = Forwarder(stack, cluster.relay.url)
    forwarder.intercept = lambda _request, forward: Reply(200, forward().body | {"slot_duration_ms": 40})
    wallet = open_wallet(solana_business, urls=proxies.urls)
    assert (
        measure_lifetime_ms(proxies, lambda: wallet.send("order", **TERMS, relay=cuvane.Relay(forwarder.url))) <= 2001
    )


@pytest.mark.parametrize("has_fresh_blockhashes", [True, False])
def test_bytes_that_outlast_an_outage_are_not_signed(
    solana_business, open_wallet, proxies, monkeypatch, has_fresh_blockhashes
):
    wallet, blockhashes = open_wallet(solana_business, urls=proxies.urls, hedge_delay=60), []
    lifetimes_ms = {"solana": 1000}
    monkeypatch.setattr("cuvane._submission._MAX_LIFETIMES_MS", lifetimes_ms)

    def get_blockhash(_request):
        blockhashes.append(
            encode_key(bytes([len(blockhashes) + 1]) * 32) if has_fresh_blockhashes else SECOND_PAYEES["solana"]
        )
        return blockhashes[-1]

    def intercept(_index, _request, forward):
        if lifetimes_ms["solana"] == 1000:
            lifetimes_ms["solana"] = 10_000
            time.sleep(1.5)
        return forward()

    proxies.intercept, builder = intercept, cuvane.SolanaTransfer(get_blockhash=get_blockhash)
    if has_fresh_blockhashes:
        assert b"\1" * 32 not in wallet.pay("order", **TERMS, builder=builder).transaction
    else:
        for _ in "this call", "a later call":
            with pytest.raises(cuvane.InvalidTransactionError):
                wallet.pay("order", **TERMS, builder=builder)
        assert solana_business.get_signed_total() == "0.000000"


@pytest.mark.parametrize(
    ("call", "answer", "error_type"),
    [
        ("getHealth", {"error": {"code": -32005}}, cuvane.RpcError),
        ("getGenesisHash", {"result": GENESIS_HASHES["devnet"]}, cuvane.RpcError),
        ("getLatestBlockhash", {"result": {"value": None}}, cuvane.RpcError),
        (("getAccountInfo", str([PAYEES["solana"]])), {"result": TOKEN_ACCOUNT}, cuvane.PayeeIsNoOwnerError),
        (
            ("getAccountInfo", str([encode_key(derive_token_account(PAYEES["solana"], OFFERS["solana"]["asset"]))])),
            {"result": TOKEN_ACCOUNT},
            cuvane.PayeeIsNoOwnerError,
        ),
    ],
)
def test_failed_read_of_the_chain_signs_nothing_and_hides_no_payment(
    solana_business, open_wallet, rpc, call, answer, error_type
):
    wallet = open_wallet(solana_business, rpc_url=rpc.url)
    earlier = wallet.pay("earlier", **TERMS)
    rpc.answers[call] = answer
    with pytest.raises(error_type):
        wallet.pay("order", **TERMS)
    assert wallet.pay("earlier", **TERMS) == earlier
    assert solana_business.get_signed_total() == "1.000000"
