// Sells POST /search with the reference x402 middleware and facilitators, on the chains of `npm run chains`, and prints
// its URL. It runs in the directory of the TypeScript SDK.

import { once } from "node:events";

import * as kit from "@solana/kit";
import { x402Facilitator } from "@x402/core/facilitator";
import { toFacilitatorEvmSigner } from "@x402/evm";
import { ExactEvmScheme as BaseFacilitator } from "@x402/evm/exact/facilitator";
import { ExactEvmScheme as BaseServer } from "@x402/evm/exact/server";
import { paymentMiddleware, x402ResourceServer } from "@x402/express";
import { declarePaymentIdentifierExtension, PAYMENT_IDENTIFIER } from "@x402/extensions/payment-identifier";
import { SOLANA_MAINNET_CAIP2 } from "@x402/svm";
import { ExactSvmScheme as SolanaFacilitator } from "@x402/svm/exact/facilitator";
import { ExactSvmScheme as SolanaServer } from "@x402/svm/exact/server";
import express from "express";
import { createWalletClient, http, publicActions } from "viem";
import { generatePrivateKey, privateKeyToAccount } from "viem/accounts";
import { base } from "viem/chains";

const { solanaUrl, baseUrl, faucetUrl, payees } = JSON.parse(process.argv[1]);
const BASE_NETWORK = `eip155:${base.id}`;

// The facilitator imports the payer's key as non-extractable, and @solana/kit refuses to verify with such a key.
const importKey = crypto.subtle.importKey.bind(crypto.subtle);
crypto.subtle.importKey = (format, data, algorithm, _extractable, usages) => importKey(format, data, algorithm, true, usages);

const account = privateKeyToAccount(generatePrivateKey());
const feePayer = await kit.generateKeyPairSigner();
for (const address of [account.address, feePayer.address]) {
  await fetch(faucetUrl, { method: "POST", body: JSON.stringify({ method: "fundGas", params: [address] }) });
}
const baseClient = createWalletClient({ account, chain: base, transport: http(baseUrl), pollingInterval: 100 });
const baseSigner = toFacilitatorEvmSigner({ ...baseClient.extend(publicActions), address: account.address });
const solanaSigner = {
  getAddresses: () => [feePayer.address],
  signTransaction: async (text) => {
    const transaction = kit.getTransactionDecoder().decode(Buffer.from(text, "base64"));
    return kit.getBase64EncodedWireTransaction(await kit.partiallySignTransaction([feePayer.keyPair], transaction));
  },
  // The local chain simulates and executes a transaction within sendTransaction.
  simulateTransaction: async () => undefined,
  sendTransaction: (text) => kit.createSolanaRpc(solanaUrl).sendTransaction(text, { encoding: "base64" }).send(),
  confirmTransaction: async () => undefined,
};
const facilitator = new x402Facilitator()
  .register(BASE_NETWORK, new BaseFacilitator(baseSigner))
  .register(SOLANA_MAINNET_CAIP2, new SolanaFacilitator(solanaSigner));
const server = new x402ResourceServer(facilitator)
  .register(BASE_NETWORK, new BaseServer())
  .register(SOLANA_MAINNET_CAIP2, new SolanaServer());
const route = {
  accepts: [
    { scheme: "exact", network: BASE_NETWORK, payTo: payees.base, price: "$0.0125" },
    { scheme: "exact", network: SOLANA_MAINNET_CAIP2, payTo: payees.solana, price: "$0.0125" },
  ],
  description: "Météo 🌧",
  extensions: { [PAYMENT_IDENTIFIER]: declarePaymentIdentifierExtension(true) },
};
const listener = express()
  .use(express.json(), paymentMiddleware({ "POST /search": route }, server))
  .post("/search", (request, response) => response.send(`results for ${request.body.query}`))
  .listen(0, "127.0.0.1");
await once(listener, "listening");
console.log(`http://127.0.0.1:${listener.address().port}/search`);
