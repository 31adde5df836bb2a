// The reference x402 facilitators, on local chains.

import assert from "node:assert/strict";
import type { TestContext } from "node:test";

import {
  generateKeyPairSigner,
  getBase64EncodedWireTransaction,
  getSignatureFromTransaction,
  getTransactionDecoder,
  partiallySignTransaction,
  type Transaction,
} from "@solana/kit";
import type { SchemeNetworkFacilitator } from "@x402/core/types";
import { authorizationTypes } from "@x402/evm";
import { ExactEvmScheme } from "@x402/evm/exact/facilitator";
import { ExactEvmSchemeV1 } from "@x402/evm/exact/v1/facilitator";
import { ExactSvmScheme } from "@x402/svm/exact/facilitator";
import { ExactSvmSchemeV1 } from "@x402/svm/exact/v1/facilitator";
import type { TokenDomain } from "cuvane";
import { hexToBytes, keccak256, stringify, verifyTypedData, type Hex, type VerifyTypedDataParameters } from "viem";

import { callVerifier, type DevCluster } from "./cluster.js";
import type { LocalSolana } from "./svm.js";

/** Settles in LiteSVM, and pays the fee. */
export async function createSolanaFacilitator(
  context: TestContext,
  solana: LocalSolana,
  x402Version: number,
): Promise<{ facilitator: SchemeNetworkFacilitator; feePayer: string }> {
  makeImportedKeysExtractable(context);
  const signer = await generateKeyPairSigner();
  await solana.fundAccount(signer.address, 0n);
  const decodeTransaction = (text: string): Transaction => getTransactionDecoder().decode(Buffer.from(text, "base64"));
  const facilitator = new (x402Version === 1 ? ExactSvmSchemeV1 : ExactSvmScheme)({
    getAddresses: () => [signer.address],
    signTransaction: async (text) =>
      getBase64EncodedWireTransaction(await partiallySignTransaction([signer.keyPair], decodeTransaction(text))),
    simulateTransaction: () => Promise.resolve(),
    sendTransaction: (text) => {
      solana.executeTransaction(decodeTransaction(text));
      return Promise.resolve(getSignatureFromTransaction(decodeTransaction(text)));
    },
    confirmTransaction: () => Promise.resolve(),
  });
  return { facilitator, feePayer: signer.address };
}

/**
 * The facilitator of @x402/svm 2.27 imports the payer's public key as non-extractable. @solana/kit 8.6
 * refuses to verify with such a key, so the facilitator would reject every signature.
 */
function makeImportedKeysExtractable(context: TestContext): void {
  const importKey = crypto.subtle.importKey.bind(crypto.subtle);
  context.mock.method(
    crypto.subtle,
    "importKey",
    (format: "raw", data: BufferSource, algorithm: string, _extractable: boolean, usages: KeyUsage[]) =>
      importKey(format, data, algorithm, true, usages),
  );
}

/** Settles on the development verifier, which keeps balances and accepts each nonce once. */
export function createBaseFacilitator(
  cluster: DevCluster,
  domain: TokenDomain,
  x402Version: number,
): SchemeNetworkFacilitator {
  const rejectCall = (): Promise<never> => Promise.reject(new Error("the facilitator made an unexpected call"));
  return new (x402Version === 1 ? ExactEvmSchemeV1 : ExactEvmScheme)({
    getAddresses: () => [],
    getCode: ({ address }) => Promise.resolve(address === domain.verifyingContract ? "0x60" : undefined),
    verifyTypedData: (parameters) => verifyTypedData(parameters as VerifyTypedDataParameters),
    writeContract: async ({ args }) => {
      const [from, to, value, validAfter, validBefore, nonce, v, r, s] = args;
      const recoveryId = Number(v) - 27;
      assert.ok(recoveryId === 0 || recoveryId === 1, "USDC accepts only a v of 27 or 28");
      const message = { from, to, value, validAfter, validBefore, nonce };
      const typedData = Buffer.from(
        stringify({ types: authorizationTypes, primaryType: "TransferWithAuthorization", domain, message }),
      );
      const signature = Buffer.from([...hexToBytes(r as Hex), ...hexToBytes(s as Hex), recoveryId]).toString("base64");
      const receipt = await callVerifier(cluster, "/v1/transactions", {
        chain: "base",
        message: typedData.toString("base64"),
        signature,
      });
      assert.equal(receipt.status, "executed");
      return keccak256(typedData);
    },
    waitForTransactionReceipt: () => Promise.resolve({ status: "success" }),
    readContract: rejectCall,
    sendTransaction: rejectCall,
  });
}
