// A funded wallet and an x402 seller on each chain. Importing this module starts a cluster.

import assert from "node:assert/strict";
import type { TestContext } from "node:test";

import { SOLANA_MAINNET_CAIP2 } from "@x402/svm";
import { parseAmount, type Chain } from "cuvane";
import { USDC_MINT } from "cuvane/solana";
import { fetchPurchase, type PurchaseScheme, type X402Purchase } from "cuvane/x402";
import { createBaseScheme } from "cuvane/x402/base";
import { createSolanaScheme } from "cuvane/x402/solana";

import { callVerifier, createFixture, getSignedTotal, PAYEES, startCluster, type Fixture } from "./cluster.js";
import { createBaseFacilitator, createSolanaFacilitator } from "./facilitators.js";
import { startSeller, type Seller } from "./seller.js";
import { LocalSolana } from "./svm.js";

const FUNDS = 1000_000_000n;
const OFFER = { scheme: "exact", amount: "12345", maxTimeoutSeconds: 60 };

export interface Market extends Fixture {
  seller: Seller;
  rpcUrl?: string;
  createScheme: (purchase: X402Purchase) => PurchaseScheme;
  /** Returns the micro-dollars that have left the wallet on the chain. */
  getSpentUnits: () => Promise<bigint>;
  solana?: LocalSolana;
}

export const cluster = await startCluster();

export async function createSolanaMarket(context: TestContext, x402Version = 2): Promise<Market> {
  const fixture = await createFixture(cluster, "solana");
  const solana = new LocalSolana();
  await solana.fundAccount(fixture.wallet.address, FUNDS);
  await solana.fundAccount(PAYEES.solana, 0n);
  const { facilitator, feePayer } = await createSolanaFacilitator(context, solana, x402Version);
  const extra = { feePayer, recentBlockhash: solana.svm.latestBlockhash() };
  const rpcUrl = await solana.startRpcServer(context);
  return {
    ...fixture,
    rpcUrl,
    seller: await startSeller(
      context,
      { ...OFFER, network: SOLANA_MAINNET_CAIP2, asset: USDC_MINT, payTo: PAYEES.solana, extra },
      facilitator,
      x402Version,
    ),
    createScheme: (purchase) => createSolanaScheme(fixture.wallet, { ...purchase, rpcUrl }),
    getSpentUnits: async () => FUNDS - (await solana.getBalance(fixture.wallet.address)),
    solana,
  };
}

export async function createBaseMarket(context: TestContext, x402Version = 2): Promise<Market> {
  const fixture = await createFixture(cluster, "base");
  const { address, baseToken } = fixture.wallet;
  await callVerifier(cluster, "/v1/fund", { address, amount: "1000" });
  const extra = { name: "USD Coin", version: "2" };
  const offer = {
    ...OFFER,
    network: "eip155:8453",
    asset: baseToken.verifyingContract,
    payTo: PAYEES.base.toLowerCase(),
    extra,
  } as const;
  return {
    ...fixture,
    seller: await startSeller(context, offer, createBaseFacilitator(cluster, baseToken, x402Version), x402Version),
    createScheme: (purchase) => createBaseScheme(fixture.wallet, purchase),
    getSpentUnits: async () =>
      FUNDS - parseAmount((await callVerifier(cluster, `/v1/balances/${address}`)).balance ?? ""),
  };
}

export async function buyReport(market: Market, purchase: X402Purchase): Promise<string> {
  return (await fetchPurchase(market.createScheme(purchase), market.seller.url)).text();
}

export async function assertCharged(market: Market, amount: string): Promise<void> {
  assert.equal(await getSignedTotal(market), amount);
  assert.equal(await market.getSpentUnits(), parseAmount(amount));
}

export function countDistinctPayloads({ payloads }: Seller): number {
  return new Set(payloads.map((payload) => JSON.stringify(payload))).size;
}

export const MARKETS: [Chain, typeof createBaseMarket][] = [
  ["solana", createSolanaMarket],
  ["base", createBaseMarket],
];
