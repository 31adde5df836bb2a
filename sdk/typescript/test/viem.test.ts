import assert from "node:assert/strict";
import { test } from "node:test";

import { authorizationTypes } from "@x402/evm";
import {
  AlreadySignedError,
  createAuthorizationBuilder,
  getSignedAuthorization,
  PendingApprovalError,
  verifySignature,
  type Wallet,
} from "cuvane";
import { createPurchaseAccount, createTransferBuilder, getSignedTransaction } from "cuvane/viem";
import {
  createWalletClient,
  custom,
  encodeFunctionData,
  erc20Abi,
  keccak256,
  parseTransaction,
  recoverTransactionAddress,
  recoverTypedDataAddress,
  toHex,
  type Hex,
  type TransactionSerializableEIP1559,
  type TransactionSerializedEIP1559,
  type TypedDataDefinition,
} from "viem";
import { base } from "viem/chains";

import {
  createFixture,
  decideNextPayment,
  getSignedTotal,
  PAYEES,
  SECOND_PAYEES,
  startCluster,
} from "./support/cluster.js";

const payee = PAYEES.base;
const FEES = { gas: 80_000n, maxFeePerGas: 100_000_000n, maxPriorityFeePerGas: 1_000_000n };
const VALID_BEFORE = BigInt(Math.floor(Date.now() / 1000) + 1800);
const cluster = await startCluster();

function createTypedData(wallet: Wallet, overrides: object = {}): TypedDataDefinition {
  const message = {
    from: wallet.address,
    to: payee,
    value: 1_500_000n,
    validAfter: 0n,
    validBefore: VALID_BEFORE,
    nonce: keccak256("0x01"),
    ...overrides,
  };
  return { domain: wallet.baseToken, types: authorizationTypes, primaryType: "TransferWithAuthorization", message };
}

function createTransfer(wallet: Wallet, nonce: number, units: bigint, to: Hex = payee): TransactionSerializableEIP1559 {
  const data = encodeFunctionData({ abi: erc20Abi, functionName: "transfer", args: [to, units] });
  return { ...FEES, chainId: base.id, nonce, to: wallet.baseToken.verifyingContract, data };
}

test("viem recovers the wallet's address from signed typed data, and a retry gets no second signature", async () => {
  const fixture = await createFixture(cluster, "base");
  const { wallet } = fixture;
  const account = createPurchaseAccount(wallet, { purchaseId: "order-1" });
  const signature = await account.signTypedData(createTypedData(wallet));
  assert.equal(await recoverTypedDataAddress({ ...createTypedData(wallet), signature }), wallet.address);

  assert.equal(await account.signTypedData(createTypedData(wallet, { to: payee.toLowerCase() })), signature);
  await assert.rejects(account.signTypedData(createTypedData(wallet, { nonce: keccak256("0x02") })), (error) => {
    return error instanceof AlreadySignedError && getSignedAuthorization(error.payment).signature === signature;
  });
  await assert.rejects(account.signTransaction(createTransfer(wallet, 0, 1_500_000n)), AlreadySignedError);
  await assert.rejects(account.signTypedData(createTypedData(wallet, { value: 1n })), { code: "request_id_conflict" });
  assert.equal(await getSignedTotal(fixture), "1.500000");
});

test("a wallet client sends the stored transaction on a retry, and viem recovers the wallet's address from it", async () => {
  const fixture = await createFixture(cluster, "base");
  const { wallet } = fixture;
  const sent: TransactionSerializedEIP1559[] = [];
  const handleRpcCall = ({
    method,
    params,
  }: {
    method: string;
    params: [TransactionSerializedEIP1559];
  }): Promise<Hex> => {
    if (method === "eth_chainId") {
      return Promise.resolve(toHex(base.id));
    }
    assert.equal(method, "eth_sendRawTransaction");
    sent.push(params[0]);
    return Promise.resolve(keccak256(params[0]));
  };
  const account = createPurchaseAccount(wallet, { purchaseId: "order-1" });
  const client = createWalletClient({
    account,
    chain: base,
    transport: custom({ request: handleRpcCall }, { retryCount: 0 }),
  });
  for (const nonce of [7, 8]) {
    const call = {
      address: wallet.baseToken.verifyingContract,
      abi: erc20Abi,
      functionName: "transfer",
      args: [payee, 2_000_001n],
    } as const;
    await client.writeContract({ ...call, ...FEES, nonce });
  }
  const [first = "0x02", second] = sent;
  assert.equal(second, first);
  assert.equal(parseTransaction(first).nonce, 7);
  assert.equal(await recoverTransactionAddress({ serializedTransaction: first }), wallet.address);
  await assert.rejects(account.signTransaction(createTransfer(wallet, 7, 2_000_001n, SECOND_PAYEES.base)), {
    code: "request_id_conflict",
  });
  assert.equal(await getSignedTotal(fixture), "2.000001");
});

test("the account rejects all but USDC payments, and leaves the purchase ID unused", async () => {
  const { wallet } = await createFixture(cluster, "base");
  const account = createPurchaseAccount(wallet, { purchaseId: "order-1" });
  const [typedData, transfer] = [createTypedData(wallet), createTransfer(wallet, 0, 1n)];
  const approval = encodeFunctionData({ abi: erc20Abi, functionName: "approve", args: [payee, 1n] });
  await assert.rejects(account.signMessage({ message: "hello" }), /only USDC payments/);
  await assert.rejects(account.signTypedData({ ...typedData, primaryType: "Permit" }), /primaryType 'Permit'/);
  await assert.rejects(
    account.signTypedData({ ...typedData, domain: { ...wallet.baseToken, chainId: 1 } }),
    /chainId: 1,/,
  );
  await assert.rejects(account.signTransaction({ ...transfer, data: approval }), /must call transfer/);
  await assert.rejects(account.signTransaction({ ...transfer, chainId: 1 }), /on chain 1, expected/);
  await assert.rejects(
    account.signTransaction({ chainId: base.id, to: transfer.to, data: transfer.data, gasPrice: 1n }),
    /type legacy/,
  );
  await account.signTransaction(transfer);
});

test("after an approval, the account has new typed data signed", async () => {
  const fixture = await createFixture(cluster, "base");
  const { wallet } = fixture;
  const account = createPurchaseAccount(wallet, { purchaseId: "order-1" });
  await assert.rejects(account.signTypedData(createTypedData(wallet, { value: 250_000_000n })), PendingApprovalError);
  await Promise.all([wallet.waitForDecision("order-1"), decideNextPayment(fixture, "approve")]);
  const typedData = createTypedData(wallet, { value: 250_000_000n, nonce: keccak256("0x02") });
  assert.equal(
    await recoverTypedDataAddress({ ...typedData, signature: await account.signTypedData(typedData) }),
    wallet.address,
  );
});

test("both builders keep an amount above 2^53 micro-dollars exact", async () => {
  const amount = "9007199254.740993";
  const { wallet } = await createFixture(cluster, "base", {
    per_payment_limit: amount,
    daily_cap: "99999999999",
    approvals: [],
  });
  const intent = { asset: "USDC", payee, amount } as const;
  const { authorization, signature } = getSignedAuthorization(
    await wallet.pay("order-1", intent, createAuthorizationBuilder()),
  );
  assert.equal(authorization.value, "9007199254740993");
  assert.equal(authorization.nonce, keccak256(toHex("cuvane-nonce-v1\norder-1")));
  assert.equal(await recoverTypedDataAddress({ ...createTypedData(wallet, authorization), signature }), wallet.address);

  const serializedTransaction = getSignedTransaction(
    await wallet.pay(
      "order-2",
      intent,
      createTransferBuilder(() => ({ ...FEES, nonce: 0 })),
    ),
  );
  assert.equal(parseTransaction(serializedTransaction).data, createTransfer(wallet, 0, 2n ** 53n + 1n).data);
  assert.equal(await recoverTransactionAddress({ serializedTransaction }), wallet.address);
});

test("verifySignature rejects a Base signature with a high s, another recovery ID or another length", async () => {
  const { wallet } = await createFixture(cluster, "base");
  const payment = await wallet.pay("order-1", { asset: "USDC", payee, amount: "1" }, createAuthorizationBuilder());
  const [transaction, signature] = [
    Buffer.from(payment.transaction, "base64"),
    Buffer.from(payment.signature, "base64"),
  ];
  const [r, s, recoveryId] = [signature.subarray(0, 32), signature.subarray(32, 64), signature.readUInt8(64)];
  const curveOrder = 0xfffffffffffffffffffffffffffffffebaaedce6af48a03bbfd25e8cd0364141n;
  const highS = Buffer.from(toHex(curveOrder - BigInt(toHex(s)), { size: 32 }).slice(2), "hex");
  assert.equal(verifySignature(wallet.address, transaction, signature), true);
  for (const parts of [
    [r, highS, Buffer.of(recoveryId ^ 1)],
    [r, s, Buffer.of(recoveryId ^ 1)],
    [r, s],
    [signature, Buffer.of(0)],
  ]) {
    assert.equal(verifySignature(wallet.address, transaction, Buffer.concat(parts)), false);
  }
});

test("bytes that the cluster rejects leave the purchase ID unused", async () => {
  const { wallet } = await createFixture(cluster, "base");
  const account = createPurchaseAccount(wallet, { purchaseId: "order-1" });
  const transfer = createTransfer(wallet, 0, 1_500_000n);
  await assert.rejects(account.signTransaction({ ...transfer, data: `${transfer.data ?? "0x"}8021` }), /dataSuffix/);
  for (const sign of [
    () => account.signTransaction({ ...transfer, value: 1n }),
    () => account.signTransaction({ ...transfer, maxFeePerGas: 10n ** 15n }),
    () => account.signTypedData(createTypedData(wallet, { validBefore: 1n })),
    () => account.signTypedData(createTypedData(wallet, { from: payee })),
    () => wallet.pay("order-1", { asset: "USDC", payee, amount: "1.5" }, createAuthorizationBuilder(7200)),
  ]) {
    await assert.rejects(sign, { name: "InvalidTransactionError" });
  }
  await account.signTransaction(transfer);
});

test("invalid bytes do not use up an approval, and the approved bytes are no duplicate", async () => {
  const fixture = await createFixture(cluster, "base");
  const account = createPurchaseAccount(fixture.wallet, { purchaseId: "order-1" });
  const transfer = createTransfer(fixture.wallet, 0, 250_000_000n);
  await assert.rejects(account.signTransaction(transfer), PendingApprovalError);
  await Promise.all([fixture.wallet.waitForDecision("order-1"), decideNextPayment(fixture, "approve")]);
  await assert.rejects(account.signTransaction({ ...transfer, value: 1n }), { name: "InvalidTransactionError" });
  await account.signTransaction(transfer);
});

test("a retry returns the stored transaction despite invalid bytes, and after the agent is revoked", async () => {
  const { admin, business, policy, wallet } = await createFixture(cluster, "base");
  const account = createPurchaseAccount(wallet, { purchaseId: "order-1" });
  const transfer = createTransfer(wallet, 0, 1n);
  const signed = await account.signTransaction(transfer);
  assert.equal(await account.signTransaction({ ...transfer, maxFeePerGas: 10n ** 15n }), signed);
  await admin.putWalletPolicy(business, wallet.id, { ...policy, version: 2, agents: [admin.publicKey] });
  assert.equal(await account.signTransaction(transfer), signed);
});
