import { startRpcServer } from "./chain.js";

export interface FaultyRpc {
  url: string;
  stop(): void;
  /** Every n-th transaction is acknowledged and dropped, and every n-th call gets status 429. */
  intervals: { drop: number; rateLimit: number };
  counts: { calls: number; transactions: number; dropped: number; rateLimited: number };
}

/** Starts a proxy for the RPC server at `targetUrl`. It has no faults until `intervals` is changed. */
export async function startFaultyRpc(targetUrl: string): Promise<FaultyRpc> {
  const intervals = { drop: Infinity, rateLimit: Infinity };
  const counts = { calls: 0, transactions: 0, dropped: 0, rateLimited: 0 };
  const server = await startRpcServer(async (call) => {
    if (++counts.calls % intervals.rateLimit === 0) {
      counts.rateLimited++;
      return { status: 429, error: { code: 429, message: "Too many requests" } };
    }
    const isTransaction = call.method === "sendTransaction" || call.method === "eth_sendRawTransaction";
    if (isTransaction && ++counts.transactions % intervals.drop === 0) {
      counts.dropped++;
      return { result: "dropped" };
    }
    const request = { method: "POST", headers: { "content-type": "application/json" }, body: JSON.stringify(call) };
    return (await (await fetch(targetUrl, request)).json()) as object;
  });
  return { ...server, intervals, counts };
}
