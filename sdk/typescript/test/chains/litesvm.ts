import { address, getCompiledTransactionMessageDecoder, getSignatureFromTransaction, lamports } from "@solana/kit";
import { FailedTransactionMetadata } from "litesvm";

import { decodeTransaction, LocalSolana } from "../support/svm.js";
import { startRpcServer, type LocalChain } from "./chain.js";

const SLOT_MS = 400;
const BLOCKHASH_LIFETIME_SLOTS = 150;
const MAINNET_GENESIS_HASH = "5eykt4UsFv8P8NJdTREpY1vzqKqZKvdpKuc147dw2N9d";
/** Ends every account's history, in place of the transaction that created it. */
const GENESIS_ENTRY = { signature: "genesis", blockTime: 1, err: null };

interface ExecutedTransaction {
  encoded: string;
  slot: number;
  accounts: string[];
}

function getBlockTime(slot: number): number {
  return Math.floor((slot * SLOT_MS) / 1000);
}

/** Adds slots, finality, a history and the expiry of blockhashes to LiteSVM, which executes the transactions. */
class Validator {
  readonly solana = new LocalSolana();
  clockOffsetMs = 0;
  readonly #slotByBlockhash = new Map<string, number>();
  readonly #transactions = new Map<string, ExecutedTransaction>();

  readonly methods: Record<string, (...parameters: never[]) => unknown> = {
    ...Object.fromEntries(
      Object.entries(this.solana.accountMethods).map(([name, read]) => [
        name,
        (key: string) => this.#addContext(read(key)),
      ]),
    ),
    getGenesisHash: () => MAINNET_GENESIS_HASH,
    getFirstAvailableBlock: () => 0,
    getRecentPrioritizationFees: () => [{ slot: this.#getSlot(), prioritizationFee: 50_000 }],
    getSlot: () => this.#getFinalizedSlot(),
    getBlockTime,
    getLatestBlockhash: () => this.#addContext(this.#issueBlockhash()),
    isBlockhashValid: (blockhash: string) => {
      const slot = this.#getFinalizedSlot();
      return { context: { slot }, value: this.#isBlockhashValid(blockhash, slot) };
    },
    sendTransaction: (encoded: string) => this.#executeTransaction(encoded),
    getSignatureStatuses: (ids: string[]) => this.#addContext(ids.map((id) => this.#getStatus(id))),
    getSignaturesForAddress: (account: string, options?: { before?: string }) =>
      this.#listHistory(account, options?.before),
    getTransaction: (id: string) => {
      const executed = this.#transactions.get(id);
      return executed ? { slot: executed.slot, transaction: [executed.encoded, "base64"], meta: { err: null } } : null;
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

  #issueBlockhash(): object {
    this.solana.svm.expireBlockhash();
    const blockhash = this.solana.svm.latestBlockhash();
    this.#slotByBlockhash.set(blockhash, this.#getSlot());
    return { blockhash, lastValidBlockHeight: this.#getSlot() + BLOCKHASH_LIFETIME_SLOTS };
  }

  #isBlockhashValid(blockhash: string, slot: number): boolean {
    return slot <= (this.#slotByBlockhash.get(blockhash) ?? 0) + BLOCKHASH_LIFETIME_SLOTS;
  }

  #executeTransaction(encoded: string): string {
    const transaction = decodeTransaction(encoded);
    const message = getCompiledTransactionMessageDecoder().decode(transaction.messageBytes);
    const [id, slot] = [getSignatureFromTransaction(transaction), this.#getSlot()];
    if (!this.#isBlockhashValid(message.lifetimeToken, slot)) throw new Error("Blockhash not found");
    if (this.#transactions.has(id)) throw new Error("This transaction has already been processed");
    const simulation = this.solana.svm.simulateTransaction(transaction);
    if (simulation instanceof FailedTransactionMetadata) throw new Error(simulation.toString());
    this.solana.executeTransaction(transaction);
    this.#transactions.set(id, { encoded, slot, accounts: message.staticAccounts });
    return id;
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
      .map(([signature, { slot }]) => ({ signature, blockTime: getBlockTime(slot), err: null }));
    const history = [GENESIS_ENTRY, ...entries].reverse();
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
    setUsdcBalance: (owner, amount) => solana.setUsdcBalance(owner, amount),
    getUsdcBalance: (owner) => solana.getBalance(owner),
    fundGas: (owner) => Promise.resolve(void solana.svm.airdrop(address(owner), lamports(100n * 10n ** 9n))),
    getGasBalance: (owner) => Promise.resolve(solana.svm.getBalance(address(owner)) ?? 0n),
    advanceClock: (seconds) => Promise.resolve(void (validator.clockOffsetMs += seconds * 1000)),
  };
}
