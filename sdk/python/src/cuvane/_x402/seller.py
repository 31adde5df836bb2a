"""HTTP exchanges with a seller."""

import asyncio
import gzip
import io
import ipaddress
import re
import socket
import zlib
from collections.abc import Collection
from contextlib import aclosing, suppress
from itertools import pairwise
from typing import cast

import httpx

from cuvane._http import find_proxy, get_port, load_default_roots
from cuvane._x402.wire import PAYMENT_HEADERS

_MAX_REDIRECT_COUNT = 20
# The reference client's limit on a body with offers. It also applies to errors, whose remainder is dropped.
_MAX_ERROR_SIZE = 1 << 20
_TIMEOUT = httpx.Timeout(300, connect=10)
# A proxy's resolver may read such a host, like 127.1, as an address.
_NUMERIC_HOST = re.compile(r"(^|\.)(\d+|0x[\da-f]*)\.?$")
# A sandbox may drop DNS queries.
_PROXIED_LOOKUP_TIMEOUT_SECONDS = 1
# These embed an IPv4 address, which a gateway would connect to: IPv4-compatible, NAT64, Teredo and 6to4.
_TUNNEL_NETWORKS = [ipaddress.ip_network(text) for text in ("::/96", "64:ff9b::/32", "2001::/32", "2002::/16")]


def _get_origin(url: httpx.URL) -> tuple[str, bytes]:
    return url.scheme, url.netloc


def is_failure(response: httpx.Response) -> bool:
    """Unlike `is_error`, it includes the statuses from 600."""
    return response.status_code >= 400


def has_lost_method(response: httpx.Response) -> bool:
    """Reports whether a redirect other than 303 has made the request a GET, which is not what the caller buys."""
    return any(
        redirect.status_code != 303 and redirect.request.method != following.request.method
        for redirect, following in pairwise([*response.history, response])
    )


def _decompress_gzip(encoding: bytes, max_size: int) -> bytes:
    """Stops soon after `max_size` bytes. The decoders of httpx have no limit."""
    content = bytearray()
    try:
        with gzip.GzipFile(fileobj=io.BytesIO(encoding)) as reader:
            while len(content) <= max_size and (chunk := reader.read(1 << 16)):
                content += chunk
    except (OSError, EOFError, zlib.error) as error:
        raise httpx.DecodingError(f"the response's gzip encoding is invalid: {error}") from error
    return bytes(content)


def is_public_address(text: str) -> bool:
    address = ipaddress.ip_address(text)
    address = getattr(address, "ipv4_mapped", None) or address
    is_local = address.is_multicast or address.is_reserved or getattr(address, "is_site_local", False)
    return address.is_global and not is_local and not any(address in network for network in _TUNNEL_NETWORKS)


class SellerTransport(httpx.AsyncBaseTransport):
    """Uses the environment's proxy. With `private_sellers`, it connects only to those and to public addresses."""

    def __init__(self, private_sellers: Collection[str] | None = None) -> None:
        self._private_sellers = private_sellers
        self._transports: dict[tuple[str, bytes], httpx.AsyncHTTPTransport] = {}

    async def handle_async_request(self, request: httpx.Request) -> httpx.Response:
        # A proxy hides the address that it connects to, so only a certificate can show that the host is public.
        url = request.url
        proxy = find_proxy(url) if self._private_sellers is None or url.scheme == "https" else None
        if _get_origin(url) not in self._transports:
            self._transports[_get_origin(url)] = httpx.AsyncHTTPTransport(verify=load_default_roots(), proxy=proxy)
        transport = self._transports[_get_origin(url)]
        if self._private_sellers is None:
            return await transport.handle_async_request(request)
        addresses = await self._resolve_host(url, self._private_sellers, has_proxy=proxy is not None)
        if proxy:
            return await transport.handle_async_request(request)

        async def send_to_address(address: str) -> httpx.Response:
            """A second lookup could give an address that was not checked."""
            extensions = {**request.extensions, "sni_hostname": url.raw_host.decode()}
            headers, stream = request.headers, request.stream
            return await transport.handle_async_request(
                httpx.Request(
                    request.method, url.copy_with(host=address), headers=headers, stream=stream, extensions=extensions
                )
            )

        for address in addresses[:-1]:
            with suppress(httpx.ConnectError, httpx.ConnectTimeout):
                return await send_to_address(address)
        return await send_to_address(addresses[-1])

    async def aclose(self) -> None:
        for transport in self._transports.values():
            await transport.aclose()

    @staticmethod
    async def _resolve_host(url: httpx.URL, private_sellers: Collection[str], *, has_proxy: bool) -> list[str]:
        port = get_port(url)
        try:
            async with asyncio.timeout(_PROXIED_LOOKUP_TIMEOUT_SECONDS if has_proxy else None):
                records = await asyncio.get_running_loop().getaddrinfo(url.raw_host, port, type=socket.SOCK_STREAM)
        except OSError as error:
            if has_proxy and _NUMERIC_HOST.search(url.raw_host.decode()):
                raise httpx.ConnectError(f"host {url.host} is not in the standard notation of IPv4") from error
            if has_proxy:  # In a sandbox, only the proxy resolves names.
                return []
            raise httpx.ConnectError(f"resolve {url.host}: {error}") from error
        addresses = [str(record[4][0]) for record in records]
        allowed = [
            address
            for address in addresses
            if is_public_address(address) or httpx.URL(host=address, port=port).netloc.decode() in private_sellers
        ]
        if not allowed or (has_proxy and allowed != addresses):
            raise httpx.ConnectError(f"{url.host} has an address that is not public, and is not in private_sellers")
        return allowed


class Seller:
    def __init__(self, transport: httpx.AsyncBaseTransport, max_response_size: int) -> None:
        self._client = httpx.AsyncClient(transport=transport, timeout=_TIMEOUT, trust_env=False)
        self._max_response_size = max_response_size

    async def prepare_request(self, request: httpx.Request | str) -> httpx.Request:
        """Reads a streamed body, because the request is sent twice."""
        request = httpx.Request("GET", request) if isinstance(request, str) else request
        if request.url.scheme not in ("http", "https") or not request.url.host:
            raise ValueError("the request's URL must start with http:// or https:// and name a host")
        for name in PAYMENT_HEADERS.values():
            if name in request.headers:
                raise ValueError(f"the request already has the header {name}, which carries the payment")
        is_async = isinstance(request.stream, httpx.AsyncByteStream)
        content = await (request.aread() if is_async else asyncio.to_thread(request.read))
        headers = request.headers.copy()
        headers.pop("Transfer-Encoding", None)
        if headers.get("Accept-Encoding") != "identity":
            headers["Accept-Encoding"] = "gzip"
        return self._client.build_request(
            request.method, request.url, headers=headers, content=content, extensions=request.extensions
        )

    async def send_request(self, first: httpx.Request, payment_headers: dict[str, str]) -> httpx.Response:
        """Follows redirects. Whoever holds a payment can redeem it, so only the origin of `first` gets it."""
        request, history = first, list[httpx.Response]()
        for _ in range(_MAX_REDIRECT_COUNT + 1):
            for name, value in payment_headers.items():
                request.headers.pop(name, None)
                if _get_origin(request.url) == _get_origin(first.url):
                    request.headers[name] = value
            async with aclosing(await self._client.send(request, stream=True)) as response:
                if response.next_request is None:
                    complete = await self._read_response(response)
                    complete.history = history
                    return complete
            history.append(response)
            request = response.next_request
        raise httpx.TooManyRedirects(f"the request has more than {_MAX_REDIRECT_COUNT} redirects", request=request)

    async def _read_response(self, response: httpx.Response) -> httpx.Response:
        """Leaves any encoding but gzip as it is, with its header."""
        max_size, received = _MAX_ERROR_SIZE if is_failure(response) else self._max_response_size, bytearray()
        async for chunk in cast(httpx.AsyncByteStream, response.stream):  # A mock transport's response is already read.
            received += chunk
            if len(received) > max_size:
                break
        content, headers = bytes(received), response.headers.copy()
        if headers.get("Content-Encoding", "").lower() == "gzip" and len(content) <= max_size:
            content = await asyncio.to_thread(_decompress_gzip, content, max_size)
            del headers["Content-Encoding"]
            headers["Content-Length"] = str(len(content))
        if len(content) > max_size and not is_failure(response):
            raise httpx.ReadError(f"the response exceeds max_response_size {max_size}")
        complete = httpx.Response(response.status_code, content=content, request=response.request)
        complete.headers = headers  # The constructor would decode the content.
        return complete
