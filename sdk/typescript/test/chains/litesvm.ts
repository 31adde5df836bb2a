import { createHash } from "node:crypto";
import { existsSync, readFileSync } from "node:fs";

import { getTokenDecoder } from "@solana-program/token";
import {
  address,
  getBase58Decoder,
  getCompiledTransactionMessageDecoder,
  getSignatureFromTransaction,
  lamports,
  type Address,
} from "@solana/kit";
import { findUsdcAccount } from "cuvane/solana";
import { FailedTransactionMetadata } from "litesvm";

import { decodeTransaction, LocalSolana } from "../support/svm.js";
import { startRpcServer, type LocalChain } from "./chain.js";

const SLOT_MS = 200;
const BLOCKHASH_LIFETIME_SLOTS = 150;
const MAINNET_GENESIS_HASH = "5eykt4UsFv8P8NJdTREpY1vzqKqZKvdpKuc147dw2N9d";
/** One signature, one key and no instruction. It stands for a change of a balance by the test. */
const EMPTY_TRANSACTION = Buffer.concat([Buffer.of(1), Buffer.alloc(64), Buffer.of(1, 0, 0, 1), Buffer.alloc(65)]);
const TOKEN_ACCOUNT_SIZE = 165;
const SCHEDULER_STATISTICS_FILE = "/proc/self/schedstat";

interface ExecutedTransaction {
  encoded: string;
  slot: number;
  accounts: string[];
  meta: object;
  /** The results of getAccountInfo for `accounts` before the transaction. */
  previousInfos?: unknown[];
}

interface Balances {
  lamports: number[];
  tokens: object[];
}

function describeChange(before: Balances, after: Balances): object {
  const lamportBalances = { preBalances: before.lamports, postBalances: after.lamports };
  return { err: null, ...lamportBalances, preTokenBalances: before.tokens, postTokenBalances: after.tokens };
}

function getBlockTime(slot: number): number {
  return Math.floor((slot * SLOT_MS) / 1000);
}

/** Returns for how many slots the process's main thread has waited for a core, or 0 on another system than Linux. */
function countRunQueueSlots(): number {
  if (!existsSync(SCHEDULER_STATISTICS_FILE)) return 0;
  const waitNs = Number(readFileSync(SCHEDULER_STATISTICS_FILE, "utf8").split(" ")[1]);
  return Math.floor(waitNs / 1e6 / SLOT_MS);
}

function deriveBlockhash(slot: number): string {
  return getBase58Decoder().decode(createHash("sha256").update(String(slot)).digest());
}

/** Adds slots, finality, a history and the expiry of blockhashes to LiteSVM, which executes the transactions. */
class Validator {
  readonly solana = new LocalSolana();
  clockOffsetMs = 0;
  /** A blockhash does not age while the test waits for a core, so that the load of the machine expires no payment. */
  readonly #slotByBlockhash = new Map<string, number>();
  readonly #transactions = new Map<string, ExecutedTransaction>();

  readonly methods: Record<string, (...parameters: never[]) => unknown> = {
    ...Object.fromEntries(
      Object.entries(this.solana.accountMethods).map(([name, read]) => [
        name,
        (key: string) => this.#addContext(read(key)),
      ]),
    ),
    getMultipleAccounts: (keys: string[], options?: { commitment?: string }) =>
      this.#getAccounts(keys, options?.commitment === "finalized" ? this.#getFinalizedSlot() : this.#getSlot()),
    getGenesisHash: () => MAINNET_GENESIS_HASH,
    getFirstAvailableBlock: () => 0,
    getRecentPrioritizationFees: () => [{ slot: this.#getSlot(), prioritizationFee: 50_000 }],
    getRecentPerformanceSamples: () => [{ numSlots: 60_000 / SLOT_MS, samplePeriodSecs: 60 }],
    getSlot: () => this.#getFinalizedSlot(),
    getBlockTime,
    getBlock: (slot: number, options: { transactionDetails: string }) =>
      this.#getBlock(slot, options.transactionDetails),
    getBlocks: (firstSlot: number, lastSlot: number) =>
      Array.from({ length: Math.min(lastSlot, this.#getFinalizedSlot()) - firstSlot + 1 }, (_, i) => firstSlot + i),
    getLatestBlockhash: () => this.#addContext(this.#issueBlockhash()),
    isBlockhashValid: (blockhash: string) => {
      const slot = this.#getFinalizedSlot();
      return { context: { slot }, value: this.#isBlockhashValid(blockhash, slot) };
    },
    simulateTransaction: (encoded: string) => this.#addContext(this.#simulateUnsigned(encoded)),
    sendTransaction: (encoded: string) => this.#executeTransaction(encoded),
    getSignatureStatuses: (ids: string[]) => this.#addContext(ids.map((id) => this.#getStatus(id))),
    getSignaturesForAddress: (account: string, options?: { before?: string }) =>
      this.#listHistory(account, options?.before),
    getTransaction: (id: string) => {
      const executed = this.#transactions.get(id);
      return executed ? { slot: executed.slot, transaction: [executed.encoded, "base64"], meta: executed.meta } : null;
    },
  };

  constructor(private readonly finalitySlots: number) {
    this.solana.svm.withBlockhashCheck(false);
  }

  #getSlot(): number {
    return Math.floor((Date.now() + this.clockOffsetMs) / SLOT_MS);
  }

  #getFinalizedSlot(): number {
    return this.#getSlot() - this.finalitySlots;
  }

  #addContext(value: unknown): object {
    return { context: { slot: this.#getSlot() }, value };
  }

  #getAccountInfo(key: string): unknown {
    return this.solana.accountMethods.getAccountInfo?.(key);
  }

  #getAccounts(keys: string[], slot: number): object {
    const later = [...this.#transactions.values()].filter((executed) => executed.slot > slot);
    const value = keys.map((key) => {
      const next = later.find(({ accounts }) => accounts.includes(key));
      return next?.previousInfos ? next.previousInfos[next.accounts.indexOf(key)] : this.#getAccountInfo(key);
    });
    return { context: { slot }, value };
  }

  #issueBlockhash(): object {
    const slot = this.#getSlot();
    this.#slotByBlockhash.set(deriveBlockhash(slot), slot - countRunQueueSlots());
    return { blockhash: deriveBlockhash(slot), lastValidBlockHeight: slot + BLOCKHASH_LIFETIME_SLOTS };
  }

  #getBlock(slot: number, details: string): object {
    const header = { blockHeight: slot, blockTime: getBlockTime(slot), blockhash: deriveBlockhash(slot) };
    if (details === "none") return header;
    const executions = [...this.#transactions].filter(([, executed]) => executed.slot === slot);
    if (details === "signatures") return { ...header, signatures: executions.map(([id]) => id) };
    return { ...header, transactions: executions.map(([, { encoded }]) => ({ transaction: [encoded, "base64"] })) };
  }

  #isBlockhashValid(blockhash: string, slot: number): boolean {
    return slot - countRunQueueSlots() <= (this.#slotByBlockhash.get(blockhash) ?? 0) + BLOCKHASH_LIFETIME_SLOTS;
  }

  #simulateUnsigned(encoded: string): object {
    const result = this.solana.svm.withSigverify(false).simulateTransaction(decodeTransaction(encoded));
    this.solana.svm.withSigverify(true);
    return { err: result instanceof FailedTransactionMetadata ? result.toString() : null };
  }

  #executeTransaction(encoded: string): string {
    const transaction = decodeTransaction(encoded);
    const message = getCompiledTransactionMessageDecoder().decode(transaction.messageBytes);
    const [id, slot] = [getSignatureFromTransaction(transaction), this.#getSlot()];
    if (!this.#isBlockhashValid(message.lifetimeToken, slot)) throw new Error("Blockhash not found");
    if (this.#transactions.has(id)) throw new Error("This transaction has already been processed");
    const simulation = this.solana.svm.simulateTransaction(transaction);
    if (simulation instanceof FailedTransactionMetadata) throw new Error(simulation.toString());
    const [accounts, before] = [message.staticAccounts, this.#readBalances(message.staticAccounts)];
    const previousInfos = accounts.map((key) => this.#getAccountInfo(key));
    this.solana.executeTransaction(transaction);
    const meta = describeChange(before, this.#readBalances(accounts));
    this.#transactions.set(id, { encoded, slot, accounts, meta, previousInfos });
    return id;
  }

  async setUsdcBalance(owner: string, amount: bigint): Promise<void> {
    const account = await findUsdcAccount(owner, this.solana.network);
    const accounts = [address("1".repeat(32)), account];
    const before = this.#readBalances(accounts);
    await this.solana.setUsdcBalance(owner, amount);
    const meta = { ...describeChange(before, this.#readBalances(accounts)), loadedAddresses: { writable: [account] } };
    const deposit = { encoded: EMPTY_TRANSACTION.toString("base64"), slot: this.#getFinalizedSlot(), accounts, meta };
    this.#transactions.set(`deposit-${this.#transactions.size}`, deposit);
  }

  #readBalances(keys: Address[]): Balances {
    const accounts = keys.map((key) => this.solana.svm.getAccount(key));
    return {
      lamports: accounts.map((account) => (account.exists ? Number(account.lamports) : 0)),
      tokens: accounts.flatMap((account, accountIndex) =>
        account.exists && account.data.length === TOKEN_ACCOUNT_SIZE
          ? [{ accountIndex, uiTokenAmount: { amount: String(getTokenDecoder().decode(account.data).amount) } }]
          : [],
      ),
    };
  }

  #getStatus(id: string): object | null {
    const slot = this.#transactions.get(id)?.slot;
    if (slot === undefined) return null;
    return { slot, err: null, confirmationStatus: slot <= this.#getFinalizedSlot() ? "finalized" : "confirmed" };
  }

  #listHistory(account: string, before?: string): object[] {
    const finalizedSlot = this.#getFinalizedSlot();
    const entries = [...this.#transactions]
      .filter(([, { slot, accounts }]) => slot <= finalizedSlot && accounts.includes(account))
      .map(([signature, { slot }]) => ({ signature, slot, blockTime: getBlockTime(slot), err: null }));
    const history = entries.reverse();
    return history.slice(history.findIndex(({ signature }) => signature === before) + 1).slice(0, 1000);
  }
}

/** Serves LiteSVM as Solana mainnet. */
export async function startLiteSvm(finalitySlots: number): Promise<LocalChain> {
  const validator = new Validator(finalitySlots);
  const { solana } = validator;
  const { url, stop } = await startRpcServer(({ method, params = [] }) => {
    try {
      const handle = validator.methods[method];
      if (handle === undefined) throw new Error(`Method not found: ${method}`);
      return Promise.resolve({ result: handle(...(params as never[])) });
    } catch (error) {
      return Promise.resolve({ error: { code: -32002, message: String(error) } });
    }
  });
  return {
    rpcUrl: url,
    stop,
    setUsdcBalance: (owner, amount) => validator.setUsdcBalance(owner, amount),
    getUsdcBalance: (owner) => solana.getBalance(owner),
    fundGas: (owner) => Promise.resolve(void solana.svm.airdrop(address(owner), lamports(100n * 10n ** 9n))),
    getGasBalance: (owner) => Promise.resolve(solana.svm.getBalance(address(owner)) ?? 0n),
    advanceClock: (seconds) => Promise.resolve(void (validator.clockOffsetMs += seconds * 1000)),
  };
}
