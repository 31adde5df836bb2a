"""Calls each SDK through its driver process: driver.go, driver.mjs or driver.py.

A driver reads one JSON command from each line, runs the commands concurrently, and prints `[id, result]` for each. The
operation "open" connects and opens the wallet "buyer" as a session, which the other operations name. A result is the
SDK's return value, or has `error`, `code` and `message`. `error` is "refused", "problem", "outcome_unknown" or "other".
"""

import json
import os
import subprocess
import sys
import threading
from concurrent.futures import Future
from contextlib import contextmanager
from dataclasses import dataclass
from itertools import count
from pathlib import Path

from support.cluster import PACKAGE_DIRECTORY, REPOSITORY, Business, run_program
from support.node import format_command

SDKS = ["go", "typescript", "python"]
# Only a failing scenario waits this long.
TIMEOUT_MS = 120_000


class Driver:
    def __init__(self, process):
        self.process, self.futures, self.ids, self.lock = process, {}, count(), threading.Lock()
        threading.Thread(target=self.read_results, daemon=True).start()

    def read_results(self):
        for line in self.process.stdout:
            command_id, result = json.loads(line)
            self.futures.pop(command_id).set_result(result)
        for future in list(self.futures.values()):
            future.set_exception(EOFError("the driver has exited"))

    def send_command(self, **command):
        with self.lock:
            future = self.futures[command_id := next(self.ids)] = Future()
            print(
                json.dumps({"id": command_id, "timeoutMs": TIMEOUT_MS} | command), file=self.process.stdin, flush=True
            )
        return future.result(timeout=2 * TIMEOUT_MS / 1000)

    def connect_session(self, business, **overrides):
        """Returns the session, and the result of opening it."""
        settings = business.get_typescript_settings() | {"rpcUrl": business.cluster.rpc_url, "hedgeDelayMs": 400}
        session = Session(self, next(self.ids), business)
        return session, session.send_command("open", **settings | overrides)


@dataclass
class Session:
    driver: Driver
    id: int
    business: Business

    def send_command(self, operation, **arguments):
        return self.driver.send_command(operation=operation, session=self.id, **arguments)

    def pay(self, request_id, amount="1", description="", operation="pay", **arguments):
        intent = {"asset": "USDC", "payee": self.business.payee, "amount": amount, "description": description}
        return self.send_command(operation, requestId=request_id, intent=intent, **arguments)

    def get_payment(self, request_id):
        return self.send_command("get_payment", requestId=request_id)

    def get_manifest_hash(self):
        return self.send_command("get_manifest_hash")["manifest_hash"]


@contextmanager
def run_driver(sdk, output_directory, typescript_directory):
    source = Path(__file__).with_name("driver")
    if sdk == "go":
        run_program("go", "build", "-o", output_directory / "driver", source.with_suffix(".go"), cwd=REPOSITORY)
    command = {
        "go": [output_directory / "driver"],
        "typescript": format_command("driver.mjs", None),
        "python": [sys.executable, "-P", source.with_suffix(".py")],
    }[sdk]
    environment = {name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")}
    environment["PYTHONPATH"] = str(PACKAGE_DIRECTORY / "src")
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "encoding": "utf-8"}
    with subprocess.Popen(command, cwd=typescript_directory, env=environment, **pipes) as process:
        try:
            yield Driver(process)
        finally:
            process.kill()


def summarize_payment(result):
    """Returns the fields of a signed payment that all SDKs must report alike."""
    assert result.get("status") == "signed", result
    fields = {name: result[name] for name in ("request_id", "transaction", "signature")}
    return fields | {name: result["intent"].get(name, "") for name in ("payee", "amount", "description")}


def summarize_error(result):
    assert "error" in result, result
    return result["error"], result.get("code")
