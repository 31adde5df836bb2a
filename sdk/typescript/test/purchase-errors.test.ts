import assert from "node:assert/strict";
import { createServer } from "node:http";
import { test } from "node:test";

import { NoPayableOfferError, OutcomeUnknownError } from "cuvane";
import { createTransferBuilder } from "cuvane/solana";
import { fetchPurchase, type PurchaseScheme } from "cuvane/x402";

import { decideNextPayment, getSignedTotal, PAYEES } from "./support/cluster.js";
import { collectGarbage } from "./support/garbage.js";
import { buyReport, createBaseMarket, createSolanaMarket } from "./support/market.js";
import { startServer } from "./support/server.js";

const ORDER = { purchaseId: "order-1", maxAmount: "250" };

test("an offer that becomes unpayable during an approval gives an error with the payment", async (context) => {
  const market = await createBaseMarket(context);
  market.seller.offer.amount = "250000000";
  await Promise.all([
    assert.rejects(buyReport(market, ORDER), (error) => {
      assert.doesNotMatch(String(error), /submitted nothing/);
      return error instanceof NoPayableOfferError && error.payment?.status === "approved";
    }),
    decideNextPayment(market, "approve", () => (market.seller.offer.amount = "251000000")),
  ]);
});

for (const [fault, respond] of [
  ["a network error", () => Promise.reject(new TypeError("fetch failed"))],
  ["a 503", () => Promise.resolve(new Response(null, { status: 503 }))],
] as const) {
  test(`${fault} of the seller after an approval is an unknown outcome`, async (context) => {
    const market = await createBaseMarket(context);
    market.seller.offer.amount = "250000000";
    await Promise.all([
      assert.rejects(buyReport(market, ORDER), OutcomeUnknownError),
      decideNextPayment(market, "approve", () => context.mock.method(globalThis, "fetch", respond)),
    ]);
  });

  test(`${fault} of the seller is an unknown outcome only if an earlier call has paid`, async (context) => {
    const market = await createBaseMarket(context);
    await buyReport(market, ORDER);
    context.mock.method(globalThis, "fetch", respond);
    await assert.rejects(fetchPurchase(market.createScheme(ORDER), market.seller.url), OutcomeUnknownError);
    const unpaid = fetchPurchase(market.createScheme({ purchaseId: "unused" }), market.seller.url);
    const result = await unpaid.catch((error: unknown) => error);
    assert.ok(result instanceof Response || result instanceof TypeError, String(result));
  });

  test(`${fault} of the seller is an unknown outcome if the key may no longer read its payment`, async (context) => {
    const market = await createBaseMarket(context);
    const { admin, business, policy, wallet } = market;
    await buyReport(market, ORDER);
    await admin.putWalletPolicy(business, wallet.id, { ...policy, version: 2, agents: [admin.publicKey] });
    context.mock.method(globalThis, "fetch", respond);
    await assert.rejects(fetchPurchase(market.createScheme(ORDER), market.seller.url), { isAccessRevoked: true });
  });
}

test("a header that cannot be encoded after signing is an unknown outcome", async (context) => {
  const market = await createBaseMarket(context);
  const inner = market.createScheme(ORDER);
  const scheme: PurchaseScheme = {
    ...inner,
    createPaymentPayload: async (...parameters) => ({
      ...(await inner.createPaymentPayload(...parameters)),
      payload: { toJSON: () => assert.fail("the payload is not encodable") },
    }),
  };
  await assert.rejects(fetchPurchase(scheme, market.seller.url), OutcomeUnknownError);
  assert.equal(await getSignedTotal(market), "0.012345");
});

test("the request's signal survives a garbage collection, and ends the read of the body", async (context) => {
  const market = await createBaseMarket(context);
  const host = await startServer(context, createServer(), (_request, response) => {
    response.write("the first half");
    return Promise.resolve();
  });
  // Like the timer of AbortSignal.timeout, the test refers to the signal only weakly.
  const controllers = new WeakMap<AbortSignal, AbortController>();
  const startDownload = async (): Promise<[Promise<string>, WeakRef<AbortSignal>]> => {
    const controller = new AbortController();
    const { signal } = controller;
    controllers.set(signal, controller);
    const response = await fetchPurchase(market.createScheme(ORDER), `http://${host}/`, { signal });
    return [response.text(), new WeakRef(signal)];
  };
  const [text, reference] = await startDownload();
  await collectGarbage();
  const signal = reference.deref();
  assert(signal !== undefined, "the signal was collected");
  controllers.get(signal)?.abort();
  await assert.rejects(text, { name: "AbortError" });
});

test("no blockhash of a server that is behind is signed", async (context) => {
  const market = await createSolanaMarket(context);
  assert.ok(market.solana);
  market.solana.isBehind = true;
  const intent = { asset: "USDC", payee: PAYEES.solana, amount: "1" } as const;
  await assert.rejects(market.wallet.pay("own", intent, createTransferBuilder({ rpcUrl: market.rpcUrl })), /unhealthy/);
  await assert.rejects(buyReport(market, ORDER), /unhealthy/);
  assert.equal(await getSignedTotal(market), "0.000000");
  market.solana.isBehind = false;
  await buyReport(market, ORDER);
});

test("the retry of a signed payment returns it although the server is behind", async (context) => {
  const market = await createSolanaMarket(context);
  assert.ok(market.solana);
  const intent = { asset: "USDC", payee: PAYEES.solana, amount: "1" } as const;
  const builder = createTransferBuilder({ rpcUrl: market.rpcUrl });
  const signed = await market.wallet.pay("own", intent, builder);
  await buyReport(market, ORDER);
  market.solana.isBehind = true;
  assert.equal((await market.wallet.pay("own", intent, builder)).signature, signed.signature);
  await assert.rejects(market.wallet.pay("own", { ...intent, amount: "2" }, builder));
  await buyReport(market, ORDER);
  assert.equal(await getSignedTotal(market), "1.012345");
});
