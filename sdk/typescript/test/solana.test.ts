import assert from "node:assert/strict";
import { test } from "node:test";

import { getTransferCheckedInstruction } from "@solana-program/token";
import {
  address,
  appendTransactionMessageInstruction,
  createTransactionMessage,
  generateKeyPairSigner,
  partiallySignTransaction,
  pipe,
  setTransactionMessageFeePayerSigner,
  signatureBytes,
  signTransactionMessageWithSigners,
  type Transaction,
  type TransactionSigner,
} from "@solana/kit";
import { PendingApprovalError, type WalletPolicy } from "cuvane";
import {
  createPurchaseSigner,
  createTransferBuilder,
  findUsdcAccount,
  getSignedTransaction,
  USDC_MINT,
} from "cuvane/solana";

import {
  createFixture,
  decideNextPayment,
  getSignedTotal,
  PAYEES,
  SECOND_PAYEES,
  startCluster,
  type Fixture,
} from "./support/cluster.js";
import { LocalSolana } from "./support/svm.js";

const payee = PAYEES.solana;
const cluster = await startCluster();

async function createFundedFixture(policy?: Partial<WalletPolicy>): Promise<Fixture & { solana: LocalSolana }> {
  const fixture = await createFixture(cluster, "solana", policy);
  const solana = new LocalSolana();
  await solana.fundAccount(fixture.wallet.address, 1000_000_000n);
  await solana.fundAccount(payee, 0n);
  return { ...fixture, solana };
}

async function signTransfer(
  solana: LocalSolana,
  authority: TransactionSigner,
  amount: bigint,
  feePayer = authority,
  to: string = payee,
  mint = USDC_MINT,
): Promise<Transaction> {
  const [source, destination] = [await findUsdcAccount(authority.address), await findUsdcAccount(to)];
  const transfer = getTransferCheckedInstruction({
    source,
    mint,
    destination,
    authority,
    amount,
    decimals: 6,
  });
  return signTransactionMessageWithSigners(
    pipe(
      createTransactionMessage({ version: 0 }),
      (message) => setTransactionMessageFeePayerSigner(feePayer, message),
      (message) => solana.svm.setTransactionMessageLifetimeUsingLatestBlockhash(message),
      (message) => appendTransactionMessageInstruction(transfer, message),
    ),
  );
}

test("a transfer that @solana/kit builds executes in LiteSVM, and only with the cluster's signature", async () => {
  const { solana, wallet } = await createFundedFixture();
  const transaction = await signTransfer(
    solana,
    createPurchaseSigner(wallet, { purchaseId: "order-1", payee, amount: "12.5" }),
    12_500_000n,
  );
  const forged = { ...transaction, signatures: { [wallet.address]: signatureBytes(new Uint8Array(64).fill(1)) } };
  assert.throws(() => solana.executeTransaction(forged), /SignatureFailure/);
  solana.executeTransaction(transaction);
  assert.equal(await solana.getBalance(payee), 12_500_000n);
});

test("a retry with a new blockhash returns the stored transaction, which the fee payer also signs", async () => {
  const fixture = await createFundedFixture();
  const { solana, wallet } = fixture;
  const feePayer = await generateKeyPairSigner();
  await solana.fundAccount(feePayer.address, 0n);
  const signer = createPurchaseSigner(wallet, { purchaseId: "order-1", payee, amount: "1" });
  const first = await signTransfer(solana, signer, 1_000_000n, feePayer);
  solana.executeTransaction(first);
  solana.svm.expireBlockhash();
  const second = await signTransfer(solana, signer, 1_000_000n, feePayer);
  assert.deepEqual([second.messageBytes, second.signatures], [first.messageBytes, first.signatures]);
  assert.equal(await getSignedTotal(fixture), "1.000000");
});

test("the signer rejects a transaction that differs from its purchase, before and after the purchase is signed", async () => {
  const { solana, wallet } = await createFundedFixture();
  const signer = createPurchaseSigner(wallet, { purchaseId: "order-1", payee, amount: "1" });
  for (let attempt = 0; attempt < 2; attempt++) {
    await assert.rejects(
      signTransfer(solana, signer, 2_000_000n),
      /transfers 2.000000 to token account \w+, expected 1.000000/,
    );
    await assert.rejects(
      signTransfer(solana, signer, 1_000_000n, signer, SECOND_PAYEES.solana),
      /the transaction transfers/,
    );
    await signTransfer(solana, signer, 1_000_000n);
  }
  const otherSigner = createPurchaseSigner(wallet, { purchaseId: "order-1", payee, amount: "2" });
  await assert.rejects(signTransfer(solana, otherSigner, 2_000_000n), { code: "request_id_conflict" });
});

test("after an approval, the signer has a transaction with a fresh blockhash signed", async () => {
  const fixture = await createFundedFixture();
  const { solana, wallet } = fixture;
  const signer = createPurchaseSigner(wallet, { purchaseId: "order-1", payee, amount: "250" });
  await assert.rejects(signTransfer(solana, signer, 250_000_000n), PendingApprovalError);
  await Promise.all([
    wallet.waitForDecision("order-1"),
    decideNextPayment(fixture, "approve", () => solana.svm.expireBlockhash()),
  ]);
  solana.executeTransaction(await signTransfer(solana, signer, 250_000_000n));
  assert.equal(await solana.getBalance(payee), 250_000_000n);
});

test("the builder creates a payee's token account if the policy or a fee payer covers the rent", async () => {
  const { solana, wallet } = await createFundedFixture();
  const intent = { asset: "USDC", payee: SECOND_PAYEES.solana, amount: "3" } as const;
  const options = { getBlockhash: () => solana.svm.latestBlockhash(), createPayeeAccount: true };
  await assert.rejects(
    wallet.pay("order-1", intent, createTransferBuilder(options)),
    /rejects the transaction of payment "[^"]+": fee_limit_exceeded/,
  );

  const feePayer = await generateKeyPairSigner();
  await solana.fundAccount(feePayer.address, 0n);
  const sponsored = await wallet.pay(
    "order-1",
    intent,
    createTransferBuilder({ ...options, feePayer: feePayer.address }),
  );
  solana.executeTransaction(
    await partiallySignTransaction([feePayer.keyPair], await getSignedTransaction(wallet, sponsored)),
  );
  assert.equal(await solana.getBalance(intent.payee), 3_000_000n);

  const other = await createFundedFixture({ max_fee_lamports: 2_100_000 });
  const builder = createTransferBuilder({
    ...options,
    getBlockhash: () => other.solana.svm.latestBlockhash(),
    feePayer: address(other.wallet.address),
  });
  other.solana.executeTransaction(
    await getSignedTransaction(other.wallet, await other.wallet.pay("order-1", intent, builder)),
  );
  assert.equal(await other.solana.getBalance(intent.payee), 3_000_000n);
});

test("a foreign mint and another purchase's bytes are named in the error, and leave the purchase ID unused", async () => {
  const { solana, wallet } = await createFundedFixture();
  await signTransfer(solana, createPurchaseSigner(wallet, { purchaseId: "order-1", payee, amount: "1" }), 1_000_000n);
  const signer = createPurchaseSigner(wallet, { purchaseId: "order-2", payee, amount: "1" });
  const devnetMint = address("4zMMC9srt5Ri5X14GAgXhaHii3GnPAEERYPJgZJDncDU");
  await assert.rejects(signTransfer(solana, signer, 1_000_000n, signer, payee, devnetMint), /transfers mint 4zMM/);
  await assert.rejects(
    signTransfer(solana, signer, 1_000_000n),
    /rejects the transaction of payment "[^"]+": duplicate_transaction/,
  );
  solana.svm.expireBlockhash();
  solana.executeTransaction(await signTransfer(solana, signer, 1_000_000n));
});

test("an abort ends the wait for a builder, and nothing is submitted", { timeout: 30_000 }, async () => {
  const { wallet } = await createFundedFixture();
  const controller = new AbortController();
  const builder = createTransferBuilder({ getBlockhash: () => new Promise(() => controller.abort()) });
  await assert.rejects(
    wallet.pay("order-1", { asset: "USDC", payee, amount: "1" }, builder, { signal: controller.signal }),
    { name: "AbortError" },
  );
  await assert.rejects(wallet.getPayment("order-1"), { code: "not_found" });
});
