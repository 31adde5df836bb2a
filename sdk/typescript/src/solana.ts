// USDC on Solana, with @solana/kit.

import { base64 } from "@scure/base";
import { TOKEN_PROGRAM_ADDRESS, TRANSFER_CHECKED_DISCRIMINATOR, TRANSFER_DISCRIMINATOR } from "@solana-program/token";
import {
  address,
  assertIsTransactionWithinSizeLimit,
  decompileTransactionMessage,
  getCompiledTransactionMessageDecoder,
  getTransactionLifetimeConstraintFromCompiledTransactionMessage,
  getU64Decoder,
  signatureBytes,
  type Address,
  type Instruction,
  type ReadonlyUint8Array,
  type Transaction,
  type TransactionMessageBytes,
  type TransactionModifyingSigner,
  type TransactionWithinSizeLimit,
  type TransactionWithLifetime,
} from "@solana/kit";

import { runWithSignals } from "./abort.js";
import { formatAmount, parseAmount } from "./amount.js";
import type { SolanaNetwork } from "./builder.js";
import { withUnknownOutcome } from "./errors.js";
import { checkPurchase, signPurchase, type Purchase, type Transfer } from "./purchase.js";
import { findTokenAccount, USDC_MINTS } from "./solanatransfer.js";
import type { SignedPayment } from "./types.js";
import type { Wallet } from "./wallet.js";

export type { SolanaNetwork };
export { createTransferBuilder, USDC_MINT, USDC_MINTS, type TransferOptions } from "./solanatransfer.js";

/** Maps the tag of each transfer instruction to the index of its destination account. */
const DESTINATION_INDEXES = new Map<number | undefined, number>([
  [TRANSFER_DISCRIMINATOR, 1],
  [TRANSFER_CHECKED_DISCRIMINATOR, 2],
]);

export type SignedTransaction = Transaction & TransactionWithinSizeLimit & TransactionWithLifetime;

/**
 * Returns an @solana/kit signer for one purchase. The first transaction that it is given is signed.
 * On a retry it replaces the new transaction with the stored one, so send the transaction that
 * signing returns. A payment that needs approval throws PendingApprovalError.
 */
export function createPurchaseSigner(wallet: Wallet, purchase: Purchase & Transfer): TransactionModifyingSigner {
  checkPurchase(wallet, "solana", purchase);
  return {
    address: address(wallet.payerAddress),
    modifyAndSignTransactions: async (transactions, config) => {
      const [transaction] = transactions;
      if (transaction === undefined || transactions.length > 1) {
        throw new RangeError(`purchase "${purchase.purchaseId}" has ${transactions.length} transactions, expected 1`);
      }
      await checkTransfer(transaction.messageBytes, purchase, wallet.solanaNetwork);
      const message = Buffer.from(transaction.messageBytes);
      const payment = await runWithSignals([purchase.signal, config?.abortSignal], (signal) =>
        signPurchase(wallet, { ...purchase, signal }, purchase, message),
      );
      const signed = await withUnknownOutcome(getSignedTransaction(wallet, payment));
      if (!message.equals(Buffer.from(signed.messageBytes))) {
        return [signed];
      }
      const signatures = {
        ...transaction.signatures,
        [wallet.payerAddress]: signatureBytes(base64.decode(payment.signature)),
      };
      return [{ ...signed, ...transaction, signatures }];
    },
  };
}

/**
 * Returns a payment as an @solana/kit transaction. Other signers' signatures are null. The bytes do
 * not hold the blockhash's last valid block height, so the lifetime has the greatest possible one.
 */
export async function getSignedTransaction(wallet: Wallet, payment: SignedPayment): Promise<SignedTransaction> {
  const messageBytes = base64.decode(payment.transaction) as ReadonlyUint8Array as TransactionMessageBytes;
  // Only a withdrawal has another asset.
  if ((payment.intent.asset as string) === "USDC") {
    await checkTransfer(messageBytes, payment.intent, wallet.solanaNetwork);
  }
  const message = getCompiledTransactionMessageDecoder().decode(messageBytes);
  const signature = signatureBytes(base64.decode(payment.signature));
  const signers = message.staticAccounts.slice(0, message.header.numSignerAccounts);
  const transaction = {
    messageBytes,
    signatures: Object.fromEntries(
      signers.map((signer) => [signer, signer === wallet.payerAddress ? signature : null]),
    ),
    lifetimeConstraint: await getTransactionLifetimeConstraintFromCompiledTransactionMessage(message),
  };
  assertIsTransactionWithinSizeLimit(transaction);
  return transaction;
}

/** Returns the associated token account that holds an owner's USDC. */
export async function findUsdcAccount(owner: string, network: SolanaNetwork = "mainnet"): Promise<Address> {
  return findTokenAccount(address(owner), USDC_MINTS[network]);
}

/** The cluster never evaluates the bytes of a retry, so their payee and amount are compared here. */
async function checkTransfer(
  messageBytes: ReadonlyUint8Array,
  { payee, amount }: Transfer,
  network: SolanaNetwork,
): Promise<void> {
  const message = getCompiledTransactionMessageDecoder().decode(messageBytes);
  if ("addressTableLookups" in message && message.addressTableLookups?.length) {
    throw new TypeError("the transaction uses address lookup tables, expected none: list every account in the message");
  }
  const instructions: readonly Instruction[] = decompileTransactionMessage(message).instructions;
  const transfers = instructions.filter(({ programAddress }) => programAddress === TOKEN_PROGRAM_ADDRESS);
  for (const { accounts, data } of transfers) {
    const mint = accounts?.[1]?.address;
    if (data?.[0] === TRANSFER_CHECKED_DISCRIMINATOR && mint !== undefined && mint !== USDC_MINTS[network]) {
      throw new TypeError(
        `the transaction transfers mint ${mint}, expected ${USDC_MINTS[network]}, which is USDC on ${network}`,
      );
    }
  }
  const actual =
    transfers.map(describeTransfer).join(" and ") || `nothing with the Token program ${TOKEN_PROGRAM_ADDRESS}`;
  const expected = `${formatAmount(parseAmount(amount))} to token account ${await findUsdcAccount(payee, network)}`;
  if (actual !== expected) {
    throw new TypeError(
      `the transaction transfers ${actual}, expected ${expected} of payee ${payee} and mint ${USDC_MINTS[network]}`,
    );
  }
}

function describeTransfer({ accounts = [], data = new Uint8Array() }: Instruction): string {
  const destination = accounts[DESTINATION_INDEXES.get(data[0]) ?? -1];
  return destination
    ? `${formatAmount(getU64Decoder().decode(data, 1))} to token account ${destination.address}`
    : "with an unsupported instruction";
}
