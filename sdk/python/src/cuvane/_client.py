"""The asynchronous client, which the synchronous one wraps."""

import inspect
import os
import ssl
from collections.abc import Awaitable, Callable, Generator, Mapping, Sequence
from functools import partial, wraps
from typing import Any, ParamSpec, Self

from cuvane._chains.account import create_account
from cuvane._cluster.connection import Connection, RecoveryListener
from cuvane._cluster.discovery import Discovery
from cuvane._cluster.payments import PaymentApi, fetch_wallet
from cuvane._cluster.session import Session
from cuvane._keys import Signer
from cuvane._text import check_type
from cuvane._trace import AttemptListener, TraceparentGetter
from cuvane._trust.manifest import normalize_hex
from cuvane._values import check_id, check_seconds
from cuvane._wallet import AsyncWallet

P = ParamSpec("P")

_MAX_TIMEOUT_SECONDS = 86_400


class AsyncClient:
    """Calls one cluster with one key, in the event loop that connected it."""

    def __init__(self, connection: Connection) -> None:
        """Use `connect_async`."""
        self._connection = connection

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_exception: object) -> None:
        await self.close()

    @property
    def public_key(self) -> str:
        """The key that identifies the caller in policies."""
        return self._connection.public_key

    @property
    def manifest_hash(self) -> str:
        """The hash of the newest verified manifest. Store it for the next connection."""
        return self._connection.manifest.hash

    @property
    def recovery_times(self) -> dict[int, int]:
        """The latest verified recovery of each shard. Store it for the next connection."""
        return dict(self._connection.session.recovery_times)

    async def open_wallet(
        self, business: str, wallet: str, *, rpc_url: str | None = None, allow_unconfirmed_address: bool = False
    ) -> AsyncWallet:
        """Reads a wallet and confirms its address.

        `rpc_url` names an RPC server of the wallet's chain, at which purchases check the balance. A Solana wallet
        needs it for blockhashes, unless a relay builds for it.
        """
        details = await fetch_wallet(self._connection, check_id("business", business), check_id("wallet", wallet))
        account = create_account(self._connection.manifest, details["address"])
        api = PaymentApi(self._connection, business, wallet, account)
        return AsyncWallet(api, details, rpc_url, allow_unconfirmed_address)

    async def close(self) -> None:
        """Closes the connections. A running payment ends with OutcomeUnknownError."""
        await self._connection.session.close()


def _load_roots(ca_file: str | os.PathLike[str]) -> ssl.SSLContext:
    try:
        return ssl.create_default_context(cafile=os.fspath(ca_file) or os.devnull)
    except OSError as error:
        raise ValueError(f'ca_file "{ca_file}" must hold certificates in PEM: {error}') from error


async def connect(
    *,
    urls: Sequence[str],
    cluster_id: str,
    key: Signer,
    ca_file: str | os.PathLike[str] | None = None,
    manifest_hash: str | None = None,
    recovery_times: Mapping[int, int] | Mapping[str, int] | None = None,
    on_recovery: RecoveryListener | None = None,
    hedge_delay: float = 0.4,
    timeout: float = 30,
    get_traceparent: TraceparentGetter | None = None,
    on_attempt: AttemptListener | None = None,
) -> AsyncClient:
    """Reads the chain of manifests from several nodes, verifies it, and returns a client.

    Args:
        urls: At least one node, as https://host:port. The client learns the others from it.
        cluster_id: Pins the cluster. It is the hash of the first manifest, which the operators publish.
        key: Signs requests: the result of `load_key`, or any other `Signer`.
        ca_file: The PEM certificates that verify the nodes. The default is httpx's roots.
        manifest_hash: An earlier `client.manifest_hash`. Only that manifest and its successors are accepted.
        recovery_times: An earlier `client.recovery_times`. No answer of a log without those recoveries is accepted.
        on_recovery: Should store the next `recovery_times`. No answer of a recovered log is used before it returns.
        hedge_delay: The seconds for which a node that holds a call may be silent before another gets it too.
        timeout: The seconds for one call to the cluster with all its retries. A long poll adds its wait.
        get_traceparent: Returns a W3C traceparent header or None when a call begins. A node logs it with a slow call.
        on_attempt: Gets an `Attempt` when one ends, on the client's event loop. An error that it raises is ignored.
    """
    cluster_id = normalize_hex("cluster_id", cluster_id)
    pinned_hash = cluster_id if manifest_hash is None else normalize_hex("manifest_hash", manifest_hash)
    if not (hasattr(key, "public_key") and hasattr(key, "sign")):
        raise TypeError("key must be the result of load_key, or an object with public_key and sign")
    if inspect.iscoroutinefunction(on_recovery):
        raise TypeError("on_recovery is a coroutine function, expected a plain one that stores the times and returns")
    session = Session(
        None if ca_file is None else _load_roots(ca_file),
        1000 * check_seconds("hedge_delay", hedge_delay, _MAX_TIMEOUT_SECONDS),
        1000 * check_seconds("timeout", timeout, _MAX_TIMEOUT_SECONDS),
    )
    session.get_traceparent, session.on_attempt = get_traceparent, on_attempt
    for shard, time in (recovery_times or {}).items():  # JSON turns the keys into strings.
        session.recovery_times[int(shard)] = check_type(f"recovery_times[{shard}]", time, int)
    discovery = Discovery(session, urls, cluster_id, pinned_hash)
    connection = Connection(session, discovery, key, on_recovery)
    try:
        await discovery.refresh_cluster()
    except BaseException:
        await session.close()
        raise
    session.tasks.start_task(discovery.discover_operators())
    return AsyncClient(connection)


class PendingClient:
    """The result of `connect_async`, for either `await` or `async with`."""

    def __init__(self, connect: Callable[[], Awaitable[AsyncClient]]) -> None:
        self._connect = connect

    def __await__(self) -> Generator[Any, None, AsyncClient]:
        return self._connect().__await__()

    async def __aenter__(self) -> AsyncClient:
        self._client = await self
        return self._client

    async def __aexit__(self, *_exception: object) -> None:
        await self._client.close()


def _defer_connection(open_client: Callable[P, Awaitable[AsyncClient]]) -> Callable[P, PendingClient]:
    @wraps(open_client, assigned=("__doc__",))
    def connect_async(*arguments: P.args, **keywords: P.kwargs) -> PendingClient:
        return PendingClient(partial(open_client, *arguments, **keywords))

    return connect_async


connect_async = _defer_connection(connect)
