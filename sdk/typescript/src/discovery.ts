import { setTimeout as sleep } from "node:timers/promises";

import { base64 } from "@scure/base";

import { executeCall, type Session } from "./execution.js";
import { Manifest } from "./manifest.js";
import { decodeResponse } from "./transport.js";
import type { ClusterDescription } from "./types.js";

/** These bound the time between two reads of the list of nodes. */
const MIN_INTERVAL_MS = 500;
const MAX_INTERVAL_MS = 60_000;

/** Keeps a session's list of nodes complete and current. */
export class NodeDiscovery {
  readonly #closing = new AbortController();
  #refreshedAt = performance.now();

  constructor(
    private readonly session: Session,
    private readonly clusterId: string,
  ) {}

  /** Reads the cluster's description from the first node that answers, and returns the pinned manifest. */
  fetchCluster(signal?: AbortSignal): Promise<Manifest> {
    return executeCall(this.session, {
      method: "GET",
      target: "/v1/cluster",
      body: "",
      holdMs: 0,
      isMutation: false,
      signal,
      accept: (response) => {
        const description = decodeResponse(response) as ClusterDescription;
        const pinned = new Manifest(this.clusterId, base64.decode(description.manifest));
        this.session.router.update(description);
        this.session.clock.recordTime(description.cluster_time);
        return pinned;
      },
    });
  }

  /**
   * Reads the list of nodes again until it has one of each operator, or the client is closed. A node lists only
   * the peers that it has heard from since its start, and it may stop before the client's next call.
   */
  async discoverOperators(): Promise<void> {
    const startedAt = performance.now();
    while (!this.session.router.knowsAllOperators() && !this.#closing.signal.aborted) {
      const delayMs = Math.min(Math.max((performance.now() - startedAt) / 4, MIN_INTERVAL_MS), MAX_INTERVAL_MS);
      await sleep(delayMs, undefined, { ref: false });
      await this.#fetchInBackground();
    }
  }

  /** Reads the list of nodes in the background if it is old, because operators add and move nodes. */
  refreshNodes(): void {
    if (performance.now() - this.#refreshedAt > MAX_INTERVAL_MS) {
      void this.#fetchInBackground();
    }
  }

  close(): void {
    this.#closing.abort();
  }

  async #fetchInBackground(): Promise<void> {
    this.#refreshedAt = performance.now();
    await this.fetchCluster(this.#closing.signal).catch(() => undefined); // A later read repeats a failed one.
  }
}
