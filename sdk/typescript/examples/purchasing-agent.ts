// A purchasing agent on a development cluster. It makes a small payment, retries it, is refused one
// above its limit, and makes one that waits until you approve it at the terminal.
//
//   cuvane dev --dir /tmp/cuvane
//   npm run example -- /tmp/cuvane/dev.json

import { randomUUID } from "node:crypto";
import { readFile } from "node:fs/promises";
import { createInterface } from "node:readline";

import { connect, generateKey, loadKey, OutcomeUnknownError, RefusedError, type Client, type Wallet } from "cuvane";
import { createTransferBuilder } from "cuvane/solana";

interface DevCluster {
  cluster_id: string;
  ca_file: string;
  platform_key_file: string;
  verifier_url: string;
  nodes: { url: string }[];
}

const SUPPLIER = "9xQeWvG816bUx9EPjHmaT23yvVM2ZWbrrpZb9PusVFin";

const [, , devFile] = process.argv;
if (devFile === undefined) {
  console.error("usage: purchasing-agent DIR/dev.json");
  process.exit(2);
}
const cluster = JSON.parse(await readFile(devFile, "utf8")) as DevCluster;
const business = `example-${randomUUID()}`;

/** The development verifier stands in for a Solana RPC server. */
async function callVerifier<T>(path: string, body?: object): Promise<T> {
  const response = await fetch(cluster.verifier_url + path, body && { method: "POST", body: JSON.stringify(body) });
  if (!response.ok) {
    throw new Error(`the verifier answered ${path} with HTTP status ${response.status}`);
  }
  return (await response.json()) as T;
}

/** In production, each of these four keys belongs to another party. */
async function createBusiness(): Promise<{ wallet: Wallet; approver: Client }> {
  const platform = await connect({
    urls: cluster.nodes.map(({ url }) => url),
    clusterId: cluster.cluster_id,
    ca: await readFile(cluster.ca_file),
    key: await loadKey(cluster.platform_key_file),
  });
  const admin = platform.withKey(generateKey());
  const approver = platform.withKey(generateKey());
  const agent = platform.withKey(generateKey());
  await platform.putBusiness(business, { version: 1, admins: [admin.publicKey], approvers: [approver.publicKey] });
  const policy = {
    version: 1,
    agents: [agent.publicKey],
    payees: [SUPPLIER],
    per_payment_limit: "500",
    daily_cap: "1000",
    approvals: [{ above: "100", required: 1 }],
  };
  await admin.createWallets(business, [{ id: "supplies", chain: "solana", policy }]);
  const wallet = await agent.openWallet(business, "supplies");
  await callVerifier("/v1/fund", { address: wallet.address, amount: "1000" });
  return { wallet, approver };
}

/** The agent. The order's ID is the request ID, so it is safe to call this again after any error or crash. */
async function payOrder(wallet: Wallet, orderId: string, amount: string, description: string): Promise<void> {
  try {
    const payment = await wallet.pay(
      orderId,
      { asset: "USDC", payee: SUPPLIER, amount, description },
      createTransferBuilder({ rpcUrl: `${cluster.verifier_url}/solana` }),
    );
    const receipt = await callVerifier<{ status: string }>("/v1/transactions", {
      message: payment.transaction,
      signature: payment.signature,
    });
    console.log(`${orderId}: $${payment.intent.amount} signed; on the chain: ${receipt.status}`);
  } catch (error) {
    if (error instanceof RefusedError) {
      console.log(`${orderId}: refused: ${error.reason.code}`);
    } else if (error instanceof OutcomeUnknownError) {
      console.log(`${orderId}: outcome unknown; pay it again later with the same ID`);
    } else {
      throw error;
    }
  }
}

/** The person. Waits for the next payment that needs approval, and asks at the terminal. */
async function reviewNextPayment(approver: Client): Promise<void> {
  for await (const { payment } of approver.streamEvents(business)) {
    if (payment?.status === "pending_approval") {
      console.log(`Approve $${payment.intent.amount} for ${JSON.stringify(payment.intent.description)}? [y/N]`);
      await approver.decidePayment(business, payment, (await readLine()) === "y" ? "approve" : "reject");
      return;
    }
  }
}

async function readLine(): Promise<string> {
  const lines = createInterface({ input: process.stdin });
  const { value = "" } = (await lines[Symbol.asyncIterator]().next()) as { value?: string };
  lines.close();
  return value.trim();
}

const { wallet, approver } = await createBusiness();
await payOrder(wallet, "order-1", "12.50", "Printer paper");
await payOrder(wallet, "order-1", "12.50", "Printer paper");
await payOrder(wallet, "order-2", "900", "Espresso machine");
await Promise.all([payOrder(wallet, "order-3", "250", "Monitor"), reviewNextPayment(approver)]);
const { balance } = await callVerifier<{ balance: string }>(`/v1/balances/${wallet.address}`);
console.log(`Balance: $${balance}`);
