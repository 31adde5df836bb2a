import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";

import { generateKeyPairSigner } from "@solana/kit";
import { formatAmount, Relay, type Chain, type Intent, type WalletPolicy } from "cuvane";
import { findUsdcAccount } from "cuvane/solana";

import { startAnvil, type LocalBase } from "./chains/anvil.js";
import type { LocalChain } from "./chains/chain.js";
import { startFaultyRpc, type FaultyRpc } from "./chains/faults.js";
import { startServerThread } from "./chains/thread.js";
import {
  createFixture,
  decideNextPayment,
  getSignedTotal,
  PAYEES,
  startCluster,
  waitUntil,
  type Fixture,
} from "./support/cluster.js";
import { RelayProcess } from "./support/relay.js";

const DOLLAR = 1_000_000n;
const LITESVM_MODULE = new URL("chains/litesvm.js", import.meta.url);
const cluster = await startCluster();

interface RelayFixture extends Fixture {
  local: LocalChain;
  rpc: FaultyRpc;
  relayProcess: RelayProcess;
  relay: Relay;
  createIntent: (amount: bigint, payee?: string) => Intent;
}

/** Returns a wallet with $1,000 and no SOL or ETH, on a new chain with its own relay. */
async function createRelayFixture(
  context: TestContext,
  chain: Chain,
  policy?: Partial<WalletPolicy>,
): Promise<RelayFixture> {
  const local =
    chain === "base" ? await startAnvil(1) : await startServerThread<LocalChain>(LITESVM_MODULE, "startLiteSvm", 3);
  const rpc = await startFaultyRpc(local.rpcUrl);
  const relayProcess = new RelayProcess(cluster, chain, rpc.url, 10n ** 18n);
  context.after(async () => {
    await relayProcess.kill();
    rpc.stop();
    local.stop();
  });
  await relayProcess.start();
  const fixture = await createFixture({ ...cluster, config: { ...cluster.config, timeoutMs: 300_000 } }, chain, policy);
  await local.fundGas(relayProcess.gasAddress);
  await local.setUsdcBalance(fixture.wallet.address, 1000n * DOLLAR);
  await local.setUsdcBalance(PAYEES[chain], 0n);
  const createIntent = (amount: bigint, payee: string = PAYEES[chain]): Intent => ({
    asset: "USDC",
    payee,
    amount: formatAmount(amount),
  });
  return { ...fixture, local, rpc, relayProcess, relay: new Relay(relayProcess.url), createIntent };
}

for (const chain of ["base", "solana"] as const) {
  test(`payments on ${chain} land exactly once despite an approval, a killed relay and a faulty RPC server`, async (context) => {
    const fixture = await createRelayFixture(context, chain);
    const { wallet, local, rpc, relay, relayProcess, createIntent } = fixture;
    Object.assign(rpc.intervals, { drop: 2, rateLimit: 7 });
    const [paymentCount, largeAmount] = [300, 200n * DOLLAR];
    // After a failure, the calls would otherwise keep the process alive until their timeout.
    const controller = new AbortController();
    context.after(() => controller.abort());
    const options = { signal: controller.signal };
    const sendPayments = (prefix: string): Promise<{ transactionId: string }[]> =>
      Promise.all(
        Array.from({ length: paymentCount / 2 }, (_, i) =>
          wallet.send(`${prefix}-${i}`, createIntent(DOLLAR), relay, options),
        ),
      );

    const large = wallet.send("large", createIntent(largeAmount), relay, options);
    const early = sendPayments("early");
    await waitUntil("a payment is in a block", async () => (await local.getUsdcBalance(PAYEES[chain])) > 0n);
    // The relay dies with some payments in blocks, and others in transactions that no server has.
    rpc.intervals.drop = 1;
    const [late, droppedCount] = [sendPayments("late"), rpc.counts.dropped];
    await waitUntil("a transaction is dropped", () => rpc.counts.dropped > droppedCount);
    await relayProcess.kill();
    assert.ok((await local.getUsdcBalance(PAYEES[chain])) < BigInt(paymentCount) * DOLLAR);
    rpc.intervals.drop = 2;
    await relayProcess.start();
    const [earlyResults] = await Promise.all([early, late]);
    assert.equal(await local.getUsdcBalance(PAYEES[chain]), BigInt(paymentCount) * DOLLAR);

    await decideNextPayment(fixture, "approve");
    await large;
    const getIds = (results: { transactionId: string }[]): string[] =>
      results.map(({ transactionId }) => transactionId);
    assert.deepEqual(getIds(await sendPayments("early")), getIds(earlyResults));
    const total = BigInt(paymentCount) * DOLLAR + largeAmount;
    assert.equal(await local.getUsdcBalance(PAYEES[chain]), total);
    assert.equal(await getSignedTotal(fixture), formatAmount(total));
    assert.equal(await local.getGasBalance(wallet.address), 0n);
    assert.ok(rpc.counts.rateLimited > 0);
  });

  test(`a wallet on ${chain} without gas is emptied, and then has nothing signed`, async (context) => {
    const fixture = await createRelayFixture(context, chain);
    const { wallet, admin, business, local, relay, createIntent } = fixture;
    const longestId = "i".repeat(128);
    const first = await wallet.send(longestId, createIntent(DOLLAR), relay);
    const adminWallet = await admin.openWallet(business, wallet.id);
    const withdrawal = { asset: "USDC", payee: PAYEES[chain], units: String(999n * DOLLAR) };
    await adminWallet.deliver(
      await adminWallet.withdraw("exit", withdrawal, adminWallet.createRelayBuilder(relay)),
      relay,
    );
    assert.equal(await local.getUsdcBalance(wallet.address), 0n);

    await assert.rejects(wallet.send("second", createIntent(DOLLAR), relay), {
      name: "RelayError",
      code: "insufficient_funds",
    });
    await assert.rejects(wallet.getPayment("second"), { code: "not_found" });
    assert.equal((await wallet.send(longestId, createIntent(DOLLAR), relay)).transactionId, first.transactionId);
    await assert.rejects(wallet.send(longestId, createIntent(2n * DOLLAR), relay), { code: "request_id_conflict" });
  });

  test(`a payment that never reaches ${chain} is unknown and then expired`, async (context) => {
    const { wallet, local, rpc, relay, createIntent } = await createRelayFixture(context, chain);
    rpc.intervals.drop = 1;
    const controller = new AbortController();
    const sent = assert.rejects(wallet.send("lost", createIntent(DOLLAR), relay, { signal: controller.signal }), {
      name: "OutcomeUnknownError",
    });
    await waitUntil("the transaction is dropped", () => rpc.counts.dropped > 0);
    controller.abort();
    await sent;
    await local.advanceClock(3600);
    rpc.intervals.drop = Infinity;
    await assert.rejects(wallet.send("lost", createIntent(DOLLAR), relay), {
      name: "UnsettledError",
      outcome: "expired",
    });
    assert.equal(await local.getUsdcBalance(PAYEES[chain]), 0n);
  });
}

test("an agent with limits gets the outcomes settled and expired", async (context) => {
  const { admin, business, policy, wallet, local, rpc, relay, createIntent } = await createRelayFixture(
    context,
    "solana",
  );
  const agentLimits = Object.fromEntries(policy.agents.map((agent) => [agent, { total_cap: "2" }]));
  await admin.putWalletPolicy(business, wallet.id, { ...policy, version: 2, agent_limits: agentLimits });
  await wallet.send("settled", createIntent(DOLLAR), relay);
  rpc.intervals.drop = 1;
  // The outcome would be unknown if the agent could not list its payment.
  const sent = assert.rejects(wallet.send("lost", createIntent(DOLLAR), relay), { outcome: "expired" });
  await waitUntil("the transaction is dropped", () => rpc.counts.dropped > 0);
  await local.advanceClock(3600);
  rpc.intervals.drop = Infinity;
  await sent;
  await assert.rejects(wallet.send("beyond", createIntent(1n), relay), /agent_total_cap_exceeded/);
});

test("the wallet, and never the gas key, pays the rent of a missing token account", async (context) => {
  const [payee, tokenAccount] = [(await generateKeyPairSigner()).address, await findUsdcAccount(PAYEES.solana)];
  const policy = { payees: [payee, tokenAccount], max_fee_lamports: 2_039_280 };
  const { wallet, local, relay, relayProcess, createIntent } = await createRelayFixture(context, "solana", policy);
  const [intent, creatingRelay] = [createIntent(DOLLAR, payee), new Relay(relay.url, { createPayeeAccount: true })];
  await assert.rejects(wallet.send("first", intent, relay), { code: "payee_account_missing" });
  await assert.rejects(wallet.send("first", intent, creatingRelay), { code: "insufficient_funds", message: /rent/ });
  await local.fundGas(wallet.address);
  await assert.rejects(wallet.send("first", createIntent(DOLLAR, tokenAccount), creatingRelay), {
    code: "transfer_blocked",
  });

  const gasBalance = await local.getGasBalance(relayProcess.gasAddress);
  await wallet.send("first", intent, creatingRelay);
  assert.equal(await local.getUsdcBalance(payee), DOLLAR);
  // Two signatures, and 82,500 compute units at the chain's recent price of 50,000 micro-lamports.
  assert.equal(gasBalance - (await local.getGasBalance(relayProcess.gasAddress)), 10_000n + 4125n);
});

test("nothing is signed for a payee that USDC has blocked", async (context) => {
  const { wallet, local, relay, createIntent } = await createRelayFixture(context, "base");
  await (local as LocalBase).blockAccount(PAYEES.base);
  await assert.rejects(wallet.send("first", createIntent(DOLLAR), relay), { code: "transfer_blocked" });
  await assert.rejects(wallet.getPayment("first"), { code: "not_found" });
});
