import assert from "node:assert/strict";
import { dirname, join } from "node:path";
import { test } from "node:test";

import { address, blockhash } from "@solana/kit";
import { connect, generateKey, getPublicKey, PendingChangeError, saveKey } from "cuvane";
import { createTransferBuilder, getSignedTransaction, USDC_MINTS } from "cuvane/solana";
import * as base from "cuvane/viem";
import { parseTransaction, recoverTransactionAddress } from "viem";

import {
  createFixture,
  getSignedTotal,
  PACKAGE_DIRECTORY,
  PAYEES,
  SECOND_PAYEES,
  startCluster,
} from "./support/cluster.js";
import { runProgram } from "./support/process.js";
import { LocalSolana } from "./support/svm.js";

const cluster = await startCluster();
const payee = PAYEES.solana;
const TOKEN_UNITS = 7_000_000_000n;
/** What is left of 1 SOL after the fees of two transactions. */
const LAMPORTS = 10n ** 9n - 10_000n;
const directory = dirname(cluster.devFile);
process.env.CUVANE_CONFIG_DIR = join(directory, "cli");

function runCli(command: string): Promise<string> {
  return runProgram(join(PACKAGE_DIRECTORY, "build/cuvane"), command.split(" "));
}

async function assertWalletIsEmpty(solana: LocalSolana, wallet: string): Promise<void> {
  assert.deepEqual([await solana.getBalance(wallet), await solana.getBalance(payee)], [0n, TOKEN_UNITS]);
  assert.deepEqual(
    [wallet, payee].map((owner) => solana.svm.getBalance(address(owner)) ?? 0n),
    [0n, 10n ** 9n + LAMPORTS],
  );
}

// For a cluster on mainnet, the mint of devnet's USDC is another token.
for (const [network, token] of [
  ["mainnet", "USDC"],
  ["devnet", USDC_MINTS.devnet],
] as const) {
  test(`the SDK withdraws all ${token} and SOL in the Solana runtime`, async () => {
    const fixture = await createFixture(cluster, "solana", { payees: [] });
    const wallet = await fixture.admin.openWallet(fixture.business, "buyer");
    const solana = new LocalSolana(network);
    await solana.fundAccount(wallet.address, TOKEN_UNITS);
    await solana.fundAccount(payee, 0n);
    const build = createTransferBuilder({ getBlockhash: () => solana.svm.latestBlockhash() });
    for (const [asset, units] of [
      [token, TOKEN_UNITS],
      ["SOL", LAMPORTS],
    ] as const) {
      const withdrawal = { asset, payee, units: String(units) };
      await assert.rejects(fixture.wallet.withdraw(asset, withdrawal, build), { code: "forbidden" });
      const payment = await wallet.withdraw(asset, withdrawal, build);
      solana.executeTransaction(await getSignedTransaction(wallet, payment));
      solana.svm.expireBlockhash();
      assert.equal((await wallet.withdraw(asset, withdrawal, build)).signature, payment.signature);
    }
    await assertWalletIsEmpty(solana, wallet.address);
    assert.equal(await getSignedTotal(fixture), "0.000000");
  });

  test(`the CLI withdraws all ${token} and SOL in the Solana runtime`, async (context) => {
    const { adminKey, business, wallet } = await createFixture(cluster, "solana");
    const solana = new LocalSolana(network);
    const [keyFile, url] = [join(directory, `${business}.key`), await solana.startRpcServer(context)];
    await saveKey(adminKey, keyFile);
    await runCli(
      `profile set dev --dev ${cluster.devFile} --key ${keyFile} --business ${business} --solana-rpc-url ${url}`,
    );
    const command = `withdraw buyer tokens --to ${payee} --asset ${token} --create-payee-account --yes`;
    await assert.rejects(runCli(`${command} --units ${TOKEN_UNITS}`), /simulation failed/);
    await solana.fundAccount(payee, 0n);
    await solana.fundAccount(wallet.address, TOKEN_UNITS);
    solana.svm.expireBlockhash();
    await runCli(`${command} --all`);
    await runCli(`withdraw buyer coins --to ${payee} --asset SOL --all --yes`);
    await assertWalletIsEmpty(solana, wallet.address);
  });
}

test("the quorum withdraws ETH and a token on Base, beyond 64 bits", async () => {
  const { admin, approver: second, business } = await createFixture(cluster, "base");
  const policy = { version: 2, admins: [admin.publicKey, second.publicKey], approvers: [second.publicKey] };
  await admin.putBusiness(business, policy);
  await second.putBusiness(business, { ...policy, version: 3, base_version: 2, admin_quorum: 2 });
  const wallet = await admin.openWallet(business, "buyer");
  const build = base.createTransferBuilder(() => ({ nonce: 0, maxFeePerGas: 9n, maxPriorityFeePerGas: 1n }));
  const units = 10n ** 20n;
  for (const asset of ["ETH", SECOND_PAYEES.base.toLowerCase()]) {
    const withdrawal = { asset, payee: PAYEES.base, units: String(units) };
    await assert.rejects(wallet.withdraw(asset, withdrawal, build), PendingChangeError);
    await second.authorizeWithdrawal(business, "buyer", asset, withdrawal);
    const serializedTransaction = base.getSignedTransaction(await wallet.withdraw(asset, withdrawal, build));
    assert.equal(await recoverTransactionAddress({ serializedTransaction }), wallet.address);
    assert.equal(parseTransaction(serializedTransaction).value, asset === "ETH" ? units : undefined);
  }
  const costly = { asset: "ETH", payee: PAYEES.base, units: "1", max_fee: 100_000 };
  await assert.rejects(second.authorizeWithdrawal(business, "buyer", "costly", costly), PendingChangeError);
  await assert.rejects(wallet.withdraw("costly", costly, build), /fee_limit_exceeded/);
  const buildCheaply = base.createTransferBuilder(() => ({ nonce: 0, maxFeePerGas: 1n, maxPriorityFeePerGas: 1n }));
  assert.equal((await wallet.withdraw("costly", costly, buildCheaply)).status, "signed");
  for await (const event of admin.streamEvents(business, 4, { includePendingChanges: true })) {
    assert.deepEqual([event.pending_change?.kind, event.pending_change?.sent_by], ["withdrawal", [admin.publicKey]]);
    break;
  }
});

test("admins rotate a key and close a wallet, and the platform lists and freezes the business", async () => {
  const { admin, business, agentConfig } = await createFixture(cluster, "solana");
  const newKey = getPublicKey(generateKey());
  await admin.rotateAgent(business, { old_key: getPublicKey(agentConfig.key), new_key: newKey, wallets: ["buyer"] });
  assert.deepEqual((await admin.getWallet(business, "buyer")).policy.agents, [newKey]);
  await admin.closeWallet(business, "buyer");
  assert.equal((await admin.getWallet(business, "buyer")).closed, true);
  const platform = await connect(cluster.config);
  await platform.freezeBusiness(business);
  const frozenIds = [];
  for await (const { id, frozen } of platform.listBusinesses()) {
    if (frozen) {
      frozenIds.push(id);
    }
  }
  assert.deepEqual(frozenIds, [business]);
});

test("a builder's error names the authorization, and a withdrawal is no payment of an agent", async () => {
  const fixture = await createFixture(cluster, "solana");
  const wallet = await fixture.admin.openWallet(fixture.business, "buyer");
  const withdrawal = { asset: "USDC", payee, units: "1000000" };
  await assert.rejects(
    wallet.withdraw("exit", withdrawal, () => Promise.reject(new Error("no blockhash"))),
    {
      name: "OutcomeUnknownError",
      message: /is authorized.*no blockhash/,
    },
  );
  const solana = new LocalSolana();
  const build = createTransferBuilder({
    getBlockhash: () => (solana.svm.expireBlockhash(), solana.svm.latestBlockhash()),
  });
  await wallet.withdraw("exit", withdrawal, build);
  await assert.rejects(fixture.wallet.pay("exit", { asset: "USDC", payee, amount: "1" }, build), {
    code: "request_id_conflict",
  });
});

test("a freeze that cancels a running withdrawal is no unknown outcome", async () => {
  const { admin, business } = await createFixture(cluster, "solana");
  const wallet = await admin.openWallet(business, "buyer");
  const build = createTransferBuilder({
    getBlockhash: async () => {
      await admin.freezeWallet(business, "buyer");
      return new LocalSolana().svm.latestBlockhash();
    },
  });
  await assert.rejects(wallet.withdraw("exit", { asset: "USDC", payee, units: "1" }, build), {
    name: "ProblemError",
    code: "forbidden",
  });
});

test("a withdrawal reports its stored verdict instead of invalid bytes", async () => {
  const fixture = await createFixture(cluster, "solana");
  const wallet = await fixture.admin.openWallet(fixture.business, "buyer");
  const withdrawal = { asset: "USDC", payee, units: "1" };
  const payment = await wallet.withdraw("exit", withdrawal, async () => {
    await wallet.withdraw("exit", withdrawal, createTransferBuilder({ getBlockhash: () => blockhash(payee) }));
    return new Uint8Array([1]);
  });
  assert.equal(payment.status, "signed");
});
