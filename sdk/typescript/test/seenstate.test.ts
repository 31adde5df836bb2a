import assert from "node:assert/strict";
import { test } from "node:test";

import { generateKey } from "cuvane";

import { createFixture, PAYEES, startCluster } from "./support/cluster.js";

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
