import asyncio
import base64
import json
import multiprocessing
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from decimal import Decimal

import pytest

import cuvane
from cuvane._chains.message import decode_message
from support.cluster import SECOND_PAYEES, wait_until
from support.servers import FEE_PAYER, Seller


def test_request_id_is_paid_once(business, wallet, open_wallet):
    payment = wallet.pay("order", payee=business.payee, amount="12.50", description="Caf\u00e9 \U0001f600")
    assert (payment.status, payment.intent.amount) == ("signed", "12.500000")
    other_bytes = (
        cuvane.BaseAuthorization(77) if business.chain == "base" else cuvane.SolanaTransfer(compute_unit_limit=9999)
    )
    terms = {"payee": business.payee, "amount": Decimal("12.5"), "description": payment.intent.description}
    assert open_wallet(business).pay("order", **terms, builder=other_bytes) == payment
    assert wallet.get_payment("order") == wallet.cancel_payment("order") == payment
    with pytest.raises(cuvane.ProblemError, match="its status is signed") as conflict:
        wallet.pay("order", payee=business.payee, amount="12.51")
    assert conflict.value.code == "request_id_conflict"
    budget = wallet.get_budget()
    assert (budget.signed, budget.remaining) == ("12.500000", "987.500000")


def test_chain_executes_the_signed_payment(business, wallet, cluster):
    business.fund_wallet("10")
    payment = wallet.pay("order", payee=business.payee, amount="1")
    encodings = {"message": payment.transaction, "signature": payment.signature}
    body = {"chain": business.chain} | {name: base64.b64encode(value).decode() for name, value in encodings.items()}
    assert (
        cluster.http.post(cluster.description["verifier_url"] + "/v1/transactions", json=body).json()["status"]
        == "executed"
    )
    assert business.get_balance() == "9.000000"
    assert wallet.encode_payment(payment)
    for intent in replace(payment.intent, amount="2"), replace(payment.intent, payee=SECOND_PAYEES[business.chain]):
        with pytest.raises(ValueError, match="is signed, but"):
            wallet.encode_payment(replace(payment, intent=intent))


def test_refusal_is_final(business, wallet):
    assert wallet.check_payment(payee=business.payee, amount="501").reason.code == "per_payment_limit_exceeded"
    for _ in range(2):
        with pytest.raises(cuvane.RefusedError) as refusal:
            wallet.pay("order", payee=business.payee, amount="501")
        assert (refusal.value.code, refusal.value.reason.limit) == ("per_payment_limit_exceeded", "500.000000")
    assert wallet.get_payment("order").status == "refused"


def test_pay_waits_for_the_decision(business, wallet):
    with ThreadPoolExecutor() as executor:
        approved = executor.submit(wallet.pay, "first", payee=business.payee, amount="200")
        business.decide_next_payment("approve")
        assert approved.result().status == "signed"
        rejected = executor.submit(wallet.pay, "second", payee=business.payee, amount="200")
        business.decide_next_payment("reject")
        assert rejected.exception().code == "approval_rejected"
    assert business.get_signed_total() == "200.000000"


def test_timeout_leaves_a_payment_that_can_be_canceled(business, wallet):
    assert wallet.start_payment("order", payee=business.payee, amount="200").status == "pending_approval"
    with pytest.raises(cuvane.OutcomeUnknownError, match="timeout"):
        wallet.pay("order", payee=business.payee, amount="200", timeout=0.2)
    assert wallet.get_payment("order", wait=0.1).status == "pending_approval"
    assert wallet.get_budget().reserved == "200.000000"
    assert wallet.cancel_payment("order").reason.code == "canceled"
    with pytest.raises(cuvane.RefusedError):
        wallet.wait_for_decision("order")


def test_concurrent_calls_respect_the_cap_and_share_signatures(business):
    async def pay_all():
        async with cuvane.connect_async(**business.get_settings()) as client:
            wallet = await client.open_wallet(business.id, "buyer", rpc_url=business.cluster.rpc_url)
            calls = (wallet.pay(f"order-{index // 2}", payee=business.payee, amount="10") for index in range(240))
            return await asyncio.gather(*calls, return_exceptions=True)

    results = [getattr(result, "signature", None) or result.code for result in asyncio.run(pay_all())]
    assert results[::2] == results[1::2]
    assert (len(set(results)), results.count("daily_cap_exceeded")) == (101, 40)
    assert business.get_signed_total() == "1000.000000"


def test_waiting_payments_beyond_the_limit_of_polls_get_their_decisions(base_business, monkeypatch):
    monkeypatch.setattr("cuvane._cluster.payments._MAX_POLL_COUNT", 0)
    monkeypatch.setattr("cuvane._cluster.payments._POLL_WAIT_MS", 100)

    async def pay_order():
        client = await cuvane.connect_async(**base_business.get_settings())
        async with client:
            wallet = await client.open_wallet(base_business.id, "buyer")
            approval = asyncio.to_thread(base_business.decide_next_payment, "approve")
            return await asyncio.gather(wallet.pay("order", payee=base_business.payee, amount="200"), approval)

    assert asyncio.run(pay_order())[0].status == "signed"


def test_invalid_bytes_do_not_use_up_the_id(business, wallet):
    with pytest.raises(cuvane.InvalidTransactionError) as rejection:
        wallet.pay("order", payee=business.payee, amount="1", builder=lambda request: b"no transaction")
    assert rejection.value.code == "transaction_invalid"
    assert wallet.pay("order", payee=business.payee, amount="1").status == "signed"


def test_own_builder_of_an_eip1559_transaction(base_business, open_wallet):
    def build_transaction(request):
        data = bytes.fromhex("a9059cbb" + request.intent.payee[2:].zfill(64)) + (10**6).to_bytes(32)
        token = "94833589fcd6edb6e08f4c7c32d4f71b54bda02913"
        fields = (
            bytes.fromhex("822105" + "80" + "01" + "830f4240" + "830186a0" + token + "80" + "b844") + data + b"\xc0"
        )
        return b"\x02\xf8" + bytes([len(fields)]) + fields

    payment = open_wallet(base_business).pay("order", payee=base_business.payee, amount="1", builder=build_transaction)
    assert (payment.transaction[0], len(payment.signature)) == (2, 65)


def test_default_validity_follows_the_policy(base_business, open_wallet):
    wallet = open_wallet(base_business)

    def measure_validity(request_id):
        payload = wallet.encode_payment(wallet.pay(request_id, payee=base_business.payee, amount="1"))
        return int(payload["authorization"]["validBefore"]) - time.time()

    base_business.edit_policy(max_authorization_seconds=100)
    assert measure_validity("first") <= 100
    base_business.edit_policy(max_authorization_seconds=3600)
    measure_validity("second")
    assert 400 < measure_validity("third") <= 600


def test_seller_with_a_short_offer_has_all_of_it_to_settle(base_business, open_wallet, stack):
    wallet, seller, started_at = open_wallet(base_business), Seller(stack, "base"), time.time()
    seller.offer["maxTimeoutSeconds"] = 5
    payload = wallet.encode_payment(wallet.fetch_purchase("order", seller.url).payment)
    # Facilitators reject an authorization that has under 6 s left.
    assert int(payload["authorization"]["validBefore"]) - 6 >= int(started_at) + 5


def test_solana_transfer_with_another_fee_payer(solana_business, open_wallet):
    builder = cuvane.SolanaTransfer(fee_payer=FEE_PAYER, create_payee_account=True, compute_unit_price=5, memo="hello")
    wallet = open_wallet(solana_business)
    payment = wallet.pay("order", payee=solana_business.payee, amount="1", builder=builder)
    assert len(decode_message(payment.transaction).instructions) == 4
    transaction = base64.b64decode(wallet.encode_payment(payment)["transaction"])
    assert transaction == b"\2" + bytes(64) + payment.signature + payment.transaction


@pytest.mark.parametrize("is_async", [False, True])
def test_signer_object(base_business, open_wallet, is_async):
    class BlockingSigner:
        public_key = base_business.agent.public_key

        def sign(self, message):
            with pytest.raises(RuntimeError, match="no running event loop"):
                asyncio.get_running_loop()
            return base_business.agent.sign(message)

    class AsyncSigner(BlockingSigner):
        async def sign(self, message):
            return base_business.agent.sign(message)

    wallet = open_wallet(base_business, key=AsyncSigner() if is_async else BlockingSigner())
    assert wallet.pay("order", payee=base_business.payee, amount="1").status == "signed"


def test_removed_agent_is_not_told_that_it_has_not_paid(base_business, open_wallet):
    wallet = open_wallet(base_business)
    wallet.pay("order", payee=base_business.payee, amount="1")
    base_business.edit_policy(agents=[base_business.admin.public_key])
    with pytest.raises((cuvane.OutcomeUnknownError, cuvane.ProblemError), match="forbidden"):
        wallet.pay("order", payee=base_business.payee, amount="1", builder=cuvane.BaseAuthorization(77))


@pytest.mark.parametrize(
    ("settings", "message"),
    [
        ({"urls": []}, "at least one"),
        ({"urls": "https://127.0.0.1:1"}, "expected a list"),
        ({"urls": ["http://127.0.0.1:1"]}, "https://host:port"),
        ({"cluster_id": "abc"}, "64 hex digits"),
        ({"cluster_id": "0" * 64}, "has cluster ID"),
        ({"manifest_hash": "0" * 64}, "lacks the pinned manifest"),
        ({"ca_file": None}, "CERTIFICATE_VERIFY_FAILED"),
        ({"ca_file": "missing.pem"}, "missing.pem"),
        ({"key": "agent.pem"}, "load_key"),
        ({"timeout": 0}, "timeout 0"),
    ],
)
def test_invalid_setting_is_named(base_business, settings, message):
    with pytest.raises((ValueError, TypeError, cuvane.UnavailableError), match=message):
        cuvane.connect(**base_business.get_settings(**settings))


def test_invalid_id_never_reaches_a_path(wallet):
    for request_id in "", "../policy", "a\n", "a?wait=1s", None:
        with pytest.raises(ValueError, match="request_id"):
            wallet.get_payment(request_id)


def test_close_ends_a_waiting_payment_as_unknown(base_business):
    client = cuvane.connect(**base_business.get_settings())
    wallet = client.open_wallet(base_business.id, "buyer")
    with ThreadPoolExecutor() as executor:
        waiting = executor.submit(wallet.pay, "order", payee=base_business.payee, amount="200")
        wait_until("the payment waits", lambda: wallet.get_budget().reserved == "200.000000")
        client.close()
        assert isinstance(waiting.exception(), cuvane.OutcomeUnknownError)
    with pytest.raises(RuntimeError, match="closed"):
        wallet.get_budget()


@pytest.mark.filterwarnings("ignore:.*use of fork:DeprecationWarning")
def test_forked_process_needs_its_own_client(base_business, open_wallet):
    inherited = open_wallet(base_business)

    def pay_in_child():
        with pytest.raises(RuntimeError, match="another event loop or process"):
            inherited.get_budget()
        open_wallet(base_business).pay("order", payee=base_business.payee, amount="1")

    child = multiprocessing.get_context("fork").Process(target=pay_in_child)
    child.start()
    child.join()
    assert child.exitcode == 0
    assert json.loads(inherited.get_payment("order").transaction)["message"]["value"] == "1000000"


@pytest.mark.filterwarnings("ignore:.*use of fork:DeprecationWarning")
def test_exit_in_a_callback_reaches_its_caller_and_stops_no_client(base_business, open_wallet):
    def pay_in_child():
        wallet, terms = open_wallet(base_business), {"payee": base_business.payee, "amount": "1"}
        with pytest.raises(SystemExit):
            wallet.pay("order", **terms, builder=sys.exit)
        wallet.pay("order", **terms)

    child = multiprocessing.get_context("fork").Process(target=pay_in_child, daemon=True)
    child.start()
    child.join(60)
    assert child.exitcode == 0


def test_on_recovery_that_would_never_run_is_refused(base_business):
    async def store_times(_times):
        pass

    with pytest.raises(TypeError, match="on_recovery"):
        cuvane.connect(**base_business.get_settings(on_recovery=store_times))
