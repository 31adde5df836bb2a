// The builder of Solana transfers.

import {
  findAssociatedTokenPda,
  getCreateAssociatedTokenIdempotentInstruction,
  getTransferCheckedInstruction,
  getTransferInstruction,
  TOKEN_PROGRAM_ADDRESS,
} from "@solana-program/token";
import {
  AccountRole,
  address,
  appendTransactionMessageInstructions,
  compileTransaction,
  createNoopSigner,
  createTransactionMessage,
  getU32Encoder,
  getU64Encoder,
  pipe,
  setTransactionMessageFeePayer,
  setTransactionMessageLifetimeUsingBlockhash,
  type Address,
  type Blockhash,
  type Instruction,
  type ProgramDerivedAddress,
} from "@solana/kit";

import { parseAmount, USDC_DECIMALS } from "./amount.js";
import type { SolanaNetwork, TransferBuilder, TransferRequest } from "./builder.js";
import { BoundedCache } from "./cache.js";
import { PayeeIsNoOwnerError } from "./payeeerror.js";
import { limitBlockhashAge, measureSlotMs } from "./slottime.js";
import { fetchCurrentBlockhash, RPC_TIMEOUT_MS } from "./solanahealth.js";
import { fetchPayeeState } from "./solanapayee.js";
import { createRpcClient } from "./solanarpc.js";
import { deriveReference, MEMO_PROGRAM } from "./solanaterms.js";
import { USDC_MINT_ADDRESSES } from "./usdcaccount.js";

/** The mint of USDC on mainnet. */
export const USDC_MINT: Address = address(USDC_MINT_ADDRESSES.mainnet);
/** A wallet pays only with the mint of its `solanaNetwork`. */
export const USDC_MINTS: Readonly<Record<SolanaNetwork, Address>> = {
  mainnet: USDC_MINT,
  devnet: address(USDC_MINT_ADDRESSES.devnet),
};
const SYSTEM_PROGRAM = address("11111111111111111111111111111111");
const COMPUTE_BUDGET_PROGRAM = address("ComputeBudget111111111111111111111111111111");
const COMPUTE_LIMIT_TAG = 2;
const COMPUTE_PRICE_TAG = 3;
const SYSTEM_TRANSFER_TAG = [2, 0, 0, 0];

/** Each derivation takes several asynchronous hashes. */
const tokenAccounts = new BoundedCache<Promise<ProgramDerivedAddress>>(16_384);

export interface TransferOptions {
  /** The Solana server that supplies blockhashes, and shows that the payee still owns its token account. */
  rpcUrl?: string;
  /** Replaces that server's blockhashes. Without `rpcUrl` the builder reads no chain, so the caller checks the payee. */
  getBlockhash?: () => Blockhash | Promise<Blockhash>;
  /** Pays the fee and any rent, and must also sign; the wallet if absent. */
  feePayer?: Address;
  /** Creates the payee's USDC account unless it exists. Its rent counts toward `max_fee_lamports`. */
  createPayeeAccount?: boolean;
  /** Makes the wallet fund that account instead of `feePayer`. */
  walletPaysRent?: boolean;
  computeUnitLimit?: number;
  /** The priority fee, in micro-lamports for each compute unit. */
  computeUnitPrice?: bigint;
  /**
   * Replaces the request ID as the memo of a token transfer, or omits the memo if it is empty. The transfer then lists
   * one more read-only account, which derives from the request ID and keeps the bytes of two payments distinct.
   */
  memo?: string;
  /** Leaves that account out. The caller then makes the bytes distinct, such as with the compute budget. */
  omitsReference?: boolean;
}

/**
 * Returns the builder of transfers for `Wallet.pay` and `withdraw`. The request ID is the memo, so two payments
 * of one amount under one blockhash have different bytes.
 */
export function createTransferBuilder({
  rpcUrl,
  getBlockhash,
  feePayer,
  createPayeeAccount,
  walletPaysRent,
  computeUnitLimit,
  computeUnitPrice,
  memo,
  omitsReference,
}: TransferOptions): TransferBuilder {
  const rpc = rpcUrl === undefined ? undefined : createRpcClient(rpcUrl);
  const fetchBlockhash = getBlockhash
    ? () => getBlockhash()
    : rpc &&
      (async (request: TransferRequest): Promise<Blockhash> => {
        limitBlockhashAge(request, await measureSlotMs(rpc, rpcUrl));
        return fetchCurrentBlockhash(rpc, AbortSignal.timeout(RPC_TIMEOUT_MS));
      });
  if (fetchBlockhash === undefined) {
    throw new TypeError("rpcUrl and getBlockhash are absent, expected at least one");
  }
  return async (request) => {
    const { wallet, requestId, intent, otherAsset } = request;
    const authority = createNoopSigner(address(wallet.address));
    const payer = feePayer === undefined || feePayer === authority.address ? authority : createNoopSigner(feePayer);
    const payee = address(intent.payee);
    const { token, units: amount } = otherAsset ?? {
      token: USDC_MINTS[wallet.solanaNetwork],
      units: parseAmount(intent.amount),
    };
    if (rpc !== undefined) {
      const tokenAccount = token === undefined ? undefined : await findTokenAccount(payee, address(token));
      const { obstacle } = await fetchPayeeState(
        rpc,
        wallet.solanaNetwork,
        payee,
        tokenAccount,
        AbortSignal.timeout(RPC_TIMEOUT_MS),
      );
      if (obstacle !== undefined) {
        throw new PayeeIsNoOwnerError(obstacle);
      }
    }
    const instructions = getComputeBudgetInstructions(computeUnitLimit, computeUnitPrice);
    if (token === undefined) {
      instructions.push(getSolTransferInstruction(authority.address, payee, amount));
    } else {
      const mint = address(token);
      const [source, destination] = await Promise.all([
        findTokenAccount(authority.address, mint),
        findTokenAccount(payee, mint),
      ]);
      if (createPayeeAccount) {
        instructions.push(
          getCreateAssociatedTokenIdempotentInstruction({
            payer: walletPaysRent ? authority : payer,
            ata: destination,
            owner: payee,
            mint,
          }),
        );
      }
      // TransferChecked needs the mint's decimals, which are known only for USDC.
      const transfer = { source, destination, authority, amount };
      const instruction = otherAsset
        ? getTransferInstruction(transfer)
        : getTransferCheckedInstruction({ ...transfer, mint, decimals: USDC_DECIMALS });
      const references = memo === undefined || omitsReference ? [] : [deriveReference({ wallet, requestId })];
      instructions.push({ ...instruction, accounts: [...instruction.accounts, ...references] });
    }
    if (memo !== "") {
      instructions.push({ programAddress: MEMO_PROGRAM, data: Buffer.from(memo ?? requestId) });
    }
    const lifetime = { blockhash: await fetchBlockhash(request), lastValidBlockHeight: 0n }; // The height is not part of the bytes.
    const message = pipe(
      createTransactionMessage({ version: 0 }),
      (draft) => setTransactionMessageFeePayer(payer.address, draft),
      (draft) => setTransactionMessageLifetimeUsingBlockhash(lifetime, draft),
      (draft) => appendTransactionMessageInstructions(instructions, draft),
    );
    return Uint8Array.from(compileTransaction(message).messageBytes);
  };
}

function getComputeBudgetInstructions(unitLimit?: number, unitPrice?: bigint): Instruction[] {
  const settings = [
    ...(unitLimit ? [Uint8Array.of(COMPUTE_LIMIT_TAG, ...getU32Encoder().encode(unitLimit))] : []),
    ...(unitPrice ? [Uint8Array.of(COMPUTE_PRICE_TAG, ...getU64Encoder().encode(unitPrice))] : []),
  ];
  return settings.map((data) => ({ programAddress: COMPUTE_BUDGET_PROGRAM, data }));
}

export async function findTokenAccount(owner: Address, mint: Address): Promise<Address> {
  const [account] = await tokenAccounts.getOrCompute(`${owner} ${mint}`, () =>
    findAssociatedTokenPda({ owner, mint, tokenProgram: TOKEN_PROGRAM_ADDRESS }),
  );
  return account;
}

function getSolTransferInstruction(source: Address, destination: Address, lamports: bigint): Instruction {
  return {
    programAddress: SYSTEM_PROGRAM,
    accounts: [
      { address: source, role: AccountRole.WRITABLE_SIGNER },
      { address: destination, role: AccountRole.WRITABLE },
    ],
    data: Uint8Array.of(...SYSTEM_TRANSFER_TAG, ...getU64Encoder().encode(lamports)),
  };
}
