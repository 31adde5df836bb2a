// Whether a Solana RPC server's blockhash is current.

import {
  isSolanaError,
  SOLANA_ERROR__JSON_RPC__SERVER_ERROR_NODE_UNHEALTHY,
  type Blockhash,
  type GetHealthApi,
  type GetLatestBlockhashApi,
  type Rpc,
} from "@solana/kit";

import { UnhealthyServerError } from "./healtherror.js";

export const RPC_TIMEOUT_MS = 10_000;

/** Throws if the server says that it is behind. Every other failure passes, because some providers lack `getHealth`. */
async function checkHealth(rpc: Rpc<GetHealthApi>, abortSignal?: AbortSignal): Promise<void> {
  try {
    await rpc.getHealth().send({ abortSignal });
  } catch (error) {
    if (isSolanaError(error, SOLANA_ERROR__JSON_RPC__SERVER_ERROR_NODE_UNHEALTHY)) {
      throw new UnhealthyServerError("the RPC server reports that it is unhealthy, so its blockhash may have expired", {
        cause: error,
      });
    }
  }
}

export async function fetchCurrentBlockhash(
  rpc: Rpc<GetHealthApi & GetLatestBlockhashApi>,
  abortSignal: AbortSignal,
): Promise<Blockhash> {
  await checkHealth(rpc, abortSignal);
  return (await rpc.getLatestBlockhash().send({ abortSignal })).value.blockhash;
}
