import assert from "node:assert/strict";
import { createServer } from "node:http";
import { test } from "node:test";
import { setImmediate as yieldToEventLoop } from "node:timers/promises";

import { getCompiledTransactionMessageDecoder } from "@solana/kit";
import { getSignedAuthorization, OutcomeUnknownError, type SignedPayment } from "cuvane";
import { fetchPurchase } from "cuvane/x402";

import { getSignedTotal } from "./support/cluster.js";
import { assertCharged, buyReport, createBaseMarket, createSolanaMarket } from "./support/market.js";
import { startServer } from "./support/server.js";

const ORDER = { purchaseId: "order-1" };

test("an abort after a large rejection is no unhandled rejection", async (context) => {
  const market = await createBaseMarket(context);
  const required = btoa(JSON.stringify({ x402Version: 2, resource: { url: "/" }, accepts: [market.seller.offer] }));
  const host = await startServer(context, createServer(), ({ headers }, response) => {
    const isPaid = "payment-signature" in headers;
    // Neither body ends.
    response.writeHead(402, isPaid ? {} : { "Payment-Required": required }).write(Buffer.alloc(2_000_000));
    return Promise.resolve();
  });
  const controller = new AbortController();
  const purchase = fetchPurchase(market.createScheme(ORDER), `http://${host}`, { signal: controller.signal });
  const error: unknown = await purchase.catch((failure: unknown) => failure);
  controller.abort();
  await yieldToEventLoop();
  assert(error instanceof OutcomeUnknownError && error.cause instanceof Response);
  assert.equal((await error.cause.arrayBuffer()).byteLength, 1 << 20);
});

test("the payment goes to the mirror that asked for it", async (context) => {
  const market = await createBaseMarket(context);
  const mirrorUrls = [market.seller.url, (await createBaseMarket(context)).seller.url];
  let redirectCount = 0;
  const host = await startServer(context, createServer(), (_request, response) => {
    response.writeHead(307, { Location: mirrorUrls[redirectCount++ % 2] }).end();
    return Promise.resolve();
  });
  await fetchPurchase(market.createScheme(ORDER), `http://${host}`);
  await assertCharged(market, "0.012345");
});

test("a Solana payment of version 1 has three instructions, and bytes of its own", async (context) => {
  const market = await createSolanaMarket(context, 1);
  for (const purchaseId of ["order-1", "order-2"]) {
    await buyReport(market, { purchaseId });
    const { transaction = "" } = await market.wallet.getPayment(purchaseId);
    const message = getCompiledTransactionMessageDecoder().decode(Buffer.from(transaction, "base64"));
    assert.equal("instructions" in message && message.instructions.length, 3);
  }
  await assertCharged(market, "0.024690");
});

test("a local clock that is ahead does not make a rejected payment unusable", async (context) => {
  const market = await createBaseMarket(context);
  await buyReport(market, ORDER);
  const getRealTime = Date.now;
  context.mock.method(Date, "now", () => getRealTime() + 90_000);
  market.seller.rejectionReason = "facilitator_unavailable";
  await assert.rejects(buyReport(market, ORDER), OutcomeUnknownError);
});

test("an offer that is valid for less time than facilitators need settles", async (context) => {
  const market = await createBaseMarket(context);
  market.seller.offer.maxTimeoutSeconds = 5;
  const startedAt = Date.now();
  context.mock.method(Date, "now", () => startedAt); // The facilitator's verdict does not depend on this machine's load.
  await buyReport(market, ORDER);
  await assertCharged(market, "0.012345");
  const payment = (await market.wallet.getPayment(ORDER.purchaseId)) as SignedPayment;
  const validBefore = Number(getSignedAuthorization(payment).authorization.validBefore);
  assert.ok(validBefore - Math.floor(Date.parse(payment.created_at) / 1000) >= 6);
});

test("known bug: a seller with a short offer lacks most of it to settle", async (context) => {
  const market = await createBaseMarket(context);
  market.seller.offer.maxTimeoutSeconds = 5;
  const startedAt = Date.now();
  context.mock.method(Date, "now", () => startedAt);
  await buyReport(market, ORDER);
  const payment = (await market.wallet.getPayment(ORDER.purchaseId)) as SignedPayment;
  const validBefore = Number(getSignedAuthorization(payment).authorization.validBefore);
  const seconds = validBefore - Math.floor(Date.parse(payment.created_at) / 1000) - 6;
  assert.ok(seconds < 5, "the bug is fixed: invert this assertion, and delete its known issue");
});

test("an offer is not signed if the policy allows less time than facilitators need", async (context) => {
  const market = await createBaseMarket(context);
  const { policy } = await market.admin.getWallet(market.business, market.wallet.id);
  await market.admin.putWalletPolicy(market.business, market.wallet.id, {
    ...policy,
    version: 2,
    max_authorization_seconds: 5,
  });
  await assert.rejects(buyReport(market, ORDER), { name: "InvalidTransactionError" });
  assert.equal(await getSignedTotal(market), "0.000000");
});
