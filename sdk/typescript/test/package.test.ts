import assert from "node:assert/strict";
import { cp, mkdir, mkdtemp, readdir, readFile, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join, relative } from "node:path";
import { test } from "node:test";

import { PACKAGE_DIRECTORY, PAYEES, startCluster } from "./support/cluster.js";
import { runProgram } from "./support/process.js";

const FIRST_PAYMENT = `
import { readFile } from "node:fs/promises";
import { connect, createAuthorizationBuilder, loadKey, type SignedPayment } from "cuvane";

const dev = JSON.parse(await readFile(process.argv[2], "utf8"));
const key = await loadKey(dev.platform_key_file);
const client = await connect({ urls: [dev.nodes[0].url], clusterId: dev.cluster_id, ca: await readFile(dev.ca_file), key });
const policy = { version: 1, agents: [client.publicKey], payees: ["${PAYEES.base}"], per_payment_limit: "5", daily_cap: "5" };
await client.putBusiness("acme", { version: 1, admins: [client.publicKey] });
await client.createWallets("acme", [{ id: "buyer", chain: "base", policy }]);
const wallet = await client.openWallet("acme", "buyer");
const payment: SignedPayment = await wallet.pay("order-1", { asset: "USDC", payee: policy.payees[0], amount: "2" }, createAuthorizationBuilder());
console.log(payment.status);
`;
const cluster = await startCluster();

async function installInNewProject(project: string, source: string): Promise<void> {
  await mkdir(project);
  await writeFile(join(project, "package.json"), '{"type": "module"}');
  await runProgram("npm", ["install", "--no-audit", "--no-fund", "--prefer-offline", source], { cwd: project });
}

test("a clean checkout installs, and its packed module pays in an empty project without chain libraries", async (context) => {
  const directory = await mkdtemp(join(tmpdir(), "cuvane-package-"));
  context.after(() => rm(directory, { recursive: true }));
  const [checkout, project] = [join(directory, "checkout"), join(directory, "project")];
  const isSource = (path: string): boolean =>
    !["node_modules", "dist", "build"].includes(relative(PACKAGE_DIRECTORY, path));
  await cp(PACKAGE_DIRECTORY, checkout, { recursive: true, filter: isSource });
  await installInNewProject(join(directory, "linked"), checkout);
  const importScript = 'import { formatAmount } from "cuvane"; console.log(formatAmount(1n));';
  assert.equal(
    await runProgram(process.execPath, ["--input-type=module"], {
      cwd: join(directory, "linked"),
      input: importScript,
    }),
    "0.000001\n",
  );

  const archive = (await runProgram("npm", ["pack", "--silent"], { cwd: checkout })).trim();
  await installInNewProject(project, join(checkout, archive));
  const installed = (await readdir(join(project, "node_modules"))).filter((name) => !name.startsWith("."));
  assert.deepEqual(installed, ["@noble", "@scure", "cuvane", "lossless-json", "undici"]);

  await writeFile(join(project, "main.ts"), FIRST_PAYMENT);
  const compilerOptions = [
    "--strict",
    "--module",
    "nodenext",
    "--types",
    "node",
    "--typeRoots",
    join(checkout, "node_modules/@types"),
  ];
  await runProgram(join(checkout, "node_modules/.bin/tsc"), [...compilerOptions, "main.ts"], { cwd: project });
  assert.equal(await runProgram(process.execPath, ["main.js", cluster.devFile], { cwd: project }), "signed\n");
});

test("the lock file names no registry but the public one", async () => {
  const lock = JSON.parse(await readFile(join(PACKAGE_DIRECTORY, "package-lock.json"), "utf8")) as {
    packages: Record<string, { resolved?: string }>;
  };
  assert.deepEqual(
    Object.values(lock.packages).filter(
      ({ resolved }) => resolved && !resolved.startsWith("https://registry.npmjs.org/"),
    ),
    [],
  );
});
