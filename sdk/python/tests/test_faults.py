"""Failures and operations of real node processes. Each test has its own cluster."""

import asyncio
import json
import os
import shutil
import signal
from itertools import count
from pathlib import Path

import pytest

import cuvane
from support.cluster import CHAINS, Cluster, wait_until
from support.servers import Proxies


@pytest.fixture
def cluster(executable, tmp_path):
    with Cluster(executable, tmp_path) as started:
        yield started


@pytest.mark.parametrize(("chain", "signal_number"), [("base", signal.SIGKILL), ("solana", signal.SIGSTOP)])
def test_payments_continue_while_two_nodes_fail(cluster, stack, chain, signal_number):
    business, signatures, indexes = cluster.create_business(chain), {}, count()
    leader, follower = cluster.list_nodes_from_leader(business.id)[:2]

    async def pay_orders(wallet):
        while (index := next(indexes)) < 400:
            if index in (100, 200):
                pid = (leader if index == 100 else follower)["pid"]
                os.kill(pid, signal_number)
                if signal_number == signal.SIGSTOP:
                    stack.callback(os.kill, pid, signal.SIGKILL)
            signatures[index] = (await wallet.pay(f"order-{index}", payee=business.payee, amount="1")).signature

    async def run_load():
        async with cuvane.connect_async(**business.get_settings(urls=[leader["url"]])) as client:
            wallet = await client.open_wallet(business.id, "buyer", rpc_url=cluster.rpc_url)
            await asyncio.gather(*(pay_orders(wallet) for _ in range(16)))
        async with cuvane.connect_async(**business.get_settings()) as client:
            wallet = await client.open_wallet(business.id, "buyer")
            stored = await asyncio.gather(*(wallet.get_payment(f"order-{index}") for index in signatures))
            assert [payment.signature for payment in stored] == list(signatures.values())
            assert (await wallet.get_budget()).signed == "400.000000"

    asyncio.run(run_load())


def test_payment_during_an_outage_is_unknown_and_then_resumed(cluster, open_wallet):
    business = cluster.create_business("base")
    wallet, pids = open_wallet(business), [node["pid"] for node in cluster.list_nodes_from_leader(business.id)[2:]]
    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        with pytest.raises(cuvane.OutcomeUnknownError):
            wallet.pay("order", payee=business.payee, amount="1", timeout=3)
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
    assert wallet.pay("order", payee=business.payee, amount="1").status == "signed"
    assert business.get_signed_total() == "1.000000"


def start_key_epoch(cluster):
    directories = [Path(node["config_file"]).parent for node in cluster.nodes]

    def run_step(directory, command, *arguments):
        cluster.run_command("operator", *command.split(), *arguments, cwd=directory)

    def has_loaded_key(url, directory):
        key = json.loads((directory / "next.json").read_text())["identity_key"]
        return key in cluster.http.get(f"{url}/v1/status").json()["identity_keys"]

    for operator, directory in enumerate(directories, 1):
        files = "--key-file operator.key.2 --previous operator.key --public-file next.json"
        run_step(directory, f"keygen --operator {operator} --name operator-{operator} {files}")
        shutil.copy(directory / "operator.key.2", directory / "backup.key")
    wait_until("the nodes have loaded their keys", lambda: all(map(has_loaded_key, cluster.urls, directories)))
    for directory in directories:
        files = "--config node-1.toml --key-backup backup.key --ca-file ../ca.pem --output approval.json"
        run_step(directory, f"epoch approve {files}", *(other / "next.json" for other in directories))
    command = f"epoch start --url {cluster.urls[0]} --ca-file ca.pem --key-file platform.key"
    run_step(cluster.directory, command, *(directory / "approval.json" for directory in directories))


def test_open_client_follows_a_key_epoch(cluster, stack):
    businesses = [cluster.create_business(chain) for chain in CHAINS]
    clients = [stack.enter_context(cuvane.connect(**business.get_settings())) for business in businesses]
    wallets = [
        client.open_wallet(business.id, "buyer", rpc_url=cluster.rpc_url)
        for client, business in zip(clients, businesses, strict=True)
    ]
    earlier = [
        wallet.pay("earlier", payee=business.payee, amount="1")
        for wallet, business in zip(wallets, businesses, strict=True)
    ]
    start_key_epoch(cluster)
    for business, client, wallet, payment in zip(businesses, clients, wallets, earlier, strict=True):
        wait_until(
            "the shard has switched", lambda business=business: business.send_call("GET")["address_proof"].get("epoch")
        )
        with pytest.raises(cuvane.RefusedError):
            wallet.pay("refused", payee=business.payee, amount="501")
        assert client.manifest_hash != cluster.description["cluster_id"]
        assert wallet.get_payment("earlier") == payment
        business.fund_wallet("1")
        assert wallet.send("later", payee=business.payee, amount="1", relay=cluster.relay).transaction_id
        with cuvane.connect(**business.get_settings(manifest_hash=client.manifest_hash)) as pinned:
            assert pinned.open_wallet(business.id, "buyer").address == wallet.address


def test_client_adopts_only_a_proven_recovery(executable, tmp_path, stack, open_wallet):
    with Cluster(executable, tmp_path) as cluster:
        business = cluster.create_business("base")
        wallet = open_wallet(business)
        payment = wallet.pay("order", payee=business.payee, amount="1")
        with pytest.raises(cuvane.RefusedError):
            wallet.pay("refused", payee=business.payee, amount="501")
    files = [node["config_file"] for node in cluster.nodes]
    for node in cluster.nodes:
        Path(node["anchor_file"]).unlink()
    for file in files:
        cluster.run_command("operator", "recover", "inspect", "--config", file, "--output", f"{file}.report")
    for file in files:
        reports = [f"{other}.report" for other in files]
        cluster.run_command(
            "operator", "recover", "approve", "--config", file, "--output", f"{file}.approval", *reports
        )
    for file in files:
        cluster.run_command("operator", "recover", "apply", "--config", file, *(f"{other}.approval" for other in files))
    proxies, reported_times, true_times = Proxies(stack, stack.enter_context(cluster)), [], []

    def intercept(_index, _request, forward):
        reply = forward()
        if "recovery" in reply.body:
            true_times.append(reply.body["recovery"]["time"])
            reply.body["recovery"]["time"] += len(true_times) == 1
        return reply

    proxies.intercept = intercept
    assert open_wallet(business, urls=proxies.urls, on_recovery=reported_times.append).get_payment("order") == payment
    assert [list(times.values()) for times in reported_times] == [true_times[:1]]
    with pytest.raises(cuvane.ProblemError, match="reconciliation_required"):
        wallet.pay("other", payee=business.payee, amount="1")
    assert wallet.get_payment("refused").status == "failed"
    later_times = {str(shard): time + 1 for shard, time in reported_times[0].items()}
    with pytest.raises(cuvane.UnavailableError):
        open_wallet(business, recovery_times=later_times, timeout=3)
