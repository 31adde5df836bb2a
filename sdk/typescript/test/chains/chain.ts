import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { json } from "node:stream/consumers";

/** A chain with USDC on this machine. */
export interface LocalChain {
  rpcUrl: string;
  /** On Solana, it also creates the token account. */
  setUsdcBalance(owner: string, amount: bigint): Promise<void>;
  getUsdcBalance(owner: string): Promise<bigint>;
  /** Gives `owner` 100 SOL or ETH. */
  fundGas(owner: string): Promise<void>;
  getGasBalance(owner: string): Promise<bigint>;
  /** Moves the chain's clock forward, which expires blockhashes and authorizations. */
  advanceClock(seconds: number): Promise<void>;
  stop(): void;
}

export interface RpcCall {
  id: unknown;
  method: string;
  params?: unknown[];
}

/** Serves JSON-RPC on a loopback port. `handle` returns the result or the error, and optionally an HTTP status. */
export async function startRpcServer(
  handle: (call: RpcCall) => Promise<{ status?: number; result?: unknown; error?: unknown }>,
): Promise<{ url: string; stop: () => void }> {
  const server = createServer((request, response) => {
    const answerCall = async (): Promise<void> => {
      const call = (await json(request)) as RpcCall;
      const { status = 200, ...answer } = await handle(call);
      response.writeHead(status, { "content-type": "application/json" });
      response.end(JSON.stringify({ jsonrpc: "2.0", id: call.id, ...answer }));
    };
    answerCall().catch(() => response.destroy());
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  return {
    url: `http://127.0.0.1:${(server.address() as AddressInfo).port}`,
    stop: () => server.close().closeAllConnections(),
  };
}
