"""Mock nodes that serve the chains of the shared vectors. The cluster supplies only a TLS certificate."""

import json

import pytest

import cuvane
from support.cluster import REPOSITORY
from support.servers import Reply, create_problem, run_server

VECTORS = json.loads((REPOSITORY / "internal/core/cluster/testdata/vectors.json").read_text())
NAMED_VECTORS = {vector["name"]: vector for vector in VECTORS["merges"] + VECTORS["receipts"]}
STALE, CURRENT = NAMED_VECTORS["first epoch"], NAMED_VECTORS["newest epoch"]
COMPETING = {"successors": NAMED_VECTORS["competing successor"]["offered"]}


@pytest.fixture
def connect_to(stack, cluster, base_business):
    def connect_with_first_url(nodes, **settings):
        def handle_request(node):
            if node is None:
                return create_problem(404, "not_found")
            successors = [VECTORS["certificates"][index] for index in node["successors"]]
            listed = [{"url": url, "operator": operator} for operator, url in enumerate(urls, 1)]
            return Reply(
                200, {"manifest": VECTORS["manifest"], "successors": successors, "nodes": listed, "leaders": []}
            )

        urls = [
            stack.enter_context(run_server(lambda _request, node=node: handle_request(node), cluster.nodes[0])).url
            for node in nodes
        ]
        defaults = {"urls": urls if None in nodes else urls[:1], "cluster_id": VECTORS["cluster_id"], "hedge_delay": 60}
        return stack.enter_context(cuvane.connect(**base_business.get_settings(**defaults | settings)))

    return connect_with_first_url


def test_two_nodes_cannot_hide_an_epoch(connect_to):
    current_hash = connect_to([CURRENT]).manifest_hash
    assert current_hash != VECTORS["cluster_id"]
    assert connect_to([STALE, STALE, CURRENT, CURRENT, CURRENT]).manifest_hash == current_hash
    assert connect_to([STALE] * 4 + [CURRENT], manifest_hash=current_hash.upper()).manifest_hash == current_hash
    assert connect_to([None] * 4 + [CURRENT]).manifest_hash == current_hash


def test_competing_successors_are_an_error_unless_the_pinned_manifest_decides(connect_to):
    nodes, current_hash = [COMPETING] + [CURRENT] * 4, connect_to([CURRENT]).manifest_hash
    with pytest.raises(cuvane.ManifestConflictError):
        connect_to(nodes)
    assert connect_to(nodes, manifest_hash=current_hash).manifest_hash == current_hash
