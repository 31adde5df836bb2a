// A Solana address and its USDC account, derived without the optional Solana packages.

import { hash } from "node:crypto";

import { ed25519 } from "@noble/curves/ed25519";
import { base58 } from "@scure/base";

import type { SolanaNetwork } from "./builder.js";

export const USDC_MINT_ADDRESSES = {
  mainnet: "EPjFWdd5AufqSSqeM2qN1xzybapC8G4wEGGkZwyTDt1v",
  devnet: "4zMMC9srt5Ri5X14GAgXhaHii3GnPAEERYPJgZJDncDU",
};
const TOKEN_PROGRAM = base58.decode("TokenkegQfeZyiNwAJbNbGKPFXCWuBvf9Ss623VQ5DA");
const ASSOCIATED_TOKEN_PROGRAM = base58.decode("ATokenGPvbdGVxr1b2hvZbsiqW5xWH25efTNsLJA8knL");

function isOnCurve(key: Uint8Array): boolean {
  try {
    ed25519.Point.fromHex(key, true);
    return true;
  } catch {
    return false;
  }
}

/** Returns the first hash, from bump 255 down, that is not a point on the curve. */
function deriveUsdcAccount(owner: string, network: SolanaNetwork): string {
  const seeds = [base58.decode(owner), TOKEN_PROGRAM, base58.decode(USDC_MINT_ADDRESSES[network])];
  for (let bump = 255; ; bump--) {
    const input = Buffer.concat([
      ...seeds,
      Uint8Array.of(bump),
      ASSOCIATED_TOKEN_PROGRAM,
      Buffer.from("ProgramDerivedAddress"),
    ]);
    const candidate = hash("sha256", input, "buffer");
    if (!isOnCurve(candidate)) {
      return base58.encode(candidate);
    }
  }
}

/** Returns an owner and its USDC account of which one is in `removed` and the other in `remaining`. */
export function findSplitPair(
  removed: Set<string>,
  remaining: Set<string>,
  network: SolanaNetwork,
): [owner: string, account: string] | undefined {
  const mayRemoveAccount = [...removed].some((address) => !isOnCurve(base58.decode(address)));
  for (const owner of remaining.size === 0 ? [] : [...removed, ...(mayRemoveAccount ? remaining : [])]) {
    const account = deriveUsdcAccount(owner, network);
    if ((removed.has(owner) ? remaining : removed).has(account)) {
      return [owner, account];
    }
  }
  return undefined;
}
