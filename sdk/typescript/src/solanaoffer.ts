// Whether a seller's Solana offer can be paid now, in either protocol.

import { address, type Rpc, type SolanaRpcApi } from "@solana/kit";

import { getErrorMessage } from "./errors.js";
import { attemptRead, describeShortage, holdFunds } from "./funds.js";
import { findUsdcAccount } from "./solana.js";
import { fetchCurrentBlockhash } from "./solanahealth.js";
import { fetchPayeeState, type PayeeRpc, type PayeeState } from "./solanapayee.js";
import type { BuildRequest, Wallet } from "./wallet.js";

export async function fetchOfferPayee(
  rpc: PayeeRpc,
  { solanaNetwork }: Wallet,
  payee: string,
  signal?: AbortSignal,
): Promise<PayeeState> {
  return fetchPayeeState(rpc, solanaNetwork, address(payee), await findUsdcAccount(payee, solanaNetwork), signal);
}

/** Is {@link holdFunds} with the balance that `rpc` reports. */
export function holdSolanaFunds(rpc: Rpc<SolanaRpcApi>, request: BuildRequest, signal?: AbortSignal): Promise<void> {
  return holdFunds((limited) => fetchBalance(rpc, request.wallet, limited), request, signal);
}

async function fetchBalance(rpc: Rpc<SolanaRpcApi>, wallet: Wallet, abortSignal: AbortSignal): Promise<bigint> {
  const account = await findUsdcAccount(wallet.payerAddress, wallet.solanaNetwork);
  try {
    const { value } = await rpc.getTokenAccountBalance(account, { commitment: "confirmed" }).send({ abortSignal });
    return BigInt(value.amount);
  } catch (error) {
    // A new wallet has no token account. A production build of @solana/kit has the server's text only in `context`.
    const { context } = error as { context?: { __serverMessage?: string } };
    if ((context?.__serverMessage ?? getErrorMessage(error)).includes("could not find account")) {
      return 0n;
    }
    throw error;
  }
}

/** Describes why a transfer of `units` would fail or be lost. An x402 transaction never creates the payee's token account. */
export async function findTransferObstacle(
  rpc: Rpc<SolanaRpcApi>,
  wallet: Wallet,
  payee: string,
  units: bigint,
  signal?: AbortSignal,
): Promise<string | undefined> {
  const [{ obstacle, hasAccount }, balance] = await Promise.all([
    fetchOfferPayee(rpc, wallet, payee, signal),
    attemptRead((limited) => fetchBalance(rpc, wallet, limited), signal),
  ]);
  if (obstacle !== undefined || balance === undefined || (balance >= units && hasAccount)) {
    return obstacle;
  }
  if ((await attemptRead((limited) => fetchCurrentBlockhash(rpc, limited), signal)) === undefined) {
    return undefined; // A server that is behind may lack a deposit.
  }
  return balance < units
    ? describeShortage(wallet, balance, units)
    : `payee_account_missing: payee ${payee} has no USDC account, which the seller must create`;
}
