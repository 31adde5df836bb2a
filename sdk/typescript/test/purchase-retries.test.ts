import assert from "node:assert/strict";
import { createServer } from "node:http";
import { test } from "node:test";

import { fetchPurchase } from "cuvane/x402";
import { createSolanaScheme } from "cuvane/x402/solana";

import { buyReport, createBaseMarket, createSolanaMarket } from "./support/market.js";
import { startServer } from "./support/server.js";

const ORDER = { purchaseId: "order-1" };

test("a retry sends a form with the same bytes", async (context) => {
  const market = await createBaseMarket(context);
  const host = await startServer(context, createServer(), async (request, response) => {
    response
      .writeHead(200, { "Content-Type": request.headers["content-type"] })
      .end(Buffer.concat(await request.toArray()));
  });
  const body = new FormData();
  body.set("file", new Blob([Uint8Array.of(0, 200, 255)]));
  const postForm = (): Promise<Response> =>
    fetchPurchase(market.createScheme(ORDER), `http://${host}`, { method: "POST", body });
  const [first, second] = [await postForm(), await postForm()];
  assert.deepEqual(await first.clone().arrayBuffer(), await second.arrayBuffer());
  const file = (await first.formData()).get("file") as Blob;
  assert.deepEqual(new Uint8Array(await file.arrayBuffer()), Uint8Array.of(0, 200, 255));
});

test("a server that is behind does not make a rejected payment unusable", async (context) => {
  const market = await createSolanaMarket(context);
  await buyReport(market, ORDER);
  market.solana?.svm.expireBlockhash();
  market.seller.rejectionReason = "facilitator_unavailable";
  let lagSeconds = 0;
  const host = await startServer(context, createServer(), async (request, response) => {
    const body = Buffer.concat(await request.toArray());
    const time = JSON.stringify({ result: Math.floor(Date.now() / 1000) - lagSeconds });
    response.end(
      body.includes("getBlockTime") ? time : await (await fetch(market.rpcUrl ?? "", { method: "POST", body })).text(),
    );
  });
  const retry = (): Promise<Response> =>
    fetchPurchase(createSolanaScheme(market.wallet, { ...ORDER, rpcUrl: `http://${host}` }), market.seller.url);
  await assert.rejects(retry(), { name: "UnusablePaymentError" });
  lagSeconds = 600;
  await assert.rejects(retry(), { name: "OutcomeUnknownError" });
});

test("an offer that is cut off does not make a signed payment unusable", async (context) => {
  const market = await createBaseMarket(context);
  await buyReport(market, ORDER);
  const host = await startServer(context, createServer(), (_request, response) => {
    response.writeHead(402, { "Content-Length": 1000 }).write('{"x402Version":1,', () => response.socket?.end());
    return Promise.resolve();
  });
  await assert.rejects(fetchPurchase(market.createScheme(ORDER), `http://${host}`), {
    name: "OutcomeUnknownError",
    message: /inside its response/,
  });
});
