import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { test } from "node:test";

import { base58 } from "@scure/base";
import { blockhash } from "@solana/kit";
import { connect } from "cuvane";
import { createTransferBuilder } from "cuvane/solana";

import { createFixture, PAYEES, startCluster } from "./support/cluster.js";

const cluster = await startCluster();
const platform = await connect(cluster.config);

test("a suspension refuses payments until the platform resumes the business, and usage counts them", async () => {
  const { business, admin, wallet } = await createFixture(cluster, "solana");
  const intent = { asset: "USDC", payee: PAYEES.solana, amount: "1" } as const;
  await platform.suspendBusiness(business, "unpaid");
  await assert.rejects(admin.resumeBusiness(business), { code: "forbidden" });
  assert.equal((await admin.getSuspension(business)).reason, "unpaid");
  const build = createTransferBuilder({ getBlockhash: () => blockhash(PAYEES.solana) });
  await assert.rejects(wallet.pay("order-1", intent, build), /business_suspended/);
  await platform.resumeBusiness(business);
  assert.equal((await admin.checkPayment(business, "buyer", { intent })).allowed, true);

  const { day } = await admin.getBusinessBudget(business);
  assert.deepEqual(await platform.getUsage({ since: day }), [{ business, day, signed: 0, refused: 1, partial: false }]);
  assert.deepEqual(await platform.getUsage({ until: day }), []);
});

test("denied payees are replaced in several steps, and updated concurrently", async () => {
  const { business, admin } = await createFixture(cluster, "base");
  const getReasonCode = async (): Promise<string | undefined> =>
    (await admin.checkPayment(business, "buyer", { intent: { asset: "USDC", payee: PAYEES.base, amount: "1" } })).reason
      ?.code;
  const others = Array.from({ length: 4500 }, () => base58.encode(randomBytes(32)));
  await platform.replaceDeniedPayees([...others, PAYEES.base.toLowerCase(), PAYEES.base]);
  assert.equal(await getReasonCode(), "payee_denied");

  await platform.replaceDeniedPayees([...others.slice(0, 2), PAYEES.base]);
  await Promise.all([
    platform.updateDeniedPayees({ add: [PAYEES.solana] }),
    platform.confirmRestrictions(),
    platform.updateDeniedPayees({ remove: [PAYEES.base] }),
  ]);
  assert.equal(await getReasonCode(), undefined);
  const { payees, incomplete_shards } = await platform.getDeniedPayees();
  assert.deepEqual([payees.sort(), incomplete_shards], [[...others.slice(0, 2), PAYEES.solana].sort(), []]);
  await assert.rejects(platform.updateDeniedPayees({ add: ["0x123"] }), TypeError);
});
