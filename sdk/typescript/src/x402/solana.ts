import { randomBytes } from "node:crypto";

import { TOKEN_PROGRAM_ADDRESS } from "@solana-program/token";
import { getBase64EncodedWireTransaction, isAddress, type Rpc, type SolanaRpcApi } from "@solana/kit";
import type { PaymentRequirements } from "@x402/core/types";
import {
  DEFAULT_COMPUTE_UNIT_LIMIT,
  DEFAULT_COMPUTE_UNIT_PRICE_MICROLAMPORTS,
  DEVNET_RPC_URL,
  MAINNET_RPC_URL,
  MAX_MEMO_BYTES,
  SOLANA_DEVNET_CAIP2,
  SOLANA_MAINNET_CAIP2,
} from "@x402/svm";

import { USDC_DECIMALS } from "../amount.js";
import { formatValue } from "../errors.js";
import { rejectUnsignedPurchase } from "../funds.js";
import { checkOptionalTerms } from "../offerterms.js";
import { checkPurchase } from "../purchase.js";
import type { Terms } from "../seller.js";
import { limitBlockhashAge, measureSlotMs } from "../slottime.js";
import { createTransferBuilder, getSignedTransaction, USDC_MINTS } from "../solana.js";
import { fetchCurrentBlockhash, RPC_TIMEOUT_MS } from "../solanahealth.js";
import { findTransferObstacle, holdSolanaFunds } from "../solanaoffer.js";
import { createRpcClient } from "../solanarpc.js";
import { checkTransactionVersions, findBlockhashExpiry, findMismatch, parseMemo } from "../solanaterms.js";
import type { Wallet } from "../wallet.js";
import type { X402Purchase } from "./offer.js";
import { createScheme, type PurchaseScheme } from "./scheme.js";

const NETWORKS = {
  mainnet: { network: SOLANA_MAINNET_CAIP2, networkV1: "solana", publicRpcUrl: MAINNET_RPC_URL },
  devnet: { network: SOLANA_DEVNET_CAIP2, networkV1: "solana-devnet", publicRpcUrl: DEVNET_RPC_URL },
} as const;
const SUPPORTED_TERMS = {
  assetTransferMethod: "default",
  ataCreationRequired: false,
  tokenProgram: TOKEN_PROGRAM_ADDRESS,
  decimals: USDC_DECIMALS,
};

export interface SolanaPurchase extends X402Purchase {
  /** The Solana RPC server that supplies the payee's token account and blockhashes; the public one if absent. */
  rpcUrl?: string;
}

/**
 * Returns the x402 scheme that pays for one purchase on Solana. Its transaction has the reference
 * scheme's form. The payload always holds the one transaction that is signed for the purchase ID.
 */
export function createSolanaScheme(wallet: Wallet, purchase: SolanaPurchase): PurchaseScheme {
  checkPurchase(wallet, "solana", purchase);
  const { network, networkV1, publicRpcUrl } = NETWORKS[wallet.solanaNetwork];
  const rpcUrl = purchase.rpcUrl || publicRpcUrl;
  const rpc = createRpcClient(rpcUrl);
  return createScheme(wallet, purchase, {
    chain: "solana",
    network,
    networkV1,
    isUsdc: (asset) => asset === USDC_MINTS[wallet.solanaNetwork],
    parseTerms: (requirements, x402Version) => parseTerms(wallet, rpc, rpcUrl, requirements, x402Version),
    encodePayload: async (payment) => ({
      transaction: getBase64EncodedWireTransaction(await getSignedTransaction(wallet, payment)),
    }),
    findExpiry: (payment, signal) => findBlockhashExpiry(payment, rpc, signal),
  });
}

function parseTerms(
  wallet: Wallet,
  rpc: Rpc<SolanaRpcApi>,
  rpcUrl: string,
  requirements: PaymentRequirements,
  x402Version: 1 | 2,
): Terms {
  const { extra } = requirements;
  const { feePayer } = extra;
  checkTransactionVersions("extra.transactionVersions", extra.transactionVersions);
  checkOptionalTerms("extra", extra, SUPPORTED_TERMS);
  const memo = parseMemo("extra.memo", extra.memo, MAX_MEMO_BYTES);
  if (typeof feePayer !== "string" || !isAddress(feePayer) || feePayer === wallet.payerAddress) {
    throw new TypeError(
      `the seller's extra.feePayer is ${formatValue(feePayer)}, expected the address of a facilitator, not of the wallet`,
    );
  }
  const findObstacle = (signal?: AbortSignal): Promise<string | undefined> =>
    findTransferObstacle(rpc, wallet, requirements.payTo, BigInt(requirements.amount), signal);
  return {
    build: async (request) => {
      const [, obstacle] = await Promise.all([holdSolanaFunds(rpc, request), findObstacle()]);
      await rejectUnsignedPurchase(request, obstacle);
      limitBlockhashAge(request, await measureSlotMs(rpc, rpcUrl));
      // The facilitator of the version 1 package `x402` accepts exactly three instructions, so no random memo.
      const hasRandomMemo = memo === "" && x402Version === 2;
      return createTransferBuilder({
        // The seller's extra.recentBlockhash is as old as the offer, and may have expired.
        getBlockhash: () => fetchCurrentBlockhash(rpc, AbortSignal.timeout(RPC_TIMEOUT_MS)),
        feePayer,
        computeUnitLimit: DEFAULT_COMPUTE_UNIT_LIMIT,
        computeUnitPrice: BigInt(DEFAULT_COMPUTE_UNIT_PRICE_MICROLAMPORTS),
        memo: hasRandomMemo ? randomBytes(16).toString("hex") : memo,
        omitsReference: hasRandomMemo,
      })(request);
    },
    findObstacle,
    findMismatch: (transaction) =>
      findMismatch(transaction, ["extra.feePayer", feePayer], memo === "" ? undefined : ["extra.memo", memo]),
  };
}
