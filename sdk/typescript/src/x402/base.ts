import { createAuthorizationBuilder, DEFAULT_VALIDITY_SECONDS, getSignedAuthorization } from "../authorization.js";
import { formatValue } from "../errors.js";
import { checkPurchase } from "../purchase.js";
import type { Wallet } from "../wallet.js";
import { createScheme, type PurchaseScheme, type X402Purchase } from "./scheme.js";

/**
 * Returns the x402 scheme that pays for one purchase on Base, with an EIP-3009 authorization. The
 * payload always holds the one authorization that is signed for the purchase ID. It is valid for the
 * seller's `maxTimeoutSeconds`, but at most 10 minutes.
 */
export function createBaseScheme(wallet: Wallet, purchase: X402Purchase): PurchaseScheme {
  checkPurchase(wallet, "base", purchase);
  const { chainId, verifyingContract } = wallet.baseToken;
  return createScheme(wallet, purchase, {
    network: `eip155:${chainId}`,
    isUsdc: (asset) => asset.toLowerCase() === verifyingContract.toLowerCase(),
    createBuilder: ({ maxTimeoutSeconds, extra }) => {
      const { assetTransferMethod = "eip3009" } = { ...extra };
      if (assetTransferMethod !== "eip3009") {
        throw new TypeError(
          `the seller's extra.assetTransferMethod is ${formatValue(assetTransferMethod)}, expected "eip3009"`,
        );
      }
      return createAuthorizationBuilder(Math.min(maxTimeoutSeconds, DEFAULT_VALIDITY_SECONDS));
    },
    encodePayload: getSignedAuthorization,
  });
}
