"""Keeps a session's list of nodes and chain of manifests complete and current."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress

from cuvane._cluster.execution import Call, Execution
from cuvane._cluster.session import MAX_NODE_COUNT, Session, decode_response
from cuvane._errors import ManifestConflictError, UnavailableError
from cuvane._http import Response
from cuvane._retry.call import ATTEMPT_TIMEOUT_MS
from cuvane._runtime import read_monotonic_ms, sleep_ms
from cuvane._text import Document, format_value
from cuvane._trust.chain import ManifestChain, check_pin, merge_chains, verify_chain
from cuvane._trust.manifest import OPERATORS, THRESHOLD

# These bound the time between two reads of the list of nodes.
_MIN_INTERVAL_MS = 500
_MAX_INTERVAL_MS = 60_000
# Bounds what one node can make every client decode. It allows for about 1,000 key epochs.
_MAX_DESCRIPTION_SIZE = 4 << 20
_MAX_SHARD_COUNT = 4096
_TARGET = "/v1/cluster"


class Discovery:
    def __init__(self, session: Session, urls: Sequence[str], cluster_id: str, pinned_hash: str) -> None:
        if isinstance(urls, str) or not urls:
            raise ValueError(f"urls is {format_value(urls)}, expected a list of at least one node's URL")
        self._configured_urls = set()
        for url in urls:
            if (node := session.add_node(url)) is None:
                raise ValueError(f"node URL {format_value(url)} must have the form https://host:port")
            self._configured_urls.add(node)
        self.chain: ManifestChain = ()
        self._session = session
        self._cluster_id = cluster_id
        self._pinned_hash = pinned_hash
        self._operator_urls: dict[int, str] = {}
        self._pending_reads: dict[str, asyncio.Task[None]] = {}
        self._refreshed_at = read_monotonic_ms()

    async def refresh_cluster(self) -> None:
        """Reads the list of nodes, and then several nodes' chains, so that two operators cannot hide an epoch."""
        started_at = read_monotonic_ms()
        await self._fetch_cluster()
        elapsed_ms = read_monotonic_ms() - started_at
        timeout_ms = min(elapsed_ms + self._session.nodes.hedge_delay_ms, self._session.timeout_ms - elapsed_ms)
        # The description is one node's word, and could list that node's aliases, which would answer first.
        described_urls = self._operator_urls.values() if len(self._configured_urls) < THRESHOLD else ()
        pending = {self.start_chain_read(url) for url in self._configured_urls.union(described_urls)}
        valid_count = 0
        with suppress(TimeoutError):  # The chains that arrive later are still adopted.
            async with asyncio.timeout(timeout_ms / 1000):
                while pending and valid_count < THRESHOLD:
                    done, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
                    for error in (read.exception() for read in done):
                        if isinstance(error, ManifestConflictError):
                            raise error
                        valid_count += error is None

    def refresh_periodically(self) -> None:
        """Starts a refresh if the last one is old, because operators add and move nodes, and change keys."""
        if read_monotonic_ms() - self._refreshed_at > _MAX_INTERVAL_MS:
            self._refreshed_at = read_monotonic_ms()
            self._session.tasks.start_task(self.refresh_cluster())

    async def discover_operators(self) -> None:
        """Reads the list until it has a node of each operator. A node lists only the peers that it has heard from."""
        started_at = read_monotonic_ms()
        while len(self._operator_urls) < len(OPERATORS):
            await sleep_ms(min(max((read_monotonic_ms() - started_at) / 4, _MIN_INTERVAL_MS), _MAX_INTERVAL_MS))
            with suppress(UnavailableError):
                await self._fetch_cluster()

    def start_chain_read(self, node: str) -> asyncio.Task[None]:
        """Makes one attempt to adopt the chain of `node`, unless one is running."""
        if node not in self._pending_reads or self._pending_reads[node].done():
            self._pending_reads[node] = self._session.tasks.start_task(self._read_chain(node))
        return self._pending_reads[node]

    async def _read_chain(self, node: str) -> None:
        response = await self._session.node_pool.send_request(
            "GET", node + _TARGET, timeout_ms=ATTEMPT_TIMEOUT_MS, max_size=_MAX_DESCRIPTION_SIZE, is_single_use=True
        )
        self._adopt_chain(verify_chain(self._cluster_id, decode_response(response)))

    async def _fetch_cluster(self) -> None:
        call = Call("public", "GET", _TARGET, self._accept_description, max_response_size=_MAX_DESCRIPTION_SIZE)
        await Execution(self._session, call).run_call()

    def _accept_description(self, response: Response, _node: str) -> None:
        description = decode_response(response)
        chain = verify_chain(self._cluster_id, description)
        self._add_nodes(description)  # A node that lags still leads to the others.
        self._adopt_chain(chain)
        self._session.clock.record_time(description.get("cluster_time"))

    def _adopt_chain(self, chain: ManifestChain) -> None:
        check_pin(chain, self._pinned_hash)
        self.chain = merge_chains(self.chain, chain)

    def _add_nodes(self, description: Document) -> None:
        """Removes no node, so one node's answer cannot cut the client off from the others."""
        urls = {}
        for index, node in enumerate(description["nodes"][:MAX_NODE_COUNT]):
            if url := self._session.add_node(node.get("url")):
                urls[index] = url
                if node.get("operator") in OPERATORS:
                    self._operator_urls[node["operator"]] = url
        for shard, index in enumerate(description["leaders"][:_MAX_SHARD_COUNT]):
            if index in urls:
                self._session.nodes.leaders[shard] = urls[index]
