"""Failures and operations of real node processes. Each test has its own cluster."""

import os
import signal
from pathlib import Path

import pytest

import cuvane
from support.cluster import CHAINS, Cluster, wait_until
from support.servers import Proxies


@pytest.fixture
def cluster(executable, tmp_path):
    with Cluster(executable, tmp_path) as started:
        yield started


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
    cluster.start_key_epoch()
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
