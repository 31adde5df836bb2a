"""HTTPS_PROXY. The mock proxy tunnels every name to one loopback port."""

import ssl
import threading
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from socket import SHUT_RDWR, create_connection
from socketserver import StreamRequestHandler, ThreadingTCPServer

import httpx
import pytest
from cryptography import x509
from cryptography.hazmat.primitives import serialization

import cuvane
from cuvane._http import find_proxy
from support.cluster import generate_key_file
from support.servers import Seller, run_server


def write_certificate(path, *hosts):
    key, name, now = generate_key_file(path)._private_key, x509.Name.from_rfc4514_string("CN=test"), datetime.now(UTC)
    builder = x509.CertificateBuilder(name, name, key.public_key(), 1, now - timedelta(1), now + timedelta(1))
    certificate = builder.add_extension(x509.SubjectAlternativeName(map(x509.DNSName, hosts)), False).sign(key, None)
    path.write_bytes(path.read_bytes() + certificate.public_bytes(serialization.Encoding.PEM))
    return path


def copy_bytes(source, destination):
    with suppress(OSError):
        while data := source.recv(1 << 16):
            destination.sendall(data)
        destination.shutdown(SHUT_RDWR)


class Tunnel(StreamRequestHandler):
    def handle(self):
        self.server.targets.add(self.rfile.readline().split()[1].decode())
        while self.rfile.readline().strip():
            pass
        with create_connection(self.server.upstream_address) as upstream:
            self.wfile.write(b"HTTP/1.1 200 OK\r\n\r\n")
            threading.Thread(target=copy_bytes, args=(upstream, self.request), daemon=True).start()
            copy_bytes(self.request, upstream)


def test_proxy_carries_the_calls_to_nodes_and_sellers(
    base_business, open_wallet, proxies, stack, monkeypatch, tmp_path
):
    seller, certificate_file = (
        Seller(stack, "base"),
        write_certificate(tmp_path / "test.pem", "node.test", "seller.test"),
    )

    def handle_request(request):
        is_node = request.headers["Host"] == "node.test"
        return proxies.handle_request(0, request) if is_node else seller.handle_request(request)

    tunnel = stack.enter_context(ThreadingTCPServer(("127.0.0.1", 0), Tunnel))
    tunnel.daemon_threads, tunnel.targets = True, set()
    tunnel.upstream_address = stack.enter_context(run_server(handle_request, None, certificate_file)).server_address
    threading.Thread(target=tunnel.serve_forever, args=(0.01,), daemon=True).start()
    stack.callback(tunnel.shutdown)
    monkeypatch.setenv("HTTPS_PROXY", f"http://127.0.0.1:{tunnel.server_address[1]}")
    monkeypatch.setattr(
        "cuvane._x402.seller.load_default_roots", lambda: ssl.create_default_context(cafile=certificate_file)
    )
    proxies.urls = ["https://node.test"] * 5
    wallet = open_wallet(base_business, urls=proxies.urls, ca_file=certificate_file)
    assert wallet.fetch_purchase("order", "https://seller.test/report").response.text == "the report"
    assert tunnel.targets == {"node.test:443", "seller.test:443"}


def test_hosts_that_bypass_the_proxy(monkeypatch):
    monkeypatch.setenv("HTTPS_PROXY", "proxy.test:3128")
    monkeypatch.setenv("NO_PROXY", ".internal.test, other.test:8443,*.corp.test,192.0.2.0/24,plain.test:443")
    excluded = "node.internal.test:8443", "other.test:8443", "a.corp.test", "192.0.2.7:8443", "a.plain.test"
    for host in "127.0.0.1", "[::1]", "localhost", *excluded:
        assert find_proxy(httpx.URL(f"https://{host}")) is None
    for host in "other.test", "another.test:8443", "internal.test", "198.51.100.7":
        assert find_proxy(httpx.URL(f"https://{host}")) == "http://proxy.test:3128"


def test_invalid_proxy_is_named_without_its_password(base_business, monkeypatch):
    monkeypatch.setenv("HTTPS_PROXY", "http://agent:secret#1@127.0.0.1:1")
    with pytest.raises(cuvane.UnavailableError, match="HTTPS_PROXY must") as failure:
        cuvane.connect(**base_business.get_settings(urls=["https://node.test"]))
    assert "secret" not in str(failure.value)
