import base64
import json
import subprocess

import pytest

import cuvane
from support.cluster import run_program
from support.node import format_command
from support.servers import Seller


@pytest.fixture
def payers(business, wallet, cluster, typescript_directory):
    """Maps each SDK to a function that starts or resumes a payment, and returns its status and signature."""
    terms = {"payee": business.payee, "amount": "101", "description": "Caf\u00e9"}

    def pay_in_python(request_id):
        payment = wallet.start_payment(request_id, **terms)
        return payment.status, base64.b64encode(payment.signature).decode()

    def pay_in_typescript(request_id):
        settings = business.get_typescript_settings() | {"rpcUrl": cluster.rpc_url, "requestId": request_id}
        settings["intent"] = {"asset": "USDC", **terms}
        payment = json.loads(run_program(*format_command("pay.mjs", settings), cwd=typescript_directory))
        return payment["status"], payment.get("signature", "")

    def pay_in_go(request_id):
        transfer = "--to", business.payee, "--amount", terms["amount"], "--description", terms["description"]
        command = "pay", "buyer", request_id, "--profile", business.id, "--json", *transfer
        payment = json.loads(cluster.run_command(*command, exit_codes=(0, 4)))
        return payment["status"], payment.get("signature", "")

    business.create_profile()
    return {"python": pay_in_python, "typescript": pay_in_typescript, "go": pay_in_go}


def test_one_sdk_resumes_the_payment_that_another_has_started(business, payers):
    for starter, resumer in ("python", "typescript"), ("typescript", "python"), ("python", "go"), ("go", "python"):
        request_id = f"{starter}-{resumer}"
        assert payers[starter](request_id) == ("pending_approval", "")
        business.decide_next_payment("approve")
        status, signature = payers[resumer](request_id)
        assert status == "signed"
        assert payers[starter](request_id) == (status, signature)
    assert business.get_signed_total() == "404.000000"


def test_tool_resumes_a_purchase_of_the_mcp_server(business, wallet, cluster, stack):
    business.create_profile()
    business.fund_wallet("1")
    seller = Seller(stack, business.chain)
    address = seller.url.removeprefix("http://")
    arguments = {"url": seller.url + "/search?q=1", "max_amount": "1", "body": "{}", "description": "A report"}
    command = cluster.executable, "mcp", "buyer", "--profile", business.id, "--private-seller", address
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen(command, env=cluster.get_environment(), **pipes) as server:
        for method, parameters in (
            (
                "initialize",
                {"protocolVersion": "2025-06-18", "capabilities": {}, "clientInfo": {"name": "test", "version": "1"}},
            ),
            ("tools/call", {"name": "fetch_paid", "arguments": arguments | {"request_id": "order"}}),
        ):
            print(
                json.dumps({"jsonrpc": "2.0", "id": method, "method": method, "params": parameters}),
                file=server.stdin,
                flush=True,
            )
            answer = server.stdout.readline()
    assert "the report" in answer
    _, fetch_paid, *_ = cuvane.create_tools(wallet, "order", private_sellers=[address])
    assert fetch_paid(**arguments)["body"] == "the report"
    first, second = map(json.loads, seller.payments)
    assert first == second
