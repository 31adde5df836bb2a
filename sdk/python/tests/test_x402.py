import base64
import gzip
import json
import time
import tracemalloc
from concurrent.futures import ThreadPoolExecutor

import httpx
import pytest

import cuvane
from cuvane._chains.message import decode_message
from support.cluster import CHAINS, PAYEES, REPOSITORY, SECOND_PAYEES, wait_until
from support.servers import Forwarder, Reply, Seller, create_demand

VECTORS = json.loads((REPOSITORY / "client/x402/testdata/offers.json").read_text())


@pytest.fixture
def seller(stack, business):
    business.fund_wallet("1000")
    return Seller(stack, business.chain)


@pytest.mark.parametrize("chain", CHAINS)
def test_offers_get_the_verdicts_of_the_shared_vectors(cluster, open_wallet, stack, chain):
    business = cluster.create_business(chain)
    business.fund_wallet("1")
    wallet, seller = open_wallet(business), Seller(stack, chain)
    cases = [case for case in VECTORS["cases"] if "x402" in case["protocols"] and chain in case["chains"]]
    for index, case in enumerate(cases):
        text = VECTORS["templates"]["x402"][chain]
        for name in "terms", "offer", "response":
            text = text.replace(f"${name}", f",{case[name]}" if name in case else "")
        encoding = text.replace("$PAYEE", PAYEES[chain]).encode("latin-1")
        seller.answer_unpaid = lambda _request, encoding=encoding: create_demand(encoding)
        if "reason" in case:
            with pytest.raises(cuvane.NoPayableOfferError, match="submitted nothing") as failure:
                wallet.fetch_purchase(f"order-{index}", seller.url)
            assert case["reason"] in str(failure.value), case["name"]
        else:
            assert wallet.fetch_purchase(f"order-{index}", seller.url).payment.intent.amount == "0.001000", case["name"]
            sent, offered = (json.loads(data.decode("latin-1")) for data in (seller.payments[-1], encoding))
            assert (sent["accepted"], sent["resource"]) == (offered["accepts"][0], offered["resource"]), case["name"]
    assert cuvane.parse_amount(wallet.get_budget().signed) == 1000 * sum("reason" not in case for case in cases) > 0


@pytest.mark.parametrize("method", ["POST", "PUT", "PATCH", "DELETE"])
def test_paid_request_repeats_the_method_and_a_streamed_body(wallet, seller, method):
    seller.answer_paid = lambda request: Reply(200, gzip.compress(request.body), {"Content-Encoding": "gzip"})
    request = httpx.Request(method, seller.url + "/search?q=1", headers={"X-Key": "k"}, content=iter([b"a", b"b"]))
    assert wallet.fetch_purchase("order", request).response.content == b"ab"
    sent = [(request.method, request.path, request.headers["X-Key"], request.body) for request in seller.requests]
    assert sent == 2 * [(method, "/search?q=1", "k", b"ab")]


def test_solana_transfer_has_the_four_accounts_of_the_reference_client(solana_business, open_wallet, stack):
    solana_business.fund_wallet("1")
    payment = open_wallet(solana_business).fetch_purchase("order", Seller(stack, "solana").url).payment
    assert [len(instruction.accounts) for instruction in decode_message(payment.transaction).instructions] == [
        0,
        0,
        4,
        0,
    ]
    assert b"order" not in payment.transaction


def test_version_1(business, wallet, seller):
    offer = seller.offer | {"network": business.chain, "maxAmountRequired": "2000"}
    seller.answer_unpaid = lambda _request: Reply(402, {"x402Version": 1, "accepts": [offer]})
    payment = wallet.fetch_purchase("order", seller.url).payment
    assert payment.intent.amount == "0.002000"
    sent = json.loads(base64.b64decode(seller.requests[-1].headers["X-Payment"]))
    assert sent == {
        "x402Version": 1,
        "scheme": "exact",
        "network": business.chain,
        "payload": wallet.encode_payment(payment),
    }
    assert business.chain == "base" or len(decode_message(payment.transaction).instructions) == 3


@pytest.mark.parametrize("failure", [None, Reply(500), Reply(999), Reply(402), Reply(200, b"x" * 101)])
def test_failure_after_the_payment_is_unknown_and_a_retry_repeats_it(business, wallet, seller, failure):
    answer_paid, seller.answer_paid = seller.answer_paid, lambda _request: failure
    with pytest.raises(cuvane.OutcomeUnknownError):
        wallet.fetch_purchase("order", seller.url, max_response_size=100)
    seller.answer_paid = answer_paid
    assert wallet.fetch_purchase("order", seller.url).response.text == "the report"
    assert seller.payments[0] == seller.payments[1]
    assert business.get_signed_total() == "0.001000"


def test_failure_before_the_offer_is_unknown_only_after_an_earlier_payment(wallet, seller):
    wallet.fetch_purchase("paid", seller.url)
    for failure in None, Reply(503):
        seller.answer_unpaid = lambda _request, failure=failure: failure
        with pytest.raises(cuvane.OutcomeUnknownError):
            wallet.fetch_purchase("paid", seller.url)
    assert wallet.fetch_purchase("new", seller.url).payment is None
    seller.answer_unpaid = lambda _request: None
    with pytest.raises(httpx.HTTPError):
        wallet.fetch_purchase("new", seller.url)


@pytest.mark.parametrize("change", [{"amount": "2000"}, {"scheme": "upto"}, {"amount": "5000000"}])
def test_changed_offer_does_not_hide_a_signed_payment(wallet, seller, change):
    wallet.fetch_purchase("order", seller.url)
    seller.offer |= change
    with pytest.raises(cuvane.UnusablePaymentError):
        wallet.fetch_purchase("order", seller.url)
    assert len(seller.payments) == 1


@pytest.mark.parametrize("change", [{"feePayer": SECOND_PAYEES["solana"]}, {"memo": "invoice 2"}])
def test_changed_solana_terms_make_the_payment_unusable(solana_business, open_wallet, stack, change):
    solana_business.fund_wallet("1")
    wallet, seller = open_wallet(solana_business), Seller(stack, "solana")
    seller.offer["extra"] = seller.offer["extra"] | {"memo": "invoice 1"}
    assert (
        wallet.fetch_purchase("first", seller.url).payment.signature
        != wallet.fetch_purchase("second", seller.url).payment.signature
    )
    seller.offer["extra"] |= change
    with pytest.raises(cuvane.UnusablePaymentError, match="is now"):
        wallet.fetch_purchase("first", seller.url)


def test_cheapest_allowed_offer_is_paid_and_kept(business, wallet, seller):
    unlisted = {"base": "0x" + "1" * 40, "solana": "4Nd1mBQtrMJVYVfKf2PJy9NZUZdTAsp7D4xWLs4gDB4T"}[business.chain]
    seller.other_offers = [None, seller.offer | {"amount": "3000"}, seller.offer | {"amount": "1", "payTo": unlisted}]
    with pytest.raises(cuvane.RefusedError, match="payee_not_allowed"):
        wallet.fetch_purchase("limited", seller.url, max_amount="0.000999")
    payment = wallet.fetch_purchase("order", seller.url).payment
    assert json.loads(seller.payments[0])["accepted"] == seller.offer
    seller.other_offers.append(seller.offer | {"amount": "2"})
    assert wallet.fetch_purchase("order", seller.url).payment == payment


def test_purchase_that_needs_approval(business, wallet, seller):
    seller.offer["amount"] = "200000000"
    with pytest.raises(cuvane.NoPayableOfferError, match=r"exceeds max_amount 1\.0"):
        wallet.fetch_purchase("order", seller.url)
    with pytest.raises(cuvane.PendingApprovalError):
        wallet.fetch_purchase("order", seller.url, max_amount="200", wait_for_approval=False)
    with pytest.raises(cuvane.NoPayableOfferError) as failure:
        wallet.fetch_purchase("order", seller.url)
    assert failure.value.payment.status == "pending_approval"
    with ThreadPoolExecutor() as executor:
        call = executor.submit(wallet.fetch_purchase, "order", seller.url, max_amount="200")
        wait_until("the seller is asked", lambda: len(seller.requests) == 4)
        business.decide_next_payment("approve")
        assert call.result().response.text == "the report"


def test_payment_goes_only_to_the_origin_that_asked(business, wallet, seller, stack):
    entry, storage = Seller(stack, business.chain), Seller(stack, business.chain)
    entry.answer_unpaid = lambda _request: Reply(307, headers={"Location": seller.url + "/moved"})
    seller.answer_paid = lambda _request: Reply(303, headers={"Location": storage.url})
    storage.answer_unpaid = lambda request: Reply(200, request.method.encode())
    request = httpx.Request("POST", entry.url, headers={"Authorization": "secret"}, content=b"query")
    assert wallet.fetch_purchase("order", request).response.text == "GET"
    assert (len(entry.requests), len(seller.payments), entry.payments + storage.payments) == (1, 1, [])
    assert (seller.requests[-1].body, seller.requests[-1].headers["Authorization"]) == (b"query", None)


def test_rejection_of_an_expired_payment_is_final(business, open_wallet, seller, stack):
    rpc = Forwarder(stack, business.cluster.rpc_url)
    wallet, seller.answer_paid = open_wallet(business, rpc_url=rpc.url), seller.demand_payment
    if business.chain == "base":
        wallet.pay("order", payee=business.payee, amount="0.001", builder=cuvane.BaseAuthorization(4))
        wait_until("it has expired", lambda: wallet.get_payment("order").document.get("transaction_expired"))
    answers = {"isBlockhashValid": {"context": {"slot": 1}, "value": False}, "getBlockTime": int(time.time()) + 600}

    def intercept(request, forward):
        method = json.loads(request.body)["method"]
        return Reply(200, {"result": answers[method]}) if method in answers else forward()

    rpc.intercept = intercept
    with pytest.raises(cuvane.UnusablePaymentError, match="expired"):
        wallet.fetch_purchase("order", seller.url)
    if business.chain == "solana":
        answers["getBlockTime"] = 1  # The server is behind.
        with pytest.raises(cuvane.OutcomeUnknownError):
            wallet.fetch_purchase("order", seller.url)


@pytest.mark.parametrize(
    "encoding", [b"", b"[]", b"{", b"[" * 20_000, b'{"x402Version":[2]}', b'{"x402Version":2,"accepts":{}}']
)
def test_malformed_demand_is_not_payable(base_business, open_wallet, stack, encoding):
    seller = Seller(stack, "base")
    seller.answer_unpaid = lambda _request: create_demand(encoding)
    with pytest.raises(cuvane.NoPayableOfferError):
        open_wallet(base_business).fetch_purchase("order", seller.url)


def test_value_of_any_type_in_an_offer_is_paid_or_named(business, wallet, seller):
    valid, index = seller.offer, 0
    names = [*valid["extra"], "paymentFlow", "splits", "memo", "chainId", "transactionVersions"]
    for value in None, True, -1, 1.5, 10**30, "", "\ud800", [[]], {"a": 1}:
        for change in (
            *({name: value} for name in valid),
            *({"extra": valid["extra"] | {name: value}} for name in names),
        ):
            seller.offer, index = valid | change, index + 1
            try:
                intent = wallet.fetch_purchase(f"order-{index}", seller.url).payment.intent
            except cuvane.NoPayableOfferError:
                continue
            assert intent == cuvane.Intent(business.payee, "0.001000")


@pytest.mark.parametrize("status", [200, 402])
@pytest.mark.parametrize("layer_count", [1, 2])
def test_compressed_response_takes_no_more_memory_than_its_limit(
    base_business, open_wallet, stack, status, layer_count
):
    wallet, seller, body = open_wallet(base_business), Seller(stack, "base"), bytes(64 << 20)
    for _ in range(layer_count):
        body = gzip.compress(body)
    seller.answer_unpaid = lambda _request: Reply(status, body, {"Content-Encoding": ",".join(layer_count * ["gzip"])})
    tracemalloc.start()
    stack.callback(tracemalloc.stop)
    if status == 200 and layer_count == 2:
        response = wallet.fetch_purchase("order", seller.url, max_response_size=1 << 20).response
        assert (response.content, response.headers["Content-Encoding"]) == (body, "gzip,gzip")
    else:
        with pytest.raises(httpx.ReadError if status == 200 else cuvane.NoPayableOfferError):
            wallet.fetch_purchase("order", seller.url, max_response_size=1 << 20)
    assert tracemalloc.get_traced_memory()[1] < 16 << 20


def test_truncated_gzip_is_not_taken_for_the_resource(base_business, open_wallet, stack):
    seller = Seller(stack, "base")
    seller.answer_paid = lambda _request: Reply(200, gzip.compress(b"the report")[:-12], {"Content-Encoding": "gzip"})
    with pytest.raises(cuvane.OutcomeUnknownError, match="gzip"):
        open_wallet(base_business).fetch_purchase("order", seller.url)


def test_resource_that_became_free_is_not_reported_as_paid(base_business, open_wallet, stack):
    wallet, seller = open_wallet(base_business), Seller(stack, "base")
    seller.offer["amount"] = "200000000"
    with ThreadPoolExecutor() as executor:
        call = executor.submit(wallet.fetch_purchase, "order", seller.url, max_amount="200")
        wait_until("the offer is sent", lambda: wallet.get_budget().reserved == "200.000000")
        seller.answer_unpaid = seller.answer_paid
        base_business.decide_next_payment("approve")
        assert (call.result().response.text, call.result().payment) == ("the report", None)


def test_sample_seller_settles_only_its_own_price_and_payee(business, wallet, cluster):
    url = cluster.description["seller_url"]
    business.fund_wallet("1")
    for index, (payee, amount) in enumerate([(business.payee, "0.009999"), (SECOND_PAYEES[business.chain], "0.01")]):
        payload = wallet.encode_payment(wallet.pay(f"other-{index}", payee=payee, amount=amount))
        header = base64.b64encode(json.dumps({"payload": payload}).encode())
        assert "expected 0.010000" in cluster.http.get(url, headers={"Payment-Signature": header}).json()["error"]
    for _ in range(2):
        assert wallet.fetch_purchase("order", url).response.json()["report"] == "sunny"
    assert business.get_balance() == "0.990000"


@pytest.mark.parametrize("status", [301, 302, 303])
def test_request_that_a_redirect_has_replaced_is_not_paid(base_business, open_wallet, stack, status):
    wallet, entry, seller = open_wallet(base_business), Seller(stack, "base"), Seller(stack, "base")
    entry.answer_unpaid = lambda _request: Reply(status, headers={"Location": seller.url + "/moved?key=secret"})
    request = httpx.Request("POST", entry.url, content=b"query")
    if status == 303:
        assert wallet.fetch_purchase("order", request).payment
    else:
        with pytest.raises(cuvane.NoPayableOfferError, match="/moved without its body"):
            wallet.fetch_purchase("order", request)
        assert wallet.fetch_purchase("order", entry.url).payment
    assert len(seller.payments) == 1
