import { randomInt } from "node:crypto";

import { base64 } from "@scure/base";
import { TOKEN_PROGRAM_ADDRESS } from "@solana-program/token";
import {
  getBase64EncodedWireTransaction,
  isAddress,
  type Base64EncodedWireTransaction,
  type Blockhash,
  type Rpc,
  type SolanaRpcApi,
} from "@solana/kit";
import type { Challenge } from "mppx";

import { USDC_DECIMALS } from "../amount.js";
import { formatValue } from "../errors.js";
import { rejectUnsignedPurchase } from "../funds.js";
import { checkOptionalTerms } from "../offerterms.js";
import { checkPurchase } from "../purchase.js";
import { limitBlockhashAge, measureSlotMs } from "../slottime.js";
import { createTransferBuilder, getSignedTransaction, USDC_MINTS, type TransferOptions } from "../solana.js";
import { fetchCurrentBlockhash } from "../solanahealth.js";
import { fetchOfferPayee, holdSolanaFunds } from "../solanaoffer.js";
import { createRpcClient } from "../solanarpc.js";
import { checkTransactionVersions, findBlockhashExpiry, findMismatch, parseMemo } from "../solanaterms.js";
import type { TransactionBuilder, Wallet } from "../wallet.js";
import { getMethodDetails, type Charge, type MppPurchase } from "./offer.js";

/** The reference seller's limits. */
const MAX_MEMO_SIZE = 566;
const MAX_COMPUTE_UNIT_LIMIT = 200_000;
/** The numbers of compute unit limits and prices that purchases use. */
const LIMIT_COUNT = 2048;
const PRICE_COUNT = 128;
const SIGNATURE_SIZE = 64;
const NETWORK_NAMES: Record<string, unknown[]> = {
  mainnet: [undefined, "mainnet", "mainnet-beta"],
  devnet: ["devnet"],
};

let budgetIndex = randomInt(LIMIT_COUNT * PRICE_COUNT);

export interface SolanaMppPurchase extends MppPurchase {
  /** The Solana RPC server that supplies blockhashes and simulates the transaction. */
  rpcUrl: string;
}

type SellerTerms = Required<Pick<TransferOptions, "feePayer" | "memo">>;

/**
 * Returns the MPP method `solana` for one purchase. The seller broadcasts the transaction. That does not depend on
 * the challenge, so a retry answers the new challenge with the stored transaction.
 */
export function createSolanaCharge(wallet: Wallet, { rpcUrl, ...purchase }: SolanaMppPurchase): Charge {
  checkPurchase(wallet, "solana", purchase);
  const rpc = createRpcClient(rpcUrl);
  return {
    wallet,
    purchase,
    method: "solana",
    parseTerms: (challenge, signal) => {
      checkCurrency(wallet, challenge);
      const terms = parseSellerTerms(wallet, challenge);
      return {
        build: createBuilder(rpc, rpcUrl, terms, signal),
        findMismatch: (transaction) =>
          findMismatch(transaction, ["fee payer", terms.feePayer], ["externalId", terms.memo]),
        createCredential: async (payment) => {
          const transaction = getBase64EncodedWireTransaction(await getSignedTransaction(wallet, payment));
          return { challenge, payload: { type: "transaction", transaction } };
        },
      };
    },
    findExpiry: (payment, signal) => findBlockhashExpiry(payment, rpc, signal),
  };
}

function checkCurrency({ solanaNetwork }: Wallet, challenge: Challenge.Challenge): void {
  const currency = String(challenge.request.currency);
  const { network, decimals = USDC_DECIMALS, tokenProgram = TOKEN_PROGRAM_ADDRESS } = getMethodDetails(challenge);
  if (
    !NETWORK_NAMES[solanaNetwork]?.includes(network) ||
    (currency !== USDC_MINTS[solanaNetwork] && currency.toUpperCase() !== "USDC")
  ) {
    throw new TypeError(
      `the seller asks for currency ${formatValue(currency)} on ${formatValue(network)}, expected USDC on ${solanaNetwork}`,
    );
  }
  if (decimals !== USDC_DECIMALS || tokenProgram !== TOKEN_PROGRAM_ADDRESS) {
    throw new TypeError(
      `the seller's decimals ${formatValue(decimals)} and tokenProgram ${formatValue(tokenProgram)} must be those of USDC`,
    );
  }
}

function parseSellerTerms(wallet: Wallet, challenge: Challenge.Challenge): SellerTerms {
  const details = getMethodDetails(challenge);
  const { feePayer: isSponsored, feePayerKey } = details;
  checkTransactionVersions("methodDetails.transactionVersions", details.transactionVersions);
  checkOptionalTerms("methodDetails", details, { confidential: false, channelCharge: undefined });
  const feePayer = isSponsored ? String(feePayerKey) : wallet.payerAddress;
  if (!isAddress(feePayer) || (isSponsored && feePayer === wallet.payerAddress)) {
    throw new TypeError(
      `the seller's feePayerKey is ${formatValue(feePayerKey)}, expected an address other than the wallet's`,
    );
  }
  return { feePayer, memo: parseMemo("externalId", challenge.request.externalId, MAX_MEMO_SIZE) };
}

/**
 * Sellers accept no further account or memo, so only the compute budget can make the bytes of equal purchases under
 * one blockhash distinct. It adds at most 26 lamports to the fee. If another process has chosen the same budget, the
 * cluster rejects the bytes, and the purchase ID stays unused.
 */
function selectComputeBudget(): Pick<TransferOptions, "computeUnitLimit" | "computeUnitPrice"> {
  budgetIndex = (budgetIndex + 1) % (LIMIT_COUNT * PRICE_COUNT);
  return {
    computeUnitLimit: MAX_COMPUTE_UNIT_LIMIT - (budgetIndex % LIMIT_COUNT),
    computeUnitPrice: BigInt(1 + Math.floor(budgetIndex / LIMIT_COUNT)),
  };
}

/** The builder throws if a simulation fails, unless the purchase is signed: its own payment may have spent the funds. */
function createBuilder(
  rpc: Rpc<SolanaRpcApi>,
  rpcUrl: string,
  terms: SellerTerms,
  abortSignal: AbortSignal,
): TransactionBuilder {
  const getBlockhash = (): Promise<Blockhash> => fetchCurrentBlockhash(rpc, abortSignal);
  return async (request) => {
    const { wallet } = request;
    const [, { obstacle }] = await Promise.all([
      holdSolanaFunds(rpc, request, abortSignal),
      fetchOfferPayee(rpc, wallet, request.intent.payee, abortSignal),
    ]);
    await rejectUnsignedPurchase(request, obstacle, abortSignal);
    limitBlockhashAge(request, await measureSlotMs(rpc, rpcUrl));
    const message = await createTransferBuilder({
      ...terms,
      ...selectComputeBudget(),
      getBlockhash,
      omitsReference: true,
    })(request);
    const signerCount = terms.feePayer === wallet.payerAddress ? 1 : 2;
    const unsigned = Buffer.concat([Uint8Array.of(signerCount), new Uint8Array(signerCount * SIGNATURE_SIZE), message]);
    const { value } = await rpc
      .simulateTransaction(base64.encode(unsigned) as Base64EncodedWireTransaction, { encoding: "base64" })
      .send({ abortSignal });
    if (value.err) {
      const reason = `the transaction's simulation fails with ${formatValue(value.err)}: check the wallet's USDC, the fee payer's SOL and the payee's token account`;
      await rejectUnsignedPurchase(request, reason, abortSignal);
    }
    return message;
  };
}
