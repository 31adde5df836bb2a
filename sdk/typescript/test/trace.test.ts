import assert from "node:assert/strict";
import { test } from "node:test";

import { connect, createAuthorizationBuilder, type Attempt } from "cuvane";

import { createFixture, PAYEES, startCluster } from "./support/cluster.js";

const TRACEPARENT = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01";
const cluster = await startCluster();

test("a payment with a traceparent reports its attempt and the node's timing", async (context) => {
  const { agentConfig, business } = await createFixture(cluster, "base");
  const attempts: Attempt[] = [];
  const onAttempt = (attempt: Attempt): never => {
    attempts.push(attempt);
    throw new Error("a defect of the hook");
  };
  const client = await connect({ ...agentConfig, getTraceparent: () => TRACEPARENT, onAttempt });
  context.after(() => client.close());
  const wallet = await client.openWallet(business, "buyer");
  for (const requestId of ["first", "second", "third"]) {
    await wallet.pay(requestId, { asset: "USDC", payee: PAYEES.base, amount: "0.01" }, createAuthorizationBuilder());
    const answered = attempts.find(({ target, status }) => target.includes(requestId) && status === 200);
    assert.equal(answered?.traceparent, TRACEPARENT);
    assert.match(answered.serverTiming ?? "", /^total;dur=[\d.]+, leader;dur=[\d.]+, queue;dur=[\d.]+$/);
  }
});

test("an invalid traceparent does not fail a payment", async (context) => {
  const { agentConfig, business } = await createFixture(cluster, "base");
  let traceparent: string | undefined;
  const client = await connect({ ...agentConfig, getTraceparent: () => traceparent });
  context.after(() => client.close());
  const wallet = await client.openWallet(business, "buyer");
  for (traceparent of [`${TRACEPARENT}\r\n`, "☃", "a".repeat(9000)]) {
    const intent = { asset: "USDC", payee: PAYEES.base, amount: "0.01" } as const;
    const payment = await wallet.pay(`order-${traceparent.length}`, intent, createAuthorizationBuilder());
    assert.equal(payment.status, "signed");
  }
});
