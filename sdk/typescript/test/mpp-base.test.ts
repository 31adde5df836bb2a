import assert from "node:assert/strict";
import { mkdtemp, rm } from "node:fs/promises";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test, type TestContext } from "node:test";

import { getSignedAuthorization, type SignedPayment, type WalletPolicy } from "cuvane";
import { fetchMppPurchase } from "cuvane/mpp";
import { createBaseCharge, createDirectoryStore, type BaseMppPurchase } from "cuvane/mpp/base";
import { Challenge } from "mppx";
import { challengeHash } from "mppx/evm";
import { evm, Mppx } from "mppx/server";

import {
  createFixture,
  decideNextPayment,
  getSignedTotal,
  PAYEES,
  SECOND_PAYEES,
  startCluster,
  waitUntil,
  type Fixture,
} from "./support/cluster.js";
import { startServer } from "./support/server.js";

interface Market extends Fixture {
  url: string;
  /** Every distinct credential that the seller has received. */
  credentials: Set<string>;
  /** The nonces that the seller has settled. */
  nonces: Set<string>;
  /** The number of paid requests that still get status 503. */
  failureCount: number;
  editChallenge: (challenge: Challenge.Challenge) => Challenge.Challenge[];
  buyReport: (purchase?: Partial<BaseMppPurchase>, init?: RequestInit) => Promise<string>;
}

const cluster = await startCluster();

/** Starts the reference MPP server, which verifies the challenge and the signature. */
async function createMarket(context: TestContext, amount = "0.25", policy?: Partial<WalletPolicy>): Promise<Market> {
  const fixture = await createFixture(cluster, "base", policy);
  const defaults = { purchaseId: "order-1", challengeStore: new Map<string, string>() };
  const market: Market = {
    ...fixture,
    url: "",
    credentials: new Set(),
    nonces: new Set(),
    failureCount: 0,
    editChallenge: (challenge) => [challenge],
    buyReport: async (purchase, init) =>
      (await fetchMppPurchase(createBaseCharge(fixture.wallet, { ...defaults, ...purchase }), market.url, init)).text(),
  };
  const { name, version, chainId, verifyingContract: currency } = fixture.wallet.baseToken;
  const method = evm.charge({
    authorization: { name, version },
    chainId,
    currency,
    decimals: 6,
    recipient: PAYEES.base,
    settle: ({ payload }) => {
      market.nonces.add(payload.nonce);
      return Promise.resolve({ reference: payload.nonce });
    },
  });
  const seller = Mppx.create({ secretKey: "x".repeat(40), realm: "seller.test", methods: [method] });
  const host = await startServer(context, createServer(), async ({ headers: { authorization } }, response) => {
    if (authorization?.startsWith("Payment ")) {
      market.credentials.add(authorization);
      if (market.failureCount-- > 0) {
        response.writeHead(503).end();
        return;
      }
    }
    const result = await seller.evm.charge({ amount })(
      new Request(market.url, { headers: authorization ? { authorization } : {} }),
    );
    if (result.status === 402) {
      const challenges = market.editChallenge(Challenge.fromResponse(result.challenge)).map(Challenge.serialize);
      response.writeHead(402, { "WWW-Authenticate": challenges }).end(await result.challenge.text());
    } else {
      response.end("the report");
    }
  });
  market.url = `http://${host}/report`;
  return market;
}

async function assertPaidOnce(market: Market, amount = "0.250000"): Promise<void> {
  assert.deepEqual([market.credentials.size, market.nonces.size, await getSignedTotal(market)], [1, 1, amount]);
}

function editRequest(fields: object, details?: object): Market["editChallenge"] {
  return ({ request, ...challenge }) => [
    {
      ...challenge,
      request: { ...request, ...fields, methodDetails: { ...(request.methodDetails as object), ...details } },
    },
  ];
}

test("a retry after status 503 sends the same credential, which needs only the store's directory", async (context) => {
  const market = await createMarket(context);
  const directory = await mkdtemp(join(tmpdir(), "cuvane-mpp-"));
  context.after(() => rm(directory, { recursive: true }));
  const buyWithStore = (name: string): Promise<string> =>
    market.buyReport({ challengeStore: createDirectoryStore(join(directory, name)) });
  market.failureCount = 1;
  await assert.rejects(buyWithStore("first"), { name: "OutcomeUnknownError", message: /status 503/ });
  await assert.rejects(buyWithStore("second"), { name: "UnusablePaymentError", message: /store of the first call/ });
  assert.equal(await buyWithStore("first"), "the report");
  await assertPaidOnce(market);
});

test("concurrent calls with one purchase ID send one credential", async (context) => {
  const market = await createMarket(context);
  await Promise.allSettled(Array.from({ length: 8 }, () => market.buyReport()));
  await assertPaidOnce(market);
});

test("a challenge that cannot be paid has nothing signed, and keeps the purchase ID free", async (context) => {
  const market = await createMarket(context);
  const original = market.editChallenge;
  const cases: [RegExp, Market["editChallenge"], RequestInit?][] = [
    [/no valid MPP challenge/, () => []],
    [/tempo\/charge/, (challenge) => [{ ...challenge, method: "tempo" }]],
    [/evm\/session/, (challenge) => [{ ...challenge, intent: "session" }]],
    [/less than 6 seconds/, (challenge) => [{ ...challenge, expires: new Date(Date.now() + 3000).toISOString() }]],
    [/expected USDC/, editRequest({ currency: PAYEES.base })],
    [/on chain 1,/, editRequest({}, { chainId: 1 })],
    [/credentialTypes/, editRequest({}, { credentialTypes: ["permit2"] })],
    [/splits/, editRequest({}, { splits: [{ amount: "1", recipient: SECOND_PAYEES.base }] })],
    [/decimal integer/, editRequest({ amount: "0250000" })],
    [/exceeds maxAmount 1 /, editRequest({ amount: "1000001" })],
    [/already has/, original, { headers: { Authorization: "Bearer token" } }],
  ];
  for (const [message, editChallenge, init] of cases) {
    market.editChallenge = editChallenge;
    await assert.rejects(market.buyReport({}, init), { name: "NoPayableOfferError", message });
  }
  const challengeStore = { get: () => undefined, set: () => Promise.reject(new Error("the disk is full")) };
  await assert.rejects(market.buyReport({ challengeStore }), /the disk is full/);

  const { url } = market;
  const redirectHost = await startServer(context, createServer(), (_request, response) =>
    Promise.resolve(void response.writeHead(307, { Location: url }).end()),
  );
  market.url = `http://${redirectHost}/`;
  assert.equal(await getSignedTotal(market), "0.000000");
  assert.equal(await market.buyReport(), "the report");
});

test("the cheapest challenge that the policy allows is paid", async (context) => {
  const market = await createMarket(context);
  const edits = [editRequest({ amount: "500000" }), editRequest({ amount: "1", recipient: `0x${"42".repeat(20)}` })];
  market.editChallenge = (challenge) => [
    ...edits.flatMap((edit, index) => edit({ ...challenge, id: `other-${index}` })),
    challenge,
  ];
  assert.equal(await market.buyReport(), "the report");
  await assertPaidOnce(market);
});

test("after an approval, a new challenge is signed", async (context) => {
  const market = await createMarket(context, "150");
  const original = market.editChallenge;
  market.editChallenge = (challenge) => [{ ...challenge, id: "outdated" }];
  const report = market.buyReport({ maxAmount: "150" });
  await decideNextPayment(market, "approve", () => (market.editChallenge = original));
  assert.equal(await report, "the report");
  await assertPaidOnce(market, "150.000000");
});

test("the policy shortens the validity, and a retry after it is told to stop", async (context) => {
  const market = await createMarket(context, "0.25", { max_authorization_seconds: 5 });
  market.failureCount = 1;
  await assert.rejects(market.buyReport(), { name: "OutcomeUnknownError" });
  const { authorization } = getSignedAuthorization((await market.wallet.getPayment("order-1")) as SignedPayment);
  await waitUntil("the authorization has expired", () => Date.now() > Number(authorization.validBefore) * 1000);
  await assert.rejects(market.buyReport(), {
    name: "UnusablePaymentError",
    message: /validBefore.*status 402 and reason/,
  });
});

/** Makes the seller answer `count` requests with its first challenge. */
function repeatChallenge(market: Market, count: number): void {
  let [first, remainingCount] = [undefined as Challenge.Challenge | undefined, count];
  market.editChallenge = (challenge) => [remainingCount-- > 0 ? (first ??= challenge) : challenge];
}

test("concurrent purchases with equal challenges get distinct nonces", async (context) => {
  const market = await createMarket(context);
  repeatChallenge(market, 3);
  await Promise.all(["a", "b", "c"].map((purchaseId) => market.buyReport({ purchaseId })));
  assert.deepEqual([market.nonces.size, await getSignedTotal(market)], [3, "0.750000"]);
});

test("a challenge that another purchase has answered is never signed, and stops no retry", async (context) => {
  const market = await createMarket(context);
  await market.buyReport({ purchaseId: "earlier" });
  repeatChallenge(market, Infinity);
  await market.buyReport({ purchaseId: "owner" });
  await assert.rejects(market.buyReport({ purchaseId: "later" }), { name: "NoPayableOfferError" });
  assert.equal(await market.buyReport({ purchaseId: "earlier" }), "the report");
  assert.deepEqual([market.nonces.size, await getSignedTotal(market)], [2, "0.500000"]);
});

test("stores of one directory give a key to one purchase", async (context) => {
  const directory = await mkdtemp(join(tmpdir(), "cuvane-claims-"));
  context.after(() => rm(directory, { recursive: true }));
  const claimKey = async (id: string): Promise<unknown> => createDirectoryStore(directory).claim?.("key", id);
  const ids = ["a", "b", "c", "d"];
  const owners = await Promise.all(ids.map(claimKey));
  const winners = ids.filter((id, index) => owners[index] === id);
  assert.deepEqual(winners, [await claimKey("later")]);
});

test("a purchase honors the claim of another process", async (context) => {
  const market = await createMarket(context);
  const claimed: string[] = [];
  const claim = (key: string, purchaseId: string): string => (claimed.push(key) === 1 ? "other" : purchaseId);
  await market.buyReport({ challengeStore: Object.assign(new Map<string, string>(), { claim }) });
  assert.ok(claimed.length > 1 && !claimed[0]?.startsWith(String([...market.nonces][0])));
  await assertPaidOnce(market);
});

test("known bug: a store without claim lets a purchase repeat the nonce of another process", async (context) => {
  const market = await createMarket(context);
  const challengeStore = new Map<string, string>();
  market.editChallenge = (challenge) => {
    if (challengeStore.size === 0) {
      challengeStore.set(challengeHash(challenge), Challenge.serialize(challenge)); // The other process's write.
    }
    return [challenge];
  };
  await market.buyReport({ challengeStore });
  const isRepeated = market.nonces.has(String([...challengeStore.keys()][0]));
  assert.ok(isRepeated, "the bug is fixed: invert this assertion, and delete its known issue");
});

test("an empty wallet signs nothing if an RPC server is known", async (context) => {
  const market = await createMarket(context);
  await assert.rejects(market.buyReport({ rpcUrl: `${cluster.verifierUrl}/base` }), {
    name: "NoPayableOfferError",
    message: /insufficient_funds/,
  });
  assert.equal(await getSignedTotal(market), "0.000000");
});
