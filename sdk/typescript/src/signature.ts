import { secp256k1 } from "@noble/curves/secp256k1";
import { keccak_256 } from "@noble/hashes/sha3";
import { base58, hex } from "@scure/base";

import { parseAddress } from "./address.js";
import { hashBaseTransaction } from "./authorization.js";
import { verifyEd25519 } from "./key.js";

/** Reports whether the chain would accept `signature` for `transaction` from the wallet at `address`. */
export function verifySignature(address: string, transaction: Uint8Array, signature: Uint8Array): boolean {
  if (parseAddress(address).chain === "solana") {
    return verifyEd25519(base58.decode(address), transaction, signature);
  }
  try {
    return recoverBaseAddress(transaction, signature) === address.toLowerCase();
  } catch {
    return false; // The transaction is malformed, or r and s are out of range.
  }
}

function recoverBaseAddress(transaction: Uint8Array, signature: Uint8Array): string | undefined {
  const recoveryId = signature[64];
  const parsed = secp256k1.Signature.fromBytes(signature.subarray(0, 64), "compact");
  if (signature.length !== 65 || (recoveryId !== 0 && recoveryId !== 1) || parsed.hasHighS()) {
    return undefined;
  }
  // eslint-disable-next-line @typescript-eslint/no-deprecated -- Version 1 declares no type for its replacement.
  const publicKey = parsed.addRecoveryBit(recoveryId).recoverPublicKey(hashBaseTransaction(transaction));
  return `0x${hex.encode(keccak_256(publicKey.toBytes(false).subarray(1)).subarray(12))}`;
}
