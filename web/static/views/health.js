/** @import { Health, NodeHealth, NodeStatus } from "../types.js" */
import { fetchResource } from "../api.js";
import { createBadge, createElement, createErrorNotice, createNotice, createTable, createView } from "../components.js";
import { scheduleRefresh } from "../paging.js";

const OPERATOR_COUNT = 5;

/** @returns {HTMLElement} */
export function renderHealth() {
  const report = createElement("div", "stack", createElement("p", "empty", "Loading…"));
  const refresh = async () => {
    report.replaceChildren(...await fetchResource("health").then(createReport, (/** @type {unknown} */ error) => [createErrorNotice(error)]));
  };
  void refresh();
  scheduleRefresh(report, refresh);
  return createView("Cluster health", "What each node reports about itself.", "", report);
}

/**
 * Returns the fewest operators that are ready, and that no node has banned, in any one shard. An operator can spread its shards over nodes.
 * @param {NodeHealth[]} nodes
 * @returns {number}
 */
function countSigningOperators(nodes) {
  /** @type {Map<number, Set<number>>} */
  const operatorsByShard = new Map();
  const bannedOperators = new Set(nodes.flatMap(({ status }) => status?.banned_operators ?? []));
  for (const { operator, status } of nodes) {
    for (const replica of status?.replicas ?? []) {
      const operators = operatorsByShard.get(replica.shard) ?? new Set();
      if (replica.state === "voter" && !replica.unready && !bannedOperators.has(operator)) operators.add(operator);
      operatorsByShard.set(replica.shard, operators);
    }
  }
  return operatorsByShard.size === 0 ? 0 : Math.min(...[...operatorsByShard.values()].map((operators) => operators.size));
}

/**
 * @param {Health} health
 * @returns {HTMLElement}
 */
function createSummary({ threshold, state, nodes, shard, shard_count: shardCount, unavailable_shards: unavailableShards }) {
  // Only the server considers who has banned whom, and whether each shard has a leader.
  if (!unavailableShards) {
    return createNotice(`${Math.max(countSigningOperators(nodes), threshold)} of ${OPERATOR_COUNT} operators can sign. A payment needs ${threshold}.`,
      state === "healthy" ? "good" : "warning");
  }
  if (!unavailableShards.includes(shard)) return createNotice("This business's payments can be signed, but those of some others cannot.", "warning");
  return createNotice(`No payment${unavailableShards.length < shardCount ? " of this business" : ""} can be signed. A payment needs ${threshold} operators.`, "bad");
}

/**
 * @param {Health} health
 * @returns {HTMLElement[]}
 */
function createReport(health) {
  const { nodes, problems } = health;
  return [
    createSummary(health),
    createTable(nodes, (node) => node.url, [
      { title: "Node", className: "wide", render: (node) => [`Operator ${node.operator}, node ${node.number}`, createElement("p", "muted small", node.url)] },
      { title: "State", render: createNodeState },
      createNumberColumn("Shards caught up", ({ replicas }) => `${replicas.filter(({ state }) => state === "voter").length} of ${replicas.length}`),
      createNumberColumn("Shards led", ({ node, replicas }) => replicas.filter(({ leader }) => leader === node).length),
      createNumberColumn("Nodes reached", ({ peers }) => peers.filter(({ responsive }) => responsive).length),
      createNumberColumn("Clock offset", ({ clock_offset_ms: offset }) => offset === undefined ? "Unknown" : `${offset} ms`),
      createNumberColumn("Co-signatures since start", ({ shares }) => shares),
    ]),
    ...problems.map((problem) => createNotice(problem.charAt(0).toUpperCase() + problem.slice(1), "bad")),
  ];
}

/**
 * @param {string} title
 * @param {(status: NodeStatus) => string | number} getValue
 * @returns {{ title: string, className: string, render: (node: NodeHealth) => string[] }}
 */
function createNumberColumn(title, getValue) {
  return { title, className: "number", render: ({ status }) => [status ? getValue(status).toLocaleString("en-US") : "–"] };
}

/**
 * @param {NodeHealth} node
 * @returns {HTMLElement[]}
 */
function createNodeState({ status, error }) {
  if (!status) return [Object.assign(createBadge("Unreachable", "bad"), { title: error })];
  if (status.draining) return [createBadge("Draining", "warning")];
  return [status.ready ? createBadge("Ready", "good") : createBadge("Not ready", "warning")];
}
