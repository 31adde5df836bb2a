"""The Python SDK's driver. support/drivers.py describes the protocol."""

import asyncio
import base64
import json
import sys
from contextlib import AsyncExitStack
from dataclasses import asdict

import cuvane

ERROR_KINDS = {
    "refused": cuvane.RefusedError,
    "problem": cuvane.ProblemError,
    "outcome_unknown": cuvane.OutcomeUnknownError,
    "other": Exception,
}
sessions = {}


async def open_session(command):
    async with AsyncExitStack() as stack:
        connection = cuvane.connect_async(
            urls=command["urls"],
            cluster_id=command["clusterId"],
            manifest_hash=command.get("manifestHash"),
            ca_file=command["caFile"],
            key=cuvane.load_key(command["keyFile"]),
            timeout=command["timeoutMs"] / 1000,
            hedge_delay=command["hedgeDelayMs"] / 1000,
        )
        client = await stack.enter_async_context(connection)
        wallet = await client.open_wallet(command["business"], "buyer", rpc_url=command["rpcUrl"])
        sessions[command["session"]] = client, wallet, stack.pop_all()
    return {"address": wallet.address}


def describe_payment(payment):
    encoded = {name: base64.b64encode(getattr(payment, name)).decode() for name in ("transaction", "signature")}
    fields = {"request_id": payment.request_id, "status": payment.status, "intent": asdict(payment.intent)}
    return fields | encoded | {"reason": payment.reason and asdict(payment.reason)}


async def run_command(command):
    if (operation := command["operation"]) == "open":
        return await open_session(command)
    client, wallet, stack = sessions[command["session"]]
    match operation:
        case "pay" | "start_payment":
            terms = {name: value for name, value in command["intent"].items() if name != "asset"}
            pay = getattr(wallet, operation)
            return describe_payment(await pay(command["requestId"], **terms, timeout=command["timeoutMs"] / 1000))
        case "get_payment":
            return describe_payment(await wallet.get_payment(command["requestId"]))
        case "get_manifest_hash":
            return {"manifest_hash": client.manifest_hash}
        case "close":
            await stack.aclose()
            return {}
    raise ValueError(f"unknown operation {operation}")


async def answer_command(command):
    try:
        result = await run_command(command)
    except Exception as error:
        kind = next(kind for kind, error_type in ERROR_KINDS.items() if isinstance(error, error_type))
        result = {"error": kind, "code": getattr(error, "code", None), "message": str(error)}
    print(json.dumps([command["id"], result]), flush=True)


async def answer_commands():
    async with asyncio.TaskGroup() as tasks:
        while line := await asyncio.to_thread(sys.stdin.readline):
            tasks.create_task(answer_command(json.loads(line)))


asyncio.run(answer_commands())
