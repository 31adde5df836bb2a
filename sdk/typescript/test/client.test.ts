import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import {
  connect,
  createAuthorizationBuilder,
  generateKey,
  PendingChangeError,
  RefusedError,
  type Intent,
} from "cuvane";

import { createFixture, PACKAGE_DIRECTORY, PAYEES, startCluster } from "./support/cluster.js";
import { runProgram } from "./support/process.js";

const INTENT = { asset: "USDC", payee: PAYEES.base, amount: "1" } as const;
const builder = createAuthorizationBuilder();
const cluster = await startCluster();

async function collectItems<T>(iterable: AsyncIterable<T>): Promise<T[]> {
  const items: T[] = [];
  for await (const item of iterable) {
    items.push(item);
  }
  return items;
}

test("connect rejects another cluster, an untrusted certificate and a bad configuration", async () => {
  const { config } = cluster;
  await assert.rejects(
    connect({ ...config, clusterId: "0".repeat(64) }),
    new RegExp(`cluster ID ${config.clusterId}, expected 0{64}`),
  );
  await assert.rejects(connect({ ...config, ca: undefined }), /certificate/);
  await assert.rejects(connect({ ...config, clusterId: "" }), /clusterId '' must be 64 hex digits/);
  await assert.rejects(connect({ ...config, urls: [] }), /urls is empty/);
  await assert.rejects(connect({ ...config, urls: [cluster.verifierUrl] }), /must have the form https:/);
  await assert.rejects(connect({ ...config, timeoutMs: -1 }), /timeoutMs -1/);
});

test("an invalid ID or intent is rejected, and nothing is sent", async () => {
  const { admin, business, wallet } = await createFixture(cluster, "base");
  await assert.rejects(wallet.pay("../policy", INTENT, builder), /requestId '..\/policy' must be/);
  await assert.rejects(admin.freezeWallet(business, undefined as unknown as string), /wallet '' must be/);
  for (const [change, expected] of [
    [{ amount: 0.1 + 0.2 }, /amount 0.30000000000000004 must be a string/],
    [{ amount: "0.00" }, /greater than zero/],
    [{ asset: "ETH" }, /asset 'ETH'/],
    [{ payee: PAYEES.base.replace("a", "A") }, /wrong EIP-55 checksum/],
    [{ payee: "1111" }, /32 bytes in base58/],
    [{ description: "é".repeat(513) }, /at most 1024 bytes/],
    [{ memo: "x" }, /unknown key 'memo'/],
  ] as const) {
    await assert.rejects(wallet.pay("order-1", { ...INTENT, ...change } as Intent, builder), expected);
  }
  assert.deepEqual(await collectItems(admin.listPayments(business)), []);
});

test("every spelling of an intent is the same payment", async () => {
  const { wallet } = await createFixture(cluster, "base");
  const description = 'Café "<b>" \u2028 😀';
  const first = await wallet.pay("order:1", { ...INTENT, description }, builder);
  const respelled = { description, amount: "01.000", payee: INTENT.payee.toLowerCase(), asset: "USDC" } as const;
  assert.equal((await wallet.pay("order:1", respelled, createAuthorizationBuilder(60))).signature, first.signature);
});

test("totals sum the signed payments of each payee and day", async () => {
  const { admin, business, wallet } = await createFixture(cluster, "base");
  const { day } = await wallet.pay("order-1", { ...INTENT, amount: "1.25" }, builder);
  const none = { count: 0, amount: "0.000000" };
  assert.deepEqual(await collectItems(admin.listTotals(business, { by: "payee", daily: true, since: day })), [
    {
      key: PAYEES.base,
      day,
      purchases: { count: 1, amount: "1.250000" },
      internal_transfers: none,
      withdrawals: none,
      failed: none,
      max_fees_lamports: "0",
      max_fees_wei: "0",
    },
  ]);
  assert.deepEqual(await collectItems(admin.listTotals(business, { daily: false, until: day })), []);
});

test("a payment that is repeated after its authorization has ended is marked as expired", async () => {
  const { wallet } = await createFixture(cluster, "base");
  const first = await wallet.pay("order-1", INTENT, createAuthorizationBuilder(5));
  await wallet.pay("order-2", INTENT, builder);
  await sleep(6000);
  assert.deepEqual(await wallet.pay("order-1", INTENT, builder), { ...first, transaction_expired: true });
  assert.equal((await wallet.pay("order-2", INTENT, builder)).transaction_expired, undefined);
});

test("a refusal names the rule, the limit and the remainder", async () => {
  const { admin, business, wallet } = await createFixture(cluster, "base", { daily_cap: "1.5" });
  await wallet.pay("order-1", INTENT, builder);
  assert.equal((await admin.checkPayment(business, wallet.id, { intent: INTENT })).reason?.code, "daily_cap_exceeded");
  await assert.rejects(wallet.pay("order-2", INTENT, builder), (error) => {
    assert.ok(error instanceof RefusedError);
    assert.deepEqual(
      [error.reason.code, error.reason.limit, error.reason.remaining],
      ["daily_cap_exceeded", "1.500000", "0.500000"],
    );
    return true;
  });
  assert.equal((await admin.getBusinessBudget(business)).signed, "1.000000");
});

test("an open payment can be canceled, and a freeze refuses new ones", async () => {
  const { admin, approver, business, wallet } = await createFixture(cluster, "base");
  assert.equal(
    (await wallet.startPayment("order-1", { ...INTENT, amount: "250" }, builder)).status,
    "pending_approval",
  );
  assert.equal((await approver.getPayment(business, wallet.id, "order-1", { waitMs: 10 })).status, "pending_approval");
  await admin.cancelPayment(business, wallet.id, "order-1");
  await assert.rejects(wallet.waitForDecision("order-1"), /refused: canceled/);
  await admin.freezeWallet(business, wallet.id);
  await assert.rejects(wallet.pay("order-2", INTENT, builder), /refused: wallet_frozen/);
  assert.equal((await admin.freezeBusiness(business)).frozen, true);
});

test("a policy edit keeps a fee limit above 2^53 exact", async () => {
  const maxFeeWei = 2n ** 60n + 1n;
  const { admin, business, wallet } = await createFixture(cluster, "base", { max_fee_wei: maxFeeWei });
  const { policy } = await admin.getWallet(business, wallet.id);
  assert.equal((await admin.putWalletPolicy(business, wallet.id, { ...policy, version: 2 })).max_fee_wei, maxFeeWei);
});

test("a change is pending until the admin quorum has sent it", async () => {
  const { admin, business, wallet, policy } = await createFixture(cluster, "solana");
  const secondAdmin = admin.withKey(generateKey());
  const withSecondAdmin = await admin.putBusiness(business, {
    ...(await admin.getBusiness(business)),
    version: 2,
    admins: [admin.publicKey, secondAdmin.publicKey],
  });
  await secondAdmin.putBusiness(business, withSecondAdmin); // This proves the key.
  await admin.putBusiness(business, { ...withSecondAdmin, version: 3, admin_quorum: 2 });
  const edited = { ...policy, version: 2, daily_cap: "5" };
  await assert.rejects(admin.putWalletPolicy(business, wallet.id, edited), PendingChangeError);
  assert.deepEqual(
    (await collectItems(admin.listChanges(business))).map((change) => change.sent_by),
    [[admin.publicKey]],
  );
  assert.equal((await secondAdmin.putWalletPolicy(business, wallet.id, edited)).daily_cap, "5.000000");
  assert.equal(
    (await admin.listHistory(business, { wallet: wallet.id }).getPage({ limit: 1 })).items[0]?.wallet_policy?.version,
    2,
  );
  assert.equal((await collectItems(admin.listHistory(business, { kind: "business_policy" }))).length, 3);
});

test("a list spans pages, and confirms every address", async () => {
  const { admin, business, policy } = await createFixture(cluster, "solana");
  const ids = Array.from({ length: 101 }, (_, index) => `team-${100 + index}`);
  const created = await admin.createWallets(
    business,
    ids.map((id) => ({ id, chain: "solana", policy })),
  );
  assert.deepEqual(
    (await collectItems(admin.listWallets(business, "team-"))).map(({ address }) => address),
    created.map(({ address }) => address),
  );
});

test("the event stream resumes after a sequence number, and ends when its signal aborts", async () => {
  const { admin, business, wallet } = await createFixture(cluster, "base");
  await wallet.pay("order-1", INTENT, builder);
  const controller = new AbortController();
  const events = admin.streamEvents(business, 2, { signal: controller.signal });
  assert.equal((await events.next()).value.payment?.request_id, "order-1");
  const [next] = await Promise.all([events.next(), wallet.pay("order-2", INTENT, builder)]);
  assert.deepEqual([next.value.sequence, next.value.payment?.request_id], [4, "order-2"]);
  controller.abort();
  await assert.rejects(events.next(), { name: "AbortError" });
  const filter = { wallet: wallet.id, payee: INTENT.payee, since: new Date(0) };
  assert.deepEqual(
    (await collectItems(admin.listPayments(business, filter))).map((payment) => payment.request_id),
    ["order-2", "order-1"],
  );
});

for (const [answer, outcome, balance] of [
  ["y", "$250.000000 signed; on the chain: executed", "737.500000"],
  ["n", "refused: approval_rejected", "987.500000"],
] as const) {
  test(`the example agent follows the answer "${answer}"`, async () => {
    const example = join(PACKAGE_DIRECTORY, "build/examples/purchasing-agent.js");
    const output = await runProgram(process.execPath, [example, cluster.devFile], { input: `${answer}\n` });
    assert.deepEqual(output.trimEnd().split("\n"), [
      "order-1: $12.500000 signed; on the chain: executed",
      "order-1: $12.500000 signed; on the chain: duplicate",
      "order-2: refused: per_payment_limit_exceeded",
      'Approve $250.000000 for "Monitor"? [y/N]',
      `order-3: ${outcome}`,
      `Balance: $${balance}`,
    ]);
  });
}

test("the error of a limited agent names the conflict with another key's request ID", async () => {
  const { admin, business, wallet, policy } = await createFixture(cluster, "base");
  const limited = admin.withKey(generateKey());
  await admin.putWalletPolicy(business, wallet.id, {
    ...policy,
    version: 2,
    agents: [...policy.agents, limited.publicKey],
    agent_limits: { [limited.publicKey]: { total_cap: "5" } },
  });
  await wallet.pay("order", INTENT, builder);
  const limitedWallet = await limited.openWallet(business, wallet.id);
  await assert.rejects(limitedWallet.pay("order", INTENT, builder), /OutcomeUnknownError.*belongs to another key/);
});
