// The TypeScript SDK's driver. support/drivers.py describes the protocol. It runs in that package's directory.

import { readFile } from "node:fs/promises";
import { createInterface } from "node:readline";

import { connect, createAuthorizationBuilder, loadKey, OutcomeUnknownError, ProblemError, RefusedError } from "cuvane";
import { createTransferBuilder } from "cuvane/solana";

const sessions = new Map();

async function openSession({ session, caFile, keyFile, business, rpcUrl, ...command }) {
  const { urls, clusterId, manifestHash, timeoutMs, hedgeDelayMs } = command;
  const [ca, key] = [await readFile(caFile), await loadKey(keyFile)];
  const client = await connect({ urls, clusterId, manifestHash, timeoutMs, hedgeDelayMs, ca, key });
  const wallet = await client.openWallet(business, "buyer");
  const build = wallet.chain === "base" ? createAuthorizationBuilder() : createTransferBuilder({ rpcUrl });
  sessions.set(session, { client, wallet, build });
  return { address: wallet.address };
}

async function runCommand(command) {
  if (command.operation === "open") {
    return openSession(command);
  }
  const { client, wallet, build } = sessions.get(command.session);
  const { requestId, intent } = command;
  const options = { signal: AbortSignal.timeout(command.timeoutMs) };
  return {
    pay: () => wallet.pay(requestId, intent, build, options),
    start_payment: () => wallet.startPayment(requestId, intent, build, options),
    get_payment: () => wallet.getPayment(requestId, options),
    get_manifest_hash: () => ({ manifest_hash: client.manifestHash }),
    close: () => client.close() ?? {},
  }[command.operation]();
}

function describeError(error) {
  const kinds = { refused: RefusedError, problem: ProblemError, outcome_unknown: OutcomeUnknownError, other: Error };
  const kind = Object.keys(kinds).find((name) => error instanceof kinds[name]);
  return { error: kind, code: error.reason?.code ?? error.code, message: error.message };
}

for await (const line of createInterface({ input: process.stdin })) {
  const command = JSON.parse(line);
  runCommand(command)
    .catch(describeError)
    .then((result) => console.log(JSON.stringify([command.id, result])));
}
