import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { connect, generateKey } from "cuvane";

import { createFixture, PAYEES, startCluster } from "./support/cluster.js";
import { collectGarbage } from "./support/garbage.js";
import { startProxies } from "./support/proxy.js";

const cluster = await startCluster();
const isConflict = (error: { code?: string }): boolean => error.code === "version_conflict";

test("a pipelined edit does not replace another admin's edit", async () => {
  const { admin, business, wallet } = await createFixture(cluster, "solana", { approvals: [] });
  const second = admin.withKey(generateKey());
  await admin.putBusiness(business, { version: 2, admins: [admin.publicKey, second.publicKey] });
  const { policy } = await admin.getWallet(business, wallet.id);
  await second.putWalletPolicy(business, wallet.id, { ...policy, version: 2, payees: [] });
  await assert.rejects(admin.putWalletPolicy(business, wallet.id, { ...policy, version: 3 }), isConflict);

  const next = { ...(await admin.getWallet(business, wallet.id)).policy, version: 3 };
  await assert.rejects(admin.putWalletPolicy(business, wallet.id, next, { baseHash: "00".repeat(32) }), isConflict);
  assert.deepEqual((await admin.putWalletPolicy(business, wallet.id, next)).payees, []);
});

test("a vote for a withdrawal names the freezes that its sender saw", async () => {
  const { admin, business, wallet } = await createFixture(cluster, "solana");
  const withdrawal = { asset: "SOL", payee: PAYEES.solana, units: "1" };
  await admin.freezeWallet(business, wallet.id);
  const options = { freezeCount: 0 };
  await assert.rejects(admin.authorizeWithdrawal(business, wallet.id, "exit", withdrawal, options), isConflict);
  await admin.authorizeWithdrawal(business, wallet.id, "exit", withdrawal);
});

test("a slow read of the freezes ends despite a garbage collection", async (context) => {
  const { admin, business, wallet } = await createFixture(cluster, "solana", { approvals: [] });
  const proxies = await startProxies(context, cluster);
  const delayedAdmin = await connect({ ...cluster.config, urls: proxies.urls, key: generateKey() });
  await admin.putBusiness(business, { version: 2, admins: [admin.publicKey, delayedAdmin.publicKey] });
  await admin.freezeWallet(business, wallet.id);
  proxies.intercept = async ({ method, forward }) => {
    const response = await forward();
    if (method === "GET") {
      await collectGarbage();
      await sleep(3000); // This timer starts after that of the read's 2 s, so it fires later.
    }
    return response;
  };
  const withdrawal = { asset: "SOL", payee: PAYEES.solana, units: "1" };
  const options = { signal: new AbortController().signal };
  await assert.rejects(delayedAdmin.authorizeWithdrawal(business, wallet.id, "exit", withdrawal, options), isConflict);
});
