"""Nodes that use direct rounds are killed or paused while all SDKs pay on both chains."""

import os
import re
import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from itertools import count, permutations, product

import pytest

from support.cluster import CHAINS, Cluster, wait_until
from support.drivers import SDKS, summarize_error, summarize_payment

CONCURRENCY_PER_SESSION = 3
PAYMENTS_PER_PHASE = 8


@pytest.fixture
def cluster(executable, tmp_path):
    with Cluster(executable, tmp_path, shard_count=1, has_direct_rounds=True) as started:
        yield started


def count_direct_rounds(cluster):
    metrics = "".join(cluster.http.get(node["metrics_url"] + "/metrics").text for node in cluster.nodes)
    return sum(map(float, re.findall(r"^cuvane_direct_rounds_total\S* (\S+)$", metrics, re.MULTILINE)))


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=lambda number: number.name)
def test_payments_continue_while_two_nodes_fail(cluster, open_session, stack, signal_number):
    businesses = {chain: cluster.create_business(chain) for chain in CHAINS}
    first_node = cluster.list_nodes_from_leader(businesses["base"].id)[0]
    # Each client must learn the other nodes from the first one that fails.
    sessions = {
        (sdk, chain): open_session(sdk, businesses[chain], urls=[first_node["url"]])
        for sdk, chain in product(SDKS, CHAINS)
    }
    payments = {(*key, worker): [] for key in sessions for worker in range(CONCURRENCY_PER_SESSION)}

    def fail_node(node):
        os.kill(node["pid"], signal_number)
        if signal_number == signal.SIGSTOP:
            stack.callback(os.kill, node["pid"], signal.SIGKILL)
        cluster.urls.remove(node["url"])

    def run_phase(failing_node=None):
        """The node fails after the phase's first payment, so that every worker has payments left."""
        completion_indexes = count()

        def pay_orders(sdk, chain, worker):
            signed = payments[sdk, chain, worker]
            for _ in range(PAYMENTS_PER_PHASE):
                signed.append(summarize_payment(sessions[sdk, chain].pay(f"{sdk}-{worker}-{len(signed)}")))
                if next(completion_indexes) == 0 and failing_node:
                    fail_node(failing_node)

        with ThreadPoolExecutor(len(payments)) as executor:
            list(executor.map(lambda key: pay_orders(*key), payments))

    run_phase()
    assert count_direct_rounds(cluster)
    run_phase(first_node)
    run_phase(next(node for node in cluster.list_nodes_from_leader(businesses["base"].id) if node != first_node))

    urls = [node["url"] for node in cluster.nodes]
    readers = {(sdk, chain): open_session(sdk, businesses[chain], urls=urls) for sdk, chain in sessions}

    def check_payments(sdk, chain, worker):
        reader = readers[SDKS[SDKS.index(sdk) - 1], chain]
        for payment in payments[sdk, chain, worker]:
            assert summarize_payment(reader.get_payment(payment["request_id"])) == payment

    with ThreadPoolExecutor(len(payments)) as executor:
        list(executor.map(lambda key: check_payments(*key), payments))
    for chain, business in businesses.items():
        payment_count = sum(len(signed) for key, signed in payments.items() if chain in key)
        assert business.get_signed_total() == f"{payment_count}.000000"


def test_payment_during_an_outage_is_unknown_and_another_sdk_resumes_it(cluster, open_session):
    businesses = {chain: cluster.create_business(chain) for chain in CHAINS}
    sessions = {(sdk, chain): open_session(sdk, businesses[chain]) for sdk, chain in product(SDKS, CHAINS)}
    cases = [(*pair, chain) for pair, chain in product(permutations(SDKS, 2), CHAINS)]

    def is_outcome_unknown(starter, resumer, chain):
        """A call that times out before its first attempt has another error."""
        kind, _ = summarize_error(sessions[starter, chain].pay(f"{starter}-{resumer}", timeoutMs=2000))
        assert kind in ("outcome_unknown", "other")
        return kind == "outcome_unknown"

    with ThreadPoolExecutor(len(cases)) as executor, ExitStack() as outage:
        for node in cluster.list_nodes_from_leader(businesses["base"].id)[2:]:
            os.kill(node["pid"], signal.SIGSTOP)
            outage.callback(os.kill, node["pid"], signal.SIGCONT)
        list(executor.map(lambda case: wait_until("a call was sent", partial(is_outcome_unknown, *case)), cases))
    for starter, resumer, chain in cases:
        payment = summarize_payment(sessions[resumer, chain].pay(f"{starter}-{resumer}"))
        assert summarize_payment(sessions[starter, chain].pay(f"{starter}-{resumer}")) == payment
    for business in businesses.values():
        assert business.get_signed_total() == f"{len(cases) // len(CHAINS)}.000000"
