import { base64 } from "@scure/base";
import { TOKEN_PROGRAM_ADDRESS } from "@solana-program/token";
import {
  address,
  compileTransaction,
  createNoopSigner,
  getBase64EncodedWireTransaction,
  getTransactionDecoder,
  isAddress,
  type Instruction,
  type ReadonlyUint8Array,
} from "@solana/kit";
import type { PaymentRequirements } from "@x402/core/types";
import { createRpcClient, MAX_MEMO_BYTES, SOLANA_DEVNET_CAIP2, SOLANA_MAINNET_CAIP2 } from "@x402/svm";
import { ExactSvmScheme } from "@x402/svm/exact/client";

import { USDC_DECIMALS } from "../amount.js";
import { formatValue } from "../errors.js";
import { checkOptionalTerms } from "../offerterms.js";
import { checkPurchase } from "../purchase.js";
import type { Terms } from "../seller.js";
import { limitBlockhashAge, measureSlotMs, type SampleRpc } from "../slottime.js";
import { getSignedTransaction, USDC_MINTS } from "../solana.js";
import { checkHealth, type HealthRpc } from "../solanahealth.js";
import { checkOfferPayee, findOfferObstacle } from "../solanaoffer.js";
import type { PayeeRpc } from "../solanapayee.js";
import {
  checkTransactionVersions,
  decodeMessage,
  deriveReference,
  findBlockhashExpiry,
  findMismatch,
  MEMO_PROGRAM,
  parseMemo,
} from "../solanaterms.js";
import type { BuildRequest, Wallet } from "../wallet.js";
import type { X402Purchase } from "./offer.js";
import { createScheme, type PurchaseScheme } from "./scheme.js";

const NETWORKS = {
  mainnet: { network: SOLANA_MAINNET_CAIP2, networkV1: "solana" },
  devnet: { network: SOLANA_DEVNET_CAIP2, networkV1: "solana-devnet" },
} as const;
const SUPPORTED_TERMS = {
  assetTransferMethod: "default",
  ataCreationRequired: false,
  tokenProgram: TOKEN_PROGRAM_ADDRESS,
  decimals: USDC_DECIMALS,
};

export interface SolanaPurchase extends X402Purchase {
  /** The Solana RPC server that supplies the mint, the payee's token account and blockhashes; the public one if absent. */
  rpcUrl?: string;
}

/**
 * Returns the x402 scheme that pays for one purchase on Solana. The reference scheme builds the
 * transaction. The payload always holds the one transaction that is signed for the purchase ID.
 */
export function createSolanaScheme(wallet: Wallet, purchase: SolanaPurchase): PurchaseScheme {
  checkPurchase(wallet, "solana", purchase);
  const { rpcUrl } = purchase;
  const { network, networkV1 } = NETWORKS[wallet.solanaNetwork];
  const referenceScheme = new ExactSvmScheme(createNoopSigner(address(wallet.payerAddress)), { rpcUrl });
  const rpc = createRpcClient(network, rpcUrl);
  return createScheme(wallet, purchase, {
    chain: "solana",
    network,
    networkV1,
    isUsdc: (asset) => asset === USDC_MINTS[wallet.solanaNetwork],
    parseTerms: (requirements, x402Version) =>
      parseTerms(wallet, rpc, rpcUrl ?? network, referenceScheme, requirements, x402Version),
    encodePayload: async (payment) => ({
      transaction: getBase64EncodedWireTransaction(await getSignedTransaction(wallet, payment)),
    }),
    findExpiry: (payment, signal) => findBlockhashExpiry(payment, rpc, signal),
  });
}

function parseTerms(
  wallet: Wallet,
  rpc: PayeeRpc & HealthRpc & SampleRpc,
  rpcUrl: string,
  referenceScheme: ExactSvmScheme,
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
  return {
    build: async (request) => {
      await checkOfferPayee(rpc, request);
      await checkHealth(rpc);
      limitBlockhashAge(request, await measureSlotMs(rpc, rpcUrl));
      // The seller's extra.recentBlockhash is omitted, because it is as old as the offer and may have expired.
      const { payload } = await referenceScheme.createPaymentPayload(2, { ...requirements, extra: { feePayer, memo } });
      const { messageBytes } = getTransactionDecoder().decode(base64.decode(payload.transaction as string));
      // The facilitator of the version 1 package `x402` accepts exactly three instructions, so no random memo.
      const hasRandomMemo = memo === "" && x402Version === 2;
      return Uint8Array.from(hasRandomMemo ? messageBytes : adaptToSellerMemo(messageBytes, request, memo));
    },
    findObstacle: (signal) => findOfferObstacle(rpc, wallet.solanaNetwork, requirements.payTo, signal),
    findMismatch: (transaction) =>
      findMismatch(transaction, ["extra.feePayer", feePayer], memo === "" ? undefined : ["extra.memo", memo]),
  };
}

/** A seller's memo, which may be none, replaces the random one, so the transfer needs a reference. */
function adaptToSellerMemo(messageBytes: ReadonlyUint8Array, request: BuildRequest, memo: string): ReadonlyUint8Array {
  const reference = deriveReference(request);
  const message = decodeMessage(messageBytes);
  const instructions = (message.instructions as readonly Instruction[])
    .filter(({ programAddress }) => memo !== "" || programAddress !== MEMO_PROGRAM)
    .map((instruction) =>
      instruction.programAddress === TOKEN_PROGRAM_ADDRESS
        ? { ...instruction, accounts: [...(instruction.accounts ?? []), reference] }
        : instruction,
    );
  return compileTransaction({ ...message, instructions } as typeof message).messageBytes;
}
