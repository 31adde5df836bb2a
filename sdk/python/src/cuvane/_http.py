"""Single HTTP exchanges on reused connections. journal/python-sdk.md explains why they use HTTP/1.1."""

import asyncio
import ipaddress
import ssl
import urllib.request
from collections.abc import Callable
from contextlib import suppress
from functools import cache
from typing import NamedTuple

import httpx

from cuvane._runtime import TaskSet, read_monotonic_ms
from cuvane._text import encode_base64

# For the TCP connection and for the TLS handshake. The kernel repeats a lost SYN after 1 s, and then after 3 s.
_TIMEOUTS = {"connect": 2.5}
_SPARE_IDLE_TIMEOUT_MS = 5000
# It is below the nodes' 2 minutes, so that no request is sent on a connection that is closing.
_LAST_IDLE_TIMEOUT_MS = 90_000
# The least part of a response that counts as progress.
_PROGRESS_SIZE = 4 << 10
_LOOPBACK_HOSTS = ("localhost", "127.0.0.0/8", "::1")

CONNECT_ERRORS = (httpx.ConnectError, httpx.ConnectTimeout, httpx.ProxyError)


class Response(NamedTuple):
    status: int
    headers: httpx.Headers
    body: bytes


@cache
def load_default_roots() -> ssl.SSLContext:
    """Returns httpx's default context, which honors SSL_CERT_FILE and SSL_CERT_DIR."""
    return httpx.create_ssl_context()


def _matches_exclusion(url: httpx.URL, entry: str) -> bool:
    """`entry` is *, an address, a range, or a domain with an optional port. A leading dot omits the domain itself."""
    with suppress(ValueError):
        return ipaddress.ip_address(url.host) in ipaddress.ip_network(entry, strict=False)
    domain, _, port = entry.removeprefix("*").partition(":")
    matches_host = url.host == domain or url.host.endswith("." + domain.removeprefix("."))
    return entry == "*" or (domain != "" and matches_host and port in ("", str(get_port(url))))


def get_port(url: httpx.URL) -> int:
    return url.port or (443 if url.scheme == "https" else 80)


def find_proxy(url: httpx.URL) -> httpx.URL | None:
    """Applies HTTPS_PROXY, HTTP_PROXY and NO_PROXY by Go's rules, so that all SDKs take the same route."""
    proxies = urllib.request.getproxies_environment()
    exclusions = (*_LOOPBACK_HOSTS, *proxies.get("no", "").lower().split(","))
    proxy = proxies.get(url.scheme)
    if not proxy or any(_matches_exclusion(url, entry.strip()) for entry in exclusions):
        return None
    return parse_http_url(f"{url.scheme.upper()}_PROXY", proxy if "://" in proxy else f"http://{proxy}")


def parse_http_url(name: str, text: str) -> httpx.URL:
    """The error does not quote `text`, because it may hold an API key or a password."""
    try:
        url = httpx.URL(text)
    except httpx.InvalidURL:
        url = httpx.URL()
    if url.scheme not in ("http", "https") or not url.host:
        raise ValueError(f"{name} must start with http:// or https:// and name a host")
    return url


class ConnectionPool:
    """Opens a connection only if all others to that origin are busy, and soon closes all idle ones but the latest.

    Each connection has its own transport, because httpx's pool visits all its connections for each request.
    """

    def __init__(self, tasks: TaskSet, ssl_context: ssl.SSLContext | None = None) -> None:
        self._tasks = tasks
        self._ssl_context = ssl_context
        # By origin, each transport with the time of its last use, oldest first.
        self._idle: dict[tuple[str, bytes], list[tuple[float, httpx.AsyncHTTPTransport]]] = {}
        self._latest: httpx.AsyncHTTPTransport | None = None
        self._sweeper: asyncio.Task[None] | None = None
        self._is_closed = False

    async def send_request(
        self,
        method: str,
        url: httpx.URL | str,
        *,
        timeout_ms: float,
        max_size: int,
        headers: dict[str, str] | None = None,
        body: bytes = b"",
        is_single_use: bool = False,
        on_progress: Callable[[int], float] | None = None,
    ) -> Response:
        """`on_progress` gets the size of a large response as it grows, and returns a new timeout in milliseconds."""
        if self._is_closed:
            raise httpx.ConnectError("the client is closed")
        request = httpx.Request(method, url, headers=headers, content=body, extensions={"timeout": _TIMEOUTS})
        if request.url.userinfo:
            credentials = f"{request.url.username}:{request.url.password}".encode()
            request.headers["Authorization"] = f"Basic {encode_base64(credentials)}"
        origin = (request.url.scheme, request.url.netloc)
        idle = self._idle.get(origin)
        transport = idle.pop()[1] if idle else self._create_transport(request.url)
        is_kept = False
        try:
            async with asyncio.timeout(timeout_ms / 1000) as timeout:
                response = await transport.handle_async_request(request)
                content, reported_size = bytearray(), 0
                async for chunk in response.aiter_raw():
                    content += chunk
                    if len(content) > max_size:
                        raise ValueError(f"the response exceeds {max_size} bytes")
                    if on_progress and len(content) - reported_size >= _PROGRESS_SIZE:
                        reported_size = len(content)
                        timeout.reschedule(asyncio.get_running_loop().time() + on_progress(reported_size) / 1000)
            is_kept = not self._is_closed and (idle is not None or not is_single_use)
            return Response(response.status_code, response.headers, bytes(content))
        except TimeoutError:
            raise TimeoutError(f"no response within {timeout_ms:g} ms") from None
        finally:
            if is_kept:
                self._release_transport(origin, transport)
            else:
                await transport.aclose()

    async def close(self) -> None:
        self._is_closed = True
        while self._idle:
            for _, transport in self._idle.popitem()[1]:
                await transport.aclose()

    def _create_transport(self, url: httpx.URL) -> httpx.AsyncHTTPTransport:
        limits = httpx.Limits(max_connections=1, keepalive_expiry=None)
        context = self._ssl_context or load_default_roots()
        return httpx.AsyncHTTPTransport(verify=context, limits=limits, proxy=find_proxy(url))

    def _release_transport(self, origin: tuple[str, bytes], transport: httpx.AsyncHTTPTransport) -> None:
        self._idle.setdefault(origin, []).append((read_monotonic_ms(), transport))
        self._latest = transport
        if self._sweeper is None or self._sweeper.done():
            self._sweeper = self._tasks.start_task(self._close_idle_transports())

    async def _close_idle_transports(self) -> None:
        while self._idle:
            await asyncio.sleep(_SPARE_IDLE_TIMEOUT_MS / 2000)
            for origin, idle in list(self._idle.items()):
                while idle and self._has_expired(*idle[0]):
                    await idle.pop(0)[1].aclose()
                if not idle:
                    self._idle.pop(origin, None)

    def _has_expired(self, used_at: float, transport: httpx.AsyncHTTPTransport) -> bool:
        timeout_ms = _LAST_IDLE_TIMEOUT_MS if transport is self._latest else _SPARE_IDLE_TIMEOUT_MS
        return read_monotonic_ms() - used_at > timeout_ms
