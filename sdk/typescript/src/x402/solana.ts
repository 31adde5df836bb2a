import { createHash } from "node:crypto";

import { base64 } from "@scure/base";
import { TOKEN_PROGRAM_ADDRESS } from "@solana-program/token";
import {
  AccountRole,
  address,
  compileTransaction,
  createNoopSigner,
  decompileTransactionMessage,
  getAddressDecoder,
  getBase64EncodedWireTransaction,
  getCompiledTransactionMessageDecoder,
  getTransactionDecoder,
  isAddress,
  type Blockhash,
  type Instruction,
  type ReadonlyUint8Array,
} from "@solana/kit";
import type { Network, PaymentRequirements } from "@x402/core/types";
import {
  createRpcClient,
  MAX_MEMO_BYTES,
  MEMO_PROGRAM_ADDRESS,
  SOLANA_DEVNET_CAIP2,
  SOLANA_MAINNET_CAIP2,
} from "@x402/svm";
import { ExactSvmScheme } from "@x402/svm/exact/client";

import { formatValue } from "../errors.js";
import { checkPurchase } from "../purchase.js";
import type { Terms } from "../seller.js";
import { getSignedTransaction, USDC_MINTS } from "../solana.js";
import type { SignedPayment } from "../types.js";
import type { BuildRequest, Wallet } from "../wallet.js";
import type { X402Purchase } from "./offer.js";
import { createScheme, type PurchaseScheme } from "./scheme.js";

const NETWORKS = {
  mainnet: { network: SOLANA_MAINNET_CAIP2, networkV1: "solana" },
  devnet: { network: SOLANA_DEVNET_CAIP2, networkV1: "solana-devnet" },
} as const;

export interface SolanaPurchase extends X402Purchase {
  /** The Solana RPC server that supplies the mint and blockhashes; the public one if absent. */
  rpcUrl?: string;
}

/**
 * Returns the x402 scheme that pays for one purchase on Solana. The stock scheme builds the
 * transaction. The payload always holds the one transaction that is signed for the purchase ID.
 */
export function createSolanaScheme(wallet: Wallet, purchase: SolanaPurchase): PurchaseScheme {
  checkPurchase(wallet, "solana", purchase);
  const { rpcUrl } = purchase;
  const { network, networkV1 } = NETWORKS[wallet.solanaNetwork];
  const stockScheme = new ExactSvmScheme(createNoopSigner(address(wallet.address)), { rpcUrl });
  return createScheme(wallet, purchase, {
    chain: "solana",
    network,
    networkV1,
    isUsdc: (asset) => asset === USDC_MINTS[wallet.solanaNetwork],
    parseTerms: (requirements) => parseTerms(wallet, stockScheme, requirements),
    encodePayload: async (payment) => ({
      transaction: getBase64EncodedWireTransaction(await getSignedTransaction(wallet, payment)),
    }),
    findExpiry: (payment, signal) => findExpiry(payment, network, rpcUrl, signal),
  });
}

function parseTerms(wallet: Wallet, stockScheme: ExactSvmScheme, requirements: PaymentRequirements): Terms {
  const { feePayer } = requirements.extra;
  const memo = requirements.extra.memo ?? "";
  if (typeof feePayer !== "string" || !isAddress(feePayer) || feePayer === wallet.address) {
    throw new TypeError(
      `the seller's extra.feePayer is ${formatValue(feePayer)}, expected the address of a facilitator, not of the wallet`,
    );
  }
  if (typeof memo !== "string" || Buffer.byteLength(memo) > MAX_MEMO_BYTES) {
    throw new TypeError(
      `the seller's extra.memo ${formatValue(memo)} must be a string of at most ${MAX_MEMO_BYTES} bytes`,
    );
  }
  return {
    build: async (request) => {
      // The seller's extra.recentBlockhash is omitted, because it is as old as the offer and may have expired.
      const { payload } = await stockScheme.createPaymentPayload(2, { ...requirements, extra: { feePayer, memo } });
      const { messageBytes } = getTransactionDecoder().decode(base64.decode(payload.transaction as string));
      return Uint8Array.from(memo === "" ? messageBytes : adaptToSellerMemo(messageBytes, request));
    },
    findMismatch: (transaction) => findMismatch(base64.decode(transaction), feePayer, memo),
  };
}

/**
 * A seller's memo replaces the random one, so two purchases under one blockhash would have the same
 * bytes. An additional account of the transfer, which the Token program ignores, makes them distinct.
 */
function adaptToSellerMemo(messageBytes: ReadonlyUint8Array, { wallet, requestId }: BuildRequest): ReadonlyUint8Array {
  const hash = createHash("sha256").update(`cuvane-reference-v1\n${wallet.address}\n${requestId}`).digest();
  const reference = { address: getAddressDecoder().decode(hash), role: AccountRole.READONLY };
  const message = decodeMessage(messageBytes);
  const instructions = (message.instructions as readonly Instruction[]).map((instruction) =>
    instruction.programAddress === TOKEN_PROGRAM_ADDRESS
      ? { ...instruction, accounts: [...(instruction.accounts ?? []), reference] }
      : instruction,
  );
  return compileTransaction({ ...message, instructions } as typeof message).messageBytes;
}

function findMismatch(messageBytes: ReadonlyUint8Array, feePayer: string, memo: string): string | undefined {
  const message = decodeMessage(messageBytes);
  if (message.feePayer.address !== feePayer) {
    return `its fee payer is ${message.feePayer.address}, and the seller's extra.feePayer is now ${feePayer}`;
  }
  const instructions: readonly Instruction[] = message.instructions;
  const memos = instructions
    .filter(({ programAddress }) => programAddress === MEMO_PROGRAM_ADDRESS)
    .map(({ data = new Uint8Array() }) => Buffer.from(data));
  if (memo !== "" && !(memos.length === 1 && memos[0]?.equals(Buffer.from(memo)))) {
    return `its memos are ${formatValue(memos.map(String))}, and the seller's extra.memo is now ${formatValue(memo)}`;
  }
  return undefined;
}

async function findExpiry(
  payment: SignedPayment,
  network: Network,
  rpcUrl: string | undefined,
  abortSignal: AbortSignal,
): Promise<string | undefined> {
  const { lifetimeToken } = getCompiledTransactionMessageDecoder().decode(base64.decode(payment.transaction));
  const { value: isValid } = await createRpcClient(network, rpcUrl)
    .isBlockhashValid(lifetimeToken as Blockhash, { commitment: "processed" })
    .send({ abortSignal });
  return isValid ? undefined : `its blockhash ${lifetimeToken} has expired`;
}

function decodeMessage(messageBytes: ReadonlyUint8Array): ReturnType<typeof decompileTransactionMessage> {
  return decompileTransactionMessage(getCompiledTransactionMessageDecoder().decode(messageBytes));
}
