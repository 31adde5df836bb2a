import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

import cuvane
from cuvane._chains.solana import GENESIS_HASHES, derive_token_account
from cuvane._crypto.base58 import encode_key
from support.cluster import SECOND_PAYEES
from support.servers import OFFERS, Forwarder, Reply, Seller, create_problem, run_server


@pytest.fixture(autouse=True)
def extend_timeout(monkeypatch):
    monkeypatch.setattr("cuvane._x402.funds._TIMEOUT_SECONDS", 60)


@pytest.fixture
def rpc(stack, business):
    return Forwarder(stack, f"{business.cluster.description['verifier_url']}/{business.chain}")


def test_shortage_signs_nothing_and_hides_no_payment(business, open_wallet, stack, rpc):
    wallet, seller = open_wallet(business, rpc_url=rpc.url), Seller(stack, business.chain)
    for balance, deposit in ("0.000000", "0.000999"), ("0.000999", "0.000001"):
        with pytest.raises(cuvane.NoPayableOfferError, match=f"submitted nothing: insufficient_funds.* {balance} USDC"):
            wallet.fetch_purchase("order", seller.url)
        assert (business.get_signed_total(), seller.payments) == ("0.000000", [])
        business.fund_wallet(deposit)
    payment = wallet.fetch_purchase("order", seller.url).payment
    wallet.send("spend", payee=SECOND_PAYEES[business.chain], amount="0.001", relay=business.cluster.relay)
    assert wallet.fetch_purchase("order", seller.url).payment == payment


def test_tool_asks_the_relay_without_an_rpc_server(base_business, stack, cluster):
    client, seller = stack.enter_context(cuvane.connect(**base_business.get_settings())), Seller(stack, "base")
    options = {"relay": cluster.relay, "private_sellers": [seller.url.removeprefix("http://")]}
    _, fetch_paid, *_ = cuvane.create_tools(client.open_wallet(base_business.id, "buyer"), "order", **options)
    assert "insufficient_funds" in fetch_paid(seller.url, "1")["error"]
    assert base_business.get_signed_total() == "0.000000"
    base_business.fund_wallet("0.001")
    assert fetch_paid(seller.url, "1")["status"] == "signed"


@pytest.mark.parametrize(
    "answers",
    [
        {"eth_call": {"error": {"code": -32601}}},
        {"eth_call": {"result": "0x"}},
        {"eth_chainId": {"result": "0x14a34"}},
    ],
)
def test_unknown_balance_blocks_no_purchase(base_business, open_wallet, stack, cluster, answers):
    rpc = Forwarder(stack, cluster.description["verifier_url"] + "/base")

    def intercept(request, forward):
        answer = answers.get(json.loads(request.body)["method"])
        return Reply(200, answer) if answer else forward()

    rpc.intercept = intercept
    assert open_wallet(base_business, rpc_url=rpc.url).fetch_purchase("order", Seller(stack, "base").url).payment


def test_solana_server_of_another_network_is_named_instead_of_a_shortage(solana_business, open_wallet, stack, cluster):
    rpc, genesis = Forwarder(stack, cluster.rpc_url), Reply(200, {"result": GENESIS_HASHES["devnet"]})
    rpc.intercept = lambda request, forward: genesis if b"getGenesisHash" in request.body else forward()
    with pytest.raises(cuvane.RpcError, match="devnet"):
        open_wallet(solana_business, rpc_url=rpc.url).fetch_purchase("order", Seller(stack, "solana").url)


@pytest.mark.xfail(reason="known bug: a late answer counts as sufficient funds", raises=AssertionError)
def test_late_balance_stops_a_purchase(base_business, open_wallet, stack, cluster, monkeypatch):
    rpc, release = Forwarder(stack, cluster.description["verifier_url"] + "/base"), threading.Event()
    stack.callback(release.set)
    rpc.intercept = lambda _request, forward: release.wait() and forward()
    monkeypatch.setattr("cuvane._x402.funds._TIMEOUT_SECONDS", 0.1)
    with suppress(cuvane.CuvaneError):
        open_wallet(base_business, rpc_url=rpc.url).fetch_purchase("order", Seller(stack, "base").url)
    assert base_business.get_signed_total() == "0.000000"


def test_solana_payee_without_a_token_account_is_not_paid(solana_business, open_wallet, stack, cluster):
    solana_business.fund_wallet("1")
    rpc = Forwarder(stack, cluster.rpc_url)
    wallet = open_wallet(solana_business, rpc_url=rpc.url)
    account = encode_key(derive_token_account(solana_business.payee, OFFERS["solana"]["asset"])).encode()
    missing = Reply(200, {"result": {"value": None}})
    rpc.intercept = lambda request, forward: missing if account in request.body else forward()
    seller = Seller(stack, "solana")
    with pytest.raises(cuvane.NoPayableOfferError, match="payee_account_missing"):
        wallet.fetch_purchase("order", seller.url)
    seller.other_offers = [seller.offer | {"amount": "2000", "payTo": SECOND_PAYEES["solana"]}]
    assert wallet.fetch_purchase("order", seller.url).payment.intent.payee == SECOND_PAYEES["solana"]


def buy_concurrently(wallet, seller, count, settlement_seconds, settled, **options):
    def settle(request):
        time.sleep(settlement_seconds)
        settled.append(request)
        return Reply(200, b"the report")

    def buy_report(index):
        try:
            return wallet.fetch_purchase(f"order-{index}", seller.url, **options).payment.status
        except cuvane.NoPayableOfferError as error:
            return "insufficient_funds" if "insufficient_funds" in str(error) else str(error)

    seller.answer_paid = settle
    with ThreadPoolExecutor(count) as pool:
        return sorted(pool.map(buy_report, range(count)))


def test_concurrent_purchases_stay_within_the_balance(base_business, open_wallet, stack, cluster):
    rpc, settled = Forwarder(stack, cluster.description["verifier_url"] + "/base"), []
    rpc.intercept = lambda request, forward: (
        Reply(200, {"result": f"0x{max(3500 - 1000 * len(settled), 0):064x}"})
        if b"eth_call" in request.body
        else forward()
    )
    results = buy_concurrently(open_wallet(base_business, rpc_url=rpc.url), Seller(stack, "base"), 8, 0.5, settled)
    assert (results, base_business.get_signed_total()) == (5 * ["insufficient_funds"] + 3 * ["signed"], "0.003000")


def test_purchase_waits_while_the_relay_holds_the_funds_for_another(base_business, stack, monkeypatch):
    monkeypatch.setattr("cuvane._x402.funds._TIMEOUT_SECONDS", 3)
    client, settled, held = stack.enter_context(cuvane.connect(**base_business.get_settings())), [], threading.Lock()

    def answer_preflight(_request):
        if held.acquire(blocking=False):
            return Reply(200, {})
        return create_problem(409, "insufficient_funds") if settled else create_problem(429, "overloaded")

    relay = cuvane.Relay(stack.enter_context(run_server(answer_preflight)).url)
    wallet = client.open_wallet(base_business.id, "buyer")
    results = buy_concurrently(wallet, Seller(stack, "base"), 2, 4, settled, relay=relay)
    assert results == ["insufficient_funds", "signed"]


def test_transfer_that_the_relay_finds_blocked_is_not_paid(base_business, stack):
    client = stack.enter_context(cuvane.connect(**base_business.get_settings()))
    relay = stack.enter_context(run_server(lambda _request: create_problem(409, "transfer_blocked")))
    with pytest.raises(cuvane.NoPayableOfferError, match="transfer_blocked"):
        client.open_wallet(base_business.id, "buyer").fetch_purchase(
            "order", Seller(stack, "base").url, relay=cuvane.Relay(relay.url)
        )
