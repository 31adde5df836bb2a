// WebAuthn, and the read-only session that one assertion delegates to a key that cannot leave this browser.

/** Below the cluster's limit of an hour. */
const SESSION_LIFETIME_MS = 30 * 60_000;
/** Below the five minutes for which a request's timestamp is valid. */
const PROMPT_TIMEOUT_MS = 120_000;
const ALGORITHM_ES256 = -7;
const ALGORITHM_EDDSA = -8;
const STORE_NAME = "sessions";

/** @typedef {{ business: string, privateKey: CryptoKey, publicKey: string, expiresAt: number, credentialId: string, delegation: string }} PasskeySession */
/** @typedef {{ credential_id: string, authenticator_data: string, client_data_json: string, signature: string }} Assertion */

/** PromptError says that the passkey signed nothing. */
export class PromptError extends Error {}

/** @type {(bytes: ArrayBuffer) => string} */
export const encodeBase64 = (bytes) => btoa(String.fromCharCode(...new Uint8Array(bytes)));

/** @type {(text: string) => Uint8Array<ArrayBuffer>} Also takes base64url. */
export const decodeBase64 = (text) => Uint8Array.from(atob(text.replaceAll("-", "+").replaceAll("_", "/")), (character) => character.charCodeAt(0));

/** @type {(bytes: ArrayBuffer) => string} */
const encodeHex = (bytes) => [...new Uint8Array(bytes)].map((byte) => byte.toString(16).padStart(2, "0")).join("");

/** @type {(text: string) => Uint8Array<ArrayBuffer>} */
const encodeText = (text) => new TextEncoder().encode(text);

/** @type {(cause: Error) => never} */
const throwPromptError = (cause) => {
  throw new PromptError(cause.name === "NotAllowedError" ? "The passkey prompt was canceled or timed out, or this device has no such passkey." : cause.message, { cause });
};

/** @returns {CredentialsContainer} */
function getCredentials() {
  if (!window.PublicKeyCredential) throw new PromptError("This browser has no passkeys. If an app opened the link, open it in your usual browser.");
  return navigator.credentials;
}

/** @returns {Promise<CryptoKeyPair>} */
async function generateSessionKeys() {
  return /** @type {CryptoKeyPair} */ (await crypto.subtle.generateKey("Ed25519", false, ["sign", "verify"]).catch((/** @type {Error} */ cause) => {
    throw cause.name === "NotSupportedError" ? new Error("This browser lacks Ed25519, which signing in needs. Update it, or use another browser.", { cause }) : cause;
  }));
}

/**
 * @param {string} business
 * @param {string} name
 * @returns {Promise<{ credential_id: string, public_key: string }>}
 */
export async function createPasskey(business, name) {
  const credentials = getCredentials();
  await generateSessionKeys(); // A browser that cannot sign in must not create a passkey.
  const label = `${name} (${business})`;
  const publicKey = /** @satisfies {PublicKeyCredentialCreationOptions} */ ({
    rp: { id: location.hostname, name: "Cuvane" },
    user: { id: crypto.getRandomValues(new Uint8Array(16)), name: label, displayName: label }, // An equal ID would replace an enrolled passkey.
    challenge: crypto.getRandomValues(new Uint8Array(32)),
    pubKeyCredParams: [{ type: "public-key", alg: ALGORITHM_ES256 }, { type: "public-key", alg: ALGORITHM_EDDSA }],
    authenticatorSelection: { residentKey: "required", requireResidentKey: true, userVerification: "required" },
    timeout: PROMPT_TIMEOUT_MS,
  });
  const credential = /** @type {PublicKeyCredential} */ (await credentials.create({ publicKey }).catch(throwPromptError));
  const encodedKey = /** @type {AuthenticatorAttestationResponse} */ (credential.response).getPublicKey?.();
  if (!encodedKey) throw new PromptError("The browser or its password manager did not return the passkey's public key. Update them, or store the passkey elsewhere.");
  return { credential_id: encodeBase64(credential.rawId), public_key: encodeBase64(encodedKey) };
}

/**
 * @param {BufferSource} challenge
 * @param {string} [credentialId] Without it, the person chooses a passkey.
 * @returns {Promise<Assertion>}
 */
export async function signChallenge(challenge, credentialId) {
  const publicKey = /** @satisfies {PublicKeyCredentialRequestOptions} */ ({
    challenge, rpId: location.hostname, userVerification: "required", timeout: PROMPT_TIMEOUT_MS,
    allowCredentials: credentialId ? [{ type: "public-key", id: decodeBase64(credentialId) }] : [],
  });
  const credential = /** @type {PublicKeyCredential} */ (await getCredentials().get({ publicKey }).catch(throwPromptError));
  const { authenticatorData, clientDataJSON, signature } = /** @type {AuthenticatorAssertionResponse} */ (credential.response);
  return {
    credential_id: encodeBase64(credential.rawId), authenticator_data: encodeBase64(authenticatorData),
    client_data_json: encodeBase64(clientDataJSON), signature: encodeBase64(signature),
  };
}

/**
 * @param {import("./types.js").Passkey} passkey
 * @returns {Promise<string>} The start of the passkey's key, which its owner and an admin compare.
 */
export async function computePasskeyCode({ origin, public_key: publicKey }) {
  const key = await crypto.subtle.digest("SHA-256", new Uint8Array([...encodeText(`cuvane-passkey-v1\n${origin}\n`), ...decodeBase64(publicKey)]));
  return encodeHex(key.slice(0, 10)).replace(/.{4}(?!$)/g, "$&-");
}

/**
 * Uses IndexedDB, which stores a key without revealing it, and which the tab of a later link shares.
 * @template Result
 * @param {(store: IDBObjectStore) => IDBRequest<Result>} startRequest
 * @returns {Promise<Result>}
 */
function accessSessions(startRequest) {
  return new Promise((resolve, reject) => {
    const opening = indexedDB.open("cuvane");
    opening.onupgradeneeded = () => opening.result.createObjectStore(STORE_NAME, { keyPath: "business" });
    opening.onerror = () => reject(opening.error);
    opening.onsuccess = () => {
      const transaction = opening.result.transaction(STORE_NAME, "readwrite");
      const request = startRequest(transaction.objectStore(STORE_NAME));
      transaction.oncomplete = () => resolve(request.result);
      transaction.onabort = () => reject(transaction.error);
      opening.result.close();
    };
  });
}

/**
 * @param {{ clusterId: string, business: string, now: number }} scope
 * @param {(assertion: Assertion) => Promise<string>} encodeDelegation
 * @returns {Promise<PasskeySession>}
 */
export async function startSession({ clusterId, business, now }, encodeDelegation) {
  const keys = await generateSessionKeys();
  const [publicKey, expiresAt] = [encodeHex(await crypto.subtle.exportKey("raw", keys.publicKey)), now + SESSION_LIFETIME_MS];
  const assertion = await signChallenge(await crypto.subtle.digest("SHA-256", encodeText(["cuvane-session-v1", clusterId, business, publicKey, expiresAt].join("\n"))));
  const session = { business, privateKey: keys.privateKey, publicKey, expiresAt, credentialId: assertion.credential_id, delegation: await encodeDelegation(assertion) };
  await accessSessions((store) => store.put(session));
  return session;
}

/** @type {(business: string) => Promise<PasskeySession | undefined>} */
export const loadSession = (business) => accessSessions((store) => store.get(business));

/** @type {(business: string) => Promise<void>} */
export const deleteSession = (business) => accessSessions((store) => store.delete(business));

/**
 * @param {PasskeySession} session
 * @param {number} timestamp
 * @returns {Promise<string>} The header that lets the console's server read for the next minutes.
 */
export async function proveSession({ business, privateKey, publicKey, expiresAt, delegation }, timestamp) {
  const signature = encodeBase64(await crypto.subtle.sign("Ed25519", privateKey, encodeText(`cuvane-read-v1\n${timestamp}`)));
  return JSON.stringify({ business, delegation, session_key: publicKey, expires_at: expiresAt, timestamp, signature });
}
