import { base64 } from "@scure/base";
import { address, createNoopSigner, getBase64EncodedWireTransaction, getTransactionDecoder } from "@solana/kit";
import { SOLANA_MAINNET_CAIP2 } from "@x402/svm";
import { ExactSvmScheme } from "@x402/svm/exact/client";

import { checkPurchase } from "../purchase.js";
import { getSignedTransaction, USDC_MINT } from "../solana.js";
import type { Wallet } from "../wallet.js";
import { createScheme, X402_VERSION, type PurchaseScheme, type X402Purchase } from "./scheme.js";

export interface SolanaPurchase extends X402Purchase {
  /** The Solana RPC server that supplies the mint and blockhashes; the public one if absent. */
  rpcUrl?: string;
}

/**
 * Returns the x402 scheme that pays for one purchase on Solana. The stock scheme builds the
 * transaction. The payload always holds the one transaction that is signed for the purchase ID.
 */
export function createSolanaScheme(wallet: Wallet, purchase: SolanaPurchase): PurchaseScheme {
  checkPurchase(wallet, "solana", purchase);
  const stockScheme = new ExactSvmScheme(createNoopSigner(address(wallet.address)), { rpcUrl: purchase.rpcUrl });
  return createScheme(wallet, purchase, {
    network: SOLANA_MAINNET_CAIP2,
    isUsdc: (asset) => asset === USDC_MINT,
    createBuilder: (requirements) => async () => {
      // The seller's own blockhash is as old as its offer, and would expire while approvers decide.
      const extra: Record<string, unknown> = { ...requirements.extra, recentBlockhash: undefined };
      if (extra.feePayer === wallet.address) {
        throw new TypeError(`the seller's extra.feePayer is the wallet ${wallet.address}, expected a facilitator`);
      }
      const { payload } = await stockScheme.createPaymentPayload(X402_VERSION, { ...requirements, extra });
      return Uint8Array.from(getTransactionDecoder().decode(base64.decode(payload.transaction as string)).messageBytes);
    },
    encodePayload: async (payment) => ({
      transaction: getBase64EncodedWireTransaction(await getSignedTransaction(wallet, payment)),
    }),
  });
}
