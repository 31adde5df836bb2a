import assert from "node:assert/strict";
import { createServer } from "node:http";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { blockhash } from "@solana/kit";
import { connect, Relay } from "cuvane";
import { createTransferBuilder, findUsdcAccount } from "cuvane/solana";
import * as viem from "cuvane/viem";
import { parseTransaction } from "viem";

import { createFixture, getSignedTotal, PAYEES, SECOND_PAYEES } from "./support/cluster.js";
import { buyReport, cluster, createSolanaMarket } from "./support/market.js";
import { startProxies } from "./support/proxy.js";
import { startServer } from "./support/server.js";

const INTENT = { asset: "USDC", payee: PAYEES.solana, amount: "1" } as const;
const BASE_INTENT = { ...INTENT, payee: PAYEES.base };

test("a token account that its payee no longer owns is not paid, and a signed payment is still returned", async (context) => {
  const market = await createSolanaMarket(context);
  const { wallet, rpcUrl } = market;
  const builder = createTransferBuilder({ rpcUrl });
  const signed = await wallet.pay("early", INTENT, builder);
  await buyReport(market, { purchaseId: "early-report" });
  await market.solana?.setUsdcBalance(PAYEES.solana, 0n, SECOND_PAYEES.solana);

  const message = /now belongs to/;
  await assert.rejects(wallet.pay("late", INTENT, builder), { name: "PayeeIsNoOwnerError", message });
  await assert.rejects(buyReport(market, { purchaseId: "late-report" }), { name: "NoPayableOfferError", message });
  const payee = await findUsdcAccount(PAYEES.solana);
  await assert.rejects(wallet.pay("account", { ...INTENT, payee }, builder), /is a token account/);
  assert.equal((await wallet.pay("early", INTENT, builder)).signature, signed.signature);
  await buyReport(market, { purchaseId: "early-report" });
  assert.equal(await getSignedTotal(market), "1.012345");
});

test("x402 skips a cheaper offer whose payee no longer owns its token account", async (context) => {
  const market = await createSolanaMarket(context);
  await market.solana?.setUsdcBalance(SECOND_PAYEES.solana, 0n, PAYEES.solana);
  market.seller.otherOffers = [{ ...market.seller.offer, payTo: SECOND_PAYEES.solana, amount: "1" }];
  await buyReport(market, { purchaseId: "report" });
  assert.equal(await getSignedTotal(market), "0.012345");
});

test("a server of another network supplies no blockhash", async (context) => {
  const { wallet } = await createFixture(cluster, "solana");
  const host = await startServer(context, createServer(), async (request, response) => {
    const isGenesisCall = (await request.toArray()).join().includes("getGenesisHash");
    const result = isGenesisCall ? "EtWTRABZaYq6iMfeYKouRu166VU2xqa1wcaWoxPkrZBG" : { value: null };
    response.end(JSON.stringify({ result }));
  });
  await assert.rejects(
    wallet.pay("order", INTENT, createTransferBuilder({ rpcUrl: `http://${host}` })),
    /another network/,
  );
});

test("a new call keeps the age of bytes that an earlier call left unsigned", async (context) => {
  const { business, agentConfig } = await createFixture(cluster, "solana");
  const proxies = await startProxies(context, cluster);
  const wallet = await (await connect({ ...agentConfig, urls: proxies.urls })).openWallet(business, "buyer");
  const builder = createTransferBuilder({ getBlockhash: () => blockhash(SECOND_PAYEES.solana) });
  const controller = new AbortController();
  proxies.intercept = () => {
    controller.abort();
    return Promise.resolve({ status: 504, body: "" });
  };
  await assert.rejects(wallet.pay("order", INTENT, builder, { signal: controller.signal }));
  proxies.intercept = ({ forward }) => forward();
  const getValidUntil = (): number => Number(proxies.requests.at(-1)?.path?.split("?valid_until=")[1]);
  const firstValidUntil = getValidUntil();
  await sleep(3000);
  await wallet.pay("order", INTENT, builder);
  const extensionMs = getValidUntil() - firstValidUntil;
  assert.ok(extensionMs < 2000, `the second call extends the lifetime by ${extensionMs} ms`);
});

test("the relay's hold is renewed while a sealed payment has no answer", async (context) => {
  const { business, agentConfig } = await createFixture(cluster, "base");
  const proxies = await startProxies(context, cluster);
  const wallet = await (await connect({ ...agentConfig, urls: proxies.urls })).openWallet(business, "buyer");
  let preflightCount = 0;
  const host = await startServer(context, createServer(), (_request, response) => {
    preflightCount++;
    response.end("{}");
    return Promise.resolve();
  });
  proxies.intercept = async ({ path, forward }) => {
    const reply = await forward();
    return path?.includes("valid_until") && preflightCount < 2 ? { status: 504, body: "" } : reply;
  };
  const payment = await wallet.pay("order", BASE_INTENT, wallet.createRelayBuilder(new Relay(`http://${host}`)));
  assert.equal(payment.status, "signed");
});

for (const isSealed of [true, false]) {
  test(`the relay's hold outlasts a call until its payment is ${isSealed ? "delivered" : "known to be absent"}`, async (context) => {
    const { business, agentConfig } = await createFixture(cluster, "base");
    const proxies = await startProxies(context, cluster);
    const wallet = await (await connect({ ...agentConfig, urls: proxies.urls })).openWallet(business, "buyer");
    const state = { renewalCount: 0, isOutage: false, isDelivered: false };
    const host = await startServer(context, createServer(), (request, response) => {
      state.renewalCount += Number(request.url === "/v1/holds");
      response.writeHead(state.isDelivered ? 404 : 200).end("{}");
      return Promise.resolve();
    });
    const controller = new AbortController();
    proxies.intercept = async ({ path, forward }) => {
      if (path?.includes("valid_until")) {
        await (isSealed ? forward() : Promise.resolve());
        state.isOutage = true;
        controller.abort();
      }
      return state.isOutage ? { status: 504, body: "" } : forward();
    };
    const builder = wallet.createRelayBuilder(new Relay(`http://${host}`));
    await assert.rejects(wallet.pay("order", BASE_INTENT, builder, { signal: controller.signal }));
    const isRenewedWithin = async (timeoutMs: number): Promise<boolean> => {
      const [count, deadline] = [state.renewalCount, performance.now() + timeoutMs];
      while (state.renewalCount === count && performance.now() < deadline) await sleep(20);
      return state.renewalCount > count;
    };
    // Four renewals outlast the time in which the cluster can seal the payment.
    for (let count = 0; count < (isSealed ? 6 : 4); count++) {
      assert.ok(await isRenewedWithin(30_000), `the hold has ended after ${count} renewals`);
      state.isOutage = count < 3;
    }
    state.isDelivered = isSealed;
    for (let count = 0; await isRenewedWithin(4000); count++) assert.ok(count < 10, "the hold is still renewed");
  });
}

test("a gas limit that USDC can exceed is raised", async () => {
  const { wallet } = await createFixture(cluster, "base");
  const fees = { nonce: 0, gas: 34_000n, maxFeePerGas: 1n, maxPriorityFeePerGas: 1n };
  const payment = await wallet.pay(
    "built",
    BASE_INTENT,
    viem.createTransferBuilder(() => fees),
  );
  const { to, data, chainId, gas } = parseTransaction(viem.getSignedTransaction(payment));
  const account = viem.createPurchaseAccount(wallet, { purchaseId: "signed" });
  const serialized = await account.signTransaction({ ...fees, nonce: 1, to, data, chainId });
  assert.deepEqual([gas, parseTransaction(serialized).gas], [65_000n, 65_000n]);
});
