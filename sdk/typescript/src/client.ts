import { randomUUID, type KeyObject } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";

import { base64 } from "@scure/base";

import { runWithTimeout } from "./abort.js";
import {
  Connection,
  POLL_WAIT_MS,
  type CallOptions,
  type Config,
  type RequestOptions,
  type Resource,
  type WaitOptions,
} from "./connection.js";
import { DenialOperation } from "./deniedpayees.js";
import { formatValue, TimeoutError, UnconfirmedWalletError } from "./errors.js";
import type { Signer } from "./key.js";
import { computePageLimit, DEFAULT_PAGE_SIZE, List } from "./list.js";
import { changeSuspension, fetchUsage, type UsageFilter } from "./platform.js";
import type {
  AgentRotation,
  Budget,
  BusinessEvent,
  BusinessPolicy,
  BusinessSummary,
  Change,
  CheckResult,
  CreatedWallet,
  DeniedPayees,
  Intent,
  NewWallet,
  LostPayment,
  Page,
  Payment,
  PaymentStatus,
  PublicKey,
  Reconciliation,
  Suspension,
  Totals,
  TotalsFilter,
  Usage,
  WalletBatch,
  WalletDetails,
  WalletPolicy,
  Withdrawal,
} from "./types.js";
import { withholdAddress } from "./unconfirmed.js";
import { checkId, checkInteger, normalizeIntent } from "./validation.js";
import { Wallet, type WithdrawalOptions } from "./wallet.js";

/** How long a healthy node may take to create wallets. */
const KEY_GENERATION_MS = 10_000;
/** Tells a node which keys of a wallet policy this SDK knows, and so may remove. */
const POLICY_SCHEMA_VERSION = "4";
/** Keeps a read that waits through an outage from showing a freeze that was sent during a vote's call. */
const FREEZE_COUNT_TIMEOUT_MS = 2000;

export interface EditOptions extends CallOptions {
  /** The edit is a `version_conflict` unless the policy in force has this hash, which `cuvane policy show` prints. */
  baseHash?: string;
}

const CONFIRMATION_POLL_MS = 250;
const MAX_CONFIRMATION_POLLS = 20;

export interface AddressOptions {
  /** Returns an address although only three operators hold its key, so that one of them could block its funds. */
  allowUnconfirmedAddresses?: boolean;
}

export interface CreationOptions extends CallOptions, AddressOptions {}

export interface BusinessOptions extends EditOptions {
  /** States that the business has never existed. In a recovered shard, any other must reconcile before it pays. */
  isNew?: boolean;
}

export interface ReconciliationOptions extends CallOptions {
  /** Accepts payments without `payload_hash`, whose bytes another request ID may then have signed and counted again. */
  allowMissingTransactions?: boolean;
}

function isUnconfirmed(wallet: CreatedWallet): boolean {
  return (wallet.unconfirmed_operators?.length ?? 0) > 1;
}

/** Selects payments. `since` is inclusive and `until` is exclusive. */
export interface PaymentFilter {
  /** An agent must set this to its wallet. */
  wallet?: string;
  requestId?: string;
  status?: PaymentStatus;
  payee?: string;
  /** The public key that made the payment. */
  agent?: string;
  since?: Date;
  until?: Date;
}

/** Fetches the chain of manifests from several nodes, and verifies it against `clusterId` and `manifestHash`. */
export async function connect(config: Config<KeyObject | Signer>, options: CallOptions = {}): Promise<Client> {
  return new Client(await Connection.open(config, options));
}

/**
 * Calls one cluster with one key. It signs each request, sends it to the leader of the business's
 * shard, and retries and hedges it on other nodes.
 */
export class Client {
  readonly #connection: Connection;

  /** Use {@link connect}. */
  constructor(connection: Connection) {
    this.#connection = connection;
  }

  /** The key that identifies the caller in policies. */
  get publicKey(): PublicKey {
    return this.#connection.publicKey;
  }

  /** The hash of the newest verified manifest. Store it for the next {@link connect}, as `manifestHash`. */
  get manifestHash(): string {
    return this.#connection.manifest.chain.newest.hash;
  }

  /** The latest verified recovery of each shard. Store it for the next {@link connect}, as `recoveryTimes`. */
  get recoveryTimes(): Record<number, number> {
    return this.#connection.recoveryTimes;
  }

  /** Returns a client that signs with `key` and shares this one's connections. */
  withKey(key: KeyObject | Signer): Client {
    return new Client(this.#connection.withKey(key));
  }

  /** Closes the connections of all clients that share them. Idle ones do not keep a process alive. */
  close(): void {
    this.#connection.close();
  }

  /** Fetches a wallet, confirms its address, and returns the agent's handle on it. */
  async openWallet(business: string, wallet: string, options?: CallOptions & AddressOptions): Promise<Wallet> {
    const details = await this.getWallet(business, wallet, { ...options, allowUnconfirmedAddresses: true });
    return new Wallet(
      this,
      this.#connection,
      business,
      details,
      isUnconfirmed(details) && !options?.allowUnconfirmedAddresses,
    );
  }

  /** Creates a business, with version 1 and a platform key, or replaces its policy. */
  putBusiness(business: string, policy: BusinessPolicy, options?: BusinessOptions): Promise<BusinessPolicy> {
    return this.#connection.request("PUT", [business], {
      ...options,
      body: policy,
      query: {
        policy_schema: POLICY_SCHEMA_VERSION,
        base_hash: options?.baseHash,
        new: options?.isNew ? "true" : undefined,
      },
    });
  }

  getBusiness(business: string, options?: CallOptions): Promise<BusinessPolicy> {
    return this.#connection.request("GET", [business], { ...options });
  }

  /**
   * Stops all of a business's payments. One admin or a platform key suffices; lifting the freeze is a policy change.
   * A platform key gets only `version` and `frozen`.
   */
  freezeBusiness(business: string, options?: CallOptions): Promise<BusinessPolicy> {
    return this.#connection.request("POST", [business], { ...options, suffix: "/freeze", callId: randomUUID() });
  }

  getBusinessBudget(business: string, options?: CallOptions): Promise<Budget> {
    return this.#connection.request("GET", [business], { ...options, suffix: "/budget" });
  }

  /**
   * Creates up to 1,000 wallets, all or none, with confirmed addresses. A repeat returns the same wallets.
   * Throws {@link UnconfirmedWalletError} if only three operators hold a key for 5 s.
   */
  async createWallets(
    business: string,
    wallets: NewWallet[],
    creation: CreationOptions = {},
  ): Promise<CreatedWallet[]> {
    const { allowUnconfirmedAddresses, ...options } = creation;
    let created = await this.#sendCreation(business, wallets, options);
    for (let pollCount = 0; ; pollCount++) {
      const unconfirmed = created.find(isUnconfirmed);
      if (!unconfirmed || allowUnconfirmedAddresses) {
        return created;
      }
      if (pollCount === MAX_CONFIRMATION_POLLS) {
        throw new UnconfirmedWalletError(unconfirmed.id, unconfirmed.unconfirmed_operators ?? []);
      }
      await sleep(CONFIRMATION_POLL_MS);
      if (!isUnconfirmed(await this.getWallet(business, unconfirmed.id, options))) {
        created = await this.#sendCreation(business, wallets, options);
      }
    }
  }

  async #sendCreation(business: string, wallets: NewWallet[], options: CallOptions): Promise<CreatedWallet[]> {
    const listIds = (list: NewWallet[]): string => JSON.stringify(list.map(({ id, chain }) => [id, chain]));
    const expectedIds = listIds(wallets);
    const created = await this.#connection.request<{ wallets: WalletDetails[] }>("POST", [business], {
      ...options,
      suffix: "/wallets",
      body: { wallets },
      holdMs: KEY_GENERATION_MS,
      verify: (answer) => {
        if (listIds(answer.wallets) !== expectedIds) {
          throw new Error(
            `the answer has wallets ${formatValue(listIds(answer.wallets))}, expected ${formatValue(expectedIds)}`,
          );
        }
        this.#connection.manifest.confirmAddresses(business, answer.wallets);
      },
    });
    return created.wallets;
  }

  /**
   * Returns a wallet with its policy, its budget and its confirmed address. If only three operators hold its key,
   * reading `address` throws {@link UnconfirmedWalletError}.
   */
  getWallet(business: string, wallet: string, read: CallOptions & AddressOptions = {}): Promise<WalletDetails> {
    const { allowUnconfirmedAddresses, ...options } = read;
    return this.#connection.request<WalletDetails>("GET", [business, wallet], {
      ...options,
      verify: (answer) => {
        if (answer.id !== wallet) {
          throw new Error(`the answer is wallet ${formatValue(answer.id)}, expected "${wallet}"`);
        }
        this.#confirmReadAddresses(business, [answer], { allowUnconfirmedAddresses });
      },
    });
  }

  /** Replaces a wallet's policy. Once it resolves, no later payment is signed under an older version. */
  putWalletPolicy(
    business: string,
    wallet: string,
    policy: WalletPolicy,
    options?: EditOptions,
  ): Promise<WalletPolicy> {
    return this.#connection.request("PUT", [business, wallet], {
      ...options,
      suffix: "/policy",
      query: { policy_schema: POLICY_SCHEMA_VERSION, base_hash: options?.baseHash },
      body: policy,
    });
  }

  /** Stops a wallet's payments. One admin suffices; lifting the freeze is a policy change. */
  freezeWallet(business: string, wallet: string, options?: CallOptions): Promise<WalletPolicy> {
    return this.#connection.request("POST", [business, wallet], {
      ...options,
      suffix: "/freeze",
      callId: randomUUID(),
    });
  }

  /** Ends a wallet's payments and edits permanently. It moves no money, and withdrawals remain possible. */
  closeWallet(business: string, wallet: string, options?: CallOptions): Promise<WalletPolicy> {
    return this.#connection.request("POST", [business, wallet], { ...options, suffix: "/close" });
  }

  /** Closes many wallets, or authorizes a withdrawal from each, as one change. `Wallet.withdraw` then has each signed. */
  async sendWalletBatch(business: string, batch: WalletBatch, options?: CallOptions): Promise<void> {
    await this.#connection.request("POST", [business], { ...options, suffix: "/wallet-batches", body: batch });
  }

  /** Replaces or removes an agent's key in up to 1,000 wallets, as one change. */
  async rotateAgent(business: string, rotation: AgentRotation, options?: CallOptions): Promise<void> {
    await this.#connection.request("POST", [business], { ...options, suffix: "/agent-rotations", body: rotation });
  }

  /**
   * Adds the caller's vote for a list of the payments that a recovery has lost, and returns its change ID. Once it
   * resolves, their offsets count against the caps, and none of their request IDs is signed again. The business must be
   * frozen.
   */
  reconcile(
    business: string,
    reconciliation: Reconciliation,
    options?: ReconciliationOptions,
  ): Promise<{ id: string }> {
    return this.#connection.request("POST", [business], {
      ...options,
      suffix: "/reconciliations",
      query: { allow_missing_transactions: options?.allowMissingTransactions ? "true" : undefined },
      body: reconciliation,
    });
  }

  /** Adds the caller's vote for a withdrawal. Once it resolves, any admin can call {@link Wallet.withdraw}. */
  async authorizeWithdrawal(
    business: string,
    wallet: string,
    requestId: string,
    withdrawal: Withdrawal,
    options?: WithdrawalOptions,
  ): Promise<void> {
    const suffix = `/withdrawals/${checkId("requestId", requestId)}`;
    const freezeCount = options?.freezeCount ?? (await this.#readFreezeCount(business, wallet, options?.signal));
    const query = { freeze_count: freezeCount?.toString() };
    await this.#connection.request("PUT", [business, wallet], { ...options, suffix, query, body: withdrawal });
  }

  /** Returns undefined if the read fails. The cluster then rejects the vote after any recent freeze. */
  #readFreezeCount(business: string, wallet: string, signal?: AbortSignal): Promise<number | undefined> {
    return runWithTimeout(
      (limited) => this.#connection.request<WalletDetails>("GET", [business, wallet], { signal: limited }),
      FREEZE_COUNT_TIMEOUT_MS,
      () => new Error(`the read of freeze_count took over ${FREEZE_COUNT_TIMEOUT_MS} ms`),
      signal,
    ).then(
      (details) => details.freeze_count ?? 0,
      () => undefined,
    );
  }

  /** Unlike {@link Wallet.getPayment}, does not verify the signature, so an approver's key can use it. */
  getPayment(business: string, wallet: string, requestId: string, options?: WaitOptions): Promise<Payment> {
    return this.#connection.fetchPayment([business, wallet, requestId], { ...options });
  }

  /**
   * Approves or rejects a payment, or retracts the caller's approval. `payment.intent` is what the approver saw,
   * and must be the stored one. A payment that is signing or final is returned unchanged, so check its status.
   * If the caller has decided since `payment` was read, the error is a `version_conflict`.
   */
  async decidePayment(
    business: string,
    payment: Pick<Payment, "wallet" | "request_id" | "intent" | "decision_ids">,
    decision: "approve" | "reject" | "retract",
    options?: CallOptions,
  ): Promise<Payment> {
    return this.#connection.request("POST", [business, payment.wallet, payment.request_id], {
      ...options,
      suffix: "/approvals",
      query: { previous: payment.decision_ids?.[this.publicKey] },
      body: { decision, intent: normalizeIntent(payment.intent) },
    });
  }

  /** Cancels a `pending_approval` or `approved` payment. It returns any other unchanged, so check the status. */
  cancelPayment(business: string, wallet: string, requestId: string, options?: CallOptions): Promise<Payment> {
    return this.#connection.request("DELETE", [business, wallet, requestId], { ...options });
  }

  /** Returns what the policy would say to a payment now. It reserves nothing. */
  async checkPayment(
    business: string,
    wallet: string,
    { intent, transaction }: { intent: Intent; transaction?: Uint8Array },
    options?: CallOptions,
  ): Promise<CheckResult> {
    const body = { intent: normalizeIntent(intent), transaction: transaction && base64.encode(transaction) };
    return this.#connection.request("POST", [business, wallet], {
      ...options,
      suffix: "/check",
      body,
      isMutation: false,
    });
  }

  /** Lists all businesses for a platform key, shard by shard. */
  listBusinesses(): List<BusinessSummary> {
    return this.#createList([], {});
  }

  /** Tells a platform key, an admin or a reader whether the business is suspended, and why. */
  getSuspension(business: string, options?: CallOptions): Promise<Suspension> {
    return this.#connection.request("GET", [business], { ...options, suffix: "/suspension" });
  }

  /** Stops a business's payments, but not its withdrawals, until a platform key resumes it. */
  suspendBusiness(business: string, reason?: string, options?: CallOptions): Promise<void> {
    return changeSuspension(this.#connection, business, { suspended: true, reason }, options);
  }

  resumeBusiness(business: string, options?: CallOptions): Promise<void> {
    return changeSuspension(this.#connection, business, { suspended: false }, options);
  }

  /** Reads the denied payees from all shards, with a platform key. */
  getDeniedPayees(options?: CallOptions): Promise<DeniedPayees> {
    return new DenialOperation(this.#connection, options).readList();
  }

  /** Resolves once every shard has the change. After an OutcomeUnknownError, repeat the call. */
  updateDeniedPayees(
    change: { add?: readonly string[]; remove?: readonly string[] },
    options?: CallOptions,
  ): Promise<void> {
    return new DenialOperation(this.#connection, options).updateList(change.add ?? [], change.remove ?? []);
  }

  /** Like {@link updateDeniedPayees}, but makes `payees` the whole list. Each shard gets only the difference. */
  replaceDeniedPayees(payees: readonly string[], options?: CallOptions): Promise<void> {
    return new DenialOperation(this.#connection, options).replaceList(payees);
  }

  /** States that no suspension or denied payee is missing. After a recovery, payments wait for this call. */
  confirmRestrictions(options?: CallOptions): Promise<void> {
    return new DenialOperation(this.#connection, options).confirmRestrictions();
  }

  /** Counts all businesses' payments for a platform key, by business and day. */
  getUsage(filter: UsageFilter = {}, options?: CallOptions): Promise<Usage[]> {
    return fetchUsage(this.#connection, filter, options);
  }

  /** Lists the wallets whose IDs start with `prefix`, by ID, with the addresses that `getWallet` returns. */
  listWallets(business: string, prefix?: string, options: AddressOptions = {}): List<WalletDetails> {
    const verify = (page: Page<WalletDetails>): void => this.#confirmReadAddresses(business, page.items, options);
    return this.#createList([business], { suffix: "/wallets", query: { prefix }, verify });
  }

  /** Lists payments, newest first. The status `pending_approval` selects the approvers' inbox. */
  listPayments(
    business: string,
    { wallet, requestId, status, payee, agent, since, until }: PaymentFilter = {},
  ): List<Payment> {
    const period = { since: since?.toISOString(), until: until?.toISOString() };
    const query = { request_id: requestId, status, payee, agent, ...period };
    return this.#createList(wallet === undefined ? [business] : [business, wallet], { suffix: "/payments", query });
  }

  /** Lists a business's totals for its admins and readers, by key and then by day. Each item is complete. */
  listTotals(business: string, { by, key, daily, since, until }: TotalsFilter = {}): List<Totals> {
    const query = { by, key, daily: daily ? "true" : undefined, since, until };
    const pageScale = 5;
    return new List(this.#createList<Totals>([business], { suffix: "/totals", query }).getPage, pageScale);
  }

  /** Lists the admin changes that wait for more admins. */
  listChanges(business: string): List<Change> {
    return this.#createList([business], { suffix: "/changes" });
  }

  /** Lists the payments that were open or reported at a recovery, which the next {@link reconcile} must consider. */
  listUnreconciled(business: string): List<LostPayment> {
    return this.#createList([business], { suffix: "/unreconciled" });
  }

  /** Lists the admin changes that took effect, newest first, optionally those of one wallet or of one kind. */
  listHistory(business: string, filter: { wallet?: string } | { kind?: Change["kind"] } = {}): List<Change> {
    return this.#createList([business], { suffix: "/history", query: filter });
  }

  /**
   * Yields each event once and in order, starting after the sequence number `after`. It resumes
   * after an outage, and throws only when the signal aborts or the cluster rejects the call.
   */
  async *streamEvents(
    business: string,
    after = 0,
    options?: CallOptions & { includePendingChanges?: boolean },
  ): AsyncGenerator<BusinessEvent, never> {
    let cursor = String(checkInteger("after", after, 0, Number.MAX_SAFE_INTEGER));
    for (let limit = DEFAULT_PAGE_SIZE; ;) {
      const startedAt = performance.now();
      try {
        const page = await this.#connection.request<Required<Page<BusinessEvent>>>("GET", [business], {
          ...options,
          suffix: "/events",
          query: {
            after: cursor,
            limit: String(limit),
            include: options?.includePendingChanges ? "pending_changes" : undefined,
          },
          waitMs: POLL_WAIT_MS,
          verify: (answer) =>
            checkInteger("next_cursor", Number(answer.next_cursor), Number(cursor), Number.MAX_SAFE_INTEGER),
        });
        cursor = page.next_cursor;
        limit = computePageLimit(page.items.length, startedAt);
        yield* page.items;
      } catch (error) {
        if (!(error instanceof TimeoutError)) {
          throw error;
        }
        limit = DEFAULT_PAGE_SIZE;
      }
    }
  }

  #confirmReadAddresses(business: string, wallets: WalletDetails[], options: AddressOptions): void {
    this.#connection.manifest.confirmAddresses(business, wallets);
    if (!options.allowUnconfirmedAddresses) {
      wallets.filter(isUnconfirmed).forEach((wallet) => withholdAddress(wallet, wallet.unconfirmed_operators));
    }
  }

  #createList<T>(resource: Resource, request: RequestOptions<Page<T>>): List<T> {
    return new List(({ cursor, limit, signal } = {}) =>
      this.#connection.request("GET", resource, {
        ...request,
        signal,
        query: { ...request.query, cursor, limit: limit?.toString() },
      }),
    );
  }
}
