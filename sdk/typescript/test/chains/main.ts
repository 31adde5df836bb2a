// Runs Anvil and LiteSVM until SIGINT or SIGTERM, for trying a relay by hand.

import { formatAmount, parseAmount } from "cuvane";

import { startAnvil } from "./anvil.js";
import { startRpcServer } from "./chain.js";
import { startLiteSvm } from "./litesvm.js";

const [base, solana] = await Promise.all([startAnvil(0.2), startLiteSvm(32)]);
const faucet = await startRpcServer(async ({ method, params }) => {
  try {
    const [owner = "", dollars = "0"] = params as string[];
    const chain = owner.startsWith("0x") ? base : solana;
    const methods: Record<string, () => Promise<unknown>> = {
      fundGas: () => chain.fundGas(owner),
      setUsdcBalance: () => chain.setUsdcBalance(owner, parseAmount(dollars)),
      getUsdcBalance: async () => formatAmount(await chain.getUsdcBalance(owner)),
    };
    const handle = methods[method];
    if (handle === undefined)
      throw new Error(`method is ${method}, expected one of ${Object.keys(methods).join(", ")}`);
    return { result: (await handle()) ?? "done" };
  } catch (error) {
    return { error: { code: -32000, message: String(error) } };
  }
});
console.log(`Solana RPC  ${solana.rpcUrl}
Base RPC    ${base.rpcUrl}
Faucet      ${faucet.url}

  curl ${faucet.url} -d '{"method": "fundGas", "params": ["ADDRESS"]}'
  curl ${faucet.url} -d '{"method": "setUsdcBalance", "params": ["ADDRESS", "1000"]}'
  curl ${faucet.url} -d '{"method": "getUsdcBalance", "params": ["ADDRESS"]}'

On Solana, setUsdcBalance also creates the token account, which a payee needs.`);
for (const signal of ["SIGINT", "SIGTERM"]) {
  process.once(signal, () => process.exit());
}
