// EIP-3009 authorizations. The SDK hashes them itself, so it verifies Base signatures without viem.

import { numberToBytesBE } from "@noble/curves/utils";
import { keccak_256 } from "@noble/hashes/sha3";
import { base64, hex } from "@scure/base";

import { parseBaseAddress, type Hex } from "./address.js";
import { parseAmount } from "./amount.js";
import type { TokenDomain, TransferBuilder, WalletIdentity } from "./builder.js";
import { AlreadySignedError } from "./errors.js";
import type { Intent, SignedPayment } from "./types.js";
import { checkInteger } from "./validation.js";

/** The arguments of `transferWithAuthorization`. Integers are decimal strings. */
export interface Authorization {
  from: Hex;
  to: Hex;
  value: string;
  validAfter: string;
  validBefore: string;
  nonce: Hex;
}

export const DEFAULT_VALIDITY_SECONDS = 600;
const PRIMARY_TYPE = "TransferWithAuthorization";
const DOMAIN_TYPE = "EIP712Domain(string name,string version,uint256 chainId,address verifyingContract)";
const FIELDS = [
  { name: "from", type: "address" },
  { name: "to", type: "address" },
  { name: "value", type: "uint256" },
  { name: "validAfter", type: "uint256" },
  { name: "validBefore", type: "uint256" },
  { name: "nonce", type: "bytes32" },
] as const;
const AUTHORIZATION_TYPE = `${PRIMARY_TYPE}(${FIELDS.map(({ name, type }) => `${type} ${name}`).join(",")})`;
/** A token contract expects this added to the recovery ID. */
const RECOVERY_ID_OFFSET = 27;

/**
 * Returns the builder of EIP-3009 authorizations, which anyone can submit to the token until
 * `validitySeconds` have passed: by default 600, or less if the wallet's policy requires it. The nonce derives
 * from the request ID.
 */
export function createAuthorizationBuilder(validitySeconds?: number): TransferBuilder {
  const seconds = checkInteger("validitySeconds", validitySeconds ?? DEFAULT_VALIDITY_SECONDS, 1, 2 ** 32 - 1);
  return ({ wallet, requestId, intent, clusterTime = Date.now(), maxValiditySeconds = Infinity }) => {
    const maxSeconds = validitySeconds === undefined ? maxValiditySeconds : Infinity;
    const validBefore = Math.floor(clusterTime / 1000) + Math.min(seconds, maxSeconds);
    return buildAuthorization(wallet, intent, validBefore, deriveNonce(requestId));
  };
}

/** Returns the encoded authorization that pays `intent`. `validBefore` is in Unix seconds. */
export function buildAuthorization(
  wallet: WalletIdentity,
  intent: Intent,
  validBefore: number,
  nonce: Hex,
): Uint8Array {
  return encodeAuthorization(wallet.baseToken, {
    from: parseBaseAddress(wallet.address),
    to: parseBaseAddress(intent.payee),
    value: parseAmount(intent.amount).toString(),
    validAfter: "0",
    validBefore: String(validBefore),
    nonce,
  });
}

export function deriveNonce(requestId: string): Hex {
  return `0x${hex.encode(keccak_256(`cuvane-nonce-v1\n${requestId}`))}`;
}

/** Returns a payment's authorization with the signature as the token and x402 facilitators expect it. */
export function getSignedAuthorization(payment: SignedPayment): { authorization: Authorization; signature: Hex } {
  const transaction = base64.decode(payment.transaction);
  if (isEip1559Transaction(transaction)) {
    throw new AlreadySignedError(payment);
  }
  const signature = base64
    .decode(payment.signature)
    .map((byte, index) => (index === 64 ? byte + RECOVERY_ID_OFFSET : byte));
  return { authorization: decodeAuthorization(transaction).message, signature: `0x${hex.encode(signature)}` };
}

/** Returns typed data as JSON, in the spelling that takes the least space in the cluster's log. */
export function encodeAuthorization(
  { name, version, chainId, verifyingContract }: TokenDomain,
  authorization: Authorization,
): Uint8Array {
  const domain = { name, version, chainId, verifyingContract: parseBaseAddress(verifyingContract) };
  const message = normalizeAuthorization(authorization);
  return Buffer.from(JSON.stringify({ types: { [PRIMARY_TYPE]: FIELDS }, primaryType: PRIMARY_TYPE, domain, message }));
}

/** Returns the Unix time in milliseconds at which an authorization expires, or Infinity for any other bytes. */
export function findExpiryTime(transaction: Uint8Array): number {
  try {
    return Number(decodeAuthorization(transaction).message.validBefore) * 1000;
  } catch {
    return Infinity;
  }
}

/** Describes the expiry of a signed authorization that has expired by the cluster's clock, which also set `validBefore`. */
export function findAuthorizationExpiry(payment: SignedPayment): string | undefined {
  const expiresAt = Number(getSignedAuthorization(payment).authorization.validBefore) * 1000;
  return payment.transaction_expired
    ? `its authorization expired at ${new Date(expiresAt).toISOString()} (validBefore)`
    : undefined;
}

export function isEip1559Transaction(transaction: Uint8Array): boolean {
  return transaction[0] === 2;
}

/** Returns the hash that the wallet signs for either format of a Base transaction. */
export function hashBaseTransaction(transaction: Uint8Array): Uint8Array {
  if (isEip1559Transaction(transaction)) {
    return keccak_256(transaction);
  }
  const { domain, message } = decodeAuthorization(transaction);
  const domainHash = hashStruct(DOMAIN_TYPE, [
    keccak_256(domain.name),
    keccak_256(domain.version),
    encodeWord(domain.chainId),
    encodeWord(domain.verifyingContract),
  ]);
  const messageHash = hashStruct(
    AUTHORIZATION_TYPE,
    FIELDS.map(({ name }) => encodeWord(message[name])),
  );
  return keccak_256(Buffer.concat([Uint8Array.of(0x19, 0x01), domainHash, messageHash]));
}

function decodeAuthorization(transaction: Uint8Array): { domain: TokenDomain; message: Authorization } {
  const { domain, message } = JSON.parse(Buffer.from(transaction).toString()) as {
    domain: TokenDomain;
    message: Authorization;
  };
  return { domain, message: normalizeAuthorization(message) };
}

/** Also accepts the other spellings of integers: numbers, bigints and 0x strings. */
function normalizeAuthorization({ from, to, value, validAfter, validBefore, nonce }: Authorization): Authorization {
  return {
    from: parseBaseAddress(from),
    to: parseBaseAddress(to),
    value: BigInt(value).toString(),
    validAfter: BigInt(validAfter).toString(),
    validBefore: BigInt(validBefore).toString(),
    nonce: nonce.toLowerCase() as Hex,
  };
}

function hashStruct(type: string, words: Uint8Array[]): Uint8Array {
  return keccak_256(Buffer.concat([keccak_256(type), ...words]));
}

function encodeWord(value: string | number): Uint8Array {
  return numberToBytesBE(BigInt(value), 32);
}
