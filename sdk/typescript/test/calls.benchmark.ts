// Times each kind of call on a small and a large business. `npm run benchmark` runs it.

import { randomUUID } from "node:crypto";
import { test } from "node:test";

import { getBase58Decoder, type Blockhash } from "@solana/kit";
import { connect, createAuthorizationBuilder, type Chain, type Payment } from "cuvane";
import { createTransferBuilder } from "cuvane/solana";

import { createFixture, PAYEES, SECOND_PAYEES, startCluster } from "./support/cluster.js";

const DURATION_MS = 700;
const builders = {
  solana: createTransferBuilder({ getBlockhash: () => SECOND_PAYEES.solana as Blockhash }),
  base: createAuthorizationBuilder(),
};
const cluster = await startCluster();

/** Repeats `call` and prints its median duration and this process's CPU time, both divided by `itemCount`. */
async function measureCall(name: string, call: () => Promise<unknown>, itemCount = 1): Promise<void> {
  await call();
  const [durations, initialUsage] = [[] as number[], process.cpuUsage()];
  for (const end = performance.now() + DURATION_MS; performance.now() < end;) {
    const startedAt = performance.now();
    await call();
    durations.push(performance.now() - startedAt);
  }
  const { user, system } = process.cpuUsage(initialUsage);
  const medianMs = durations.sort((first, second) => first - second)[durations.length >> 1] ?? NaN;
  const formatMs = (value: number): string => (value / itemCount).toFixed(2).padStart(8);
  console.log(
    `${name.padEnd(36)}${formatMs(medianMs)} ms${formatMs((user + system) / 1000 / durations.length)} ms of CPU`,
  );
}

function generatePayees(count: number): string[] {
  return Array.from({ length: count }, () => getBase58Decoder().decode(crypto.getRandomValues(new Uint8Array(32))));
}

for (const [walletCount, payeeCount] of [
  [10, 8],
  [10_000, 10_000],
] as const) {
  test(`${walletCount} wallets, of which one has ${payeeCount} payees`, async () => {
    const overrides = { daily_cap: "100000000", payees: [PAYEES.solana, ...generatePayees(payeeCount - 1)] };
    const { admin, approver, agentConfig, business, policy, wallet } = await createFixture(
      cluster,
      "solana",
      overrides,
    );
    for (let start = 0; start < walletCount; start += 1000) {
      const ids = Array.from({ length: Math.min(walletCount, 1000) }, (_, index) => `wallet-${start + index}`);
      await admin.createWallets(
        business,
        ids.map((id) => ({ id, chain: "base", policy: { ...policy, payees: [PAYEES.base] } })),
      );
    }
    const wallets = { solana: wallet, base: await (await connect(agentConfig)).openWallet(business, "wallet-0") };
    const pay = (chain: Chain, amount = "1"): Promise<Payment> =>
      wallets[chain].startPayment(randomUUID(), { asset: "USDC", payee: PAYEES[chain], amount }, builders[chain]);
    for (const chain of ["solana", "base"] as const) {
      await measureCall(
        `pay on ${chain}, 200 at once`,
        () => Promise.all(Array.from({ length: 200 }, () => pay(chain))),
        200,
      );
      await measureCall(`pay on ${chain}`, () => pay(chain));
    }
    const { request_id: requestId } = await pay("solana");
    await measureCall("read a payment", () => wallet.getPayment(requestId));
    await measureCall("read a wallet", () => admin.getWallet(business, wallet.id));
    await measureCall("list up to 1,000 wallets", () =>
      admin.listWallets(business, "wallet-").getPage({ limit: 1000 }),
    );
    await measureCall("list 1,000 payments", () => admin.listPayments(business).getPage({ limit: 1000 }));
    await measureCall("start and approve a payment", async () =>
      approver.decidePayment(business, await pay("solana", "200"), "approve"),
    );
    await measureCall("edit a policy", () =>
      admin.putWalletPolicy(business, wallet.id, { ...policy, version: ++policy.version }),
    );
  });
}
