import assert from "node:assert/strict";
import { getEventListeners } from "node:events";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";

import { createAuthorizationBuilder, getSignedAuthorization, type SignedPayment } from "cuvane";
import { fetchPurchase } from "cuvane/x402";

import { decideNextPayment, getSignedTotal, PAYEES, SECOND_PAYEES, waitUntil } from "./support/cluster.js";
import {
  assertCharged,
  buyReport,
  createBaseMarket,
  createSolanaMarket,
  MARKETS,
  type Market,
} from "./support/market.js";

const ORDER = { purchaseId: "order-1" };
const UNLISTED_PAYEES = { solana: "4zMMC9srt5Ri5X14GAgXhaHii3GnPAEERYPJgZJDncDU", base: `0x${"12".repeat(20)}` };

test("the price limit is $1 unless maxAmount is given", async (context) => {
  const market = await createBaseMarket(context);
  market.seller.offer.amount = "1000001";
  await assert.rejects(buyReport(market, ORDER), /price 1.000001 exceeds maxAmount 1 /);
  await buyReport(market, { ...ORDER, maxAmount: "2" });
  market.seller.offer.amount = "1000000";
  await buyReport(market, { purchaseId: "order-2" });
  await assertCharged(market, "2.000001");
});

for (const [chain, createMarket] of MARKETS) {
  test(`${chain}: the cheapest payable offer is chosen, and a retry keeps it`, async (context) => {
    const market = await createMarket(context);
    const { offer } = market.seller;
    market.seller.otherOffers = [
      { ...offer, amount: "900000" },
      { ...offer, amount: "1", payTo: UNLISTED_PAYEES[chain] },
      { ...offer, amount: "2", extra: {} },
      { ...offer, amount: "3", scheme: "upto" },
      { ...offer, amount: "4", extra: { ...offer.extra, paymentFlow: "unknown" } },
    ];
    await buyReport(market, ORDER);
    market.seller.otherOffers = [{ ...offer, amount: "5" }];
    await buyReport(market, ORDER);
    await assertCharged(market, "0.012345");
  });
}

test("nothing is submitted for an offer with a foreign EIP-712 domain, or a request with a payment header", async (context) => {
  const market = await createBaseMarket(context);
  const { offer, url } = market.seller;
  await assert.rejects(fetchPurchase(market.createScheme(ORDER), url, { headers: { "x-payment": "e30=" } }));
  for (const [field, value] of [
    ["name", "Other"],
    ["name", undefined],
    ["version", "1"],
    ["chainId", 1],
    ["verifyingContract", SECOND_PAYEES.base],
  ] as const) {
    market.seller.offer = { ...offer, extra: { ...offer.extra, [field]: value } };
    await assert.rejects(buyReport(market, ORDER), {
      name: "NoPayableOfferError",
      message: new RegExp(`extra.${field} is`),
    });
  }
  await assert.rejects(market.wallet.getPayment(ORDER.purchaseId), { code: "not_found" });
});

test("an authorization's validity follows a policy that was edited after the wallet was opened", async (context) => {
  const market = await createBaseMarket(context);
  const { admin, business, wallet, policy } = market;
  await admin.putWalletPolicy(business, wallet.id, { ...policy, version: 2, max_authorization_seconds: 45 });
  assert.equal(await buyReport(market, ORDER), "the report");
});

const INTENT = { asset: "USDC", payee: PAYEES.base, amount: "1" } as const;

function getExpirySeconds(payment: SignedPayment): number {
  return Number(getSignedAuthorization(payment).authorization.validBefore);
}

async function setValidityLimit({ admin, business, wallet }: Market, seconds: number): Promise<void> {
  const { policy } = await admin.getWallet(business, wallet.id);
  await admin.putWalletPolicy(business, wallet.id, {
    ...policy,
    version: policy.version + 1,
    max_authorization_seconds: seconds,
  });
}

test("an approval under a tier that was added after the wallet was opened survives a lowered limit", async (context) => {
  const market = await createBaseMarket(context);
  const { admin, business, wallet, policy } = market;
  const otherHandle = await admin.withKey(market.agentConfig.key).openWallet(business, wallet.id);
  await admin.putWalletPolicy(business, wallet.id, { ...policy, version: 2, approvals: [{ above: "1", required: 1 }] });
  const intent = { ...INTENT, amount: "2" };
  for (const requestId of ["order-1", "order-2"]) {
    await wallet.startPayment(requestId, intent, createAuthorizationBuilder());
    await decideNextPayment(market, "approve");
  }
  await setValidityLimit(market, 120);
  await wallet.pay("order-1", intent, createAuthorizationBuilder());
  await otherHandle.pay("order-2", intent, createAuthorizationBuilder());
});

test("a lowered max_authorization_seconds does not refuse an approved payment", async (context) => {
  const market = await createBaseMarket(context);
  const intent = { ...INTENT, amount: "101" };
  await market.wallet.startPayment("order-1", intent, createAuthorizationBuilder());
  await decideNextPayment(market, "approve");
  await setValidityLimit(market, 120);
  await market.wallet.pay("order-1", intent, createAuthorizationBuilder());
});

test("payments follow an edit of max_authorization_seconds without a read or a dry run", async (context) => {
  const market = await createBaseMarket(context);
  const client = market.admin.withKey(market.agentConfig.key);
  const wallet = await client.openWallet(market.business, market.wallet.id);
  const reads = [context.mock.method(client, "getWallet"), context.mock.method(client, "checkPayment")];
  const build = context.mock.fn(createAuthorizationBuilder());
  const expectValidity = async (requestId: string, minSeconds: number): Promise<void> => {
    const minExpiry = Date.now() / 1000 + minSeconds;
    assert.ok(getExpirySeconds(await wallet.pay(requestId, INTENT, build)) >= minExpiry);
  };
  await setValidityLimit(market, 120);
  await Promise.all(Array.from({ length: 10 }, (_, index) => expectValidity(`order-${index}`, 105)));
  build.mock.resetCalls();
  await expectValidity("after-fall", 105);
  assert.equal(build.mock.callCount(), 1);
  await setValidityLimit(market, 3600);
  await expectValidity("first-after-raise", 105);
  await expectValidity("probe", 590);
  await expectValidity("after-probe", 590);
  assert.ok(reads.every(({ mock }) => mock.callCount() === 0));
});

test("a slow clock does not shorten an authorization under a short limit", async (context) => {
  const market = await createBaseMarket(context);
  await setValidityLimit(market, 240);
  const client = market.admin.withKey(market.agentConfig.key);
  const wallet = await client.openWallet(market.business, market.wallet.id);
  const getTrueTime = Date.now;
  const minExpiry = getTrueTime() / 1000 + 200;
  context.mock.method(Date, "now", () => getTrueTime() - 180_000);
  const expiry = getExpirySeconds(await wallet.pay("order-1", INTENT, createAuthorizationBuilder()));
  assert.ok(expiry >= minExpiry);
});

test("purchases leave no entries on a shared signal", async (context) => {
  const market = await createSolanaMarket(context);
  const { signal } = new AbortController();
  const { mock } = context.mock.method(AbortSignal, "any");
  await buyReport(market, { ...ORDER, signal });
  assert.equal(mock.calls.filter((call) => [...call.arguments[0]].includes(signal)).length, 0);
  setFlagsFromString("--expose-gc");
  const collectGarbage = runInNewContext("gc") as () => void;
  for (let count = 0; count < 500 && getEventListeners(signal, "abort").length > 0; count++) {
    collectGarbage();
    await sleep(10);
  }
  assert.equal(getEventListeners(signal, "abort").length, 0);
});

test(
  "the request's signal ends the wait for approvers, and only a new call signs",
  { timeout: 30_000 },
  async (context) => {
    const market = await createBaseMarket(context);
    const purchase = { ...ORDER, maxAmount: "250" };
    market.seller.offer.amount = "250000000";
    const controller = new AbortController();
    const init = { signal: controller.signal, method: "POST", body: "query" };
    const calls = [
      fetchPurchase(market.createScheme(purchase), market.seller.url, init),
      fetchPurchase(market.createScheme(purchase), new Request(market.seller.url, init)),
    ];
    const rejections = Promise.all(calls.map((call) => assert.rejects(call, /abort/)));
    await waitUntil("the payment exists", () => market.wallet.getPayment(ORDER.purchaseId).then(Boolean, () => false));
    controller.abort();
    await rejections;
    await decideNextPayment(market, "approve");
    assert.equal((await market.wallet.waitForDecision(ORDER.purchaseId)).status, "approved");
    await fetchPurchase(market.createScheme(purchase), market.seller.url, { ...init, signal: null });
    await assertCharged(market, "250.000000");
  },
);

test("after an approval, the transaction meets the seller's new offer", async (context) => {
  const market = await createSolanaMarket(context);
  const { offer } = market.seller;
  offer.amount = "250000000";
  offer.extra.memo = "quote-1";
  await Promise.all([
    buyReport(market, { ...ORDER, maxAmount: "250" }),
    decideNextPayment(market, "approve", () => (offer.extra.memo = "quote-2")),
  ]);
  await assertCharged(market, "250.000000");
});

test("nothing is signed if the price changes while approvers decide", async (context) => {
  const market = await createBaseMarket(context);
  market.seller.offer.amount = "250000000";
  await Promise.all([
    assert.rejects(buyReport(market, { ...ORDER, maxAmount: "300" }), { code: "request_id_conflict" }),
    decideNextPayment(market, "approve", () => (market.seller.offer.amount = "260000000")),
  ]);
  await assertCharged(market, "0.000000");
});

test("concurrent purchases with a constant memo and one blockhash all settle", async (context) => {
  const market = await createSolanaMarket(context);
  market.seller.offer.extra.memo = "m".repeat(256);
  await Promise.all(Array.from({ length: 10 }, (_, index) => buyReport(market, { purchaseId: `order-${index}` })));
  await assertCharged(market, "0.123450");
});

test("a stored Solana payment is not sent for another fee payer or memo", async (context) => {
  const market = await createSolanaMarket(context);
  const { offer } = market.seller;
  await buyReport(market, ORDER);
  market.solana?.svm.expireBlockhash();
  for (const [change, message] of [
    [{ feePayer: SECOND_PAYEES.solana }, /extra.feePayer is now/],
    [{ memo: "invoice-2" }, /extra.memo is now 'invoice-2'/],
  ] as const) {
    market.seller.offer = { ...offer, extra: { ...offer.extra, ...change } };
    await assert.rejects(buyReport(market, ORDER), { name: "UnusablePaymentError", message });
  }
  assert.equal(market.seller.payloads.length, 1);
});

for (const [chain, createMarket] of MARKETS) {
  test(`${chain}: an expired payment is resent, and is unusable only if the seller rejects it`, async (context) => {
    const market = await createMarket(context);
    market.seller.offer.maxTimeoutSeconds = 16;
    await buyReport(market, ORDER);
    const hasExpired = async (): Promise<boolean> =>
      chain === "solana" || (await market.wallet.getPayment(ORDER.purchaseId)).transaction_expired === true;
    await waitUntil("the authorization has expired", hasExpired);
    market.solana?.svm.expireBlockhash();
    await buyReport(market, ORDER);
    assert.deepEqual(market.seller.payloads[1], market.seller.payloads[0]);
    market.seller.rejectionReason = "too_late";
    const message = /expired.*too_late.*do not retry.* new ID/;
    await assert.rejects(buyReport(market, ORDER), { name: "UnusablePaymentError", message });
    await assertCharged(market, "0.012345");
  });
}

test("a retracted approval yields no payload until the approver approves again", async (context) => {
  const market = await createBaseMarket(context);
  const { approver, business } = market;
  const scheme = market.createScheme({ ...ORDER, maxAmount: "250" });
  const offer = { ...market.seller.offer, amount: "250000000" };
  const createPayload = (): Promise<unknown> => scheme.createPaymentPayload(2, offer, { waitsForApproval: false });
  await assert.rejects(createPayload(), { name: "PendingApprovalError" });
  const payment = await scheme.wallet.getPayment(ORDER.purchaseId);
  const approved = await approver.decidePayment(business, payment, "approve");
  await assert.rejects(approver.decidePayment(business, payment, "reject"), { code: "version_conflict" });
  const retracted = await approver.decidePayment(business, approved, "retract");
  assert.deepEqual([approved.status, retracted.status], ["approved", "pending_approval"]);
  await assert.rejects(createPayload(), { name: "PendingApprovalError" });
  assert.equal(await getSignedTotal(market), "0.000000");
  await approver.decidePayment(business, retracted, "approve");
  await createPayload();
  assert.equal(await getSignedTotal(market), "250.000000");
});
