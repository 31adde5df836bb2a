// A Solana address and its USDC account, derived without the optional Solana packages.

import { hash } from "node:crypto";
import { setImmediate } from "node:timers/promises";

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

/** Lets the event loop run before each address, because a test for a curve point takes about 0.25 ms. */
async function* iterateAsync(addresses: Iterable<string>, signal?: AbortSignal): AsyncGenerator<string> {
  for (const address of addresses) {
    await setImmediate();
    signal?.throwIfAborted();
    yield address;
  }
}

/** Returns an owner and its USDC account of which one is in `removed` and the other in `remaining`. */
export async function findSplitPair(
  removed: Set<string>,
  remaining: Set<string>,
  network: SolanaNetwork,
  signal?: AbortSignal,
): Promise<[owner: string, account: string] | undefined> {
  if (remaining.size === 0) {
    return undefined;
  }
  let mayRemoveAccount = false;
  for await (const address of iterateAsync(removed, signal)) {
    mayRemoveAccount ||= !isOnCurve(base58.decode(address));
  }
  for await (const owner of iterateAsync([...removed, ...(mayRemoveAccount ? remaining : [])], signal)) {
    const account = deriveUsdcAccount(owner, network);
    if ((removed.has(owner) ? remaining : removed).has(account)) {
      return [owner, account];
    }
  }
  return undefined;
}
