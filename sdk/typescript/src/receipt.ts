import { sha256 } from "@noble/hashes/sha2";
import { base64, hex } from "@scure/base";

import { formatValue, getErrorMessage } from "./errors.js";
import { computeMerkleRoot, type Manifest } from "./manifest.js";
import type { AddressProof, Payment, PublicKey } from "./types.js";

/** The number of operators that must sign a receipt at each level. */
const QUORUMS = new Map([
  ["applied", 4],
  ["cleared", 3],
]);

/** The value of the header Cuvane-Receipt. */
interface Receipt extends Omit<AddressProof, "holders"> {
  level: string;
}

/** A verdict rests on one node's word, so the call's outcome is still unknown. */
export class InvalidReceiptError extends Error {
  override readonly name = "InvalidReceiptError";

  constructor(cause: unknown) {
    super(`the answer has no valid receipt: ${getErrorMessage(cause)}`, { cause });
  }
}

/** Throws InvalidReceiptError unless `header` proves the verdict whose leaf `hashLeaf` returns. */
export function verifyReceipt(
  manifest: Manifest,
  shard: number,
  header: string | undefined,
  hashLeaf: () => Uint8Array,
): void {
  try {
    if (header === undefined) {
      throw new Error("header Cuvane-Receipt is missing; the nodes may run an earlier release than this client");
    }
    const { epoch, level, path, signatures } = JSON.parse(header) as Receipt;
    manifest.chain.checkNewestEpoch(epoch);
    const quorum = QUORUMS.get(level);
    if (quorum === undefined) {
      throw new Error(`level is ${formatValue(level)}, expected "applied" or "cleared"`);
    }
    const statement = Buffer.concat([
      Buffer.from("cuvane-receipt-v1\n"),
      hex.decode(manifest.clusterId),
      Uint8Array.of(shard >> 8, shard & 0xff),
      hex.decode(computeMerkleRoot(hex.encode(hashLeaf()), path)),
      Buffer.from(level),
    ]);
    const operatorCount = manifest.countSigners(statement, signatures);
    if (operatorCount < quorum) {
      throw new Error(`${operatorCount} operators signed the verdict at level "${level}", expected ${quorum}`);
    }
  } catch (error) {
    throw new InvalidReceiptError(error);
  }
}

/** Returns the lines that identify a payment in its leaf. It throws unless that is the payment that the IDs name. */
function listPaymentLines([business, wallet, requestId]: (string | undefined)[], payment: Payment): unknown[] {
  const { asset, payee, amount, description = "" } = payment.intent;
  if (payment.wallet !== wallet || payment.request_id !== requestId) {
    const actual = `${formatValue(payment.request_id)} of wallet ${formatValue(payment.wallet)}`;
    throw new Error(`it is payment ${actual}, expected ${formatValue(requestId)} of ${formatValue(wallet)}`);
  }
  return [business, wallet, requestId, asset, payee, amount, hex.encode(sha256(description))];
}

/** Returns the Merkle leaf of a refused payment. */
export function hashRefusalLeaf(ids: (string | undefined)[], payment: Payment): Uint8Array {
  const { reason, policy_version: version } = payment;
  if (!reason) {
    throw new Error("the refusal has no reason");
  }
  const lines = [
    ["\x00refusal", ...listPaymentLines(ids, payment)],
    [version.business, version.wallet],
    [reason.code, reason.limit ?? "", reason.remaining ?? "", reason.objector ?? 0],
  ];
  return sha256(lines.flat().join("\n"));
}

/** Returns the Merkle leaf of a signed payment, which binds its transaction to its request ID and intent. */
export function hashSealLeaf(ids: (string | undefined)[], payment: Payment): Uint8Array {
  const transactionHash = hex.encode(sha256(base64.decode(payment.transaction ?? "")));
  return sha256(
    ["\x00seal", ...listPaymentLines(ids, payment), payment.withdrawal?.units ?? "", transactionHash].join("\n"),
  );
}

/** Returns the Merkle leaf of a payment that is failed, or refused before a recovery. */
export function hashFailureLeaf(ids: (string | undefined)[], payment: Payment): Uint8Array {
  return sha256(["\x00failure", ...listPaymentLines(ids, payment).slice(0, 3)].join("\n"));
}

/** Returns the Merkle leaf of an admin request that has taken effect. `signature` is the request's, in hex. */
export function hashAcknowledgementLeaf(key: PublicKey, signature: string): Uint8Array {
  return sha256(`\x00acknowledgement\n${key}\n${signature}`);
}

/** Returns the Merkle leaf of a shard's latest recovery. */
export function hashRecoveryLeaf(time: number): Uint8Array {
  return sha256(`\x00recovery\n${time}`);
}
