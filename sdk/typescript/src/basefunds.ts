// The check of a Base wallet's balance before a purchase, in either protocol.

import { parseAmount } from "./amount.js";
import { attemptRead, describeShortage, holdFunds, rejectUnsignedPurchase, type BalanceReader } from "./funds.js";
import { findProxyOption } from "./proxy.js";
import type { TransactionBuilder, Wallet } from "./wallet.js";

const BALANCE_OF_SELECTOR = "0x70a08231";

export interface BaseFundsOptions {
  /** A Base RPC server. With it, a purchase that the wallet's balance does not cover signs nothing. */
  rpcUrl?: string;
}

/** Throws unless `rpcUrl` is absent or a URL to which `fetch` can send. The error omits the value, which may hold a key. */
export function checkRpcUrl(rpcUrl?: string): void {
  const url = rpcUrl && URL.canParse(rpcUrl) ? new URL(rpcUrl) : undefined;
  if (rpcUrl && (!url || !/^https?:$/.test(url.protocol) || url.username !== "" || url.password !== "")) {
    throw new TypeError("rpcUrl must be an http or https URL without a user name or a password");
  }
}

/** Returns `build`, preceded by a check of the balance if there is an `rpcUrl`. */
export function addFundsCheck(build: TransactionBuilder, rpcUrl?: string, signal?: AbortSignal): TransactionBuilder {
  if (!rpcUrl) {
    return build;
  }
  return async (request) => {
    const [{ wallet, clusterTime = Date.now() }, startedAt] = [request, performance.now()];
    const units = parseAmount(request.intent.amount);
    const read: BalanceReader = (limited) => fetchBalance(rpcUrl, wallet, limited);
    const [, balance = units] = await Promise.all([holdFunds(read, request, signal), attemptRead(read, signal)]);
    await rejectUnsignedPurchase(
      request,
      balance < units ? describeShortage(wallet, balance, units) : undefined,
      signal,
    );
    // An authorization's validity starts after the check.
    return build({ ...request, clusterTime: clusterTime + Math.floor(performance.now() - startedAt) });
  };
}

async function fetchBalance(rpcUrl: string, { baseToken, payerAddress }: Wallet, signal: AbortSignal): Promise<bigint> {
  const call = { to: baseToken.verifyingContract, data: BALANCE_OF_SELECTOR + payerAddress.slice(2).padStart(64, "0") };
  const [chainId, balance] = await Promise.all([
    fetchInteger(rpcUrl, "eth_chainId", [], signal),
    fetchInteger(rpcUrl, "eth_call", [call, "latest"], signal),
  ]);
  if (chainId !== BigInt(baseToken.chainId)) {
    throw new Error(`the RPC server has chain ID ${chainId}, expected ${baseToken.chainId}`);
  }
  return balance;
}

async function fetchInteger(url: string, method: string, params: unknown[], signal: AbortSignal): Promise<bigint> {
  const response = await fetch(url, {
    ...(await findProxyOption(url)),
    method: "POST",
    headers: { "content-type": "application/json" },
    body: JSON.stringify({ jsonrpc: "2.0", id: 1, method, params }),
    signal,
  });
  const { result } = (await response.json()) as { result?: unknown };
  if (typeof result !== "string" || !/^0x[0-9a-f]{1,64}$/i.test(result)) {
    throw new Error(`the RPC server's answer to ${method} has no integer`);
  }
  return BigInt(result);
}
