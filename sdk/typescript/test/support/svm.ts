import assert from "node:assert/strict";
import { createServer } from "node:http";
import { json } from "node:stream/consumers";
import type { TestContext } from "node:test";

import {
  AccountState,
  getMintEncoder,
  getTokenDecoder,
  getTokenEncoder,
  TOKEN_PROGRAM_ADDRESS,
} from "@solana-program/token";
import {
  address,
  getTransactionDecoder,
  lamports,
  type Address,
  type ReadonlyUint8Array,
  type Transaction,
} from "@solana/kit";
import { findUsdcAccount, USDC_MINTS, type SolanaNetwork } from "cuvane/solana";
import { FailedTransactionMetadata, LiteSVM } from "litesvm";

import { startServer } from "./server.js";

export function decodeTransaction(encoded: string): Transaction {
  return getTransactionDecoder().decode(Buffer.from(encoded, "base64"));
}

/** The Solana runtime, with signature and blockhash checks, and a USDC mint. */
export class LocalSolana {
  slotDurationMs?: number;
  readonly svm = new LiteSVM().withSigverify(true).withBlockhashCheck(true);

  constructor(readonly network: SolanaNetwork = "mainnet") {
    const mint = { mintAuthority: null, supply: 10n ** 12n, decimals: 6, isInitialized: true, freezeAuthority: null };
    this.#setTokenProgramAccount(USDC_MINTS[this.network], getMintEncoder().encode(mint));
  }

  /** Gives `owner` 1 SOL and a USDC account. */
  async fundAccount(owner: string, amount: bigint): Promise<void> {
    this.svm.airdrop(address(owner), lamports(10n ** 9n));
    await this.setUsdcBalance(owner, amount);
  }

  /** `currentOwner` has the effect of the instruction SetAuthority. */
  async setUsdcBalance(owner: string, amount: bigint, currentOwner = owner): Promise<void> {
    const unset = { delegate: null, isNative: null, delegatedAmount: 0n, closeAuthority: null };
    const token = {
      ...unset,
      mint: USDC_MINTS[this.network],
      owner: address(currentOwner),
      amount,
      state: AccountState.Initialized,
    };
    this.#setTokenProgramAccount(await findUsdcAccount(owner, this.network), getTokenEncoder().encode(token));
  }

  async getBalance(owner: string): Promise<bigint> {
    const account = this.svm.getAccount(await findUsdcAccount(owner, this.network));
    assert.ok(account.exists);
    return getTokenDecoder().decode(account.data).amount;
  }

  executeTransaction(transaction: Transaction): void {
    const result = this.svm.sendTransaction(transaction);
    if (result instanceof FailedTransactionMetadata) {
      throw new Error(result.toString());
    }
  }

  /** Makes the RPC server answer `getHealth` with an error. */
  isBehind = false;

  /** Maps the RPC methods that read an account to their values. */
  readonly accountMethods: Record<string, (key: string) => unknown> = {
    getAccountInfo: (key) => this.#getAccountInfo(address(key)),
    getBalance: (key) => Number(this.svm.getBalance(address(key))),
    getTokenAccountBalance: (key) => {
      const account = this.svm.getAccount(address(key));
      assert.ok(account.exists);
      return { amount: String(getTokenDecoder().decode(account.data).amount) };
    },
  };

  /** Serves the RPC methods that the x402 scheme and `cuvane withdraw` call, and returns the URL. */
  async startRpcServer(context: TestContext): Promise<string> {
    const methods: Record<string, (parameter: string) => unknown> = {
      ...this.accountMethods,
      getLatestBlockhash: () => ({ blockhash: this.svm.latestBlockhash(), lastValidBlockHeight: 150 }),
      isBlockhashValid: (blockhash) => blockhash === this.svm.latestBlockhash(),
      simulateTransaction: (encoded) => {
        const result = this.svm.withSigverify(false).simulateTransaction(decodeTransaction(encoded));
        this.svm.withSigverify(true);
        return { err: result instanceof FailedTransactionMetadata ? result.toString() : null };
      },
      sendTransaction: (encoded) => this.executeTransaction(decodeTransaction(encoded)),
    };
    const host = await startServer(context, createServer(), async (request, response) => {
      const { id, method, params } = (await json(request)) as { id: unknown; method: string; params: [string] };
      if (method === "getHealth" && this.isBehind) {
        const error = { code: -32005, message: "Node is behind by 750 slots", data: { numSlotsBehind: 750 } };
        response.end(JSON.stringify({ jsonrpc: "2.0", id, error }));
        return;
      }
      const value = methods[method]?.(params[0]);
      // A local validator's genesis hash is that of no public network.
      const bareResults: Record<string, unknown> = {
        getRecentPerformanceSamples: this.slotDurationMs && [
          { numSlots: 60_000 / this.slotDurationMs, samplePeriodSecs: 60 },
        ],
        sendTransaction: "sent",
        getGenesisHash: "1".repeat(32),
      };
      const result = bareResults[method] ?? { context: { slot: 0 }, value };
      response.end(JSON.stringify({ jsonrpc: "2.0", id, result }));
    });
    return `http://${host}`;
  }

  #getAccountInfo(key: Address): object | null {
    const account = this.svm.getAccount(key);
    if (!account.exists) return null;
    const data = [Buffer.from(account.data).toString("base64"), "base64"];
    return {
      data,
      executable: false,
      lamports: Number(account.lamports),
      owner: account.programAddress,
      space: account.data.length,
    };
  }

  #setTokenProgramAccount(key: Address, data: ReadonlyUint8Array): void {
    const space = BigInt(data.length);
    const balance = lamports(this.svm.minimumBalanceForRentExemption(space));
    this.svm.setAccount({
      address: key,
      data: Uint8Array.from(data),
      executable: false,
      lamports: balance,
      programAddress: TOKEN_PROGRAM_ADDRESS,
      space,
    });
  }
}
