"""The operators replace their keys once, while a client of each SDK is open on each chain."""

from contextlib import ExitStack
from itertools import product
from types import SimpleNamespace

import pytest

from support.cluster import CHAINS, Cluster, wait_until
from support.drivers import SDKS, summarize_error, summarize_payment
from support.servers import Proxies

pytestmark = pytest.mark.parametrize("sdk", SDKS)

REFUSAL = "refused", "per_payment_limit_exceeded"


@pytest.fixture(scope="module")
def cluster(executable, tmp_path_factory):
    with Cluster(executable, tmp_path_factory.mktemp("epochs"), has_direct_rounds=True) as started:
        yield started


@pytest.fixture(scope="module")
def earlier(cluster, drivers):
    """Starts the key epoch, and returns the sessions, payments and refusals from before it."""
    businesses = {chain: cluster.create_business(chain) for chain in CHAINS}
    with ExitStack() as stack:
        sessions, payments, replies, proxies = {}, {}, [], Proxies(stack, cluster)
        for sdk, chain in product(SDKS, CHAINS):
            sessions[sdk, chain], _ = drivers[sdk].connect_session(businesses[chain])
            stack.callback(sessions[sdk, chain].send_command, "close")
            payments[sdk, chain] = summarize_payment(sessions[sdk, chain].pay(f"earlier-{sdk}"))
        proxies.intercept = lambda _index, _request, forward: replies.append(forward()) or replies[-1]
        recorder, _ = drivers["go"].connect_session(businesses["base"], urls=proxies.urls)
        assert summarize_error(recorder.pay("refused", "501")) == REFUSAL
        recorder.send_command("close")
        cluster.start_key_epoch()
        for business in businesses.values():
            wait_until("the shard has switched", lambda b=business: b.send_call("GET")["address_proof"].get("epoch"))
        refusal = next(reply for reply in replies if reply.status == 422)
        yield SimpleNamespace(businesses=businesses, sessions=sessions, payments=payments, refusal=refusal)


@pytest.fixture(scope="module")
def manifest_hash(cluster, drivers, earlier):
    session, _ = drivers["go"].connect_session(earlier.businesses["base"])
    newest_hash = session.get_manifest_hash()
    session.send_command("close")
    assert newest_hash != cluster.description["cluster_id"]
    return newest_hash


@pytest.mark.parametrize("chain", CHAINS)
def test_open_client_follows_the_epoch(sdk, chain, earlier, manifest_hash):
    session = earlier.sessions[sdk, chain]
    assert summarize_error(session.pay(f"refused-{sdk}", "501")) == REFUSAL
    assert session.get_manifest_hash() == manifest_hash
    assert summarize_payment(session.get_payment(f"earlier-{sdk}")) == earlier.payments[sdk, chain]
    assert summarize_payment(session.pay(f"later-{sdk}"))["amount"] == "1.000000"


def test_receipt_of_the_earlier_keys_is_rejected(sdk, earlier, manifest_hash, proxies, open_session):
    session = open_session(sdk, earlier.businesses["base"], proxies, manifestHash=manifest_hash)
    # A receipt does not cover the message, which therefore shows the answer that the SDK has accepted.
    earlier.refusal.body["reason"]["message"] = "replayed"
    replays = [earlier.refusal] * 2
    proxies.intercept = lambda _index, _request, forward: replays.pop() if replays else forward()
    reason = session.get_payment("refused")["reason"]
    assert reason["code"] == REFUSAL[1]
    assert (reason["message"] == "replayed", replays) == (False, [])


def test_pinned_client_rejects_nodes_that_hide_the_epoch(sdk, earlier, manifest_hash, proxies, drivers):
    proxies.description_overrides = {"successors": []}

    def is_pin_reported():
        """A call that times out before its first answer has another message."""
        settings = {"urls": proxies.urls, "manifestHash": manifest_hash, "timeoutMs": 1000}
        _, result = drivers[sdk].connect_session(earlier.businesses["base"], **settings)
        assert not proxies.requests, "the client has sent a signed request"
        return manifest_hash in result["message"]

    wait_until("the error names the pinned manifest", is_pin_reported)
