import { spawn } from "node:child_process";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { createInterface } from "node:readline";

import solc from "solc";
import { createTestClient, http, parseAbi, publicActions, walletActions, type Address, type Hex } from "viem";
import { base } from "viem/chains";

import type { LocalChain } from "./chain.js";

const PACKAGE_DIRECTORY = join(import.meta.dirname, "../../..");
const USDC = {
  address: "0x833589fCD6eDb6E08f4c7C32D4f71b54bdA02913",
  abi: parseAbi([
    "function setBalance(address, uint256)",
    "function blockAccount(address)",
    "function balanceOf(address) view returns (uint256)",
  ]),
} as const;

export interface LocalBase extends LocalChain {
  blockAccount(owner: string): Promise<void>;
}

async function compileUsdc(): Promise<Hex> {
  const content = await readFile(join(PACKAGE_DIRECTORY, "test/chains/Usdc.sol"), "utf8");
  const outputSelection = { usdc: { Usdc: ["evm.deployedBytecode.object"] } };
  const settings = { viaIR: true, optimizer: { enabled: true }, evmVersion: "cancun", outputSelection };
  const compile = solc.compile as (input: string) => string;
  const output = JSON.parse(
    compile(JSON.stringify({ language: "Solidity", sources: { usdc: { content } }, settings })),
  ) as {
    contracts: { usdc: { Usdc: { evm: { deployedBytecode: { object: string } } } } };
  };
  return `0x${output.contracts.usdc.Usdc.evm.deployedBytecode.object}`;
}

/** Returns the creation code of Multicall3, which viem ships for its deployless calls. */
async function loadMulticallCode(): Promise<Hex> {
  const path = join(PACKAGE_DIRECTORY, "node_modules/viem/_esm/constants/contracts.js");
  return ((await import(path)) as { multicall3Bytecode: Hex }).multicall3Bytecode;
}

/** Starts Anvil as Base mainnet. A block is finalized after two more. */
export async function startAnvil(blockSeconds: number): Promise<LocalBase> {
  const flags = `--port 0 --chain-id ${base.id} --block-time ${blockSeconds} --slots-in-an-epoch 1 --base-fee 5000000 --gas-limit 375000000`;
  const launcher = join(PACKAGE_DIRECTORY, "node_modules/@foundry-rs/anvil/bin.mjs");
  const anvil = spawn(process.execPath, [launcher, ...flags.split(" ")], { stdio: ["ignore", "pipe", "inherit"] });
  const stop = (): void => void anvil.kill();
  process.once("exit", stop);
  const rpcUrl = await new Promise<string>((resolve, reject) => {
    anvil.once("exit", (code) => reject(new Error(`anvil exited with code ${code}`)));
    createInterface(anvil.stdout).on("line", (line) => {
      if (line.startsWith("Listening on ")) resolve(line.replace("Listening on ", "http://"));
    });
  });
  const client = createTestClient({ chain: base, mode: "anvil", transport: http(rpcUrl), pollingInterval: 100 })
    .extend(publicActions)
    .extend(walletActions);
  const [account = "0x"] = await client.getAddresses();
  const { data: multicallCode = "0x" } = await client.call({ data: await loadMulticallCode() });
  await client.setCode({ address: base.contracts.multicall3.address, bytecode: multicallCode });
  await client.setCode({ address: USDC.address, bytecode: await compileUsdc() });
  const waitForBlock = async (hash: Promise<Hex>): Promise<void> => {
    await client.waitForTransactionReceipt({ hash: await hash });
  };
  return {
    rpcUrl,
    stop,
    setUsdcBalance: (owner, amount) =>
      waitForBlock(
        client.writeContract({ ...USDC, account, functionName: "setBalance", args: [owner as Address, amount] }),
      ),
    blockAccount: (owner) =>
      waitForBlock(client.writeContract({ ...USDC, account, functionName: "blockAccount", args: [owner as Address] })),
    getUsdcBalance: (owner) => client.readContract({ ...USDC, functionName: "balanceOf", args: [owner as Address] }),
    fundGas: (owner) => client.setBalance({ address: owner as Address, value: 100n * 10n ** 18n }),
    getGasBalance: (owner) => client.getBalance({ address: owner as Address }),
    advanceClock: (seconds) => client.increaseTime({ seconds }).then(() => undefined),
  };
}
