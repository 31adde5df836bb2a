// Makes one x402 purchase in a process of its own, and prints the resource. Its input is a BuyerInput.

import { json } from "node:stream/consumers";

import { connect, parseKey, type Config } from "cuvane";
import { fetchPurchase } from "cuvane/x402";
import { createBaseScheme } from "cuvane/x402/base";
import { createSolanaScheme, type SolanaPurchase } from "cuvane/x402/solana";

export interface BuyerInput {
  config: Omit<Config, "key">;
  keyPem: string;
  business: string;
  walletId: string;
  purchase: SolanaPurchase;
  url: string;
}

const { config, keyPem, business, walletId, purchase, url } = (await json(process.stdin)) as BuyerInput;
const wallet = await (await connect({ ...config, key: parseKey(keyPem) })).openWallet(business, walletId);
const createScheme = wallet.chain === "solana" ? createSolanaScheme : createBaseScheme;
process.stdout.write(await (await fetchPurchase(createScheme(wallet, purchase), url)).text());
