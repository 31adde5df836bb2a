// Whether a seller's Solana offer can be paid now, in either protocol.

import { address } from "@solana/kit";

import { ignoreProblem, NoPayableOfferError } from "./errors.js";
import { findUsdcAccount } from "./solana.js";
import { findPayeeObstacle, type PayeeRpc } from "./solanapayee.js";
import type { BuildRequest } from "./wallet.js";

/** Throws NoPayableOfferError with `reason`, unless the purchase is signed: its payment may have settled earlier. */
export async function rejectUnsignedPurchase(
  { wallet, requestId }: BuildRequest,
  reason: string,
  signal?: AbortSignal,
): Promise<void> {
  if ((await ignoreProblem(wallet.getPayment(requestId, { signal })))?.status !== "signed") {
    throw new NoPayableOfferError([reason]);
  }
}

/** Rejects an unsigned purchase whose payee could not spend the USDC. */
export async function checkOfferPayee(rpc: PayeeRpc, request: BuildRequest, signal?: AbortSignal): Promise<void> {
  const [{ solanaNetwork }, { payee }] = [request.wallet, request.intent];
  const tokenAccount = await findUsdcAccount(payee, solanaNetwork);
  const obstacle = await findPayeeObstacle(rpc, solanaNetwork, address(payee), tokenAccount, signal);
  if (obstacle !== undefined) {
    await rejectUnsignedPurchase(request, obstacle, signal);
  }
}
