"""Buys a POST resource from an x402 seller, with a wallet of `cuvane dev`. A second run never pays twice."""

import argparse
import json
import sys
from pathlib import Path

import httpx

import cuvane


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("wallet")
    parser.add_argument("purchase_id")
    parser.add_argument("url", nargs="?", help="by default that of the sample seller")
    parser.add_argument("--dev", type=Path, default="dev/dev.json", help="the file that describes the cluster")
    parser.add_argument("--business", default="acme")
    parser.add_argument("--key", default="agent.pem")
    parser.add_argument("--body", default='{"query": "weather"}', help="the request's JSON")
    parser.add_argument("--max-amount", default="0.05", help="the highest price in dollars")
    parser.add_argument("--rpc-url", help="an RPC server of the wallet's chain; by default that of the mock chain")
    return parser.parse_args()


def buy_resource(arguments: argparse.Namespace) -> cuvane.Purchase:
    cluster = json.loads(arguments.dev.read_text())
    url = arguments.url or cluster["seller_url"]
    request = httpx.Request("POST", url, headers={"Content-Type": "application/json"}, content=arguments.body)
    with cuvane.connect(
        urls=[node["url"] for node in cluster["nodes"]],
        cluster_id=cluster["cluster_id"],
        key=cuvane.load_key(arguments.key),
        ca_file=cluster["ca_file"],
    ) as client:
        chain = client.open_wallet(arguments.business, arguments.wallet).chain
        rpc_url = arguments.rpc_url or f"{cluster['verifier_url']}/{chain}"
        wallet = client.open_wallet(arguments.business, arguments.wallet, rpc_url=rpc_url)
        return wallet.fetch_purchase(arguments.purchase_id, request, max_amount=arguments.max_amount)


if __name__ == "__main__":
    try:
        purchase = buy_resource(parse_arguments())
    except (cuvane.CuvaneError, httpx.HTTPError, OSError, ValueError) as error:
        sys.exit(str(error))  # The SDK's messages name the next step.
    if purchase.payment:
        print(f"Paid ${purchase.payment.intent.amount} to {purchase.payment.intent.payee}")
    print(purchase.response.status_code, purchase.response.text)
