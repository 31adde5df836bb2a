import { randomInt } from "node:crypto";

import { createShardBudgets, type ShardBudgets } from "./budget.js";
import { formatValue } from "./errors.js";
import { OPERATORS } from "./lineage.js";
import type { ClusterDescription } from "./types.js";

/** These bound the memory that responses can make the router use. */
const MAX_NODE_COUNT = 2048;
const MAX_SHARD_COUNT = 4096;
/** How long a node that failed is tried only after all others. */
const AVOID_MS = 5000;

/** Times are values of `performance.now()`. */
export interface ClusterNode {
  readonly url: string;
  chosenAt: number;
  answeredAt: number;
  avoidUntil: number;
  /** The start of the latest liveness probe. */
  probedAt: number;
  /** The time of the latest answer to a probe, or of the latest part of a large response. */
  aliveAt: number;
  probeLatencyMs?: number;
}

/** Returns the origin of `text`, if it has the form https://host:port. */
export function parseNodeUrl(text: string): string | undefined {
  const parsed = URL.parse(text);
  return parsed?.protocol === "https:" && parsed.href === `${parsed.origin}/` ? parsed.origin : undefined;
}

/** Chooses the node for each attempt. Its knowledge is only a hint, since every node forwards. */
export class Router {
  /** That of the latest answered probe. It is the estimate for a node that has answered none. */
  probeLatencyMs = 0;
  readonly #nodes = new Map<string, ClusterNode>();
  readonly #leaders = new Map<number, ClusterNode | undefined>();
  readonly #budgets = new Map<number | undefined, ShardBudgets>();
  /** The URL of each operator's node that a description has listed last. */
  readonly #operatorUrls = new Map<number, string>();

  constructor(urls: readonly string[]) {
    if (urls.length === 0) {
      throw new TypeError("urls is empty: it must list at least one node");
    }
    for (const url of urls) {
      if (this.#addNode(url) === undefined) {
        throw new TypeError(`node URL ${formatValue(url)} must have the form https://host:port`);
      }
    }
  }

  /** Removes no node, so one node's answer cannot cut the client off from the others. */
  update(description: ClusterDescription): void {
    const nodes = description.nodes.slice(0, MAX_NODE_COUNT).map(({ url, operator }) => {
      const node = this.#addNode(url);
      if (node !== undefined && OPERATORS.includes(operator)) {
        this.#operatorUrls.set(operator, node.url);
      }
      return node;
    });
    description.leaders.slice(0, MAX_SHARD_COUNT).forEach((index, shard) => this.#leaders.set(shard, nodes[index]));
  }

  listOperatorUrls(): string[] {
    return [...this.#operatorUrls.values()];
  }

  /** Returns the shard's leader, or else a random healthy node, or else the avoided one that has waited longest. */
  chooseNode(shard: number | undefined, excluded: ReadonlySet<ClusterNode>): ClusterNode | undefined {
    const now = performance.now();
    const leader = shard === undefined ? undefined : this.#leaders.get(shard);
    if (leader !== undefined && leader.avoidUntil <= now && !excluded.has(leader)) {
      return leader;
    }
    const untried = [...this.#nodes.values()].filter((node) => !excluded.has(node));
    const healthy = untried.filter((node) => node.avoidUntil <= now);
    if (healthy.length > 0) {
      return healthy[randomInt(healthy.length)];
    }
    const [avoided] = untried.sort((first, second) => first.chosenAt - second.chosenAt);
    if (avoided !== undefined) {
      avoided.chosenAt = now;
    }
    return avoided;
  }

  knowsAllOperators(): boolean {
    return this.#operatorUrls.size === OPERATORS.length;
  }

  countNodes(): number {
    return this.#nodes.size;
  }

  /** Keeps shards apart, because one can be without a quorum while the others work. */
  getBudgets(shard: number | undefined): ShardBudgets {
    const budgets = this.#budgets.get(shard) ?? createShardBudgets();
    this.#budgets.set(shard, budgets);
    return budgets;
  }

  getLatencyMs(node: ClusterNode): number {
    return node.probeLatencyMs ?? this.probeLatencyMs;
  }

  recordLeader(shard: number, url: string): void {
    this.#leaders.set(shard, this.#nodes.get(url) ?? this.#addNode(url));
  }

  recordAnswer(node: ClusterNode): void {
    node.answeredAt = performance.now();
    node.avoidUntil = 0;
  }

  /** Avoids `node` unless it has answered any call after `since`. */
  recordFailure(node: ClusterNode, since: number): void {
    if (node.answeredAt <= since) {
      node.avoidUntil = performance.now() + AVOID_MS;
    }
  }

  #addNode(text: string): ClusterNode | undefined {
    const url = parseNodeUrl(text);
    if (url === undefined) {
      return undefined;
    }
    if (!this.#nodes.has(url) && this.#nodes.size < MAX_NODE_COUNT) {
      this.#nodes.set(url, { url, chosenAt: 0, answeredAt: 0, avoidUntil: 0, probedAt: -Infinity, aliveAt: 0 });
    }
    return this.#nodes.get(url);
  }
}
