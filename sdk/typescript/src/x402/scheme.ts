import type { Network, PaymentRequirements, SchemeNetworkClient } from "@x402/core/types";

import { formatAmount, parseAmount, USDC_DECIMALS } from "../amount.js";
import { formatValue } from "../errors.js";
import type { Purchase } from "../purchase.js";
import type { Amount, SignedPayment } from "../types.js";
import type { TransactionBuilder, Wallet } from "../wallet.js";

export const X402_VERSION = 2;

export interface X402Purchase extends Purchase {
  /** The highest price to accept from the seller. The wallet's policy applies in any case. */
  maxAmount?: Amount;
}

/** The x402 `exact` scheme for one purchase. Register it with an `x402Client` under `network`. */
export interface PurchaseScheme extends SchemeNetworkClient {
  readonly network: Network;
}

/** What a chain adds to the scheme. */
export interface ChainAdapter {
  network: Network;
  isUsdc: (asset: string) => boolean;
  createBuilder: (requirements: PaymentRequirements) => TransactionBuilder;
  encodePayload: (payment: SignedPayment) => Record<string, unknown> | Promise<Record<string, unknown>>;
}

export function createScheme(wallet: Wallet, purchase: X402Purchase, chain: ChainAdapter): PurchaseScheme {
  const { purchaseId, description, signal, maxAmount } = purchase;
  const maxUnits = maxAmount === undefined ? undefined : parseAmount(maxAmount);
  return {
    scheme: "exact",
    network: chain.network,
    findDefaultAsset: (asset) => (chain.isUsdc(asset) ? { asset, decimals: USDC_DECIMALS, symbol: "USDC" } : undefined),
    createPaymentPayload: async (x402Version, requirements) => {
      // An offer that fails here never reaches the cluster, where a refusal would use up the purchase ID.
      if (x402Version !== X402_VERSION) {
        throw new TypeError(`x402Version is ${formatValue(x402Version)}, expected ${X402_VERSION}`);
      }
      const units = parsePrice(chain, requirements);
      const amount = formatAmount(units);
      if (maxUnits !== undefined && units > maxUnits) {
        throw new RangeError(`the seller's price ${amount} exceeds maxAmount ${formatAmount(maxUnits)}`);
      }
      const intent = { asset: "USDC", payee: requirements.payTo, amount, description } as const;
      const payment = await wallet.pay(purchaseId, intent, chain.createBuilder(requirements), { signal });
      return { x402Version, payload: await chain.encodePayload(payment) };
    },
  };
}

function parsePrice(chain: ChainAdapter, { network, asset, amount }: PaymentRequirements): bigint {
  if (network !== chain.network || !chain.isUsdc(asset)) {
    throw new TypeError(
      `the seller asks for asset ${formatValue(asset)} on ${formatValue(network)}, expected USDC on ${chain.network}`,
    );
  }
  if (typeof amount !== "string" || !/^[0-9]{1,20}$/.test(amount)) {
    throw new TypeError(`the seller's amount ${formatValue(amount)} must be a decimal string of micro-dollars`);
  }
  return BigInt(amount);
}
