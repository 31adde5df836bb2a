import assert from "node:assert/strict";
import { createServer } from "node:http";
import { test, type TestContext } from "node:test";

import { createBaseScheme } from "cuvane/x402/base";

import { getSignedTotal } from "./support/cluster.js";
import { buyReport, createBaseMarket, type Market } from "./support/market.js";
import { startServer } from "./support/server.js";

const PRICE_UNITS = 12345n;

function addRpcUrl(market: Market, rpcUrl: string): Market {
  return { ...market, createScheme: (purchase) => createBaseScheme(market.wallet, { ...purchase, rpcUrl }) };
}

async function startRpcServer(
  context: TestContext,
  readBalance: () => Promise<string>,
  chainId = "0x2105",
): Promise<string> {
  const host = await startServer(context, createServer(), async (request, response) => {
    const isChainIdCall = (await request.toArray()).join().includes("eth_chainId");
    response.end(JSON.stringify({ result: isChainIdCall ? chainId : await readBalance() }));
  });
  return `http://${host}`;
}

async function createLimitedMarket(context: TestContext, units: bigint): Promise<Market> {
  const market = await createBaseMarket(context);
  const readBalance = async (): Promise<string> => `0x${(units - (await market.getSpentUnits())).toString(16)}`;
  return addRpcUrl(market, await startRpcServer(context, readBalance));
}

test("a price above the balance signs nothing, and a signed payment is still returned", async (context) => {
  const market = await createLimitedMarket(context, 2n * PRICE_UNITS - 1n);
  await buyReport(market, { purchaseId: "first" });
  await assert.rejects(buyReport(market, { purchaseId: "second" }), {
    name: "NoPayableOfferError",
    message: /insufficient_funds.* has 0.012344 USDC, and the amount is 0.012345/,
  });
  assert.equal(await buyReport(market, { purchaseId: "first" }), "the report");
  assert.equal(await getSignedTotal(market), "0.012345");
});

test("concurrent purchases stay within the balance", async (context) => {
  const market = await createLimitedMarket(context, 4n * PRICE_UNITS - 1n);
  const results = await Promise.allSettled(
    Array.from({ length: 8 }, (_, index) => buyReport(market, { purchaseId: `order-${index}` })),
  );
  const failures = results.flatMap((result) => (result.status === "rejected" ? [String(result.reason)] : []));
  assert.equal(failures.filter((failure) => failure.includes("insufficient_funds")).length, 5);
  assert.equal(await getSignedTotal(market), "0.037035");
});

test("an unknown balance blocks no purchase", async (context) => {
  const market = await createBaseMarket(context);
  const rpcUrls = [
    await startRpcServer(context, () => Promise.resolve("0x0"), "0x14a34"),
    await startRpcServer(context, () => Promise.resolve("0x")),
  ];
  for (const [index, rpcUrl] of rpcUrls.entries()) {
    assert.equal(await buyReport(addRpcUrl(market, rpcUrl), { purchaseId: `order-${index}` }), "the report");
  }
});

test("a check that times out does not shorten the authorization", async (context) => {
  const rpcUrl = await startRpcServer(context, () => new Promise(() => undefined));
  const market = addRpcUrl(await createBaseMarket(context), rpcUrl);
  const startedAt = Date.now();
  await buyReport(market, { purchaseId: "order" });
  const { validBefore } = market.seller.payloads[0]?.authorization as { validBefore: string };
  // The check takes 1.5 s, the offer allows 60 s, and validBefore is rounded down.
  assert.ok(1000 * Number(validBefore) >= startedAt + 60_400, `${validBefore} is too soon after ${startedAt}`);
});

test("an rpcUrl that fetch cannot use is an error", async (context) => {
  const { wallet } = await createBaseMarket(context);
  for (const rpcUrl of ["localhost:8545", "wss://127.0.0.1", "https://user:secret@127.0.0.1"]) {
    assert.throws(() => createBaseScheme(wallet, { purchaseId: "order", rpcUrl }), /^TypeError: rpcUrl must be/);
  }
});
