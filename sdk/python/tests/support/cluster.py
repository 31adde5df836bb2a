"""A `cuvane dev` cluster, and the admins' calls that the SDK lacks."""

import hashlib
import json
import os
import shutil
import ssl
import subprocess
import time
import uuid
from dataclasses import dataclass
from pathlib import Path

import httpx
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

import cuvane

REPOSITORY = Path(__file__).parents[4]
PACKAGE_DIRECTORY = REPOSITORY / "sdk/python"
CHAINS = ["base", "solana"]
PAYEES = {
    "solana": "9xQeWvG816bUx9EPjHmaT23yvVM2ZWbrrpZb9PusVFin",
    "base": "0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed",
}
SECOND_PAYEES = {
    "solana": "7EcDhSYGxXyscszYEp35KHN8vvw3svAuLKTzXwCFLtV",
    "base": "0xfB6916095ca1df60bB79Ce92cE3Ea74c37c5d359",
}


def wait_until(description, condition):
    deadline = time.monotonic() + 120
    while not (result := condition()):
        assert time.monotonic() < deadline, f"timeout waiting until {description}"
        time.sleep(0.05)
    return result


def run_program(*arguments, exit_codes=(0,), **options):
    result = subprocess.run([str(argument) for argument in arguments], capture_output=True, text=True, **options)
    assert result.returncode in exit_codes, result.stdout + result.stderr
    return result.stdout


def build_executable(directory):
    run_program("go", "build", "-o", directory / "cuvane", "./cmd/cuvane", cwd=REPOSITORY)
    return directory / "cuvane"


def generate_key_file(path):
    encoding = serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    path.touch(0o600)
    path.write_bytes(Ed25519PrivateKey.generate().private_bytes(*encoding))
    return cuvane.load_key(path)


class Cluster:
    def __init__(self, executable, directory, shard_count=2, has_direct_rounds=False):
        self.executable, self.directory = executable, directory
        self.shard_count, self.has_direct_rounds = shard_count, has_direct_rounds
        self.dev_file = directory / "dev.json"

    def __enter__(self):
        command = [self.executable, "dev", "--dir", self.directory, "--shards", str(self.shard_count)]
        if self.has_direct_rounds:
            run_program(*command, "--create-only")
            for file in self.directory.glob("*/node-1.toml"):
                file.write_text('direct_rounds_from = "0s"\n' + file.read_text())
        self.dev_file.unlink(missing_ok=True)
        self.process = subprocess.Popen(command, stdout=subprocess.DEVNULL)
        try:
            wait_until("cuvane dev is ready", lambda: self.dev_file.exists() or self.process.poll() is not None)
            self.description = json.loads(self.dev_file.read_text())
        except BaseException:
            self.process.terminate()
            raise
        self.nodes = self.description["nodes"]
        self.urls = [node["url"] for node in self.nodes]
        self.ca_file = self.description["ca_file"]
        self.rpc_url = self.description["verifier_url"] + "/solana"
        self.relay = cuvane.Relay(self.description["relay_url"])
        self.http = httpx.Client(verify=ssl.create_default_context(cafile=self.ca_file), timeout=70, trust_env=False)
        return self

    def __exit__(self, *_exception):
        self.http.close()
        self.process.terminate()
        self.process.wait()

    def run_command(self, *arguments, **options):
        return run_program(self.executable, *arguments, env=self.get_environment(), **options)

    def get_environment(self):
        return os.environ | {"HOME": str(self.directory), "XDG_CONFIG_HOME": str(self.directory / "config")}

    def send_call(self, key, method, path, body=None):
        content, timestamp = b"" if body is None else json.dumps(body).encode(), str(time.time_ns() // 10**6)
        lines = [
            "cuvane-v1",
            self.description["cluster_id"],
            method,
            path,
            timestamp,
            hashlib.sha256(content).hexdigest(),
        ]
        signature = key.sign("\n".join(lines).encode()).hex()
        headers = {"Cuvane-Key": key.public_key, "Cuvane-Timestamp": timestamp, "Cuvane-Signature": signature}

        def send_attempt():
            response = self.http.request(method, self.urls[-1] + path, headers=headers, content=content)
            return response.status_code not in (408, 429, 503) and response

        response = wait_until(f"{method} {path} is answered", send_attempt)
        assert response.is_success, response.text
        return response.json()

    def list_nodes_from_leader(self, business):
        description = self.http.get(self.urls[-1] + "/v1/cluster").json()
        shard = int.from_bytes(hashlib.sha256(business.encode()).digest()[:8]) % len(description["leaders"])
        leader_url = description["nodes"][description["leaders"][shard]]["url"]
        return sorted(self.nodes, key=lambda node: node["url"] != leader_url)

    def start_key_epoch(self):
        directories = [Path(node["config_file"]).parent for node in self.nodes]

        def run_step(directory, command, *arguments):
            self.run_command("operator", *command.split(), *arguments, cwd=directory)

        def has_loaded_key(url, directory):
            key = json.loads((directory / "next.json").read_text())["identity_key"]
            return key in self.http.get(f"{url}/v1/status").json()["identity_keys"]

        for operator, directory in enumerate(directories, 1):
            files = "--key-file operator.key.2 --previous operator.key --public-file next.json"
            run_step(directory, f"keygen --operator {operator} --name operator-{operator} {files}")
            shutil.copy(directory / "operator.key.2", directory / "backup.key")
        wait_until("the nodes have loaded their keys", lambda: all(map(has_loaded_key, self.urls, directories)))
        for directory in directories:
            files = "--config node-1.toml --key-backup backup.key --ca-file ../ca.pem --output approval.json"
            run_step(directory, f"epoch approve {files}", *(other / "next.json" for other in directories))
        command = f"epoch start --url {self.urls[0]} --ca-file ca.pem --key-file platform.key"
        run_step(self.directory, command, *(directory / "approval.json" for directory in directories))

    def create_business(self, chain, **overrides):
        """Returns a new business with the wallet "buyer", which needs an approval above $100."""
        if (remaining_seconds := -time.time() % 86_400) < 120:  # Daily budgets start again at midnight.
            time.sleep(remaining_seconds)
        name = str(uuid.uuid4())
        admin, agent = cuvane.Key(Ed25519PrivateKey.generate()), generate_key_file(self.directory / f"{name}.pem")
        platform = cuvane.load_key(self.description["platform_key_file"])
        roles = {"admins": [admin.public_key], "approvers": [admin.public_key]}
        self.send_call(platform, "PUT", f"/v1/businesses/{name}", {"version": 1, **roles})
        policy = {
            "version": 1,
            "agents": [agent.public_key],
            "payees": [PAYEES[chain], SECOND_PAYEES[chain]],
            "per_payment_limit": "500",
            "daily_cap": "1000",
            "approvals": [{"above": "100", "required": 1}],
        } | overrides
        business = Business(self, name, chain, PAYEES[chain], admin, agent, self.directory / f"{name}.pem", policy)
        wallets = [{"id": "buyer", "chain": chain, "policy": policy}]
        self.send_call(admin, "POST", f"/v1/businesses/{name}/wallets", {"wallets": wallets})
        return business


@dataclass
class Business:
    cluster: Cluster
    id: str
    chain: str
    payee: str
    admin: cuvane.Key
    agent: cuvane.Key
    key_file: Path
    policy: dict

    def get_settings(self, **overrides):
        cluster = self.cluster
        settings = {"urls": cluster.urls, "cluster_id": cluster.description["cluster_id"], "ca_file": cluster.ca_file}
        return settings | {"key": self.agent} | overrides

    def create_profile(self):
        """Its name is the business's ID."""
        flags = "--dev", self.cluster.dev_file, "--key", self.key_file, "--business", self.id
        self.cluster.run_command("profile", "set", self.id, *flags)

    def get_typescript_settings(self):
        cluster = self.cluster
        files = {"caFile": cluster.ca_file, "keyFile": str(self.key_file)}
        return {"urls": cluster.urls, "clusterId": cluster.description["cluster_id"], "business": self.id, **files}

    def send_call(self, method, suffix="", body=None):
        return self.cluster.send_call(self.admin, method, f"/v1/businesses/{self.id}/wallets/buyer{suffix}", body)

    def get_signed_total(self):
        return self.send_call("GET")["budget"]["signed"]

    def edit_policy(self, **changes):
        self.policy |= changes | {"version": self.policy["version"] + 1}
        self.send_call("PUT", "/policy", self.policy)

    def decide_next_payment(self, decision):
        [payment] = wait_until(
            "a payment waits", lambda: self.send_call("GET", "/payments?status=pending_approval")["items"]
        )
        body = {"decision": decision, "intent": payment["intent"]}
        self.send_call("POST", f"/payments/{payment['request_id']}/approvals", body)

    def fund_wallet(self, amount):
        body = {"address": self.send_call("GET")["address"], "amount": amount}
        self.cluster.http.post(self.cluster.description["verifier_url"] + "/v1/fund", json=body).raise_for_status()

    def get_balance(self):
        url = f"{self.cluster.description['verifier_url']}/v1/balances/{self.send_call('GET')['address']}"
        return self.cluster.http.get(url).json()["balance"]
