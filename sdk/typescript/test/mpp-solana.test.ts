import assert from "node:assert/strict";
import { createServer } from "node:http";
import { register } from "node:module";
import { json } from "node:stream/consumers";
import { test, type TestContext } from "node:test";

import { TOKEN_PROGRAM_ADDRESS } from "@solana-program/token";
import {
  decompileTransactionMessage,
  generateKeyPairSigner,
  getCompiledTransactionMessageDecoder,
  getSignatureFromTransaction,
  type Instruction,
  type Transaction,
} from "@solana/kit";
import { fetchMppPurchase } from "cuvane/mpp";
import { createSolanaCharge } from "cuvane/mpp/solana";
import { USDC_MINT } from "cuvane/solana";
import { Challenge } from "mppx";

import { decodeMessage } from "../src/solanaterms.js";
import { createFixture, getSignedTotal, PAYEES, SECOND_PAYEES, startCluster, type Fixture } from "./support/cluster.js";
import { startServer } from "./support/server.js";
import { decodeTransaction, LocalSolana } from "./support/svm.js";

interface Market extends Fixture {
  solana: LocalSolana;
  /** The reference seller's settings, which it reads for each request. */
  settings: Parameters<typeof charge>[0];
  externalId?: string;
  meta?: Record<string, string>;
  /** The number of paid requests that still get status 503. */
  failureCount: number;
  buyReport: (purchaseId?: string) => Promise<string>;
}

register("./support/mppx-hook.js", import.meta.url);
const { charge, Mppx } = await import("@solana/mpp/server");
const cluster = await startCluster();

/** Returns the transfers and memos of a transaction in the RPC encoding `jsonParsed`. */
function parseInstructions({ messageBytes }: Transaction): object[] {
  const instructions: readonly Instruction[] = decompileTransactionMessage(
    getCompiledTransactionMessageDecoder().decode(messageBytes),
  ).instructions;
  return instructions.flatMap(({ programAddress: programId, accounts = [], data = [] }): object[] => {
    if (programId !== TOKEN_PROGRAM_ADDRESS) {
      return programId.startsWith("Memo")
        ? [{ programId, program: "spl-memo", parsed: Buffer.from(data).toString() }]
        : [];
    }
    const [, mint, destination] = accounts.map(({ address }) => address);
    const tokenAmount = { amount: String(Buffer.from(data).readBigUInt64LE(1)) };
    return [{ programId, parsed: { type: "transferChecked", info: { mint, destination, tokenAmount } } }];
  });
}

/** Adds the methods with which the reference seller confirms a transaction to the RPC server at `rpcUrl`. */
async function startSellerRpc(context: TestContext, solana: LocalSolana, rpcUrl: string): Promise<string> {
  let executed: Transaction;
  const methods: Record<string, (parameter: string) => unknown> = {
    sendTransaction: (encoded) => {
      executed = decodeTransaction(encoded);
      solana.executeTransaction(executed);
      return getSignatureFromTransaction(executed);
    },
    getSignatureStatuses: () => ({ value: [{ confirmationStatus: "finalized" }] }),
    getTransaction: () => ({ transaction: { message: { instructions: parseInstructions(executed) } } }),
  };
  const host = await startServer(context, createServer(), async (request, response) => {
    const call = (await json(request)) as { method: string; params: [string] };
    const result = methods[call.method]?.(call.params[0]);
    response.end(
      result
        ? JSON.stringify({ result })
        : await (await fetch(rpcUrl, { method: "POST", body: JSON.stringify(call) })).text(),
    );
  });
  return `http://${host}`;
}

/** The wallet has $0.50 and no SOL. The seller asks for $0.25, and pays the fee. */
async function createMarket(context: TestContext): Promise<Market> {
  const [fixture, solana, signer] = [
    await createFixture(cluster, "solana"),
    new LocalSolana(),
    await generateKeyPairSigner(),
  ];
  await solana.setUsdcBalance(fixture.wallet.address, 500_000n);
  await solana.setUsdcBalance(PAYEES.solana, 0n);
  await solana.fundAccount(signer.address, 0n);
  const rpcUrl = await solana.startRpcServer(context);
  const host = await startServer(context, createServer(), async ({ headers: { authorization } }, response) => {
    if (authorization && market.failureCount-- > 0) {
      response.writeHead(503).end();
      return;
    }
    const seller = Mppx.create({
      secretKey: "x".repeat(40),
      realm: "seller.test",
      methods: [charge(market.settings)],
    });
    const price = {
      amount: "250000",
      currency: market.settings.currency,
      externalId: market.externalId,
      meta: market.meta,
    };
    const result = await seller.charge(price)(
      new Request(`http://${host}`, { headers: authorization ? { authorization } : {} }),
    );
    if (result.status === 402) {
      response
        .writeHead(402, { "WWW-Authenticate": result.challenge.headers.get("WWW-Authenticate") ?? "" })
        .end(await result.challenge.text());
    } else {
      response.end("the report");
    }
  });
  const market: Market = {
    ...fixture,
    solana,
    settings: {
      recipient: PAYEES.solana,
      currency: USDC_MINT,
      decimals: 6,
      signer,
      rpcUrl: await startSellerRpc(context, solana, rpcUrl),
    },
    failureCount: 0,
    buyReport: async (purchaseId = "order-1") =>
      (await fetchMppPurchase(createSolanaCharge(fixture.wallet, { purchaseId, rpcUrl }), `http://${host}`)).text(),
  };
  return market;
}

for (const externalId of [undefined, "invoice-7"]) {
  test(`with externalId ${externalId}, a retry pays once, and two purchases under one blockhash both pay`, async (context) => {
    const market = Object.assign(await createMarket(context), { externalId, failureCount: 1 });
    await assert.rejects(market.buyReport(), { name: "OutcomeUnknownError", message: /status 503/ });
    assert.deepEqual([await market.buyReport(), await market.buyReport("order-2")], ["the report", "the report"]);
    // The wallet is empty now, and the seller still gets the stored transaction.
    await assert.rejects(market.buyReport(), { name: "OutcomeUnknownError", message: /the seller answered/ });
    assert.deepEqual(
      [await getSignedTotal(market), await market.solana.getBalance(PAYEES.solana)],
      ["0.500000", 500_000n],
    );
  });
}

test("nothing is signed for terms that the wallet cannot meet, or without SOL for the fee", async (context) => {
  const market = await createMarket(context);
  const { settings } = market;
  const cases: [RegExp, Partial<Market["settings"]>][] = [
    [/expected USDC on mainnet/, { network: "devnet" }],
    [/expected USDC on mainnet/, { currency: "sol" }],
    [/decimals 9/, { decimals: 9 }],
    [/splits/, { splits: [{ recipient: SECOND_PAYEES.solana, amount: "1" }] }],
    [/simulation fails/, { recipient: SECOND_PAYEES.solana }],
    [/simulation fails/, { signer: undefined }],
  ];
  for (const [message, overrides] of cases) {
    market.settings = { ...settings, ...overrides };
    await assert.rejects(market.buyReport(), { name: "NoPayableOfferError", message });
  }
  assert.equal(await getSignedTotal(market), "0.000000");
  await market.solana.fundAccount(market.wallet.address, 250_000n);
  assert.equal(await market.buyReport(), "the report");
});

test("a stored transaction with other terms or an expired blockhash is reported as unusable", async (context) => {
  const market: Market = Object.assign(await createMarket(context), { externalId: "invoice-7", failureCount: 1 });
  await assert.rejects(market.buyReport(), { name: "OutcomeUnknownError" });
  market.solana.svm.expireBlockhash();
  await assert.rejects(market.buyReport(), { name: "UnusablePaymentError", message: /blockhash .* has expired/ });
  market.externalId = undefined;
  await assert.rejects(market.buyReport(), { name: "UnusablePaymentError", message: /externalId is now ''/ });
});

test("the reference seller accepts a payment for a route with meta", async (context) => {
  const market = await createMarket(context);
  market.meta = { product: "report" };
  assert.equal(await market.buyReport(), "the report");
  assert.equal(await market.solana.getBalance(PAYEES.solana), 250_000n);
});

test("a wallet without SOL pays the sponsored challenge beside a cheaper one", async (context) => {
  const market = await createMarket(context);
  await market.solana.fundAccount(SECOND_PAYEES.solana, 0n);
  const createChallenge = (amount: string, methodDetails: object): string => {
    const request = { amount, currency: USDC_MINT, recipient: PAYEES.solana, methodDetails };
    return Challenge.serialize({ id: amount, realm: "seller.test", method: "solana", intent: "charge", request });
  };
  const challenges = [
    createChallenge("1", {}),
    createChallenge("2", { feePayer: true, feePayerKey: SECOND_PAYEES.solana }),
  ];
  const host = await startServer(context, createServer(), ({ headers }, response) => {
    response.writeHead(headers.authorization ? 200 : 402, { "WWW-Authenticate": challenges.join(", ") }).end();
    return Promise.resolve();
  });
  const purchase = { purchaseId: "order-1", rpcUrl: await market.solana.startRpcServer(context) };
  await fetchMppPurchase(createSolanaCharge(market.wallet, purchase), `http://${host}`);
  assert.equal(await getSignedTotal(market), "0.000002");
});

test("many equal purchases under one blockhash have four accounts and distinct bytes", async (context) => {
  const market = await createMarket(context);
  await market.solana.fundAccount(market.wallet.address, 250_000n);
  const request = { amount: "1", currency: USDC_MINT, recipient: PAYEES.solana, externalId: "m".repeat(400) };
  const challenge = Challenge.serialize({ id: "1", realm: "seller.test", method: "solana", intent: "charge", request });
  const host = await startServer(context, createServer(), ({ headers }, response) => {
    response.writeHead(headers.authorization ? 200 : 402, { "WWW-Authenticate": challenge }).end();
    return Promise.resolve();
  });
  const rpcUrl = await market.solana.startRpcServer(context);
  const purchaseIds = Array.from({ length: 50 }, (_, index) => `order-${index}`);
  await Promise.all(
    purchaseIds.map(async (purchaseId) => {
      await fetchMppPurchase(createSolanaCharge(market.wallet, { purchaseId, rpcUrl }), `http://${host}`);
      const { transaction = "" } = await market.wallet.getPayment(purchaseId);
      const instructions: readonly Instruction[] = decodeMessage(Buffer.from(transaction, "base64")).instructions;
      assert.deepEqual(
        instructions.map(({ accounts = [] }) => accounts.length),
        [0, 0, 4, 0],
      );
    }),
  );
  assert.equal(await getSignedTotal(market), "0.000050");
});

test("concurrent purchases together stay within the balance", async (context) => {
  const market = await createMarket(context);
  await market.solana.setUsdcBalance(market.wallet.address, 250_000n);
  const results = await Promise.all([1, 2, 3].map((number) => market.buyReport(`order-${number}`).catch(String)));
  assert.match(results.sort().join("\n"), /^(NoPayableOfferError.*simulation fails.*\n){2}the report$/);
  assert.equal(await getSignedTotal(market), "0.250000");
});
