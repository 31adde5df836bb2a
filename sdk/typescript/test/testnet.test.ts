import assert from "node:assert/strict";
import { test } from "node:test";

import { SOLANA_DEVNET_CAIP2, SOLANA_MAINNET_CAIP2, USDC_DEVNET_ADDRESS } from "@x402/svm";
import { createTransferBuilder, getSignedTransaction, USDC_MINT } from "cuvane/solana";
import { fetchPurchase } from "cuvane/x402";
import { createBaseScheme } from "cuvane/x402/base";
import { createSolanaScheme } from "cuvane/x402/solana";

import { callVerifier, createFixture, PAYEES, startCluster } from "./support/cluster.js";
import { createBaseFacilitator, createSolanaFacilitator } from "./support/facilitators.js";
import { startSeller } from "./support/seller.js";
import { LocalSolana } from "./support/svm.js";

const OFFER = { scheme: "exact", amount: "12345", maxTimeoutSeconds: 60 };
const cluster = await startCluster("--testnet");

test("a testnet cluster pays on Solana devnet, and not on mainnet", async (context) => {
  const { wallet } = await createFixture(cluster, "solana");
  const solana = new LocalSolana("devnet");
  await solana.fundAccount(wallet.address, 5_000_000n);
  await solana.fundAccount(PAYEES.solana, 0n);
  const builder = createTransferBuilder({ getBlockhash: () => solana.svm.latestBlockhash() });
  const payment = await wallet.pay("order-1", { asset: "USDC", payee: PAYEES.solana, amount: "1" }, builder);
  solana.executeTransaction(await getSignedTransaction(wallet, payment));

  const { facilitator, feePayer } = await createSolanaFacilitator(context, solana, 2);
  const terms = { ...OFFER, payTo: PAYEES.solana, extra: { feePayer } };
  const offer = { ...terms, network: SOLANA_DEVNET_CAIP2, asset: USDC_DEVNET_ADDRESS } as const;
  const seller = await startSeller(context, offer, facilitator, 2);
  const scheme = createSolanaScheme(wallet, { purchaseId: "order-2", rpcUrl: await solana.startRpcServer(context) });
  assert.equal(scheme.networkV1, "solana-devnet");
  assert.equal(await (await fetchPurchase(scheme, seller.url)).text(), "the report");
  assert.equal(await solana.getBalance(PAYEES.solana), 1_012_345n);

  seller.offer = { ...terms, network: SOLANA_MAINNET_CAIP2, asset: USDC_MINT };
  await assert.rejects(fetchPurchase(createSolanaScheme(wallet, { purchaseId: "order-3" }), seller.url), {
    name: "NoPayableOfferError",
  });
});

test("a testnet cluster pays on Base Sepolia", async (context) => {
  const { wallet } = await createFixture(cluster, "base");
  await callVerifier(cluster, "/v1/fund", { address: wallet.address, amount: "1" });
  const offer = {
    ...OFFER,
    network: "eip155:84532",
    asset: "0x036CbD53842c5426634e7929541eC2318f3dCF7e",
    payTo: PAYEES.base,
    extra: { name: "USDC", version: "2" },
  } as const;
  const seller = await startSeller(context, offer, createBaseFacilitator(cluster, wallet.baseToken, 2), 2);
  const response = await fetchPurchase(createBaseScheme(wallet, { purchaseId: "order-1" }), seller.url);
  assert.equal(await response.text(), "the report");
});
