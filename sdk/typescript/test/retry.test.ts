import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { getBase58Decoder, type Blockhash } from "@solana/kit";
import {
  connect,
  createAuthorizationBuilder,
  OutcomeUnknownError,
  TimeoutError,
  UnconfirmedWalletError,
  type Chain,
  type Client,
  type Config,
  type Payment,
  type WalletDetails,
} from "cuvane";
import { createPurchaseSigner, createTransferBuilder } from "cuvane/solana";

import {
  createFixture,
  decideNextPayment,
  getSignedTotal,
  PAYEES,
  SECOND_PAYEES,
  startCluster,
  type Fixture,
} from "./support/cluster.js";
import { startProxies, type ProxiedRequest, type Proxies, type Reply } from "./support/proxy.js";

const INTENT = { asset: "USDC", payee: PAYEES.solana, amount: "1" } as const;
const builder = createTransferBuilder({ getBlockhash: () => getBase58Decoder().decode(randomBytes(32)) as Blockhash });
const cluster = await startCluster();

/** Hedging is off unless `config` sets it, so the order of attempts does not depend on timing. */
async function createProxiedFixture(
  context: TestContext,
  config: Partial<Config> = {},
  chain: Chain = "solana",
): Promise<Fixture & { agent: Client; proxies: Proxies }> {
  const fixture = await createFixture(cluster, chain);
  const proxies = await startProxies(context, cluster);
  const agent = await connect({
    ...fixture.agentConfig,
    urls: proxies.urls.slice(0, 1),
    hedgeDelayMs: 60_000,
    ...config,
  });
  const wallet = await agent.openWallet(fixture.business, fixture.wallet.id);
  proxies.requests.length = 0;
  return { ...fixture, wallet, agent, proxies };
}

function createProblem(status: number, code: string, headers?: Record<string, string>): Reply {
  return { status, body: JSON.stringify({ status, code, detail: "injected" }), headers };
}

async function forwardAndEdit<T>({ forward }: ProxiedRequest, edit: (answer: T) => Partial<T>): Promise<Reply> {
  const reply = await forward();
  const answer = JSON.parse(reply.body) as T;
  return { ...reply, body: JSON.stringify({ ...answer, ...edit(answer) }) };
}

function listProxyIndexes(proxies: Proxies): number[] {
  return proxies.requests.map(({ proxyIndex }) => proxyIndex);
}

test("a call goes to the leader, and follows the Cuvane-Leader header", async (context) => {
  const { wallet, proxies } = await createProxiedFixture(context);
  proxies.intercept = async ({ forward }) => ({
    ...(await forward()),
    headers: { "Cuvane-Leader": proxies.urls[3] ?? "" },
  });
  await wallet.pay("order-1", INTENT, builder);
  await wallet.pay("order-2", INTENT, builder);
  assert.deepEqual(listProxyIndexes(proxies), [0, 3]);
});

test("a call is hedged past two nodes that hang", async (context) => {
  const fixture = await createProxiedFixture(context, { hedgeDelayMs: 100, timeoutMs: 4900 }); // Below the timeout of an attempt.
  fixture.proxies.intercept = ({ forward }) => (fixture.proxies.requests.length <= 2 ? "hang" : forward());
  await fixture.wallet.pay("order-1", INTENT, builder);
  assert.equal(await getSignedTotal(fixture), "1.000000");
});

test("a lost response, a 503 and a malformed answer each move the call to another node", async (context) => {
  const fixture = await createProxiedFixture(context);
  const failures = [
    "reset",
    createProblem(503, "unavailable"),
    { status: 200, body: "null" },
    { status: 403, body: "<html>" },
  ] as const;
  fixture.proxies.intercept = async ({ forward }) => {
    const reply = await forward();
    return failures[fixture.proxies.requests.length - 1] ?? reply;
  };
  await fixture.wallet.pay("order-1", INTENT, builder);
  assert.deepEqual(listProxyIndexes(fixture.proxies).sort(), [0, 1, 2, 3, 4]);
  assert.equal(await getSignedTotal(fixture), "1.000000");
});

test("after a 429, no node is asked before Retry-After", async (context) => {
  const { wallet, proxies } = await createProxiedFixture(context, { timeoutMs: 2000 });
  proxies.intercept = () => createProblem(429, "overloaded", { "Retry-After": "60" });
  await assert.rejects(wallet.pay("order-1", INTENT, builder), OutcomeUnknownError);
  assert.equal(proxies.requests.length, 1);

  proxies.intercept = ({ forward }) => (proxies.requests.length === 2 ? createProblem(429, "overloaded") : forward());
  await wallet.pay("order-1", INTENT, builder);
  assert.deepEqual(listProxyIndexes(proxies), [0, 0, 0]);
});

test("without an answer, a payment's outcome is unknown and a read times out", async (context) => {
  const fixture = await createProxiedFixture(context, { timeoutMs: 2000 });
  const { wallet, proxies } = fixture;
  proxies.intercept = ({ forward }) => forward().then(() => "hang");
  await Promise.all([
    assert.rejects(wallet.pay("order-1", INTENT, builder), OutcomeUnknownError),
    assert.rejects(wallet.pay("order-1", INTENT, builder, { signal: AbortSignal.timeout(200) }), OutcomeUnknownError),
    assert.rejects(wallet.getPayment("order-1"), TimeoutError),
  ]);
  proxies.intercept = ({ forward }) => forward();
  await wallet.pay("order-1", INTENT, builder);
  assert.equal(await getSignedTotal(fixture), "1.000000");
});

test("a 403 is a rejection, unless an earlier or a running attempt may have taken effect", async (context) => {
  const { wallet, proxies } = await createProxiedFixture(context, { hedgeDelayMs: 1000, timeoutMs: 4000 });
  proxies.intercept = () => createProblem(403, "forbidden");
  await assert.rejects(wallet.pay("order-1", INTENT, builder), { name: "ProblemError", code: "forbidden" });
  for (const firstReply of ["reset", "hang"] as const) {
    proxies.requests.length = 0;
    proxies.intercept = () => (proxies.requests.length === 1 ? firstReply : createProblem(403, "forbidden"));
    await assert.rejects(wallet.pay("order-1", INTENT, builder), OutcomeUnknownError);
  }
});

test("polls leave HTTP/1.1 connections for other calls", { timeout: 55_000 }, async (context) => {
  const { agent, business, wallet, proxies } = await createProxiedFixture(context);
  const controllers = Array.from({ length: 1100 }, () => new AbortController());
  context.after(() => controllers.forEach((controller) => controller.abort()));
  const paths = new Set<string>();
  await new Promise<void>((resolve) => {
    proxies.intercept = ({ path = "" }) => {
      if (paths.add(path).size === controllers.length) {
        resolve();
      }
      return path.includes("?wait=") ? "hang" : { status: 200, body: '{"status":"pending_approval"}' };
    };
    for (const [index, { signal }] of controllers.entries()) {
      agent.getPayment(business, wallet.id, `order-${index}`, { waitMs: 60_000, signal }).catch(() => undefined);
    }
  });
  assert([...paths].filter((path) => path.includes("?wait=")).length < 1024);

  // A call without room for a poll reads the payment again after its wait.
  const statuses = ["pending_approval"];
  proxies.intercept = ({ path = "" }) =>
    path.endsWith("/last") ? { status: 200, body: JSON.stringify({ status: statuses.pop() ?? "approved" }) } : "hang";
  assert.equal((await agent.getPayment(business, wallet.id, "last", { waitMs: 100 })).status, "approved");
});

test("an error while a payment waits for approvers is an unknown outcome, and pay resumes it", async (context) => {
  const fixture = await createProxiedFixture(context);
  const intent = { ...INTENT, amount: "250" };
  fixture.proxies.intercept = ({ method, forward }) => (method === "GET" ? createProblem(403, "forbidden") : forward());
  await assert.rejects(fixture.wallet.pay("order-1", intent, builder), OutcomeUnknownError);
  await assert.rejects(fixture.wallet.pay("order-1", intent, builder), {
    name: "OutcomeUnknownError",
    isAccessRevoked: true,
    message: /may be signed, and only a key that still has the role/,
  });
  fixture.proxies.intercept = ({ forward }) => forward();
  await Promise.all([fixture.wallet.pay("order-1", intent, builder), decideNextPayment(fixture, "approve")]);
  assert.equal(await getSignedTotal(fixture), "250.000000");
});

test("a payment that fails a check is that node's failure", async (context) => {
  const { wallet, proxies } = await createProxiedFixture(context);
  const edits: Partial<Payment>[] = [
    { signature: randomBytes(64).toString("base64") },
    { request_id: "order-2" },
    { intent: { ...INTENT, amount: "2.000000" } },
    { status: "refused" },
    { status: "failed", reason: { code: "bad_share", message: "injected" } },
    { status: "refused", before_recovery: true },
  ];
  proxies.intercept = (request) => forwardAndEdit<Payment>(request, () => edits[proxies.requests.length - 1] ?? {});
  await wallet.pay("order-1", INTENT, builder);
  assert.equal(proxies.requests.length, edits.length + 1);
});

test("a node cannot pass off an earlier payment's transaction, even for the same intent", async (context) => {
  const fixture = await createProxiedFixture(context);
  const { wallet, proxies } = fixture;
  const earlier = await wallet.pay("earlier", INTENT, builder);
  let stored: Reply = { status: 0, body: "" };
  proxies.intercept = async ({ forward }) => (stored = await forward());
  await wallet.getPayment("earlier");
  const forged = { ...stored, body: stored.body.replace('"earlier"', '"order-1"') };
  proxies.intercept = ({ proxyIndex, method, forward }) =>
    proxyIndex > 0 ? forward() : method === "PUT" ? createProblem(409, "request_id_conflict") : forged;
  assert.notEqual((await wallet.pay("order-1", INTENT, builder)).transaction, earlier.transaction);
  assert.equal(await getSignedTotal(fixture), "2.000000");
});

test("a rejection after a lost answer is an unknown outcome only if the edit took effect", async (context) => {
  const { admin, agent, adminKey, business, policy, proxies } = await createProxiedFixture(context);
  const editWithLostAnswer = (version: number): Promise<unknown> => {
    proxies.requests.length = 0;
    return agent.withKey(adminKey).putWalletPolicy(business, "buyer", { ...policy, version });
  };
  proxies.intercept = async ({ forward }) => {
    const reply = await forward();
    return proxies.requests.length === 1 ? admin.freezeWallet(business, "buyer").then(() => "reset" as const) : reply;
  };
  await assert.rejects(editWithLostAnswer(2), OutcomeUnknownError);
  await assert.rejects(editWithLostAnswer(9), { name: "ProblemError", code: "version_conflict" });
});

test("a quota ends a call without a retry", async (context) => {
  const { wallet, proxies } = await createProxiedFixture(context);
  proxies.intercept = () =>
    proxies.requests.length === 2 ? "reset" : createProblem(429, "quota_exceeded", { "Retry-After": "86400" });
  await assert.rejects(wallet.pay("order-1", INTENT, builder), { name: "QuotaError", retryAfterMs: 86_400_000 });
  assert.equal(proxies.requests.length, 1);
  await assert.rejects(wallet.pay("order-1", INTENT, builder), OutcomeUnknownError);
});

test("an approved payment follows a clock that is ahead", async (context) => {
  const { wallet, approver, business, proxies } = await createProxiedFixture(context);
  const intent = { ...INTENT, amount: "200" };
  const approved = await approver.decidePayment(
    business,
    await wallet.startPayment("order-1", intent, builder),
    "approve",
  );
  const latest = Date.now() + 240_000;
  proxies.intercept = ({ timestamp, forward }) =>
    timestamp > latest ? forward() : { status: 202, body: JSON.stringify({ ...approved, latest_timestamp: latest }) };
  assert.equal((await wallet.startPayment("order-1", intent, builder)).status, "signed");
});

test("an outage that outlasts an authorization leads to fresh bytes", async (context) => {
  const { wallet, proxies } = await createProxiedFixture(context, {}, "base");
  const build = context.mock.fn(createAuthorizationBuilder(), createAuthorizationBuilder(3), { times: 1 });
  const outageEnd = Date.now() + 4000;
  proxies.intercept = ({ forward }) => (Date.now() < outageEnd ? createProblem(503, "unavailable") : forward());
  await wallet.pay("order-1", { ...INTENT, payee: PAYEES.base }, build);
  assert.equal(build.mock.callCount(), 2);
});

test("a repeated submission does not renew the lifetime of fixed bytes", async (context) => {
  const { wallet, proxies } = await createProxiedFixture(context);
  const bytes = await builder({ wallet, requestId: "order-1", intent: INTENT });
  let [buildCount, firstBuiltAt] = [0, 0];
  await wallet.pay("order-1", INTENT, async ({ limitLifetime }) => {
    if (buildCount++ === 0) {
      limitLifetime?.(0); // The cluster rejects this submission as late.
      firstBuiltAt = Date.now();
    } else {
      await sleep(3000);
    }
    return bytes;
  });
  const lifetimeMs = Number(proxies.requests.at(-1)?.path?.split("?valid_until=")[1]) - firstBuiltAt;
  assert.ok(buildCount > 1 && lifetimeMs <= 36_000, `after ${buildCount} builds the lifetime is ${lifetimeMs} ms`);
});

test("a blockhash is valid for 10 s of the cluster's time, also with a fast clock", async (context) => {
  const { wallet, proxies } = await createProxiedFixture(context);
  const getTrueTime = Date.now.bind(Date);
  context.mock.method(Date, "now", () => getTrueTime() + 120_000);
  await wallet.pay("order-1", INTENT, builder);
  const validUntil = Number(proxies.requests[0]?.path?.split("?valid_until=")[1]);
  assert.ok(validUntil <= getTrueTime() + 11_000, `valid_until is ${validUntil}`);
});

test("an edit lifts only the freeze that was read", async (context) => {
  const { admin, business } = await createProxiedFixture(context);
  const first = await admin.freezeBusiness(business);
  const liftFreeze = (seen: typeof first): Promise<typeof first> =>
    admin.putBusiness(business, { ...seen, version: seen.version + 1, frozen: false });
  await admin.freezeBusiness(business);
  await assert.rejects(liftFreeze(first), { code: "version_conflict" });
  await assert.rejects(liftFreeze({ ...first, freeze_id: undefined }), { code: "version_conflict" });
  assert.equal((await liftFreeze(await admin.getBusiness(business))).frozen, false);
});

test("a slow clock misses no deadline", async (context) => {
  const { wallet, proxies } = await createProxiedFixture(context);
  const getTime = Date.now.bind(Date);
  context.mock.method(Date, "now", () => getTime() - 120_000);
  const statuses: number[] = [];
  proxies.intercept = async ({ forward }) => {
    const reply = await forward();
    statuses.push(reply.status);
    return reply;
  };
  await wallet.pay("order-1", INTENT, builder);
  assert.ok(!statuses.includes(408));
});

test("an address needs the signatures of three different operators", async (context) => {
  const { agent, business, wallet, proxies } = await createProxiedFixture(context);
  const selectSignatures = ({ address_proof: proof }: WalletDetails, indexes: number[]): Partial<WalletDetails> => ({
    address_proof: { ...proof, signatures: indexes.flatMap((index) => proof.signatures.slice(index, index + 1)) },
  });
  const edits: ((answer: WalletDetails) => Partial<WalletDetails>)[] = [
    () => ({ address: SECOND_PAYEES.solana }),
    () => ({ chain: "base" }),
    (answer) => selectSignatures(answer, [0, 1]),
    (answer) => selectSignatures(answer, [0, 1, 1]),
  ];
  proxies.intercept = (request) =>
    forwardAndEdit<WalletDetails>(
      request,
      edits[proxies.requests.length - 1] ?? ((answer) => selectSignatures(answer, [2, 0, 1])),
    );
  assert.equal((await agent.openWallet(business, wallet.id)).payerAddress, wallet.address);
  assert.equal(proxies.requests.length, edits.length + 1);
});

test("a node cannot hide that an operator has not confirmed a wallet", async (context) => {
  const { agent, business, wallet, proxies } = await createProxiedFixture(context);
  assert.equal((await agent.getWallet(business, wallet.id)).unconfirmed_operators, undefined);
  proxies.intercept = (request) =>
    forwardAndEdit<WalletDetails>(request, ({ address_proof: { path, signatures } }) => ({
      address_proof: {
        path,
        signatures: [...signatures.slice(0, 3), ...signatures.slice(4).map((signed) => ({ ...signed, operator: 4 }))],
      },
    }));
  assert.deepEqual((await agent.getWallet(business, wallet.id)).unconfirmed_operators, [4, 5]);
});

test("a creation withholds an address that only three operators hold", async (context) => {
  const { agent, adminKey, business, policy, proxies } = await createProxiedFixture(context);
  const admin = agent.withKey(adminKey);
  const dropHolders = (wallet: WalletDetails): WalletDetails => ({
    ...wallet,
    address_proof: { path: wallet.address_proof.path, signatures: wallet.address_proof.signatures.slice(0, 3) },
  });
  proxies.intercept = (request) =>
    forwardAndEdit<Partial<WalletDetails> & { wallets?: WalletDetails[] }>(request, (answer) => {
      if (answer.wallets) {
        return { wallets: answer.wallets.map(dropHolders) };
      }
      return answer.address_proof ? dropHolders(answer as WalletDetails) : {};
    });
  const wallets = [{ id: "new", chain: "solana" as const, policy }];
  await assert.rejects(admin.createWallets(business, wallets), UnconfirmedWalletError);
  const [created] = await admin.createWallets(business, wallets, { allowUnconfirmedAddresses: true });
  assert.equal(created?.unconfirmed_operators?.length, 2);
});

test("a read withholds an address that only three operators hold, and the wallet still pays", async (context) => {
  const { agent, adminKey, business, wallet, proxies } = await createProxiedFixture(context);
  const admin = agent.withKey(adminKey);
  const dropHolders = ({ address_proof: { path, signatures } }: WalletDetails): Partial<WalletDetails> => ({
    address_proof: { path, signatures: signatures.slice(0, 3) },
  });
  proxies.intercept = (request) =>
    forwardAndEdit<Partial<WalletDetails> & { items?: WalletDetails[] }>(request, (answer) => {
      if (answer.items) {
        return { items: answer.items.map((item) => ({ ...item, ...dropHolders(item) })) };
      }
      return answer.address_proof ? dropHolders(answer as WalletDetails) : {};
    });
  const [listed] = (await admin.listWallets(business).getPage()).items;
  for (const details of [await admin.getWallet(business, wallet.id), listed]) {
    assert.throws(() => details?.address, UnconfirmedWalletError);
    assert.equal(details?.policy.version, 1);
    assert.ok(!JSON.stringify(details).includes(wallet.address));
  }
  const options = { allowUnconfirmedAddresses: true };
  assert.equal((await admin.getWallet(business, wallet.id, options)).address, wallet.address);
  assert.equal((await admin.listWallets(business, "", options).getPage()).items[0]?.address, wallet.address);
  const opened = await agent.openWallet(business, wallet.id);
  assert.throws(() => opened.address, UnconfirmedWalletError);
  assert.equal(opened.payerAddress, wallet.address);
  assert.equal((await agent.openWallet(business, wallet.id, options)).address, wallet.address);
  assert.equal(createPurchaseSigner(opened, { purchaseId: "other", ...INTENT }).address, wallet.address);
  proxies.intercept = ({ forward }) => forward();
  assert.equal((await opened.pay("order", INTENT, builder)).status, "signed");
});

test("payments complete, each once, while two nodes are killed", async () => {
  const fixture = await createFixture(cluster, "solana");
  const payments = Array.from({ length: 40 }, (_, index) => fixture.wallet.pay(`order-${index}`, INTENT, builder));
  await Promise.race(payments);
  cluster.nodes.slice(0, 2).forEach(({ pid }) => process.kill(pid, "SIGKILL"));
  await Promise.all(payments);
  const restarted = await (await connect(fixture.agentConfig)).openWallet(fixture.business, fixture.wallet.id);
  for (const [index, payment] of payments.entries()) {
    assert.equal((await restarted.pay(`order-${index}`, INTENT, builder)).signature, (await payment).signature);
  }
  await restarted.pay("order-40", INTENT, builder);
  assert.equal(await getSignedTotal(fixture), "41.000000");
});
