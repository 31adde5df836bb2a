import json
import subprocess

import cuvane
from support.servers import Seller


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
