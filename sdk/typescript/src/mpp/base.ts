import { Challenge, type Credential } from "mppx";
import { challengeHash, toSource } from "mppx/evm";

import {
  buildAuthorization,
  DEFAULT_VALIDITY_SECONDS,
  findAuthorizationExpiry,
  getSignedAuthorization,
} from "../authorization.js";
import { addFundsCheck, checkRpcUrl, type BaseFundsOptions } from "../basefunds.js";
import { formatValue, ignoreProblem, UnusablePaymentError } from "../errors.js";
import { checkPurchase } from "../purchase.js";
import { ReusedOfferError } from "../seller.js";
import type { SignedPayment } from "../types.js";
import type { TransactionBuilder, Wallet } from "../wallet.js";
import { getMethodDetails, getRemainingSeconds, type Charge, type MppPurchase } from "./offer.js";
import { claimNonce, type ChallengeStore } from "./store.js";

export { createDirectoryStore, type ChallengeStore } from "./store.js";

export interface BaseMppPurchase extends MppPurchase, BaseFundsOptions {
  /** Every retry of the purchase needs the same store. */
  challengeStore: ChallengeStore;
}

/** Returns the MPP method `evm` for one purchase on Base. It pays with an EIP-3009 authorization. */
export function createBaseCharge(wallet: Wallet, { challengeStore, rpcUrl, ...purchase }: BaseMppPurchase): Charge {
  checkPurchase(wallet, "base", purchase);
  checkRpcUrl(rpcUrl);
  return {
    wallet,
    purchase,
    method: "evm",
    parseTerms: (challenge, signal) => {
      checkTerms(wallet, challenge);
      return {
        build: addFundsCheck(createBuilder(challenge, challengeStore), rpcUrl, signal),
        createCredential: (payment) => createCredential(wallet, challengeStore, payment),
      };
    },
    findExpiry: (payment) => Promise.resolve(findAuthorizationExpiry(payment)),
  };
}

function checkTerms({ baseToken }: Wallet, challenge: Challenge.Challenge): void {
  const { currency } = challenge.request;
  const { chainId, credentialTypes } = getMethodDetails(challenge);
  if (chainId !== baseToken.chainId || String(currency).toLowerCase() !== baseToken.verifyingContract.toLowerCase()) {
    throw new TypeError(
      `the seller asks for currency ${formatValue(currency)} on chain ${formatValue(chainId)}, expected USDC on chain ${baseToken.chainId}`,
    );
  }
  if (!Array.isArray(credentialTypes) || !credentialTypes.includes("authorization")) {
    throw new TypeError(
      `the seller's credentialTypes are ${formatValue(credentialTypes)}, expected "authorization" among them`,
    );
  }
}

/** The builder stores the challenge before it returns, so no signature exists without it. */
function createBuilder(challenge: Challenge.Challenge, store: ChallengeStore): TransactionBuilder {
  const [nonce, serialized] = [challengeHash(challenge), Challenge.serialize(challenge)];
  return async ({ wallet, requestId, intent, clusterTime = Date.now(), maxValiditySeconds = Infinity }) => {
    const seconds = Math.min(getRemainingSeconds(challenge, clusterTime), maxValiditySeconds, DEFAULT_VALIDITY_SECONDS);
    // A signed purchase keeps its stored bytes, whatever this builder returns.
    if (
      !(await claimNonce(store, `${nonce}-${wallet.address}`, requestId)) &&
      (await ignoreProblem(wallet.getPayment(requestId)))?.status !== "signed"
    ) {
      throw new ReusedOfferError([`another purchase has answered the challenge ${formatValue(challenge.id)}`]);
    }
    await store.set(nonce, serialized);
    return buildAuthorization(wallet, intent, Math.floor(clusterTime / 1000) + seconds, nonce);
  };
}

async function createCredential(
  wallet: Wallet,
  challengeStore: ChallengeStore,
  payment: SignedPayment,
): Promise<Credential.Credential> {
  const { authorization, signature } = getSignedAuthorization(payment);
  const serialized = await challengeStore.get(authorization.nonce);
  if (!serialized) {
    throw new UnusablePaymentError(
      payment,
      `challengeStore has no challenge for its nonce ${authorization.nonce}, so retry with the store of the first call`,
    );
  }
  const challenge = Challenge.deserialize(serialized);
  const payload = { type: "authorization", ...authorization, signature };
  const source = toSource({ address: authorization.from, chainId: wallet.baseToken.chainId });
  return { challenge, payload, source };
}
