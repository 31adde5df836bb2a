import { keccak_256 } from "@noble/hashes/sha3";
import { base58, hex } from "@scure/base";

import { formatValue } from "./errors.js";
import type { Chain } from "./types.js";

export type Hex = `0x${string}`;

/** Returns an address's chain and canonical text: base58 for Solana, and EIP-55 hex for Base. */
export function parseAddress(text: string): { chain: Chain; address: string } {
  if (/^0x/i.test(text)) {
    return { chain: "base", address: parseBaseAddress(text) };
  }
  if (!/^[1-9A-HJ-NP-Za-km-z]{32,44}$/.test(text) || base58.decode(text).length !== 32) {
    throw new TypeError(`address ${formatValue(text)} must be 32 bytes in base58, or 0x and 40 hex digits`);
  }
  return { chain: "solana", address: text };
}

/** Returns the EIP-55 form of an address. Mixed case must carry a correct checksum. */
export function parseBaseAddress(text: string): Hex {
  if (!/^0x[0-9a-f]{40}$/i.test(text)) {
    throw new TypeError(`address ${formatValue(text)} must be 0x and 40 hex digits`);
  }
  const digits = text.slice(2);
  const lowerCase = digits.toLowerCase();
  const checksum = hex.encode(keccak_256(lowerCase));
  const canonical = lowerCase.replace(/[a-f]/g, (digit, index: number) =>
    checksum.charAt(index) >= "8" ? digit.toUpperCase() : digit,
  );
  if (![canonical, lowerCase, digits.toUpperCase()].includes(digits)) {
    throw new TypeError(`address ${formatValue(text)} has a wrong EIP-55 checksum`);
  }
  return `0x${canonical}`;
}
