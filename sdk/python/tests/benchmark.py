"""Times payments beside the TypeScript SDK's, on one development cluster.

Run `PYTHONPATH=src python tests/benchmark.py EXECUTABLE`, after `npm ci` in sdk/typescript.
"""

import asyncio
import json
import statistics
import sys
import tempfile
import time
import uuid
from pathlib import Path

import cuvane
from support.cluster import CHAINS, PAYEES, REPOSITORY, Cluster, run_program
from support.node import format_command

DURATION_SECONDS = 3
CONCURRENCIES = (1, 256)


async def get_blockhash(_request):
    return PAYEES["solana"]


def format_result(durations, elapsed_seconds, cpu_seconds):
    count, quantiles = len(durations), statistics.quantiles(durations, n=100)
    latency = f"p50 {1000 * quantiles[49]:6.2f} ms  p99 {1000 * quantiles[98]:6.1f} ms"
    return f"{latency}  CPU {1000 * cpu_seconds / count:.2f} ms  {count / elapsed_seconds:5.0f} a second"


def get_terms(business):
    builder = cuvane.SolanaTransfer(get_blockhash=get_blockhash) if business.chain == "solana" else None
    return {"payee": business.payee, "amount": "0.01", "builder": builder}


def measure_sync(business):
    with cuvane.connect(**business.get_settings()) as client:
        wallet = client.open_wallet(business.id, "buyer")
        for _ in "warm-up", "measurement":
            durations, started_at, cpu_seconds = [], time.monotonic(), time.process_time()
            while (now := time.monotonic()) < started_at + DURATION_SECONDS:
                wallet.pay(str(uuid.uuid4()), **get_terms(business))
                durations.append(time.monotonic() - now)
        return durations, time.monotonic() - started_at, time.process_time() - cpu_seconds


async def measure_async(business, concurrency):
    async def pay_repeatedly(durations, deadline):
        while (now := time.monotonic()) < deadline:
            await wallet.pay(str(uuid.uuid4()), **get_terms(business))
            durations.append(time.monotonic() - now)

    async with cuvane.connect_async(**business.get_settings()) as client:
        wallet = await client.open_wallet(business.id, "buyer")
        for _ in "warm-up", "measurement":
            durations, started_at, cpu_seconds = [], time.monotonic(), time.process_time()
            await asyncio.gather(
                *(pay_repeatedly(durations, started_at + DURATION_SECONDS) for _ in range(concurrency))
            )
        return durations, time.monotonic() - started_at, time.process_time() - cpu_seconds


def measure_typescript(business, concurrency):
    settings = {"payee": business.payee, "concurrency": concurrency, "durationSeconds": DURATION_SECONDS}
    command = format_command("benchmark.mjs", business.get_typescript_settings() | settings)
    return json.loads(run_program(*command, cwd=REPOSITORY / "sdk/typescript"))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory, Cluster(Path(sys.argv[1]), Path(directory)) as cluster:
        for chain in CHAINS:
            business = cluster.create_business(chain, daily_cap="1000000")
            print(f"{chain:6}   1 sync       ", format_result(*measure_sync(business)))
            for concurrency in CONCURRENCIES:
                prefix = f"{chain:6} {concurrency:3}"
                print(prefix, "async      ", format_result(*asyncio.run(measure_async(business, concurrency))))
                print(prefix, "TypeScript ", format_result(*measure_typescript(business, concurrency)), flush=True)
