import type { PaymentRequirements } from "@x402/core/types";

import {
  createAuthorizationBuilder,
  DEFAULT_VALIDITY_SECONDS,
  findAuthorizationExpiry,
  getSignedAuthorization,
} from "../authorization.js";
import { addFundsCheck, checkRpcUrl, type BaseFundsOptions } from "../basefunds.js";
import type { TokenDomain } from "../builder.js";
import { formatValue } from "../errors.js";
import { checkPurchase } from "../purchase.js";
import type { Terms } from "../seller.js";
import { checkInteger } from "../validation.js";
import type { TransactionBuilder, Wallet } from "../wallet.js";
import type { X402Purchase } from "./offer.js";
import { createScheme, type PurchaseScheme } from "./scheme.js";

/** The validity that the reference facilitator requires an authorization to have left. It sets no maximum. */
const FACILITATOR_MARGIN_SECONDS = 6;
const V1_NETWORKS = new Map([
  [8453, "base"],
  [84532, "base-sepolia"],
]);

export interface BasePurchase extends X402Purchase, BaseFundsOptions {}

/**
 * Returns the x402 scheme that pays for one purchase on Base, with an EIP-3009 authorization. The
 * payload always holds the one authorization that is signed for the purchase ID. It is valid for the
 * seller's `maxTimeoutSeconds`, but at least 7 s, and at most 10 minutes and the policy's `max_authorization_seconds`.
 */
export function createBaseScheme(wallet: Wallet, purchase: BasePurchase): PurchaseScheme {
  checkPurchase(wallet, "base", purchase);
  const { rpcUrl } = purchase;
  checkRpcUrl(rpcUrl);
  const { chainId, verifyingContract } = wallet.baseToken;
  const network = `eip155:${chainId}` as const;
  return createScheme(wallet, purchase, {
    chain: "base",
    network,
    networkV1: V1_NETWORKS.get(chainId) ?? network,
    isUsdc: (asset) => asset.toLowerCase() === verifyingContract.toLowerCase(),
    parseTerms: (requirements) => parseTerms(wallet.baseToken, requirements, rpcUrl),
    encodePayload: getSignedAuthorization,
    findExpiry: (payment) => Promise.resolve(findAuthorizationExpiry(payment)),
  });
}

/** The seller verifies the signature under the EIP-712 domain in `extra`, so that must be the token's. */
function parseTerms(token: TokenDomain, { maxTimeoutSeconds, extra }: PaymentRequirements, rpcUrl?: string): Terms {
  const contract = extra.verifyingContract ?? token.verifyingContract;
  const fields: [name: string, actual: unknown, expected: unknown][] = [
    ["assetTransferMethod", extra.assetTransferMethod ?? "eip3009", "eip3009"],
    ["name", extra.name, token.name],
    ["version", extra.version, token.version],
    ["chainId", Number(extra.chainId ?? token.chainId), token.chainId],
    [
      "verifyingContract",
      typeof contract === "string" && contract.toLowerCase(),
      token.verifyingContract.toLowerCase(),
    ],
  ];
  for (const [name, actual, expected] of fields) {
    if (actual !== expected) {
      throw new TypeError(
        `the seller's extra.${name} is ${formatValue(extra[name])}, expected ${formatValue(expected)} for EIP-3009 under USDC's EIP-712 domain`,
      );
    }
  }
  checkInteger("the seller's maxTimeoutSeconds", maxTimeoutSeconds, 1, Number.MAX_SAFE_INTEGER);
  const seconds = Math.min(maxTimeoutSeconds, DEFAULT_VALIDITY_SECONDS);
  const build: TransactionBuilder = (request) => {
    const validitySeconds = Math.max(
      Math.min(seconds, request.maxValiditySeconds ?? seconds),
      FACILITATOR_MARGIN_SECONDS + 1,
    );
    request.limitLifetime?.(1000 * (validitySeconds - FACILITATOR_MARGIN_SECONDS));
    return createAuthorizationBuilder(validitySeconds)(request);
  };
  return { build: addFundsCheck(build, rpcUrl) };
}
