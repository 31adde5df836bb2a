// USDC on Solana, with @solana/kit.

import { base64 } from "@scure/base";
import {
  findAssociatedTokenPda,
  getCreateAssociatedTokenIdempotentInstruction,
  getTransferCheckedInstruction,
  getTransferInstruction,
  TOKEN_PROGRAM_ADDRESS,
  TRANSFER_CHECKED_DISCRIMINATOR,
  TRANSFER_DISCRIMINATOR,
} from "@solana-program/token";
import {
  AccountRole,
  address,
  appendTransactionMessageInstructions,
  assertIsTransactionWithinSizeLimit,
  compileTransaction,
  createNoopSigner,
  createTransactionMessage,
  decompileTransactionMessage,
  getCompiledTransactionMessageDecoder,
  getTransactionLifetimeConstraintFromCompiledTransactionMessage,
  getU32Encoder,
  getU64Decoder,
  getU64Encoder,
  pipe,
  setTransactionMessageFeePayer,
  setTransactionMessageLifetimeUsingBlockhash,
  signatureBytes,
  type Address,
  type Blockhash,
  type Instruction,
  type ReadonlyUint8Array,
  type Transaction,
  type TransactionMessageBytes,
  type TransactionModifyingSigner,
  type TransactionWithinSizeLimit,
  type TransactionWithLifetime,
} from "@solana/kit";

import { runWithSignals } from "./abort.js";
import { formatAmount, parseAmount, USDC_DECIMALS } from "./amount.js";
import { withUnknownOutcome } from "./errors.js";
import type { SolanaNetwork } from "./manifest.js";
import { checkPurchase, signPurchase, type Purchase, type Transfer } from "./purchase.js";
import { deriveReference, MEMO_PROGRAM } from "./solanaterms.js";
import type { SignedPayment } from "./types.js";
import type { TransactionBuilder, Wallet } from "./wallet.js";

export type { SolanaNetwork };

/** The mint of USDC on mainnet. */
export const USDC_MINT: Address = address("EPjFWdd5AufqSSqeM2qN1xzybapC8G4wEGGkZwyTDt1v");
/** A wallet pays only with the mint of its `solanaNetwork`. */
export const USDC_MINTS: Readonly<Record<SolanaNetwork, Address>> = {
  mainnet: USDC_MINT,
  devnet: address("4zMMC9srt5Ri5X14GAgXhaHii3GnPAEERYPJgZJDncDU"),
};
const SYSTEM_PROGRAM = address("11111111111111111111111111111111");
const COMPUTE_BUDGET_PROGRAM = address("ComputeBudget111111111111111111111111111111");
const COMPUTE_LIMIT_TAG = 2;
const COMPUTE_PRICE_TAG = 3;
const SYSTEM_TRANSFER_TAG = [2, 0, 0, 0];
/** Maps the tag of each transfer instruction to the index of its destination account. */
const DESTINATION_INDEXES = new Map<number | undefined, number>([
  [TRANSFER_DISCRIMINATOR, 1],
  [TRANSFER_CHECKED_DISCRIMINATOR, 2],
]);

export type SignedTransaction = Transaction & TransactionWithinSizeLimit & TransactionWithLifetime;

export interface TransferOptions {
  /** Returns a recent blockhash. */
  getBlockhash: () => Blockhash | Promise<Blockhash>;
  /** Pays the fee and any rent, and must also sign; the wallet if absent. */
  feePayer?: Address;
  /** Creates the payee's USDC account unless it exists. Its rent counts toward `max_fee_lamports`. */
  createPayeeAccount?: boolean;
  /** Makes the wallet fund that account instead of `feePayer`. */
  walletPaysRent?: boolean;
  computeUnitLimit?: number;
  /** The priority fee, in micro-lamports for each compute unit. */
  computeUnitPrice?: bigint;
  /**
   * Replaces the request ID as the memo of a token transfer, or omits the memo if it is empty. The transfer then lists
   * one more read-only account, which derives from the request ID and keeps the bytes of two payments distinct.
   */
  memo?: string;
}

/**
 * Returns the builder of transfers for `Wallet.pay` and `withdraw`. The request ID is the memo, so two payments
 * of one amount under one blockhash have different bytes.
 */
export function createTransferBuilder({
  getBlockhash,
  feePayer,
  createPayeeAccount,
  walletPaysRent,
  computeUnitLimit,
  computeUnitPrice,
  memo,
}: TransferOptions): TransactionBuilder {
  return async ({ wallet, requestId, intent, otherAsset }) => {
    const authority = createNoopSigner(address(wallet.address));
    const payer = feePayer === undefined || feePayer === authority.address ? authority : createNoopSigner(feePayer);
    const payee = address(intent.payee);
    const { token, units: amount } = otherAsset ?? {
      token: USDC_MINTS[wallet.solanaNetwork],
      units: parseAmount(intent.amount),
    };
    const instructions = getComputeBudgetInstructions(computeUnitLimit, computeUnitPrice);
    if (token === undefined) {
      instructions.push(getSolTransferInstruction(authority.address, payee, amount));
    } else {
      const mint = address(token);
      const [source, destination] = await Promise.all([
        findTokenAccount(authority.address, mint),
        findTokenAccount(payee, mint),
      ]);
      if (createPayeeAccount) {
        instructions.push(
          getCreateAssociatedTokenIdempotentInstruction({
            payer: walletPaysRent ? authority : payer,
            ata: destination,
            owner: payee,
            mint,
          }),
        );
      }
      // TransferChecked needs the mint's decimals, which are known only for USDC.
      const transfer = { source, destination, authority, amount };
      const instruction = otherAsset
        ? getTransferInstruction(transfer)
        : getTransferCheckedInstruction({ ...transfer, mint, decimals: USDC_DECIMALS });
      const references = memo === undefined ? [] : [deriveReference({ wallet, requestId })];
      instructions.push({ ...instruction, accounts: [...instruction.accounts, ...references] });
    }
    if (memo !== "") {
      instructions.push({ programAddress: MEMO_PROGRAM, data: Buffer.from(memo ?? requestId) });
    }
    const lifetime = { blockhash: await getBlockhash(), lastValidBlockHeight: 0n }; // The height is not part of the bytes.
    const message = pipe(
      createTransactionMessage({ version: 0 }),
      (draft) => setTransactionMessageFeePayer(payer.address, draft),
      (draft) => setTransactionMessageLifetimeUsingBlockhash(lifetime, draft),
      (draft) => appendTransactionMessageInstructions(instructions, draft),
    );
    return Uint8Array.from(compileTransaction(message).messageBytes);
  };
}

function getComputeBudgetInstructions(unitLimit?: number, unitPrice?: bigint): Instruction[] {
  const settings = [
    ...(unitLimit ? [Uint8Array.of(COMPUTE_LIMIT_TAG, ...getU32Encoder().encode(unitLimit))] : []),
    ...(unitPrice ? [Uint8Array.of(COMPUTE_PRICE_TAG, ...getU64Encoder().encode(unitPrice))] : []),
  ];
  return settings.map((data) => ({ programAddress: COMPUTE_BUDGET_PROGRAM, data }));
}

/**
 * Returns an @solana/kit signer for one purchase. The first transaction that it is given is signed.
 * On a retry it replaces the new transaction with the stored one, so send the transaction that
 * signing returns. A payment that needs approval throws PendingApprovalError.
 */
export function createPurchaseSigner(wallet: Wallet, purchase: Purchase & Transfer): TransactionModifyingSigner {
  checkPurchase(wallet, "solana", purchase);
  return {
    address: address(wallet.address),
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
        [wallet.address]: signatureBytes(base64.decode(payment.signature)),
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
    signatures: Object.fromEntries(signers.map((signer) => [signer, signer === wallet.address ? signature : null])),
    lifetimeConstraint: await getTransactionLifetimeConstraintFromCompiledTransactionMessage(message),
  };
  assertIsTransactionWithinSizeLimit(transaction);
  return transaction;
}

/** Returns the associated token account that holds an owner's USDC. */
export async function findUsdcAccount(owner: string, network: SolanaNetwork = "mainnet"): Promise<Address> {
  return findTokenAccount(address(owner), USDC_MINTS[network]);
}

async function findTokenAccount(owner: Address, mint: Address): Promise<Address> {
  const [account] = await findAssociatedTokenPda({ owner, mint, tokenProgram: TOKEN_PROGRAM_ADDRESS });
  return account;
}

function getSolTransferInstruction(source: Address, destination: Address, lamports: bigint): Instruction {
  return {
    programAddress: SYSTEM_PROGRAM,
    accounts: [
      { address: source, role: AccountRole.WRITABLE_SIGNER },
      { address: destination, role: AccountRole.WRITABLE },
    ],
    data: Uint8Array.of(...SYSTEM_TRANSFER_TAG, ...getU64Encoder().encode(lamports)),
  };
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
