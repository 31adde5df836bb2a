// What sellers of either protocol require of a Solana transaction.

import { createHash } from "node:crypto";

import { base64 } from "@scure/base";
import {
  AccountRole,
  address,
  decompileTransactionMessage,
  getAddressDecoder,
  getCompiledTransactionMessageDecoder,
  type AccountMeta,
  type Blockhash,
  type GetBlockTimeApi,
  type Instruction,
  type IsBlockhashValidApi,
  type ReadonlyUint8Array,
  type Rpc,
} from "@solana/kit";

import type { TransferRequest } from "./builder.js";
import { formatValue } from "./errors.js";
import type { SignedPayment } from "./types.js";

export const MEMO_PROGRAM = address("MemoSq4gqABAXKb96qnH8TysNcWxMyWCqXgDLGmfcHr");

/** A value that a seller requires, and the name of its field. */
type Term = [field: string, value: string];

/**
 * Without a memo of their own, two payments under one blockhash could have the same bytes. This
 * additional account of the transfer, which the Token program ignores, makes them distinct.
 */
export function deriveReference({ wallet, requestId }: Pick<TransferRequest, "wallet" | "requestId">): AccountMeta {
  const hash = createHash("sha256").update(`cuvane-reference-v1\n${wallet.address}\n${requestId}`).digest();
  return { address: getAddressDecoder().decode(hash), role: AccountRole.READONLY };
}

/** Throws unless the seller accepts v0 messages. `field` names the seller's `versions`. */
export function checkTransactionVersions(field: string, versions: unknown = [0]): void {
  if (!Array.isArray(versions) || !versions.includes(0) || versions.some((version) => version !== 0 && version !== 1)) {
    throw new TypeError(
      `the seller's ${field} is ${formatValue(versions)}, expected an array with 0 and at most also 1`,
    );
  }
}

/** Returns the seller's memo, or "" for none. Text that is no valid Unicode has no bytes that the seller is sure to expect. */
export function parseMemo(field: string, value: unknown, maxSize: number): string {
  const memo = value ?? "";
  if (typeof memo !== "string" || Buffer.byteLength(memo) > maxSize || Buffer.from(memo).includes("\uFFFD")) {
    throw new TypeError(
      `the seller's ${field} ${formatValue(memo)} must be a string of at most ${maxSize} bytes of valid Unicode`,
    );
  }
  return memo;
}

/** Describes a term that a transaction, in base64, does not meet. An empty `memo` forbids memos, and an absent one allows any. */
export function findMismatch(transaction: string, feePayer: Term, memo?: Term): string | undefined {
  const message = decodeMessage(base64.decode(transaction));
  if (message.feePayer.address !== feePayer[1]) {
    return `its fee payer is ${message.feePayer.address}, and the seller's ${feePayer[0]} is now ${feePayer[1]}`;
  }
  const instructions: readonly Instruction[] = message.instructions;
  const memos = instructions
    .filter(({ programAddress }) => programAddress === MEMO_PROGRAM)
    .map(({ data = new Uint8Array() }) => Buffer.from(data));
  if (memo && !(memos.length === Number(memo[1] !== "") && Buffer.concat(memos).equals(Buffer.from(memo[1])))) {
    return `its memos are ${formatValue(memos.map(String))}, and the seller's ${memo[0]} is now ${formatValue(memo[1])}`;
  }
  return undefined;
}

export async function findBlockhashExpiry(
  payment: SignedPayment,
  rpc: Rpc<IsBlockhashValidApi & GetBlockTimeApi>,
  abortSignal?: AbortSignal,
): Promise<string | undefined> {
  const { lifetimeToken } = getCompiledTransactionMessageDecoder().decode(base64.decode(payment.transaction));
  const { context, value: isValid } = await rpc
    .isBlockhashValid(lifetimeToken as Blockhash, { commitment: "processed" })
    .send({ abortSignal });
  if (isValid) {
    return undefined;
  }
  // A server that is behind does not know the blockhash either. It may lack the time of its newest block.
  const blockTime = await rpc
    .getBlockTime(context.slot)
    .send({ abortSignal })
    .catch(() => undefined);
  const isBehind =
    typeof blockTime === "bigint" &&
    Number(blockTime + 1n) * 1000 < Date.parse(payment.decided_at ?? payment.created_at);
  return isBehind ? undefined : `its blockhash ${lifetimeToken} has expired`;
}

export function decodeMessage(messageBytes: ReadonlyUint8Array): ReturnType<typeof decompileTransactionMessage> {
  return decompileTransactionMessage(getCompiledTransactionMessageDecoder().decode(messageBytes));
}
