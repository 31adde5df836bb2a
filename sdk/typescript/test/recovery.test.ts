import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { rmSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { blockhash } from "@solana/kit";
import { connect, OutcomeUnknownError } from "cuvane";
import { createTransferBuilder } from "cuvane/solana";

import { createFixture, PACKAGE_DIRECTORY, PAYEES, startCluster } from "./support/cluster.js";
import { startProxies } from "./support/proxy.js";

const INTENT = { asset: "USDC", payee: PAYEES.solana, amount: "1" } as const;
const build = createTransferBuilder({ getBlockhash: () => blockhash(PAYEES.solana) });
const cluster = await startCluster();

function recoverAllShards(): void {
  const { nodes } = cluster;
  const listFiles = (suffix: string): string[] => nodes.map((node) => node.config_file + suffix);
  const runStep = (step: string, getArguments: (configFile: string) => string[]): void =>
    nodes.forEach(({ config_file: file }) => {
      const parameters = ["operator", "recover", step, "--config", file, ...getArguments(file)];
      execFileSync(join(PACKAGE_DIRECTORY, "build/cuvane"), parameters, { stdio: "pipe" });
    });
  nodes.forEach((node) => rmSync(node.anchor_file));
  runStep("inspect", (file) => ["--output", `${file}.report`]);
  runStep("approve", (file) => ["--output", `${file}.approval`, ...listFiles(".report")]);
  runStep("apply", () => listFiles(".approval"));
}

test("a client adopts only a proven recovery, and gets no signature from a log without it", async (context) => {
  const { agentConfig, business, wallet } = await createFixture(cluster, "solana");
  await wallet.pay("order", INTENT, build);
  await cluster.restart(recoverAllShards);

  const proxies = await startProxies(context, cluster);
  const reportedTimes: object[] = [];
  const onRecovery = (times: object): number => reportedTimes.push(times);
  const agent = await connect({ ...agentConfig, urls: proxies.urls.slice(0, 1), hedgeDelayMs: 60_000, onRecovery });
  let forgedCount = 0;
  proxies.intercept = async ({ forward }) => {
    const reply = await forward();
    const isForged = reply.body.includes('"time":') && forgedCount++ === 0;
    return isForged ? { ...reply, body: reply.body.replace('"time":', '"time":1') } : reply;
  };
  assert.equal((await agent.getPayment(business, wallet.id, "order")).request_id, "order");
  assert.equal(forgedCount, 2);

  // The payment stream learns the same time.
  for (let i = 0; i < 10; i++) {
    await assert.rejects(wallet.pay("other", INTENT, build), { code: "reconciliation_required" });
  }
  const [[shard, time]] = Object.entries(agent.recoveryTimes) as [[string, number]];
  assert.ok(time <= Date.now());
  assert.deepEqual(reportedTimes, [agent.recoveryTimes]);

  const platform = await connect(cluster.config);
  for await (const { id } of platform.listBusinesses()) {
    assert.equal(id, business);
  }
  assert.equal(platform.recoveryTimes[Number(shard)], time);

  const later = await connect({ ...agentConfig, recoveryTimes: { [shard]: time + 1 }, timeoutMs: 2000 });
  await assert.rejects(later.cancelPayment(business, wallet.id, "order"), OutcomeUnknownError);
});
