// Starts or resumes a payment with the TypeScript SDK, and prints it. It runs in that package's directory.

import { readFile } from "node:fs/promises";

import { connect, createAuthorizationBuilder, loadKey } from "cuvane";
import { createTransferBuilder } from "cuvane/solana";

const { urls, clusterId, caFile, keyFile, rpcUrl, business, requestId, intent } = JSON.parse(process.argv[1]);
const client = await connect({ urls, clusterId, ca: await readFile(caFile), key: await loadKey(keyFile) });
const wallet = await client.openWallet(business, "buyer");
const build = wallet.chain === "base" ? createAuthorizationBuilder() : createTransferBuilder({ rpcUrl });
console.log(JSON.stringify(await wallet.startPayment(requestId, intent, build)));
client.close();
