// Whether a wallet's balance covers a purchase, on either chain.

import { runWithSignals } from "./abort.js";
import { formatAmount, parseAmount } from "./amount.js";
import { ignoreProblem, NoPayableOfferError } from "./errors.js";
import { FundsHeldError, FundsHold } from "./fundshold.js";
import type { BuildRequest, Wallet } from "./wallet.js";

const FUNDS_CHECK_TIMEOUT_MS = 1500;

/** Returns the wallet's micro-dollars on the chain. */
export type BalanceReader = (signal: AbortSignal) => Promise<bigint>;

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
export async function holdFunds(read: BalanceReader, request: BuildRequest, signal?: AbortSignal): Promise<void> {
  const { wallet, requestId, intent } = request;
  const units = parseAmount(intent.amount);
  const held = FundsHold.reserveFunds(wallet.payerAddress, requestId, units);
  if (held === undefined || held.units === 0n) {
    return;
  }
  const balance = await attemptRead(read, signal);
  if (balance !== undefined && balance < units + held.units && (await isUndecided(request, signal))) {
    throw new FundsHeldError(held.released);
  }
}

/** Returns undefined if `read` fails or is late, because a purchase does not need the check of its funds. */
export function attemptRead<T>(
  read: (signal: AbortSignal) => Promise<T>,
  signal?: AbortSignal,
): Promise<T | undefined> {
  return runWithSignals([signal, AbortSignal.timeout(FUNDS_CHECK_TIMEOUT_MS)], read).catch(() => undefined);
}

export function describeShortage({ payerAddress }: Wallet, balance: bigint, units: bigint): string {
  return `insufficient_funds: wallet ${payerAddress} has ${formatAmount(balance)} USDC, and the amount is ${formatAmount(units)}`;
}
