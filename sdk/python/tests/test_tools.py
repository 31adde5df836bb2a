import asyncio
import inspect
import json
import socket
import threading
import typing

import pytest

import cuvane
from support.cluster import wait_until
from support.servers import Reply, Seller


def create_named_tools(*arguments, **options):
    return {tool.__name__: tool for tool in cuvane.create_tools(*arguments, **options)}


def test_tools_have_what_frameworks_read(base_business, open_wallet):
    tools = create_named_tools(open_wallet(base_business), "order")
    assert list(tools) == ["pay", "fetch_paid", "get_payment", "get_budget"]
    for tool in tools.values():
        assert not inspect.iscoroutinefunction(inspect.unwrap(tool))
        for name in inspect.signature(tool).parameters:
            assert typing.get_type_hints(tool)[name] in (str, int)
            assert f"{name}: " in tool.__doc__
    assert json.loads(json.dumps(tools["get_budget"]()))["remaining"] == "1000.000000"


def test_tools_make_at_most_one_payment(business, wallet, cluster):
    tools = create_named_tools(wallet, "order", relay=cluster.relay)
    assert "insufficient_funds" in tools["pay"](business.payee, "200")["error"]
    business.fund_wallet("1000")
    assert tools["pay"](business.payee, "$200")["status"] == "error"
    assert tools["pay"](business.payee, "200")["status"] == "pending_approval"
    business.decide_next_payment("approve")
    assert tools["get_payment"](wait_seconds=100)["status"] == "approved"
    assert tools["pay"](business.payee, "200")["status"] == "settled"
    assert tools["pay"](business.payee, "1")["status"] == "conflict"
    assert create_named_tools(wallet, "other")["pay"](business.payee, "501")["status"] == "refused"
    assert business.get_balance() == "800.000000"


def test_fetch_paid_binds_the_payment_to_its_request(base_business, stack):
    seller, purchases = Seller(stack, "base"), []
    seller.answer_paid = lambda request: Reply(200, request.body * (1 << 20))

    async def call_tools():
        async with cuvane.connect_async(**base_business.get_settings()) as client:
            wallet = await client.open_wallet(base_business.id, "buyer")
            options = {"private_sellers": [seller.url.removeprefix("http://")], "on_purchase": purchases.append}
            fetch_paid = create_named_tools(wallet, "order", **options)["fetch_paid"]
            url = seller.url.replace("127.0.0.1", "localhost") + "/search?key=secret"
            return [await fetch_paid(url, "0.01", body=body, description="A report") for body in ("{}", "[]")]

    bought, other = asyncio.run(call_tools())
    assert (bought["status"], bought["truncated"], bought["body"]) == ("signed", True, "{}" * (1 << 19))
    assert (other["status"], len(seller.requests), len(purchases[0].response.content)) == ("conflict", 2, 2 << 20)
    assert purchases[0].payment.intent.description.startswith(
        f"POST {seller.url.replace('127.0.0.1', 'localhost')}/search: A report #"
    )
    assert "secret" not in purchases[0].payment.intent.description
    assert seller.requests[-1].headers["Content-Type"] == "application/json"
    assert seller.requests[-1].headers["Host"].startswith("localhost:")


def test_fetch_paid_connects_to_no_unlisted_private_address(base_business, open_wallet, stack):
    listed, unlisted = Seller(stack, "base"), Seller(stack, "base")
    listed.answer_unpaid = lambda _request: Reply(302, headers={"Location": unlisted.url})
    tools = create_named_tools(
        open_wallet(base_business), "order", private_sellers=[listed.url.removeprefix("http://")]
    )
    for url in unlisted.url, unlisted.url.replace("127.0.0.1", "localhost"), listed.url:
        assert "not public" in tools["fetch_paid"](url, "1")["error"]
    assert (len(listed.requests), unlisted.requests) == (1, [])


@pytest.fixture
def seller(stack):
    return Seller(stack, "base")


def create_fetch_tool(wallet, seller, **options):
    private_sellers = [seller.url.removeprefix("http://")]
    return create_named_tools(wallet, "order", private_sellers=private_sellers, **options)["fetch_paid"]


def test_retry_gets_the_response_of_a_canceled_call(base_business, seller, stack):
    release = threading.Event()
    stack.callback(release.set)
    seller.answer_paid = lambda _request: (
        Reply(402) if seller.payments[1:] else release.wait() and Reply(200, b"the report")
    )

    async def call_tool():
        async with cuvane.connect_async(**base_business.get_settings()) as client:
            fetch_paid = create_fetch_tool(await client.open_wallet(base_business.id, "buyer"), seller)
            abandoned = asyncio.create_task(fetch_paid(seller.url, "1"))
            await asyncio.to_thread(wait_until, "the seller has the payment", lambda: seller.payments)
            abandoned.cancel()
            await asyncio.wait([abandoned])
            release.set()
            return [(await fetch_paid(seller.url, "1")).get("body") for _ in range(2)]

    assert asyncio.run(call_tool()) == 2 * ["the report"]
    assert len(seller.payments) == 1


def test_failure_of_on_purchase_hides_no_payment_and_loses_no_response(base_business, open_wallet, seller, tmp_path):
    path = tmp_path / "output/report"
    fetch_paid = create_fetch_tool(
        open_wallet(base_business), seller, on_purchase=lambda purchase: path.write_bytes(purchase.response.content)
    )
    result = fetch_paid(seller.url, "1")
    assert (result["status"], result["body"], "No such file" in result["error"]) == ("signed", "the report", True)
    path.parent.mkdir()
    assert "error" not in fetch_paid(seller.url, "1")
    assert (path.read_text(), len(seller.payments)) == ("the report", 1)


def test_fetch_paid_resumes_a_purchase_of_the_sdk(base_business, open_wallet, seller):
    wallet = open_wallet(base_business)
    wallet.fetch_purchase("order", seller.url)
    assert create_fetch_tool(wallet, seller)(seller.url, "1")["body"] == "the report"


@pytest.mark.parametrize(
    "arguments",
    [{"method": "CONNECT"}, {"method": "HEAD"}, {"method": "get", "body": "{}"}, {"description": 501 * "x"}],
)
def test_invalid_request_reaches_no_seller(base_business, open_wallet, seller, arguments):
    result = create_fetch_tool(open_wallet(base_business), seller)(seller.url, "1", **arguments)
    assert (result["status"], seller.requests) == ("error", [])
    assert result["error"].startswith(next(iter(arguments)))


def test_seller_selects_no_codec(base_business, open_wallet, seller):
    """Punycode takes quadratic time, during which the event loop stops."""
    seller.answer_paid = lambda _request: Reply(200, b"bcher-kva", {"Content-Type": "text/plain; charset=punycode"})
    assert create_fetch_tool(open_wallet(base_business), seller)(seller.url, "1")["body"] == "bcher-kva"


def test_truncation_keeps_text_that_it_splits(base_business, open_wallet, seller):
    seller.answer_paid = lambda _request: Reply(200, ("\u20ac" * (1 << 19)).encode())
    result = create_fetch_tool(open_wallet(base_business), seller)(seller.url, "1")
    assert (result["truncated"], result["body"]) == (True, "\u20ac" * ((1 << 20) // 3))


@pytest.mark.parametrize(
    ("url", "message"), [("http://intranet.test/", "unknown name"), ("https://127.1./", "standard notation")]
)
def test_fetch_paid_gives_a_proxy_no_host_that_may_be_private(
    base_business, open_wallet, seller, monkeypatch, url, message
):
    """Without a certificate, nothing shows that a host that only the proxy resolves is public."""
    fetch_paid, resolve_host = create_fetch_tool(open_wallet(base_business), seller), socket.getaddrinfo

    def resolve_other_hosts(host, *arguments, **options):
        if host == url.split("/")[2].encode():
            raise socket.gaierror("unknown name")
        return resolve_host(host, *arguments, **options)

    monkeypatch.setattr(socket, "getaddrinfo", resolve_other_hosts)
    monkeypatch.setenv(url.partition(":")[0].upper() + "_PROXY", seller.url)
    assert message in fetch_paid(url, "1").get("error", "")
    assert seller.requests == []


def test_description_shows_that_its_url_is_truncated(base_business, open_wallet, seller):
    wallet, url = open_wallet(base_business), f"{seller.url}/{'a' * 400}"
    create_fetch_tool(wallet, seller)(url, "1")
    assert wallet.get_payment("order").intent.description.startswith(f"GET {url[:400]}\u2026 #")
