import { startRpcServer } from "./chain.js";
import { startServerThread } from "./thread.js";

export interface FaultyRpc {
  url: string;
  stop(): void;
  /** Every n-th transaction is acknowledged and dropped, and every n-th call gets status 429. */
  intervals: { drop: number; rateLimit: number };
  counts: { calls: number; transactions: number; dropped: number; rateLimited: number };
}

interface ProxyOptions {
  targetUrl: string;
  intervalBuffer: SharedArrayBuffer;
  countBuffer: SharedArrayBuffer;
}

type RpcServer = Pick<FaultyRpc, "url" | "stop">;

const BUFFER_SIZE = 4 * Float64Array.BYTES_PER_ELEMENT;

/** Starts a proxy for the RPC server at `targetUrl`, on its own thread. It has no faults until `intervals` is changed. */
export async function startFaultyRpc(targetUrl: string): Promise<FaultyRpc> {
  const [intervalBuffer, countBuffer] = [new SharedArrayBuffer(BUFFER_SIZE), new SharedArrayBuffer(BUFFER_SIZE)];
  new Float64Array(intervalBuffer).fill(Infinity);
  const options = { targetUrl, intervalBuffer, countBuffer };
  const server = await startServerThread<RpcServer>(new URL(import.meta.url), "startProxy", options);
  return { ...server, ...mapSharedState(options) };
}

function mapFields<Name extends string>(buffer: SharedArrayBuffer, names: Name[]): Record<Name, number> {
  const values = new Float64Array(buffer);
  const descriptors = names.map((name, index): [Name, PropertyDescriptor] => [
    name,
    { get: () => values[index], set: (value: number) => void (values[index] = value) },
  ]);
  return Object.defineProperties({}, Object.fromEntries(descriptors)) as Record<Name, number>;
}

function mapSharedState({ intervalBuffer, countBuffer }: ProxyOptions): Pick<FaultyRpc, "intervals" | "counts"> {
  return {
    intervals: mapFields(intervalBuffer, ["drop", "rateLimit"]),
    counts: mapFields(countBuffer, ["calls", "transactions", "dropped", "rateLimited"]),
  };
}

/** Runs on the thread of `startFaultyRpc`. */
export function startProxy(options: ProxyOptions): Promise<RpcServer> {
  const { intervals, counts } = mapSharedState(options);
  return startRpcServer(async (call) => {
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
    return (await (await fetch(options.targetUrl, request)).json()) as object;
  });
}
