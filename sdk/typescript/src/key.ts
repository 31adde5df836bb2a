import { createPrivateKey, createPublicKey, generateKeyPairSync, verify, type KeyObject } from "node:crypto";
import { readFile, writeFile } from "node:fs/promises";

import { getErrorMessage } from "./errors.js";
import type { PublicKey } from "./types.js";

/** Returns a new Ed25519 private key. Logging or serializing a KeyObject does not reveal it. */
export function generateKey(): KeyObject {
  return generateKeyPairSync("ed25519").privateKey;
}

/** Parses an unencrypted PKCS#8 PEM block, as `openssl genpkey -algorithm ed25519` writes. */
export function parseKey(pem: string | Buffer): KeyObject {
  return checkKey(createPrivateKey(pem));
}

/** Reads a PKCS#8 PEM file. */
export async function loadKey(path: string): Promise<KeyObject> {
  const pem = await readFile(path);
  try {
    return parseKey(pem);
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
