import { randomUUID } from "node:crypto";
import { mkdir, open, readFile, rename, writeFile } from "node:fs/promises";
import { join } from "node:path";

import { BoundedCache } from "../cache.js";

/**
 * Keeps the challenges that payments answer, by their nonces. A retry must repeat the challenge of its signed
 * authorization, of which the cluster stores only the hash. A `Map` serves retries within one process.
 *
 * Processes that share a wallet also need `claim`. A challenge can be paid once, so a purchase that gets another's asks
 * the seller again, and throws NoPayableOfferError after 8 such answers.
 */
export interface ChallengeStore {
  get(nonce: string): string | null | undefined | Promise<string | null | undefined>;
  /** If the result is a promise, nothing is signed before it resolves. */
  set(nonce: string, challenge: string): unknown;
  /**
   * Atomically records `purchaseId` under `key` unless that has a record, and returns the recorded ID. Without it, two
   * processes can answer equal challenges with one nonce, and only one of their payments settles.
   */
  claim?(key: string, purchaseId: string): string | Promise<string>;
}

const MAX_CLAIM_COUNT = 50_000;
const processClaims = new BoundedCache<string>(MAX_CLAIM_COUNT);

/** Returns whether no other purchase of this process, or of the store, has claimed `key`. */
export async function claimNonce(store: ChallengeStore, key: string, purchaseId: string): Promise<boolean> {
  const owner = processClaims.getOrCompute(key, () => purchaseId);
  return owner === purchaseId && ((await store.claim?.(key, purchaseId)) ?? purchaseId) === purchaseId;
}

/** Returns a store with one file for each challenge. It survives a crash, and processes can share it. */
export function createDirectoryStore(directory: string): ChallengeStore {
  return {
    get: (nonce) =>
      readFile(join(directory, nonce), "utf8").catch((error: unknown) => {
        if ((error as NodeJS.ErrnoException).code !== "ENOENT") {
          throw error;
        }
        return undefined;
      }),
    set: async (nonce, challenge) => {
      await mkdir(directory, { recursive: true });
      const temporaryPath = join(directory, `${randomUUID()}.tmp`);
      await writeFile(temporaryPath, challenge, { flush: true });
      await rename(temporaryPath, join(directory, nonce));
      const handle = await open(directory);
      await handle.sync().finally(() => handle.close());
    },
    claim: async (key, purchaseId) => {
      await mkdir(directory, { recursive: true });
      const path = join(directory, `${key}.claim`);
      // The newline ends the ID, so that a partial file matches no purchase.
      await writeFile(path, `${purchaseId}\n`, { flag: "wx", flush: true }).catch((error: unknown) => {
        if ((error as NodeJS.ErrnoException).code !== "EEXIST") {
          throw error;
        }
      });
      const content = await readFile(path, "utf8");
      return content.endsWith("\n") ? content.slice(0, -1) : "";
    },
  };
}
