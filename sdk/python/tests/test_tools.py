import asyncio
import inspect
import json
import typing

import cuvane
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
    assert (other["status"], len(seller.payments), len(purchases[0].response.content)) == ("unusable", 1, 2 << 20)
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
