// The TypeScript side of benchmark.py. It prints the payments' durations, the elapsed time and the CPU time, in seconds.

import { randomUUID } from "node:crypto";
import { readFile } from "node:fs/promises";

import { connect, createAuthorizationBuilder, loadKey } from "cuvane";
import { createTransferBuilder } from "cuvane/solana";

const { urls, clusterId, caFile, keyFile, business, payee, concurrency, durationSeconds } = JSON.parse(process.argv[1]);
const client = await connect({ urls, clusterId, ca: await readFile(caFile), key: await loadKey(keyFile) });
const wallet = await client.openWallet(business, "buyer");
const build = wallet.chain === "base" ? createAuthorizationBuilder() : createTransferBuilder({ getBlockhash: () => payee });
const readSeconds = () => performance.now() / 1000;

async function measurePayments() {
  const [durations, startedAt, usage] = [[], readSeconds(), process.cpuUsage()];
  const payRepeatedly = async () => {
    for (let now; (now = readSeconds()) < startedAt + durationSeconds; durations.push(readSeconds() - now)) {
      await wallet.pay(randomUUID(), { asset: "USDC", payee, amount: "0.01" }, build);
    }
  };
  await Promise.all(Array.from({ length: concurrency }, payRepeatedly));
  const { user, system } = process.cpuUsage(usage);
  return [durations, readSeconds() - startedAt, (user + system) / 1e6];
}

await measurePayments(); // The first run warms up.
console.log(JSON.stringify(await measurePayments()));
client.close();
