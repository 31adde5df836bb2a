// The client of a Solana RPC server.

import {
  createDefaultRpcTransport,
  createSolanaRpcFromTransport,
  type Rpc,
  type RpcTransport,
  type SolanaRpcApi,
} from "@solana/kit";

import { findProxyOption } from "./proxy.js";

/** Is `createSolanaRpc`, through the environment's proxy. */
export function createRpcClient(url: string): Rpc<SolanaRpcApi> {
  let transport: Promise<RpcTransport> | undefined;
  const sendCall: RpcTransport = async (call) => {
    transport ??= findProxyOption(url).then(({ dispatcher }) =>
      createDefaultRpcTransport({ url, ...(dispatcher && { dispatcher_NODE_ONLY: dispatcher as never }) }),
    );
    return (await transport)(call);
  };
  return createSolanaRpcFromTransport(sendCall);
}
