import { base64 } from "@scure/base";
import { TOKEN_PROGRAM_ADDRESS } from "@solana-program/token";
import {
  createSolanaRpc,
  getBase64EncodedWireTransaction,
  isAddress,
  type Base64EncodedWireTransaction,
  type Rpc,
  type SolanaRpcApi,
} from "@solana/kit";
import type { Challenge } from "mppx";

import { USDC_DECIMALS } from "../amount.js";
import { formatValue } from "../errors.js";
import { checkPurchase } from "../purchase.js";
import { createTransferBuilder, getSignedTransaction, USDC_MINTS, type TransferOptions } from "../solana.js";
import { fetchCurrentBlockhash } from "../solanahealth.js";
import { checkOfferPayee, rejectUnsignedPurchase } from "../solanaoffer.js";
import { findBlockhashExpiry, findMismatch } from "../solanaterms.js";
import type { TransactionBuilder, Wallet } from "../wallet.js";
import { getMethodDetails, type Charge, type MppPurchase } from "./offer.js";

/** The reference seller's limits. */
const MAX_MEMO_SIZE = 566;
const COMPUTE_UNIT_LIMIT = 200_000;
const SIGNATURE_SIZE = 64;
const NETWORK_NAMES: Record<string, unknown[]> = {
  mainnet: [undefined, "mainnet", "mainnet-beta"],
  devnet: ["devnet"],
};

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
  const rpc = createSolanaRpc(rpcUrl);
  return {
    wallet,
    purchase,
    method: "solana",
    parseTerms: (challenge, signal) => {
      checkCurrency(wallet, challenge);
      const terms = parseSellerTerms(wallet, challenge);
      return {
        build: createBuilder(rpc, terms, signal),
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
  const { feePayer: isSponsored, feePayerKey } = getMethodDetails(challenge);
  const [feePayer, memo] = [
    isSponsored ? String(feePayerKey) : wallet.payerAddress,
    challenge.request.externalId ?? "",
  ];
  if (!isAddress(feePayer) || (isSponsored && feePayer === wallet.payerAddress)) {
    throw new TypeError(
      `the seller's feePayerKey is ${formatValue(feePayerKey)}, expected an address other than the wallet's`,
    );
  }
  if (typeof memo !== "string" || Buffer.byteLength(memo) > MAX_MEMO_SIZE) {
    throw new TypeError(
      `the seller's externalId ${formatValue(memo)} must be a string of at most ${MAX_MEMO_SIZE} bytes`,
    );
  }
  return { feePayer, memo };
}

/** The builder throws if a simulation fails, unless the purchase is signed: its own payment may have spent the funds. */
function createBuilder(rpc: Rpc<SolanaRpcApi>, terms: SellerTerms, abortSignal: AbortSignal): TransactionBuilder {
  const build = createTransferBuilder({
    ...terms,
    getBlockhash: () => fetchCurrentBlockhash(rpc, abortSignal),
    computeUnitLimit: COMPUTE_UNIT_LIMIT,
    computeUnitPrice: 1n,
  });
  return async (request) => {
    const { wallet } = request;
    await checkOfferPayee(rpc, request, abortSignal);
    const message = await build(request);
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
