import type { Session } from "./execution.js";
import type { ClusterNode } from "./router.js";
import { ATTEMPT_TIMEOUT_MS } from "./transport.js";

const MIN_CHECK_INTERVAL_MS = 400;
/** Bounds the time that a node gains by answering its probes slowly. */
const MAX_PROBE_LATENCY_MS = 2000;

/** Returns the time between two checks of an attempt that is held or is transferring data. */
export function getCheckIntervalMs({ hedgeDelayMs }: Session): number {
  return Math.max(hedgeDelayMs, MIN_CHECK_INTERVAL_MS);
}

/**
 * Reports whether `node`, which holds a call, is alive: it has not left a probe unanswered for `marginMs` beyond
 * the measured latency. All calls that the node holds share one probe at a time.
 */
export function probeNode(session: Session, node: ClusterNode, marginMs: number): boolean {
  const timeoutMs = marginMs + session.router.getLatencyMs(node);
  const now = performance.now();
  const ageMs = now - node.probedAt;
  if (node.probedAt > Math.max(node.aliveAt, node.answeredAt) && ageMs < timeoutMs + ATTEMPT_TIMEOUT_MS) {
    return ageMs < timeoutMs;
  }
  if (Math.min(ageMs, now - node.answeredAt) > getCheckIntervalMs(session) / 2) {
    node.probedAt = now;
    session.transport.send(node.url, { method: "GET", target: "/healthz", body: "", holdMs: 0 }, {}).then(
      () => {
        node.aliveAt = performance.now();
        node.probeLatencyMs = session.router.probeLatencyMs = Math.min(node.aliveAt - now, MAX_PROBE_LATENCY_MS);
      },
      () => undefined, // The probe stays unanswered.
    );
  }
  return true;
}
