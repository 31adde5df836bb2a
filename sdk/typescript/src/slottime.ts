// Measures the duration of Solana's slots, on which the lifetime of a blockhash depends.

import type { GetRecentPerformanceSamplesApi, Rpc } from "@solana/kit";

import type { TransferRequest } from "./builder.js";
import { BoundedCache } from "./cache.js";

/** How many slots after its request a blockhash may be signed. It leaves two thirds of its 150 blocks for sending. */
const MAX_SIGNING_SLOTS = 50;
/** Stands in for a measurement. It is the target of SIMD-0525. */
const DEFAULT_SLOT_MS = 200;
const FETCH_TIMEOUT_MS = 1000;
const MAX_MEASUREMENT_AGE_MS = 60_000;
/** How long after their first build any Solana bytes may be signed. */
export const MAX_SOLANA_LIFETIME_MS = MAX_SIGNING_SLOTS * DEFAULT_SLOT_MS;

type SampleRpc = Rpc<GetRecentPerformanceSamplesApi>;

const measurements = new BoundedCache<{ madeAt: number; slotMs?: Promise<number | undefined> }>(256);

/** Returns the recent duration of a slot in milliseconds, if the server gives one. It asks each `rpcUrl` once a minute. */
export function measureSlotMs(rpc: SampleRpc, rpcUrl = ""): Promise<number | undefined> {
  const measurement = measurements.getOrCompute(rpcUrl, () => ({ madeAt: 0 }));
  if (measurement.slotMs === undefined || performance.now() - measurement.madeAt >= MAX_MEASUREMENT_AGE_MS) {
    measurement.madeAt = performance.now();
    measurement.slotMs = rpc
      .getRecentPerformanceSamples(1)
      .send({ abortSignal: AbortSignal.timeout(FETCH_TIMEOUT_MS) })
      .then(([sample]) => sample && (1000 * sample.samplePeriodSecs) / Number(sample.numSlots))
      .catch(() => undefined);
  }
  return measurement.slotMs;
}

/** Must precede the request for a blockhash. Slow slots extend nothing, because they can speed up again. */
export function limitBlockhashAge({ limitLifetime }: TransferRequest, slotMs = DEFAULT_SLOT_MS): void {
  limitLifetime?.(MAX_SIGNING_SLOTS * (slotMs > 0 ? Math.min(slotMs, DEFAULT_SLOT_MS) : DEFAULT_SLOT_MS));
}
