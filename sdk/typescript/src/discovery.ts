import { setTimeout as sleep } from "node:timers/promises";

import { runUntilAborted } from "./abort.js";
import { executeCall, type Call, type Session } from "./execution.js";
import { THRESHOLD } from "./lineage.js";
import { Manifest } from "./manifest.js";
import { ManifestChain, ManifestConflictError, UnknownEpochError } from "./manifestchain.js";
import { InvalidReceiptError } from "./receipt.js";
import { parseNodeUrl } from "./router.js";
import { decodeResponse } from "./transport.js";
import type { ClusterDescription } from "./types.js";

/** These bound the time between two reads of the list of nodes. */
const MIN_INTERVAL_MS = 500;
const MAX_INTERVAL_MS = 60_000;
/**
 * A refresh connects to several nodes, and an agent needs only its shard's leader. So CLOSE_DELAY_MS later, the client
 * closes its connections to the nodes without a recent call. The delay lets a first call reuse its connection.
 */
const CLOSE_DELAY_MS = 2000;
const RECENT_CALL_AGE_MS = 10_000;
/** Bounds what one node can make every client decode. It allows for about 1,000 key epochs. */
const MAX_DESCRIPTION_SIZE = 4 << 20;
const CLUSTER_REQUEST = {
  method: "GET",
  target: "/v1/cluster",
  body: "",
  holdMs: 0,
  maxResponseSize: MAX_DESCRIPTION_SIZE,
} as const;

/** Keeps a session's list of nodes and chain of manifests complete and current. */
export class NodeDiscovery {
  readonly #closing = new AbortController();
  #refreshedAt = performance.now();
  #manifest?: Manifest;
  /** The URLs of the nodes whose chains `followEpochs` is reading. */
  readonly #pendingReads = new Set<string>();

  constructor(
    private readonly session: Session,
    private readonly configuredUrls: readonly string[],
    private readonly clusterId: string,
    private readonly pinnedHash: string,
  ) {}

  /** Reads the list of nodes, and then several nodes' chains of manifests, so that two operators cannot hide an epoch. */
  async refreshCluster(signal?: AbortSignal): Promise<Manifest> {
    const startedAt = performance.now();
    const manifest = await this.#fetchCluster(signal);
    const elapsedMs = performance.now() - startedAt;
    const timeoutMs = Math.max(Math.min(elapsedMs + this.session.hedgeDelayMs, this.session.timeoutMs - elapsedMs), 0);
    let timer: NodeJS.Timeout | undefined;
    const waitForComparison = (): Promise<unknown> =>
      new Promise((resolve, reject) => {
        timer = setTimeout(resolve, timeoutMs);
        this.#compareChains(this.#selectComparedUrls()).then(resolve, reject);
      });
    try {
      await runUntilAborted(waitForComparison, signal);
    } catch (error) {
      // The caller's timeout ends the wait like the timer, so that one hung node cannot fail the call.
      if (!(error instanceof DOMException && error.name === "TimeoutError")) {
        throw error;
      }
    } finally {
      clearTimeout(timer);
      setTimeout(() => this.session.transport.closeUnused(RECENT_CALL_AGE_MS), CLOSE_DELAY_MS).unref();
    }
    return manifest;
  }

  /**
   * Wraps `accept`, and reads a node's chain in the background if its answer names a later epoch. The call goes on
   * to other nodes meanwhile, so an invented epoch cannot stall it.
   */
  followEpochs<T>(accept: Call<T>["accept"]): Call<T>["accept"] {
    return (response, requestHeaders, nodeUrl) => {
      try {
        return accept(response, requestHeaders, nodeUrl);
      } catch (error) {
        const cause = error instanceof InvalidReceiptError ? error.cause : error;
        if (cause instanceof UnknownEpochError && !this.#pendingReads.has(nodeUrl)) {
          this.#pendingReads.add(nodeUrl);
          // The node's next answer repeats a failed read.
          void Promise.allSettled([this.#readChain(nodeUrl)]).then(() => this.#pendingReads.delete(nodeUrl));
        }
        throw error;
      }
    };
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
      await this.#fetchCluster(this.#closing.signal).catch(() => undefined); // The next iteration repeats it.
    }
  }

  /** Periodically calls `refreshCluster` in the background, because operators add and move nodes, and change keys. */
  refreshNodes(): void {
    if (performance.now() - this.#refreshedAt > MAX_INTERVAL_MS) {
      this.#refreshedAt = performance.now();
      this.refreshCluster(this.#closing.signal).catch(() => undefined); // A later read repeats a failed one.
    }
  }

  close(): void {
    this.#closing.abort();
  }

  /** Reads the cluster's description from the first node that has a valid one. */
  #fetchCluster(signal?: AbortSignal): Promise<Manifest> {
    return executeCall(this.session, {
      ...CLUSTER_REQUEST,
      isMutation: false,
      signal,
      accept: (response) => {
        const description = decodeResponse(response) as ClusterDescription;
        const chain = new ManifestChain(this.clusterId, description);
        this.session.router.update(description); // A node that lags still leads to the others.
        const manifest = this.#adoptChain(chain);
        this.session.clock.recordTime(description.cluster_time);
        return manifest;
      },
    });
  }

  #adoptChain(chain: ManifestChain): Manifest {
    chain.checkPin(this.pinnedHash);
    this.#manifest ??= new Manifest(chain);
    this.#manifest.chain.merge(chain);
    return this.#manifest;
  }

  /** Makes one attempt to adopt the chain of one node. */
  async #readChain(nodeUrl: string): Promise<void> {
    const response = await this.session.transport.send(
      nodeUrl,
      { ...CLUSTER_REQUEST, signal: this.#closing.signal },
      {},
    );
    this.#adoptChain(new ManifestChain(this.clusterId, decodeResponse(response) as ClusterDescription));
  }

  /** Settles once three chains are valid, one conflicts, or all reads have ended. Later answers are still adopted. */
  #compareChains(urls: string[]): Promise<unknown> {
    return new Promise((resolve, reject) => {
      let validCount = 0;
      const reads = urls.map(async (url) => {
        try {
          await this.#readChain(url);
          if (++validCount === THRESHOLD) {
            resolve(undefined);
          }
        } catch (error) {
          if (error instanceof ManifestConflictError) {
            reject(error);
          }
        }
      });
      void Promise.all(reads).then(resolve);
    });
  }

  /**
   * Adds a described node of each operator only to fewer than three configured ones. The description is one
   * node's word, and could list that node's own aliases, which would answer first.
   */
  #selectComparedUrls(): string[] {
    const listOrigins = (urls: readonly string[]): string[] => [
      ...new Set(urls.flatMap((url) => parseNodeUrl(url) ?? [])),
    ];
    const configured = listOrigins(this.configuredUrls);
    const described = this.session.router.listOperatorUrls();
    return configured.length >= THRESHOLD ? configured : listOrigins([...configured, ...described]);
  }
}
