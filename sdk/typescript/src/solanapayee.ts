// Reads of the chain that keep a Solana transfer from losing its funds.

import { base64 } from "@scure/base";
import { getMultisigSize, getTokenDecoder, getTokenSize, TOKEN_PROGRAM_ADDRESS } from "@solana-program/token";
import type { Address, GetAccountInfoApi, GetGenesisHashApi, Rpc } from "@solana/kit";

import type { SolanaNetwork } from "./builder.js";

const TOKEN_PROGRAMS = [TOKEN_PROGRAM_ADDRESS, "TokenzQdBNbLqP5VEhdkAS6EPFLC1PHnBqCXEpPxuEb"];
/** The public networks. A local validator has another genesis hash. */
const NETWORKS_BY_GENESIS_HASH = new Map([
  ["5eykt4UsFv8P8NJdTREpY1vzqKqZKvdpKuc147dw2N9d", "mainnet"],
  ["EtWTRABZaYq6iMfeYKouRu166VU2xqa1wcaWoxPkrZBG", "devnet"],
  ["4uhcVJyU9pJkvQyS88uRDiswHXSCkY3zQawwpjk2NsNY", "testnet"],
]);

export type PayeeRpc = Rpc<GetAccountInfoApi & GetGenesisHashApi>;

/** Returns undefined unless `account` is a token account. */
async function fetchTokenOwner(
  rpc: PayeeRpc,
  account: Address,
  abortSignal?: AbortSignal,
): Promise<Address | undefined> {
  const { value } = await rpc
    .getAccountInfo(account, { encoding: "base64", commitment: "confirmed" })
    .send({ abortSignal });
  if (value === null || !TOKEN_PROGRAMS.includes(value.owner)) {
    return undefined;
  }
  const data = base64.decode(value.data[0]);
  const isMultisig = value.owner === TOKEN_PROGRAM_ADDRESS && data.length === getMultisigSize();
  return isMultisig || data.length < getTokenSize() ? undefined : getTokenDecoder().decode(data).owner;
}

export interface PayeeState {
  /** Describes why the payee could not spend what it receives. */
  obstacle?: string;
  hasAccount: boolean;
}

/**
 * Reads `payee` and its `tokenAccount`, which is absent for SOL. The instruction SetAuthority gives such an
 * account to another key. It throws if the server has another public network.
 */
export async function fetchPayeeState(
  rpc: PayeeRpc,
  network: SolanaNetwork,
  payee: Address,
  tokenAccount?: Address,
  abortSignal?: AbortSignal,
): Promise<PayeeState> {
  const [genesisHash, payeeOwner] = await Promise.all([
    rpc.getGenesisHash().send({ abortSignal }),
    fetchTokenOwner(rpc, payee, abortSignal),
  ]);
  const serverNetwork = NETWORKS_BY_GENESIS_HASH.get(genesisHash) ?? network;
  if (serverNetwork !== network) {
    throw new Error(`the RPC server has another network than the cluster's: ${serverNetwork}, expected ${network}`);
  }
  if (payeeOwner !== undefined) {
    const obstacle = `payee ${payee} is a token account, and funds sent to it would be lost: expected the owner's address`;
    return { obstacle, hasAccount: false };
  }
  // The development chain learns a token account's owner from the read of the payee, so this read must follow that one.
  const accountOwner = tokenAccount && (await fetchTokenOwner(rpc, tokenAccount, abortSignal));
  if (accountOwner === undefined || accountOwner === payee) {
    return { hasAccount: accountOwner !== undefined };
  }
  const obstacle = `the token account ${tokenAccount} of payee ${payee} now belongs to ${accountOwner}, and funds sent to it would be lost`;
  return { obstacle, hasAccount: true };
}
