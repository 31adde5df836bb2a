import { createHash, type KeyObject } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";

import { stringify } from "lossless-json";

import { runWithChildSignal } from "./abort.js";
import type { ClusterClock } from "./clock.js";
import { NodeDiscovery } from "./discovery.js";
import { formatValue, PendingChangeError } from "./errors.js";
import { createSession, executeCall, type Session, type SignedHeaders } from "./execution.js";
import { createCheckedSigner, type Signer } from "./key.js";
import type { Manifest } from "./manifest.js";
import type { HttpRequest } from "./message.js";
import { hashAcknowledgementLeaf, hashFailureLeaf, hashRefusalLeaf, hashSealLeaf, verifyReceipt } from "./receipt.js";
import { convertRefusalBeforeRecovery, decodeWithRecovery, type RecoveryTimes } from "./recovery.js";
import type { TraceOptions } from "./trace.js";
import { Transport } from "./transport.js";
import type { Change, Payment, PublicKey } from "./types.js";
import { checkId, checkInteger } from "./validation.js";

const DEFAULT_HEDGE_DELAY_MS = 400;
const DEFAULT_TIMEOUT_MS = 30_000;
const MAX_TIMEOUT_MS = 24 * 3600_000;
const MAX_WAIT_MS = 60_000;
/** No two clocks that the cluster accepts differ by more, whatever a node says. */
const MAX_CLOCK_DIFFERENCE_MS = 600_000;
const REPOLL_DELAY_MS = 50;
const MAX_BODY_SIZE = 8 << 20;
/** The wait of the SDK's own long polls. */
export const POLL_WAIT_MS = 10_000;

export interface Config<Key = KeyObject> extends TraceOptions {
  /** At least one node, as https://host:port. The client learns the others from it. */
  urls: readonly string[];
  /** Pins the cluster. It is the hash of the first manifest, whose operators certify the next one. */
  clusterId: string;
  /** An earlier value of `client.manifestHash`. The client accepts only that manifest and its successors. */
  manifestHash?: string;
  /** An earlier value of `client.recoveryTimes`. The client accepts no answer from a log that lacks those recoveries. */
  recoveryTimes?: RecoveryTimes;
  /** Should store the next `recoveryTimes` synchronously. The client uses no answer of a recovered log before it returns. */
  onRecovery?: (recoveryTimes: RecoveryTimes) => void;
  /** The Ed25519 private key that signs requests, or a signer that holds it. */
  key: Key;
  /** PEM certificates that verify the nodes; Node's default roots if absent. */
  ca?: string | Buffer;
  /** How long a node that holds a call may be silent before the call also goes to another; 400 by default. */
  hedgeDelayMs?: number;
  /** Bounds one call with all its retries; 30,000 by default. A long poll adds its wait. */
  timeoutMs?: number;
}

export interface CallOptions {
  /** Stops waiting. It does not undo a call that changes state, which then throws OutcomeUnknownError. */
  signal?: AbortSignal;
}

export interface WaitOptions extends CallOptions {
  /** Makes the call a long poll of at most this duration, up to 60,000. */
  waitMs?: number;
}

/** The business, wallet and request ID that a path names. */
export type Resource = [] | [business: string, wallet?: string, requestId?: string];

export interface RequestOptions<T> extends WaitOptions {
  /** The path segment before the request ID; "payments" by default. */
  collection?: "withdrawals";
  /** Addresses that shard instead of a business. */
  shard?: number;
  suffix?: string;
  query?: Record<string, string | undefined>;
  body?: object;
  holdMs?: number;
  isMutation?: boolean;
  resolvesConflict?: boolean;
  /** Makes a freeze take effect once, however often it is signed. */
  callId?: string;
  /** That of an earlier request, perhaps from another clock, which this one must follow. */
  latestTimestamp?: number;
  /** Marks a call whose signed payment could otherwise have the transaction of another request ID. */
  needsSealReceipt?: boolean;
  /** What a PUT submits. Its answer omits it. */
  transaction?: string;
  /** Throws if an answer is invalid, which sends the call on to another node. */
  verify?: (answer: T) => void;
}

/** Sends signed calls to a pinned cluster. */
export class Connection {
  readonly publicKey: PublicKey;
  readonly #signer: Signer;

  private constructor(
    private readonly session: Session,
    private readonly discovery: NodeDiscovery,
    readonly manifest: Manifest,
    key: KeyObject | Signer,
  ) {
    this.#signer = createCheckedSigner(key);
    this.publicKey = this.#signer.publicKey;
  }

  static async open(config: Config<KeyObject | Signer>, { signal }: CallOptions): Promise<Connection> {
    const clusterId = normalizeHash("clusterId", config.clusterId);
    const pinnedHash = normalizeHash("manifestHash", config.manifestHash ?? clusterId);
    const hedgeDelayMs = checkInteger("hedgeDelayMs", config.hedgeDelayMs ?? DEFAULT_HEDGE_DELAY_MS, 1, MAX_TIMEOUT_MS);
    const timeoutMs = checkInteger("timeoutMs", config.timeoutMs ?? DEFAULT_TIMEOUT_MS, 1, MAX_TIMEOUT_MS);
    const session = createSession(config.urls, new Transport(config.ca), hedgeDelayMs, timeoutMs);
    for (const [shard, time] of Object.entries(config.recoveryTimes ?? {})) {
      session.recoveryTimes[Number(shard)] = checkInteger(`recoveryTimes[${shard}]`, time, 0, Number.MAX_SAFE_INTEGER);
    }
    session.onRecovery = config.onRecovery;
    session.trace = { getTraceparent: config.getTraceparent, onAttempt: config.onAttempt };
    const discovery = new NodeDiscovery(session, config.urls, clusterId, pinnedHash);
    const connection = new Connection(session, discovery, await discovery.refreshCluster(signal), config.key);
    void discovery.discoverOperators();
    return connection;
  }

  get timeoutMs(): number {
    return this.session.timeoutMs;
  }

  get recoveryTimes(): RecoveryTimes {
    return { ...this.session.recoveryTimes };
  }

  get clock(): ClusterClock {
    return this.session.clock;
  }

  withKey(key: KeyObject | Signer): Connection {
    return new Connection(this.session, this.discovery, this.manifest, key);
  }

  close(): void {
    this.discovery.close();
    this.session.transport.close();
  }

  /** Reads a payment. Without room for a long poll, it waits without a connection. */
  async fetchPayment(resource: Resource, options: RequestOptions<Payment>): Promise<Payment> {
    const { transport } = this.session;
    let waitMs = checkInteger("waitMs", options.waitMs ?? 0, 0, MAX_WAIT_MS);
    const deadline = performance.now() + waitMs;
    const getRemainingMs = (): number => Math.max(Math.floor(deadline - performance.now()), 0);
    for (; waitMs > 0; waitMs = getRemainingMs()) {
      if (transport.tryAcquirePoll()) {
        return this.#pollPayment(resource, { ...options, waitMs }).finally(() => transport.releasePoll());
      }
      const payment = await this.#pollPayment(resource, { ...options, waitMs: 0 });
      if (payment.status === "signing") {
        break; // That status ends soon, so its poll may exceed the limit.
      }
      if (payment.status !== "pending_approval") {
        return payment;
      }
      const { signal } = options;
      const delayMs = Math.min(getRemainingMs(), POLL_WAIT_MS);
      await runWithChildSignal((child) => sleep(delayMs, undefined, { signal: child }), signal).catch(() =>
        signal?.throwIfAborted(),
      );
    }
    return this.#pollPayment(resource, { ...options, waitMs });
  }

  /** Polls again if an answer comes before `waitMs`, as after a retry, and has no news. */
  async #pollPayment(resource: Resource, options: RequestOptions<Payment>): Promise<Payment> {
    let { waitMs = 0 } = options;
    for (const deadline = performance.now() + waitMs; ; waitMs = Math.max(Math.ceil(deadline - performance.now()), 0)) {
      const payment = await this.request("GET", resource, { ...options, waitMs, needsSealReceipt: true });
      if (!["pending_approval", "signing"].includes(payment.status) || performance.now() >= deadline) {
        return payment;
      }
      await sleep(REPOLL_DELAY_MS);
    }
  }

  async request<T>(method: HttpRequest["method"], resource: Resource, options: RequestOptions<T>): Promise<T> {
    const waitMs = checkInteger("waitMs", options.waitMs ?? 0, 0, MAX_WAIT_MS);
    const query = formatQuery({
      ...options.query,
      call_id: options.callId,
      wait: waitMs > 0 ? `${waitMs}ms` : undefined,
    });
    const isPayment = resource.length === 3;
    const isMutation = options.isMutation ?? method !== "GET";
    const shard =
      options.shard ??
      (resource.length === 0 ? parseCursorShard(options.query?.cursor) : this.manifest.locateShard(resource[0]));
    const prefix = options.shard === undefined ? formatPath(resource, options.collection) : `/v1/shards/${shard}`;
    const path = prefix + (options.suffix ?? "");
    this.discovery.refreshNodes();
    const result = await executeCall(this.session, {
      method,
      target: path + query,
      retryTarget: waitMs > 0 ? path + formatQuery({ ...options.query }) : undefined,
      mayHaveLargeResponse: !isPayment,
      body: encodeBody(options.body),
      holdMs: options.holdMs ?? waitMs,
      isMutation,
      resolvesConflict: options.resolvesConflict,
      hasCallId: options.callId !== undefined,
      needsDeadline: options.transaction !== undefined,
      isMultiplexed: options.transaction !== undefined && options.collection === undefined,
      signal: options.signal,
      route: {
        shard,
        wallet: resource.slice(0, 2).join("/"),
        signRequest: (request) => this.#signRequest(request, options),
      },
      accept: this.discovery.followEpochs((response, { "Cuvane-Signature": signature = "" }) => {
        const { recoveryTimes, onRecovery } = this.session;
        const answer = decodeWithRecovery(response, this.manifest, shard, recoveryTimes, onRecovery);
        if (response.status === 202 && !isPayment) {
          return new PendingChangeError(answer as Change);
        }
        if (options.transaction !== undefined) {
          (answer as Payment).transaction = options.transaction;
        }
        if (isPayment) {
          convertRefusalBeforeRecovery(answer as Payment);
        }
        if (isPayment && (answer as Payment).status === "refused") {
          verifyReceipt(this.manifest, shard, response.receipt, () => hashRefusalLeaf(resource, answer as Payment));
        } else if (isPayment && (answer as Payment).status === "failed") {
          verifyReceipt(this.manifest, shard, response.receipt, () => hashFailureLeaf(resource, answer as Payment));
        } else if (options.needsSealReceipt && (answer as Payment).status === "signed") {
          verifyReceipt(this.manifest, shard, response.receipt, () => hashSealLeaf(resource, answer as Payment));
        } else if (!isPayment && isMutation) {
          verifyReceipt(this.manifest, shard, response.receipt, () =>
            hashAcknowledgementLeaf(this.publicKey, signature),
          );
        }
        options.verify?.(answer as T);
        return answer as T;
      }),
    });
    if (result instanceof PendingChangeError) {
      throw result;
    }
    return result;
  }

  #signRequest(
    { method, target, body }: HttpRequest,
    { latestTimestamp = 0, needsSealReceipt }: RequestOptions<never>,
  ): SignedHeaders | Promise<SignedHeaders> {
    const earliest = Number.isSafeInteger(latestTimestamp)
      ? Math.min(latestTimestamp, Date.now() + MAX_CLOCK_DIFFERENCE_MS) + 1
      : 0;
    const timestamp = String(Math.max(Date.now(), earliest));
    const bodyHash = createHash("sha256").update(body).digest("hex");
    const text = ["cuvane-v1", this.manifest.clusterId, method, target, timestamp, bodyHash].join("\n");
    const buildHeaders = (signature: Uint8Array): SignedHeaders => ({
      "Content-Type": "application/json",
      "Cuvane-Body-Hash": bodyHash,
      "Cuvane-Key": this.publicKey,
      "Cuvane-Timestamp": timestamp,
      "Cuvane-Signature": Buffer.from(signature).toString("hex"),
      ...(needsSealReceipt && { "Cuvane-Require-Receipt": "true" }),
    });
    const signature = this.#signer.sign(Buffer.from(text));
    return signature instanceof Promise ? signature.then(buildHeaders) : buildHeaders(signature);
  }
}

function normalizeHash(name: string, hash: string): string {
  if (!/^[0-9a-f]{64}$/i.test(hash)) {
    throw new TypeError(`${name} ${formatValue(hash)} must be 64 hex digits: get it from the cluster's operators`);
  }
  return hash.toLowerCase();
}

/** Goes by the length of `resource`, so an undefined ID is an error and never selects the parent. */
function formatPath(resource: Resource, collection = "payments"): string {
  if (resource.length === 0) {
    return "/v1/businesses";
  }
  const [business, wallet = "", requestId = ""] = resource;
  let path = `/v1/businesses/${checkId("business", business)}`;
  if (resource.length > 1) {
    path += `/wallets/${checkId("wallet", wallet)}`;
  }
  if (resource.length > 2) {
    path += `/${collection}/${checkId("requestId", requestId)}`;
  }
  return path;
}

function formatQuery(parameters: Record<string, string | undefined>): string {
  const query = new URLSearchParams(
    Object.entries(parameters).filter((entry): entry is [string, string] => Boolean(entry[1])),
  );
  return query.size > 0 ? `?${query.toString()}` : "";
}

function encodeBody(value: object | undefined): string {
  const body = stringify(value) ?? "";
  if (Buffer.byteLength(body) > MAX_BODY_SIZE) {
    throw new RangeError(`the body has ${Buffer.byteLength(body)} bytes, and the maximum is ${MAX_BODY_SIZE}`);
  }
  return body;
}

/** The cursor of the list of businesses starts with its shard and a colon. The cluster rejects a malformed one. */
function parseCursorShard(cursor: unknown): number {
  return Number(/^\d{1,5}(?=:)/.exec(String(cursor))?.[0] ?? 0);
}
