import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";

import { ExactEvmScheme } from "@x402/evm/exact/client";
import { wrapFetchWithPayment, x402Client } from "@x402/fetch";
import { SOLANA_DEVNET_CAIP2 } from "@x402/svm";
import { ExactSvmScheme } from "@x402/svm/exact/client";
import { OutcomeUnknownError, RefusedError, type Authorization } from "cuvane";
import { createPurchaseSigner } from "cuvane/solana";
import { createPurchaseAccount } from "cuvane/viem";
import { fetchPurchase } from "cuvane/x402";

import type { BuyerInput } from "./support/buyer.js";
import { decideNextPayment, getSignedTotal, PAYEES, SECOND_PAYEES } from "./support/cluster.js";
import {
  assertCharged,
  buyReport,
  countDistinctPayloads,
  createBaseMarket,
  createSolanaMarket,
  MARKETS,
  type Market,
} from "./support/market.js";
import { runProgram } from "./support/process.js";

function buyReportInChildProcess(
  { agentConfig, business, wallet, rpcUrl, seller }: Market,
  purchaseId: string,
): Promise<string> {
  const { urls, clusterId, ca, key } = agentConfig;
  const input: BuyerInput = {
    config: { urls, clusterId, ca: ca?.toString() },
    keyPem: key.export({ type: "pkcs8", format: "pem" }).toString(),
    business,
    walletId: wallet.id,
    purchase: { purchaseId, rpcUrl },
    url: seller.url,
  };
  return runProgram(process.execPath, [join(import.meta.dirname, "support/buyer.js")], {
    input: JSON.stringify(input),
  });
}

for (const [chain, createMarket] of MARKETS) {
  test(`${chain}: the reference client buys through the adapter, and is charged once for each purchase ID`, async (context) => {
    const market = await createMarket(context);
    for (const purchaseId of ["order-1", "order-1", "order-2"]) {
      const scheme = market.createScheme({ purchaseId });
      const response = await wrapFetchWithPayment(
        fetch,
        new x402Client().register(scheme.network, scheme),
      )(market.seller.url);
      assert.equal(await response.text(), "the report");
    }
    assert.equal(countDistinctPayloads(market.seller), 2);
    await assertCharged(market, "0.024690");
  });

  test(`${chain}: a version 1 seller is paid once, by fetchPurchase and by the reference client`, async (context) => {
    const market = await createMarket(context, 1);
    assert.equal(await buyReport(market, { purchaseId: "order-1" }), "the report");
    const scheme = market.createScheme({ purchaseId: "order-1" });
    const fetchWithPayment = wrapFetchWithPayment(fetch, new x402Client().registerV1(scheme.networkV1, scheme));
    assert.equal(await (await fetchWithPayment(market.seller.url)).text(), "the report");
    market.seller.offer.amount = "1000001";
    await assert.rejects(buyReport(market, { purchaseId: "order-2" }), /exceeds maxAmount 1 /);
    await assertCharged(market, "0.012345");
  });

  test(`${chain}: a lost response is an unknown outcome, and a retry from another process sends the stored payload`, async (context) => {
    const market = await createMarket(context);
    market.seller.dropsNextResponse = true;
    await assert.rejects(buyReport(market, { purchaseId: "order-1" }), OutcomeUnknownError);
    market.solana?.svm.expireBlockhash();
    market.seller.offer.maxTimeoutSeconds = 300; // Changes the new bytes on Base, as the new blockhash does on Solana.
    assert.equal(await buyReportInChildProcess(market, "order-1"), "the report");
    assert.deepEqual([market.seller.payloads.length, countDistinctPayloads(market.seller)], [2, 1]);
    await assertCharged(market, "0.012345");
  });

  test(`${chain}: concurrent tries of one purchase get one payload`, async (context) => {
    const market = await createMarket(context);
    const tries = Array.from({ length: 12 }, (_, index) =>
      market
        .createScheme({ purchaseId: "order-1" })
        .createPaymentPayload(2, { ...market.seller.offer, maxTimeoutSeconds: 60 + index }),
    );
    assert.equal(new Set((await Promise.all(tries)).map((result) => JSON.stringify(result))).size, 1);
    assert.equal(await getSignedTotal(market), "0.012345");
  });

  test(`${chain}: a retry with another payee or amount is rejected`, async (context) => {
    const market = await createMarket(context);
    const { offer } = market.seller;
    await buyReport(market, { purchaseId: "order-1" });
    for (const change of [{ amount: "12346" }, { payTo: SECOND_PAYEES[chain] }]) {
      market.seller.offer = { ...offer, ...change };
      await assert.rejects(buyReport(market, { purchaseId: "order-1" }), {
        name: "UnusablePaymentError",
        message: /has changed/,
      });
    }
    await assert.rejects(buyReport(market, { purchaseId: "order-1", maxAmount: "0.01" }), {
      name: "UnusablePaymentError",
      message: /no offer is payable now/,
    });
    assert.equal(market.seller.payloads.length, 1);
    await assertCharged(market, "0.012345");
  });

  test(`${chain}: a purchase waits for an approver, and a rejection is a RefusedError`, async (context) => {
    const market = await createMarket(context);
    market.seller.offer.amount = "250000000";
    await Promise.all([
      buyReport(market, { purchaseId: "order-1", maxAmount: "250" }),
      decideNextPayment(market, "approve", () => market.solana?.svm.expireBlockhash()),
    ]);
    await Promise.all([
      assert.rejects(buyReport(market, { purchaseId: "order-2", maxAmount: "250" }), RefusedError),
      decideNextPayment(market, "reject"),
    ]);
    await assertCharged(market, "250.000000");
  });

  test(`${chain}: a bad offer leaves the purchase ID unused`, async (context) => {
    const market = await createMarket(context);
    const { offer } = market.seller;
    const scheme = market.createScheme({ purchaseId: "order-1", maxAmount: "0.012345" });
    const extra = { feePayer: market.wallet.address, assetTransferMethod: "permit2" };
    for (const [change, expected] of [
      [{ amount: "12346" }, /price 0.012346 exceeds maxAmount 0.012345/],
      [{ amount: "1e3" }, /amount '1e3'/],
      [{ amount: "0" }, /greater than zero/],
      [{ asset: SECOND_PAYEES[chain] }, /expected USDC/],
      [{ network: SOLANA_DEVNET_CAIP2 }, /expected USDC/],
      [{ payTo: PAYEES[chain === "base" ? "solana" : "base"] }, /is not on chain/],
      [{ extra }, /the seller's extra\./],
    ] as const) {
      await assert.rejects(scheme.createPaymentPayload(2, { ...offer, ...change }), expected);
    }
    await assert.rejects(scheme.createPaymentPayload(3, offer), /x402Version is 3/);
    assert.equal(await (await fetchPurchase(scheme, market.seller.url)).text(), "the report");
  });
}

test("a seller that answers a payment with an error leaves the outcome unknown", async (context) => {
  const market = await createBaseMarket(context);
  market.seller.rejectionReason = "insufficient_funds";
  await assert.rejects(buyReport(market, { purchaseId: "order-1" }), (error) => {
    assert.match(String(error), /status 402 and reason 'insufficient_funds'/);
    return error instanceof OutcomeUnknownError && error.cause instanceof Response && error.cause.status === 402;
  });
});

test("a seller cannot obtain an authorization that is valid for more than 10 minutes", async (context) => {
  const market = await createBaseMarket(context);
  market.seller.offer.maxTimeoutSeconds = 86_400;
  await buyReport(market, { purchaseId: "order-1" });
  const { validBefore } = market.seller.payloads[0]?.authorization as Authorization;
  assert.ok(Number(validBefore) <= Date.now() / 1000 + 600);
});

test("the reference Solana scheme pays with the @solana/kit signer, and a retry is charged once", async (context) => {
  const market = await createSolanaMarket(context);
  const signer = createPurchaseSigner(market.wallet, {
    purchaseId: "order-1",
    payee: PAYEES.solana,
    amount: "0.012345",
  });
  const client = new x402Client().register("solana:*", new ExactSvmScheme(signer, { rpcUrl: market.rpcUrl }));
  for (let attempt = 0; attempt < 2; attempt++) {
    assert.equal(await (await wrapFetchWithPayment(fetch, client)(market.seller.url)).text(), "the report");
  }
  await assertCharged(market, "0.012345");
});

test("the reference EVM scheme pays with the viem account, which signs no second authorization", async (context) => {
  const market = await createBaseMarket(context);
  const client = new x402Client().register(
    "eip155:*",
    new ExactEvmScheme(createPurchaseAccount(market.wallet, { purchaseId: "order-1" })),
  );
  const fetchWithPayment = wrapFetchWithPayment(fetch, client);
  assert.equal(await (await fetchWithPayment(market.seller.url)).text(), "the report");
  await assert.rejects(fetchWithPayment(market.seller.url), /already signed/);
  assert.equal(await buyReport(market, { purchaseId: "order-1" }), "the report");
  await assertCharged(market, "0.012345");
});
