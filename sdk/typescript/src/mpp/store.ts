import { randomUUID } from "node:crypto";
import { mkdir, open, readFile, rename, writeFile } from "node:fs/promises";
import { join } from "node:path";

/**
 * Keeps the challenges that payments answer, by their nonces. A retry must repeat the challenge of its signed
 * authorization, of which the cluster stores only the hash. A `Map` serves retries within one process.
 */
export interface ChallengeStore {
  get(nonce: string): string | null | undefined | Promise<string | null | undefined>;
  /** If the result is a promise, nothing is signed before it resolves. */
  set(nonce: string, challenge: string): unknown;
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
  };
}
