import assert from "node:assert/strict";
import { sign, type KeyObject } from "node:crypto";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import {
  createAuthorizationBuilder,
  generateKey,
  getPublicKey,
  parseKey,
  PendingChangeError,
  SignerError,
  type Signer,
} from "cuvane";

import { createFixture, PAYEES, startCluster } from "./support/cluster.js";

const cluster = await startCluster();

function createSigner(key: KeyObject): Signer {
  return { publicKey: getPublicKey(key).toUpperCase(), sign: (message) => sleep(5, sign(null, message, key)) };
}

test("an asynchronous signer pays and administers", async () => {
  const { business, admin, adminKey, agentConfig } = await createFixture(cluster, "base");
  const wallet = await admin.withKey(createSigner(agentConfig.key)).openWallet(business, "buyer");
  const intent = { asset: "USDC", payee: PAYEES.base, amount: "1" } as const;
  assert.equal((await wallet.pay("order", intent, createAuthorizationBuilder())).status, "signed");

  const signing = admin.withKey(createSigner(adminKey));
  await signing.sendWalletBatch(business, { close: ["buyer"] });
  assert.equal((await admin.getWallet(business, "buyer")).closed, true);
  await signing.putBusiness(business, {
    ...(await admin.getBusiness(business)),
    version: 2,
    withdrawal_delay_seconds: 60,
  });
  const withdrawal = { asset: "USDC", payee: PAYEES.base, units: "1" };
  await assert.rejects(
    signing.sendWalletBatch(business, { withdrawals: [{ wallet: "buyer", request_id: "exit", withdrawal }] }),
    (error) => error instanceof PendingChangeError && error.message.includes("withdrawal_delay_seconds"),
  );
});

test("a call whose signer fails has no effect", async () => {
  const { business, admin } = await createFixture(cluster, "base");
  for (const failing of [
    { ...createSigner(generateKey()), publicKey: admin.publicKey },
    { publicKey: admin.publicKey, sign: () => Promise.reject(new Error("the HSM is locked")) },
    { publicKey: admin.publicKey, sign: () => new Uint8Array(3) },
  ]) {
    await assert.rejects(admin.withKey(failing).freezeBusiness(business), SignerError);
  }
  assert.equal((await admin.getBusiness(business)).frozen, false);
});

test("an encrypted key needs its passphrase", () => {
  const key = generateKey();
  const pem = key.export({ type: "pkcs8", format: "pem", cipher: "aes-256-cbc", passphrase: "secret" });
  assert.equal(getPublicKey(parseKey(pem, "secret")), getPublicKey(key));
  assert.throws(() => parseKey(pem));
});
