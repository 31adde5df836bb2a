import { spawn } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import {
  connect,
  generateKey,
  loadKey,
  type Chain,
  type Client,
  type Config,
  type Wallet,
  type WalletPolicy,
} from "cuvane";

export const PACKAGE_DIRECTORY = join(import.meta.dirname, "../../..");
export const PAYEES = {
  solana: "9xQeWvG816bUx9EPjHmaT23yvVM2ZWbrrpZb9PusVFin",
  base: "0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed",
} as const;
export const SECOND_PAYEES = {
  solana: "7EcDhSYGxXyscszYEp35KHN8vvw3svAuLKTzXwCFLtV",
  base: "0xfB6916095ca1df60bB79Ce92cE3Ea74c37c5d359",
} as const;

export interface DevCluster {
  devFile: string;
  /** Has the platform key. */
  config: Config;
  verifierUrl: string;
  nodes: { url: string; pid: number; config_file: string; anchor_file: string }[];
  /** Stops the cluster, calls `whileStopped`, and starts it with the same data. */
  restart: (whileStopped: () => void) => Promise<void>;
}

interface DevDocument extends Pick<DevCluster, "nodes"> {
  cluster_id: string;
  ca_file: string;
  platform_key_file: string;
  verifier_url: string;
}

/** A new business with one wallet, which needs an approval above $100. */
export interface Fixture {
  business: string;
  admin: Client;
  adminKey: Config["key"];
  approver: Client;
  agentConfig: Config;
  wallet: Wallet;
  policy: WalletPolicy;
}

/** Runs `cuvane dev` until the test file ends. */
export async function startCluster(...flags: string[]): Promise<DevCluster> {
  const directory = await mkdtemp(join(tmpdir(), "cuvane-typescript-"));
  const devFile = join(directory, "dev.json");
  let stopProcess = (): Promise<void> => Promise.resolve();
  const startProcess = async (): Promise<void> => {
    const child = spawn(
      join(PACKAGE_DIRECTORY, "build/cuvane"),
      ["dev", "--dir", directory, "--shards", "4", ...flags],
      {
        stdio: ["ignore", "ignore", "inherit"],
      },
    );
    const exited = once(child, "exit");
    child.unref(); // Node 20 runs a file's after hooks only once nothing else keeps it alive.
    stopProcess = async () => {
      child.ref();
      child.kill();
      await exited;
    };
    await waitUntil("cuvane dev is ready", () => {
      if (child.exitCode !== null) {
        throw new Error(`cuvane dev exited with code ${child.exitCode}`);
      }
      return existsSync(devFile);
    });
  };
  after(async () => {
    await stopProcess();
    await rm(directory, { recursive: true });
  });
  await startProcess();
  const restart = async (whileStopped: () => void): Promise<void> => {
    await stopProcess();
    await rm(devFile, { force: true });
    whileStopped();
    await startProcess();
  };
  const { cluster_id, ca_file, platform_key_file, verifier_url, nodes } = JSON.parse(
    await readFile(devFile, "utf8"),
  ) as DevDocument;
  const config = {
    urls: nodes.map(({ url }) => url),
    clusterId: cluster_id,
    ca: await readFile(ca_file),
    key: await loadKey(platform_key_file),
  };
  return { devFile, config, verifierUrl: verifier_url, nodes, restart };
}

export async function createFixture(
  cluster: DevCluster,
  chain: Chain,
  overrides: Partial<WalletPolicy> = {},
): Promise<Fixture> {
  await avoidMidnight();
  const platform = await connect(cluster.config);
  const agentConfig = { ...cluster.config, key: generateKey() };
  const adminKey = generateKey();
  const [admin, approver, agent] = [
    platform.withKey(adminKey),
    platform.withKey(generateKey()),
    platform.withKey(agentConfig.key),
  ];
  const business = randomUUID();
  const policy = {
    version: 1,
    agents: [agent.publicKey],
    payees: [PAYEES[chain], SECOND_PAYEES[chain]],
    per_payment_limit: "500",
    daily_cap: "1000",
    approvals: [{ above: "100", required: 1 }],
    ...overrides,
  };
  await platform.putBusiness(business, { version: 1, admins: [admin.publicKey], approvers: [approver.publicKey] });
  await admin.createWallets(business, [{ id: "buyer", chain, policy }], { allowUnconfirmedAddresses: true });
  return {
    business,
    admin,
    adminKey,
    approver,
    agentConfig,
    policy,
    wallet: await agent.openWallet(business, "buyer"),
  };
}

/** Returns the dollars that the cluster has counted against the wallet's cap. */
export async function getSignedTotal({ admin, business, wallet }: Fixture): Promise<string> {
  return (await admin.getWallet(business, wallet.id)).budget.signed;
}

/** Waits for a payment in the approvers' inbox, calls `beforeDecision`, and decides on it. */
export async function decideNextPayment(
  { approver, business }: Fixture,
  decision: "approve" | "reject",
  beforeDecision?: () => void,
): Promise<void> {
  await waitUntil("a payment is pending", async () => {
    for await (const payment of approver.listPayments(business, { status: "pending_approval" })) {
      beforeDecision?.();
      await approver.decidePayment(business, payment, decision);
      return true;
    }
    return false;
  });
}

export async function callVerifier(
  cluster: DevCluster,
  path: string,
  body?: object,
): Promise<{ status?: string; balance?: string }> {
  const response = await fetch(cluster.verifierUrl + path, body && { method: "POST", body: JSON.stringify(body) });
  return (await response.json()) as object;
}

/** Sleeps until the next UTC day if that starts within two minutes, because daily budgets start again from zero then. */
async function avoidMidnight(): Promise<void> {
  const remainingMs = 86_400_000 - (Date.now() % 86_400_000);
  if (remainingMs < 120_000) {
    await sleep(remainingMs);
  }
}

export async function waitUntil(description: string, condition: () => boolean | Promise<boolean>): Promise<void> {
  const deadline = Date.now() + 120_000;
  while (!(await condition())) {
    if (Date.now() > deadline) {
      throw new Error(`timeout waiting until ${description}`);
    }
    await sleep(25);
  }
}
