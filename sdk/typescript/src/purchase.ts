import type { CallOptions } from "./connection.js";
import { PendingApprovalError } from "./errors.js";
import type { Amount, Chain, SignedPayment } from "./types.js";
import { checkId } from "./validation.js";
import type { Wallet } from "./wallet.js";

/** Supplies the request ID that the interfaces of chain libraries lack. */
export interface Purchase extends CallOptions {
  /** Identifies the purchase within the wallet. Derive it from the order, and reuse it on every retry. */
  purchaseId: string;
  /** Is shown to approvers. It is part of the intent, so a retry must repeat it. */
  description?: string;
}

export interface Transfer {
  payee: string;
  amount: Amount;
}

/** Throws unless an adapter for `chain` can make `purchase` from `wallet`. */
export function checkPurchase(wallet: Wallet, chain: Chain, purchase: Purchase): void {
  checkId("purchaseId", purchase.purchaseId);
  if (wallet.chain !== chain) {
    throw new TypeError(`wallet "${wallet.id}" is on chain ${wallet.chain}, expected ${chain}`);
  }
}

/**
 * Has `transaction` signed, or returns the purchase's stored payment. It does not wait for approvers,
 * because the bytes would expire meanwhile and only the caller can build new ones.
 */
export async function signPurchase(
  wallet: Wallet,
  purchase: Purchase,
  { payee, amount }: Transfer,
  transaction: Uint8Array,
): Promise<SignedPayment> {
  const { purchaseId, description, signal } = purchase;
  const payment = await wallet.startPayment(
    purchaseId,
    { asset: "USDC", payee, amount, description },
    () => transaction,
    { signal },
  );
  if (payment.status !== "signed") {
    throw new PendingApprovalError(payment);
  }
  return payment;
}
