import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";

import { blockhash } from "@solana/kit";
import { connect, FailedError, OutcomeUnknownError, RefusedError, type Client } from "cuvane";
import { createTransferBuilder } from "cuvane/solana";

import { createFixture, PAYEES, startCluster, type Fixture } from "./support/cluster.js";
import { startProxies, type Interceptor, type Proxies, type Reply } from "./support/proxy.js";

const INTENT = { asset: "USDC", payee: PAYEES.solana, amount: "1", description: "two\nlines, ünïcode 💶" } as const;
const REFUSED_INTENT = { ...INTENT, amount: "1000000" };
const build = createTransferBuilder({ getBlockhash: () => blockhash(PAYEES.solana) });
const cluster = await startCluster();

async function createProxiedFixture(context: TestContext): Promise<Fixture & { proxies: Proxies }> {
  const fixture = await createFixture(cluster, "solana");
  const proxies = await startProxies(context, cluster);
  const agent: Client = await connect({ ...fixture.agentConfig, urls: proxies.urls.slice(0, 1), hedgeDelayMs: 60_000 });
  const wallet = await agent.openWallet(fixture.business, fixture.wallet.id);
  return { ...fixture, wallet, admin: agent.withKey(fixture.adminKey), proxies };
}

/** Lets every node answer through `forge`, and aborts the call at the third attempt. */
async function expectUnknownOutcome(
  proxies: Proxies,
  forge: Interceptor,
  call: (options: { signal: AbortSignal }) => Promise<unknown>,
): Promise<void> {
  const controller = new AbortController();
  proxies.requests.length = 0;
  proxies.intercept = (request) => {
    if (proxies.requests.length < 3) {
      return forge(request);
    }
    controller.abort();
    return "reset";
  };
  await assert.rejects(call({ signal: controller.signal }), OutcomeUnknownError);
  assert.equal(new Set(proxies.requests.map(({ proxyIndex }) => proxyIndex)).size, 3);
}

async function captureReply(proxies: Proxies, call: () => Promise<unknown>): Promise<Reply> {
  let captured: Reply = { status: 0, body: "" };
  proxies.intercept = async ({ forward }) => (captured = await forward());
  await call();
  return captured;
}

test("a verdict without a receipt is an unknown outcome", async (context) => {
  const { admin, business, wallet, proxies } = await createProxiedFixture(context);
  const expect = expectUnknownOutcome.bind(null, proxies, async ({ forward }) => ({
    ...(await forward()),
    headers: {},
  }));
  await expect((options) => wallet.pay("order", REFUSED_INTENT, build, options));
  await expect((options) => wallet.waitForDecision("order", options));
  await expect((options) => admin.getPayment(business, wallet.id, "order", options));
  await expect((options) => admin.cancelPayment(business, wallet.id, "order", options));
  await expect((options) => admin.freezeWallet(business, wallet.id, options));
  await expect((options) => admin.freezeBusiness(business, options));
});

test("the receipt of an earlier freeze does not acknowledge a later one", async (context) => {
  const { admin, business, wallet, proxies } = await createProxiedFixture(context);
  const earlier = await captureReply(proxies, () => admin.freezeWallet(business, wallet.id));
  const { policy } = await admin.getWallet(business, wallet.id);
  await admin.putWalletPolicy(business, wallet.id, { ...policy, version: policy.version + 1, frozen: false });
  await expectUnknownOutcome(
    proxies,
    () => earlier,
    (options) => admin.freezeWallet(business, wallet.id, options),
  );
});

test("an altered refusal or receipt is an unknown outcome", async (context) => {
  const { admin, business, wallet, proxies } = await createProxiedFixture(context);
  await assert.rejects(wallet.pay("order", REFUSED_INTENT, build), RefusedError);
  const authentic = await captureReply(proxies, () => wallet.getPayment("order"));
  const expect = (forged: Partial<Reply>, requestId = "order"): Promise<void> =>
    expectUnknownOutcome(
      proxies,
      () => ({ ...authentic, ...forged }),
      (options) => admin.getPayment(business, wallet.id, requestId, options),
    );

  await expect({}, "other");
  await expect({ body: authentic.body.replace('"order"', '"other"') }, "other");
  await expect({ body: authentic.body.replace('"per_payment_limit_exceeded"', '"expired"') });
  await expect({ body: authentic.body.replace('"reason":{', '"reason":{"objector":3,') });

  const receipt = JSON.parse(authentic.headers?.["Cuvane-Receipt"] ?? "") as { level: string; signatures: object[] };
  const fewer = receipt.signatures.slice(1);
  for (const edit of [
    { signatures: fewer },
    { signatures: [...fewer, fewer[0]] },
    { level: receipt.level === "applied" ? "cleared" : "applied" },
    { level: "constructor", signatures: [] },
    { path: null },
  ]) {
    await expect({ headers: { "Cuvane-Receipt": JSON.stringify({ ...receipt, ...edit }) } });
  }
});

test("an earlier payment's signature is not accepted for another request ID", async (context) => {
  const { admin, business, wallet, proxies } = await createProxiedFixture(context);
  const submitted = await captureReply(proxies, () => wallet.pay("earlier", INTENT, build));
  assert.deepEqual(submitted.headers, {}, "bytes that contain the request ID need no receipt");
  const earlier = await wallet.getPayment("earlier");
  const expect = expectUnknownOutcome.bind(null, proxies, () => ({
    status: 200,
    body: JSON.stringify({ ...earlier, request_id: "order" }),
  }));
  const buildCopy = (): Uint8Array => Buffer.from(earlier.transaction ?? "", "base64");
  await expect((options) => wallet.pay("order", INTENT, buildCopy, options));
  await expect((options) => admin.getPayment(business, wallet.id, "order", options));
});

const OFFSETS = [{ counter: "wallet", amount: "1" } as const];

function isLostOutcome(error: unknown): boolean {
  return error instanceof FailedError && error.payment.reason?.code === "outcome_unknown";
}

test("a refusal from before a recovery has a failure's receipt, and an unknown outcome", async (context) => {
  const { admin, business, wallet, proxies } = await createProxiedFixture(context);
  const policy = await admin.freezeBusiness(business);
  const line = { wallet: wallet.id, request_id: "order", payee: REFUSED_INTENT.payee, amount: "1", offsets: OFFSETS };
  await admin.reconcile(
    business,
    { policy_version: policy.version, payments: [line] },
    { allowMissingTransactions: true },
  );
  proxies.intercept = async ({ forward }) => {
    const reply = await forward();
    return { ...reply, body: reply.body.replace('"status":"failed"', '"status":"refused","before_recovery":true') };
  };
  await assert.rejects(wallet.pay("order", REFUSED_INTENT, build), isLostOutcome);
  assert.equal((await admin.getPayment(business, wallet.id, "order")).status, "failed");
});

test("a request ID that a reconciliation lists is a failure with an unknown outcome", async () => {
  const { admin, business, wallet } = await createFixture(cluster, "solana");
  const policy = await admin.freezeBusiness(business);
  const payments = [
    { wallet: wallet.id, request_id: "order", payee: INTENT.payee, amount: "1", fee: 5000, offsets: OFFSETS },
  ];
  const list = { policy_version: policy.version, payments };
  await assert.rejects(admin.reconcile(business, list), /lacks payload_hash/);
  assert.match((await admin.reconcile(business, list, { allowMissingTransactions: true })).id, /^[0-9a-f]{64}$/);
  await admin.putBusiness(business, { ...policy, version: policy.version + 1, frozen: false });
  await assert.rejects(wallet.pay("order", INTENT, build), isLostOutcome);
});
