import { createPrivateKey, createPublicKey, generateKeyPairSync, KeyObject, sign, verify } from "node:crypto";
import { readFile, writeFile } from "node:fs/promises";

import { getErrorMessage, SignerError } from "./errors.js";
import type { PublicKey } from "./types.js";

/** Signs requests with an Ed25519 key that may be held elsewhere, as in a KMS or an HSM. */
export interface Signer {
  /** The public key in hex, as policies list it. */
  readonly publicKey: PublicKey;
  /** Returns the 64-byte signature of the whole message. Calls can overlap, and each must bound its own time. */
  sign(message: Uint8Array): Uint8Array | Promise<Uint8Array>;
}

/** Returns a signer whose public key is in lower case, and whose signatures are valid. */
export function createCheckedSigner(key: KeyObject | Signer): Signer {
  if (key instanceof KeyObject || typeof (key as Partial<Signer> | undefined)?.sign !== "function") {
    return { publicKey: getPublicKey(key as KeyObject), sign: (message) => sign(null, message, key as KeyObject) };
  }
  if (!/^[0-9a-f]{64}$/i.test(key.publicKey)) {
    throw new TypeError("the signer's publicKey must be 64 hex digits");
  }
  const publicKey = key.publicKey.toLowerCase();
  return {
    publicKey,
    async sign(message) {
      let signature: Uint8Array;
      try {
        signature = await key.sign(message);
      } catch (cause) {
        throw new SignerError(getErrorMessage(cause), { cause });
      }
      if (!(signature instanceof Uint8Array) || !verifyEd25519(Buffer.from(publicKey, "hex"), message, signature)) {
        throw new SignerError(`its result is not an Ed25519 signature by key ${publicKey}`);
      }
      return signature;
    },
  };
}

/** Returns a new Ed25519 private key. Logging or serializing a KeyObject does not reveal it. */
export function generateKey(): KeyObject {
  return generateKeyPairSync("ed25519").privateKey;
}

/** Parses a PKCS#8 PEM block, as `openssl genpkey -algorithm ed25519` writes. An encrypted one needs `passphrase`. */
export function parseKey(pem: string | Buffer, passphrase = ""): KeyObject {
  return checkKey(createPrivateKey({ key: pem, passphrase }));
}

/** Reads a PKCS#8 PEM file. */
export async function loadKey(path: string, passphrase?: string): Promise<KeyObject> {
  const pem = await readFile(path);
  try {
    return parseKey(pem, passphrase);
  } catch (cause) {
    throw new TypeError(`key file "${path}" must hold an Ed25519 key in PKCS#8 PEM: ${getErrorMessage(cause)}`, {
      cause,
    });
  }
}

/** Writes a new PKCS#8 PEM file that only its owner can read. It never replaces a file. */
export async function saveKey(key: KeyObject, path: string): Promise<void> {
  await writeFile(path, checkKey(key).export({ type: "pkcs8", format: "pem" }), {
    flag: "wx",
    mode: 0o600,
    flush: true,
  });
}

/** Returns the public key that identifies the holder of `key` in policies. */
export function getPublicKey(key: KeyObject): PublicKey {
  return createPublicKey(checkKey(key)).export({ type: "spki", format: "der" }).subarray(-32).toString("hex");
}

export function verifyEd25519(publicKey: Uint8Array, message: Uint8Array, signature: Uint8Array): boolean {
  const key = { kty: "OKP", crv: "Ed25519", x: Buffer.from(publicKey).toString("base64url") };
  return verify(null, message, { key, format: "jwk" }, signature);
}

function checkKey(key: KeyObject): KeyObject {
  if (key.type !== "private" || key.asymmetricKeyType !== "ed25519") {
    throw new TypeError("key must be an Ed25519 private key from generateKey, parseKey or loadKey");
  }
  return key;
}
