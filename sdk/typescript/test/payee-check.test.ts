import assert from "node:assert/strict";
import { createServer } from "node:http";
import { json } from "node:stream/consumers";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { base58 } from "@scure/base";
import type { Payment } from "cuvane";
import { createTransferBuilder } from "cuvane/solana";

import { createFixture, PAYEES, SECOND_PAYEES, startCluster } from "./support/cluster.js";
import { startServer } from "./support/server.js";

const TOKEN_PROGRAM = "TokenkegQfeZyiNwAJbNbGKPFXCWuBvf9Ss623VQ5DA";
const cluster = await startCluster();

/** Pays through an RPC server whose accounts belong to the Token program and have the data of `readData`. */
async function payWithAccounts(
  context: TestContext,
  readData: (address: string) => Promise<Buffer | undefined>,
): Promise<Payment> {
  const host = await startServer(context, createServer(), async (request, response) => {
    const { method, params } = (await json(request)) as { method: string; params: [string] };
    let result: unknown = method === "getGenesisHash" ? PAYEES.solana : { value: { blockhash: SECOND_PAYEES.solana } };
    if (method === "getAccountInfo") {
      const data = await readData(params[0]);
      result = { value: data ? { owner: TOKEN_PROGRAM, data: [data.toString("base64"), "base64"] } : null };
    }
    response.end(JSON.stringify({ result }));
  });
  const { wallet } = await createFixture(cluster, "solana");
  const intent = { asset: "USDC", payee: PAYEES.solana, amount: "1" } as const;
  return wallet.pay("order", intent, createTransferBuilder({ rpcUrl: `http://${host}` }));
}

test("a multisig account of the Token program is a valid payee", async (context) => {
  const readData = (address: string): Promise<Buffer | undefined> =>
    Promise.resolve(address === PAYEES.solana ? Buffer.alloc(355) : undefined);
  assert.equal((await payWithAccounts(context, readData)).status, "signed");
});

test("the payee is read before its token account", async (context) => {
  const tokenAccount = Buffer.alloc(165);
  const payment = await payWithAccounts(context, async (address) => {
    if (address !== PAYEES.solana) {
      return tokenAccount;
    }
    await sleep(200);
    tokenAccount.set(base58.decode(address), 32);
    return undefined;
  });
  assert.equal(payment.status, "signed");
});
