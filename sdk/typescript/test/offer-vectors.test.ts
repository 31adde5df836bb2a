// The offers that every SDK must pay or reject alike.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { test } from "node:test";

import { formatAmount, type Chain, type Wallet } from "cuvane";
import { fetchMppPurchase } from "cuvane/mpp";
import { createBaseCharge } from "cuvane/mpp/base";
import { createSolanaCharge } from "cuvane/mpp/solana";
import { fetchPurchase } from "cuvane/x402";
import { createBaseScheme } from "cuvane/x402/base";
import { createSolanaScheme } from "cuvane/x402/solana";

import { createFixture, getSignedTotal, PAYEES, startCluster } from "./support/cluster.js";
import { startServer } from "./support/server.js";
import { LocalSolana } from "./support/svm.js";

type Protocol = "x402" | "mpp";
type Vector = { name: string; protocols: Protocol[]; chains: Chain[] } & Partial<
  Record<"terms" | "offer" | "response" | "reason", string>
>;

const FEE_PAYER = "4Nd1mBQtrMJVYVfKf2PJy9NZUZdTAsp7D4xWLs4gDB4T";
const { templates, cases } = JSON.parse(readFileSync("../../client/x402/testdata/offers.json", "utf8")) as {
  templates: Record<Protocol, Record<Chain, string>>;
  cases: Vector[];
};
const cluster = await startCluster();

function encodeOfferHeader(protocol: Protocol, chain: Chain, vector: Vector): Record<string, string> {
  const text = templates[protocol][chain]
    .replace(/\$(terms|offer|response)/g, (_, name: "terms") => (vector[name] ? `,${vector[name]}` : ""))
    .replaceAll("$PAYEE", PAYEES[chain]);
  const bytes = Buffer.from(text, "latin1");
  const parameters = `id="${crypto.randomUUID()}", realm="seller.test", method="${chain === "base" ? "evm" : chain}"`;
  return protocol === "x402"
    ? { "Payment-Required": bytes.toString("base64") }
    : { "WWW-Authenticate": `Payment ${parameters}, intent="charge", request="${bytes.toString("base64url")}"` };
}

function buyResource(
  protocol: Protocol,
  wallet: Wallet,
  purchaseId: string,
  rpcUrl: string,
  url: string,
): Promise<Response> {
  const purchase = { purchaseId, rpcUrl, challengeStore: new Map<string, string>() };
  const isBase = wallet.chain === "base";
  return protocol === "x402"
    ? fetchPurchase((isBase ? createBaseScheme : createSolanaScheme)(wallet, purchase), url)
    : fetchMppPurchase((isBase ? createBaseCharge : createSolanaCharge)(wallet, purchase), url);
}

for (const protocol of ["x402", "mpp"] as const) {
  for (const chain of ["solana", "base"] as const) {
    test(`${protocol} offers on ${chain}`, async (context) => {
      const [fixture, solana] = [await createFixture(cluster, chain), new LocalSolana()];
      for (const owner of chain === "solana" ? [fixture.wallet.address, PAYEES.solana, FEE_PAYER] : []) {
        await solana.fundAccount(owner, 1_000_000n);
      }
      const rpcUrl = await solana.startRpcServer(context);
      const vectors = cases.filter(({ protocols, chains }) => protocols.includes(protocol) && chains.includes(chain));
      const host = await startServer(context, createServer(), ({ url = "", headers }, response) => {
        const isPaid = (headers["payment-signature"] ?? headers.authorization) !== undefined;
        const vector = vectors[Number(url.slice(1))] as Vector;
        response.writeHead(isPaid ? 200 : 402, isPaid ? {} : encodeOfferHeader(protocol, chain, vector)).end();
        return Promise.resolve();
      });
      for (const [index, { name, reason }] of vectors.entries()) {
        await context.test(name, async () => {
          const purchase = buyResource(protocol, fixture.wallet, `order-${index}`, rpcUrl, `http://${host}/${index}`);
          if (reason === undefined) {
            assert.equal((await purchase).status, 200);
          } else {
            await assert.rejects(purchase, { name: "NoPayableOfferError", message: new RegExp(reason) });
          }
        });
      }
      const payableCount = vectors.filter(({ reason }) => reason === undefined).length;
      assert.equal(await getSignedTotal(fixture), formatAmount(1000n * BigInt(payableCount)));
    });
  }
}
