"""Mock servers on loopback ports."""

import base64
import json
import ssl
import threading
from contextlib import contextmanager
from dataclasses import dataclass, field
from email.message import Message
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import httpx

from support.cluster import PAYEES

FEE_PAYER = "4Nd1mBQtrMJVYVfKf2PJy9NZUZdTAsp7D4xWLs4gDB4T"
OFFERS = {
    "base": {
        "network": "eip155:8453",
        "asset": "0x833589fCD6eDb6E08f4c7C32D4f71b54bdA02913",
        "extra": {"name": "USD Coin", "version": "2"},
    },
    "solana": {
        "network": "solana:5eykt4UsFv8P8NJdTREpY1vzqKqZKvdp",
        "asset": "EPjFWdd5AufqSSqeM2qN1xzybapC8G4wEGGkZwyTDt1v",
        "extra": {"feePayer": FEE_PAYER},
    },
}


@dataclass
class Request:
    method: str
    path: str
    headers: Message
    body: bytes


@dataclass
class Reply:
    status: int
    body: bytes | dict = b""
    headers: dict = field(default_factory=dict)


class Server(ThreadingHTTPServer):
    request_queue_size = 256

    def __init__(self, handle):
        super().__init__(("127.0.0.1", 0), Handler)
        self.handle = handle
        self.connections = set()

    def handle_error(self, request, client_address):
        """Clients disconnect in many tests."""


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def handle(self):
        self.server.connections.add(self)
        try:
            super().handle()
        finally:
            self.server.connections.remove(self)

    def answer_request(self):
        """A reply of None closes the connection."""
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        reply = self.server.handle(Request(self.command, self.path, self.headers, body))
        if reply is None:
            self.close_connection = True
            return
        content = reply.body if isinstance(reply.body, bytes) else json.dumps(reply.body).encode()
        self.send_response_only(reply.status)
        for name, value in (reply.headers | {"Content-Length": len(content)}).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(content)

    do_GET = do_PUT = do_POST = do_PATCH = do_DELETE = answer_request  # noqa: N815


@contextmanager
def run_server(handle, node=None, certificate_file=None):
    """The server uses TLS with the certificate of `node`, or with the key and certificate in `certificate_file`."""
    with Server(handle) as server:
        server.url = f"{'https' if node or certificate_file else 'http'}://127.0.0.1:{server.server_port}"
        if node or certificate_file:
            context, prefix = (
                ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER),
                node and node["config_file"].removesuffix(".toml"),
            )
            context.load_cert_chain(*([f"{prefix}-api.pem", f"{prefix}-api.key"] if node else [certificate_file]))
            server.socket = context.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()


def create_problem(status, code, **fields):
    return Reply(status, {"status": status, "code": code, "detail": "forged", **fields})


class Proxies:
    """A proxy in front of each node. They describe a cluster of proxies whose every leader is proxy 0."""

    def __init__(self, stack, cluster):
        self.cluster = cluster
        # It gets the proxy's index, a signed request, and a function that returns the node's reply.
        self.intercept = lambda index, request, forward: forward()
        self.description_overrides = {}
        self.requests = []
        self.servers = [
            stack.enter_context(run_server(lambda request, index=index: self.handle_request(index, request), node))
            for index, node in enumerate(cluster.nodes)
        ]
        self.urls = [server.url for server in self.servers]

    def handle_request(self, index, request):
        def forward():
            url, headers = self.cluster.urls[index] + request.path, dict(request.headers)
            response = self.cluster.http.request(request.method, url, headers=headers, content=request.body)
            kept = {
                name: response.headers[name]
                for name in ("Cuvane-Receipt", "Retry-After", "Server-Timing")
                if name in response.headers
            }
            return Reply(response.status_code, response.json() if "/v1/" in request.path else response.content, kept)

        if "Cuvane-Key" in request.headers:
            self.requests.append((index, request))
            return self.intercept(index, request, forward)
        reply = forward()
        if request.path == "/v1/cluster":
            reply.body["nodes"] = [{"url": url, "operator": number} for number, url in enumerate(self.urls, 1)]
            reply.body["leaders"] = [0 for _ in reply.body["leaders"]]
            reply.body |= self.description_overrides
        return reply


class Forwarder:
    """Stands in front of a relay or an RPC server."""

    def __init__(self, stack, target_url):
        self.requests = []
        self.intercept = lambda request, forward: forward()
        http = stack.enter_context(httpx.Client(timeout=70, trust_env=False))

        def handle_request(request):
            def forward():
                url = target_url + request.path.rstrip("/")
                response = http.post(url, content=request.body, headers={"Content-Type": "application/json"})
                return Reply(response.status_code, response.json())

            self.requests.append(request)
            return self.intercept(request, forward)

        self.url = stack.enter_context(run_server(handle_request)).url


class Seller:
    """An x402 seller that settles nothing."""

    def __init__(self, stack, chain):
        self.offer = {"scheme": "exact", "payTo": PAYEES[chain], "amount": "1000", "maxTimeoutSeconds": 60} | OFFERS[
            chain
        ]
        self.other_offers = []
        self.requests = []
        self.payments = []
        self.answer_unpaid = self.demand_payment
        self.answer_paid = lambda request: Reply(200, b"the report")
        self.url = stack.enter_context(run_server(self.handle_request)).url

    def demand_payment(self, _request):
        required = {"x402Version": 2, "resource": {"url": self.url}, "accepts": [*self.other_offers, self.offer]}
        return create_demand(json.dumps(required).encode())

    def handle_request(self, request):
        self.requests.append(request)
        header = request.headers.get("Payment-Signature") or request.headers.get("X-Payment")
        if header is None:
            return self.answer_unpaid(request)
        self.payments.append(base64.b64decode(header))
        return self.answer_paid(request)


def create_demand(encoding):
    return Reply(402, headers={"Payment-Required": base64.b64encode(encoding).decode()})
