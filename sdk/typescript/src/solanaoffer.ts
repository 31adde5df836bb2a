// Whether a seller's Solana offer can be paid now, in either protocol.

import { address } from "@solana/kit";

import type { SolanaNetwork } from "./builder.js";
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

/** Describes why `payee` could not spend the USDC. */
export async function findOfferObstacle(
  rpc: PayeeRpc,
  network: SolanaNetwork,
  payee: string,
  signal?: AbortSignal,
): Promise<string | undefined> {
  return findPayeeObstacle(rpc, network, address(payee), await findUsdcAccount(payee, network), signal);
}

/** Rejects an unsigned purchase whose payee could not spend the USDC. */
export async function checkOfferPayee(rpc: PayeeRpc, request: BuildRequest, signal?: AbortSignal): Promise<void> {
  const obstacle = await findOfferObstacle(rpc, request.wallet.solanaNetwork, request.intent.payee, signal);
  if (obstacle !== undefined) {
    await rejectUnsignedPurchase(request, obstacle, signal);
  }
}
