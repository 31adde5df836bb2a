import { formatValue } from "./errors.js";
import { OPERATORS } from "./lineage.js";
import type { NodeSet } from "./retry/nodes.js";
import type { ClusterDescription } from "./types.js";

/** These bound the memory that responses can make the router use. */
const MAX_NODE_COUNT = 2048;
const MAX_SHARD_COUNT = 4096;

/** Returns the origin of `text`, if it has the form https://host:port. */
export function parseNodeUrl(text: string): string | undefined {
  const parsed = URL.parse(text);
  return parsed?.protocol === "https:" && parsed.href === `${parsed.origin}/` ? parsed.origin : undefined;
}

/** Gives the scheduler the valid nodes and leaders that the configuration and responses name. */
export class Router {
  /** The URL of each operator's node that a description has listed last. */
  readonly #operatorUrls = new Map<number, string>();

  constructor(
    urls: readonly string[],
    private readonly nodes: NodeSet,
  ) {
    if (urls.length === 0) {
      throw new TypeError("urls is empty: it must list at least one node");
    }
    for (const url of urls) {
      if (this.addNode(url) === undefined) {
        throw new TypeError(`node URL ${formatValue(url)} must have the form https://host:port`);
      }
    }
  }

  /** Removes no node, so one node's answer cannot cut the client off from the others. */
  update(description: ClusterDescription): void {
    const nodes = description.nodes.slice(0, MAX_NODE_COUNT).map(({ url, operator }) => {
      const node = this.addNode(url);
      if (node !== undefined && OPERATORS.includes(operator)) {
        this.#operatorUrls.set(operator, node);
      }
      return node;
    });
    description.leaders.slice(0, MAX_SHARD_COUNT).forEach((index, shard) => {
      const leader = nodes[index];
      if (leader !== undefined) {
        this.nodes.leaders.set(shard, leader);
      }
    });
  }

  listOperatorUrls(): string[] {
    return [...this.#operatorUrls.values()];
  }

  knowsAllOperators(): boolean {
    return this.#operatorUrls.size === OPERATORS.length;
  }

  /** Returns the node's canonical URL, or undefined if `text` is invalid or there are too many nodes. */
  addNode(text: string): string | undefined {
    const url = this.nodes.has(text) ? text : parseNodeUrl(text);
    if (url !== undefined && !this.nodes.has(url)) {
      if (this.nodes.size === MAX_NODE_COUNT) {
        return undefined;
      }
      this.nodes.add(url);
    }
    return url;
  }
}
