// Whether a seller's Solana offer can be paid now, in either protocol.

import { address, type Rpc, type SolanaRpcApi } from "@solana/kit";

import { runWithSignals } from "./abort.js";
import { formatAmount, parseAmount } from "./amount.js";
import { getErrorMessage, ignoreProblem, NoPayableOfferError } from "./errors.js";
import { FundsHeldError, FundsHold } from "./fundshold.js";
import { findUsdcAccount } from "./solana.js";
import { fetchCurrentBlockhash } from "./solanahealth.js";
import { fetchPayeeState, type PayeeRpc, type PayeeState } from "./solanapayee.js";
import type { BuildRequest, Wallet } from "./wallet.js";

const FUNDS_CHECK_TIMEOUT_MS = 1500;

/** Throws NoPayableOfferError with `reason`, if there is one, unless the purchase is decided: its payment may have settled earlier. */
export async function rejectUnsignedPurchase(
  request: BuildRequest,
  reason: string | undefined,
  signal?: AbortSignal,
): Promise<void> {
  if (reason !== undefined && (await isUndecided(request, signal))) {
    throw new NoPayableOfferError([reason]);
  }
}

async function isUndecided({ wallet, requestId }: BuildRequest, signal?: AbortSignal): Promise<boolean> {
  const stored = await ignoreProblem(wallet.getPayment(requestId, { signal }));
  return stored === undefined || stored.status === "pending_approval" || stored.status === "approved";
}

/** Holds a purchase's amount, and throws FundsHeldError if earlier purchases need it. Call it before any other check of the balance. */
export async function holdFunds(rpc: Rpc<SolanaRpcApi>, request: BuildRequest, signal?: AbortSignal): Promise<void> {
  const { wallet, requestId, intent } = request;
  const units = parseAmount(intent.amount);
  const held = FundsHold.reserveFunds(wallet.payerAddress, requestId, units);
  if (held === undefined || held.units === 0n) {
    return;
  }
  const balance = await attemptRead((limited) => fetchBalance(rpc, wallet, limited), signal);
  if (balance !== undefined && balance < units + held.units && (await isUndecided(request, signal))) {
    throw new FundsHeldError(held.released);
  }
}

export async function fetchOfferPayee(
  rpc: PayeeRpc,
  { solanaNetwork }: Wallet,
  payee: string,
  signal?: AbortSignal,
): Promise<PayeeState> {
  return fetchPayeeState(rpc, solanaNetwork, address(payee), await findUsdcAccount(payee, solanaNetwork), signal);
}

/** Returns undefined if `read` fails or is late, because a purchase does not need the check of its funds. */
function attemptRead<T>(read: (signal: AbortSignal) => Promise<T>, signal?: AbortSignal): Promise<T | undefined> {
  return runWithSignals([signal, AbortSignal.timeout(FUNDS_CHECK_TIMEOUT_MS)], read).catch(() => undefined);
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
    ? `insufficient_funds: wallet ${wallet.payerAddress} has ${formatAmount(balance)} USDC, and the amount is ${formatAmount(units)}`
    : `payee_account_missing: payee ${payee} has no USDC account, which the seller must create`;
}
