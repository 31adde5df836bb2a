// A wallet bounds the payments that are between their build and their answer.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setImmediate as yieldToEventLoop } from "node:timers/promises";

import { blockhash } from "@solana/kit";
import type { Wallet } from "cuvane";
import { createTransferBuilder } from "cuvane/solana";

import type * as connectionModule from "../src/connection.js";
import { createFixture, PAYEES, startCluster } from "./support/cluster.js";

const LIMIT = 1024;
const INTENT = { asset: "USDC", payee: PAYEES.solana, amount: "0.001" } as const;
const connectionUrl = new URL("connection.js", import.meta.resolve("cuvane"));
const { Connection } = (await import(connectionUrl.href)) as typeof connectionModule;
const cluster = await startCluster();
const buildTransfer = createTransferBuilder({ getBlockhash: () => blockhash(PAYEES.solana) });

interface Burst {
  builtIds: string[];
  pay: (requestId: string, signal?: AbortSignal) => Promise<unknown>;
  rejectRequests: (requestCount: number) => Promise<void>;
  request: { mock: { restore: () => void } };
  results: Promise<unknown>;
}

/** Starts `count` payments, whose requests stay unanswered until the test rejects them. */
async function startBurst(context: TestContext, wallet: Wallet, count: number): Promise<Burst> {
  const rejectors: ((error: Error) => void)[] = [];
  const builtIds: string[] = [];
  const request = context.mock.method(
    Connection.prototype,
    "request",
    () => new Promise((_resolve, reject) => rejectors.push(reject)),
  );
  const pay = (requestId: string, signal?: AbortSignal): Promise<unknown> =>
    wallet.pay(requestId, INTENT, () => Buffer.from(String(builtIds.push(requestId))), { signal });
  const results = Promise.allSettled(Array.from({ length: count }, (_, index) => pay(`burst-${index}`)));
  const rejectRequests = async (requestCount: number): Promise<void> => {
    rejectors.splice(0, requestCount).forEach((reject) => reject(new Error("rejected by the test")));
    await yieldToEventLoop();
  };
  await yieldToEventLoop();
  return { builtIds, pay, rejectRequests, request, results };
}

test("a burst builds one further payment for each answer, in order", async (context) => {
  const { wallet } = await createFixture(cluster, "solana");
  const { builtIds, rejectRequests, request, results } = await startBurst(context, wallet, LIMIT + 10);
  assert.equal(builtIds.length, LIMIT);
  await rejectRequests(2);
  assert.deepEqual(builtIds.slice(LIMIT), [`burst-${LIMIT}`, `burst-${LIMIT + 1}`]);
  await rejectRequests(LIMIT);
  await rejectRequests(LIMIT);
  await results;
  assert.equal(builtIds.length, LIMIT + 10);
  request.mock.restore();
  assert.equal((await wallet.pay("later", INTENT, buildTransfer)).status, "signed");
});

test("a waiting payment ends with its signal or its timeout, and blocks no other wallet", async (context) => {
  const [{ wallet }, other] = [await createFixture(cluster, "solana"), await createFixture(cluster, "solana")];
  const { builtIds, pay, rejectRequests, request, results } = await startBurst(context, wallet, LIMIT);
  const [controller, reason] = [new AbortController(), new Error("aborted by the test")];
  const aborted = pay("aborted", controller.signal);
  controller.abort(reason);
  await assert.rejects(aborted, { name: "OutcomeUnknownError", cause: reason });
  await assert.rejects(pay("already-aborted", controller.signal), { name: "OutcomeUnknownError", cause: reason });

  const timeoutMs = context.mock.getter(Connection.prototype, "timeoutMs", () => 1);
  await assert.rejects(pay("timed-out"), {
    name: "OutcomeUnknownError",
    message: /no answer within 1 ms, including the wait/,
  });
  timeoutMs.mock.restore();

  const next = assert.rejects(pay("next"), /rejected by the test/);
  await rejectRequests(1);
  assert.deepEqual(builtIds.slice(LIMIT), ["next"]);

  request.mock.restore();
  assert.equal((await other.wallet.pay("other", INTENT, buildTransfer)).status, "signed");
  await rejectRequests(LIMIT);
  await Promise.all([results, next]);
});
