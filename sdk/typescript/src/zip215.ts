import { ed25519 } from "@noble/curves/ed25519";
import { bytesToNumberLE } from "@noble/curves/utils";
import { sha512 } from "@noble/hashes/sha2";

import { verifyEd25519 } from "./key.js";

const { Point } = ed25519;

/** Reports whether `key` is the canonical encoding of a point that is not of small order. */
export function isValidPublicKey(key: Uint8Array): boolean {
  try {
    return !Point.fromBytes(key).isSmallOrder();
  } catch {
    return false;
  }
}

/**
 * Verifies an operator's signature by the nodes' rules, those of ZIP 215. OpenSSL accepts only a subset, so one
 * operator could otherwise make a certificate that every node accepts and this SDK never does.
 */
export function verifyZip215(publicKey: Uint8Array, message: Uint8Array, signature: Uint8Array): boolean {
  if (verifyEd25519(publicKey, message, signature)) {
    return true;
  }
  // ed25519.verify hashes the canonical encoding of the commitment, and ZIP 215 the bytes as they were sent.
  const commitment = signature.subarray(0, 32);
  const challenge = Point.Fn.create(bytesToNumberLE(sha512(Buffer.concat([commitment, publicKey, message]))));
  try {
    const expected = Point.fromBytes(commitment, true).add(Point.fromBytes(publicKey).multiplyUnsafe(challenge));
    const actual = Point.BASE.multiplyUnsafe(bytesToNumberLE(signature.subarray(32)));
    return signature.length === 64 && actual.subtract(expected).isSmallOrder();
  } catch {
    return false; // The commitment is no point, or the response is out of range.
  }
}
