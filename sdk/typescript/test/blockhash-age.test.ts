// How long Solana bytes may be signed, whatever the chain's slot duration is.

import assert from "node:assert/strict";
import { createServer } from "node:http";
import { test, type TestContext } from "node:test";

import { Relay } from "cuvane";
import { fetchMppPurchase } from "cuvane/mpp";
import { createSolanaCharge } from "cuvane/mpp/solana";
import { createTransferBuilder, USDC_MINT } from "cuvane/solana";
import { fetchPurchase } from "cuvane/x402";
import { createSolanaScheme } from "cuvane/x402/solana";

import type * as submissionModule from "../src/submission.js";
import { createFixture, PAYEES, SECOND_PAYEES, startCluster } from "./support/cluster.js";
import { startServer } from "./support/server.js";
import { LocalSolana } from "./support/svm.js";

const INTENT = { asset: "USDC", payee: PAYEES.solana, amount: "0.001" } as const;
const submissionUrl = new URL("submission.js", import.meta.resolve("cuvane"));
const { TransactionSubmitter } = (await import(submissionUrl.href)) as typeof submissionModule;
const cluster = await startCluster();

async function startSeller(context: TestContext): Promise<string> {
  const network = "solana:5eykt4UsFv8P8NJdTREpY1vzqKqZKvdp";
  const extra = { feePayer: SECOND_PAYEES.solana };
  const offer = { scheme: "exact", network, asset: USDC_MINT, payTo: PAYEES.solana, amount: "1000", extra };
  const charge = JSON.stringify({ amount: "1000", currency: USDC_MINT, recipient: PAYEES.solana });
  const offers = {
    "Payment-Required": btoa(JSON.stringify({ x402Version: 2, accepts: [offer] })),
    "WWW-Authenticate": `Payment id="1", realm="a", method="solana", intent="charge", request="${Buffer.from(charge).toString("base64url")}"`,
  };
  const host = await startServer(context, createServer(), ({ headers }, response) => {
    response.writeHead((headers.authorization ?? headers["payment-signature"]) ? 200 : 402, offers).end();
    return Promise.resolve();
  });
  return `http://${host}`;
}

/** Records how long after its submission each transaction may be signed. */
function recordLifetimes(context: TestContext): number[] {
  const lifetimesMs: number[] = [];
  const prototype = TransactionSubmitter.prototype;
  const submit = Reflect.get(prototype, "submitUntilDecided");
  context.mock.method(prototype, "submitUntilDecided", function (this: typeof prototype, signal?: AbortSignal) {
    const send = this["send"];
    const sendAndRecord = (submission: submissionModule.Submission): ReturnType<typeof send> => {
      lifetimesMs.push(submission.validUntil - this["connection"].clock.estimateTime());
      return send(submission);
    };
    return submit.call(Object.assign(this, { send: sendAndRecord }), signal);
  });
  return lifetimesMs;
}

for (const [slotDurationMs, expectedMs] of [
  [undefined, 10_000],
  [400, 10_000],
  [100, 5000],
] as const) {
  test(`with slots of ${slotDurationMs} ms, every builder's bytes may be signed for ${expectedMs} ms`, async (context) => {
    const [fixture, solana] = [await createFixture(cluster, "solana"), new LocalSolana()];
    const { wallet } = fixture;
    solana.slotDurationMs = slotDurationMs;
    await Promise.all([wallet.address, PAYEES.solana].map((owner) => solana.fundAccount(owner, 1_000_000n)));
    const [rpcUrl, sellerUrl] = [await solana.startRpcServer(context), await startSeller(context)];
    const plan = { blockhash: PAYEES.solana, fee_payer: SECOND_PAYEES.solana, slot_duration_ms: slotDurationMs };
    const relayHost = await startServer(context, createServer(), (_, response) => {
      response.end(JSON.stringify(plan));
      return Promise.resolve();
    });
    const lifetimesMs = recordLifetimes(context);
    await wallet.pay("direct", INTENT, createTransferBuilder({ rpcUrl }));
    await fetchPurchase(createSolanaScheme(wallet, { purchaseId: "x402", rpcUrl }), sellerUrl);
    await fetchMppPurchase(createSolanaCharge(wallet, { purchaseId: "mpp", rpcUrl }), sellerUrl);
    await wallet.pay("relayed", INTENT, wallet.createRelayBuilder(new Relay(`http://${relayHost}`)));
    assert.ok(lifetimesMs.length >= 4 && Math.max(...lifetimesMs) <= expectedMs, String(lifetimesMs));
    assert.ok(Math.max(...lifetimesMs) > expectedMs / 2, String(lifetimesMs));
  });
}
