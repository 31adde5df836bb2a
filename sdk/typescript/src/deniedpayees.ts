import { createHash, hash } from "node:crypto";

import { base58 } from "@scure/base";

import { runWithTimeout } from "./abort.js";
import { parseAddress } from "./address.js";
import type { CallOptions, Connection, RequestOptions } from "./connection.js";
import { OutcomeUnknownError, ProblemError } from "./errors.js";
import { runOnAllShards } from "./platform.js";
import type { DeniedPayees } from "./types.js";
import { findSplitPair } from "./usdcaccount.js";

const MAX_DENIED_PAYEES = 100_000;
const MAX_PAYEES_PER_CHANGE = 2000;
/** Bounds how long a shard that is down delays a removal on the others. */
const REMOVAL_CHECK_TIMEOUT_MS = 2000;
/** Bounds how often a shard's change starts again because another change came first. */
const MAX_ATTEMPTS = 20;

/** One shard's copy of the list. */
interface ShardList {
  revision?: string;
  count: number;
  hash: string;
  unconfirmed_recovery?: number;
  payees?: string[];
}

interface ListChange {
  add: string[];
  remove: string[];
  /** That of the resulting list. */
  hash?: string;
  confirmed_recovery?: number;
}

interface Plan extends ListChange {
  /** That of the downloaded list, which may have changed since its summary. */
  sourceHash: string;
}

/** Maps the hex of each address's entry, as the list's hash defines it, to the address. */
type AddressSet = Map<string, string>;

function createAddressSet(addresses: readonly string[]): AddressSet {
  return new Map(
    addresses.map((text) => {
      const { chain, address } = parseAddress(text);
      const entry =
        chain === "base"
          ? `${address.slice(2).toLowerCase().padEnd(64, "0")}02`
          : `${Buffer.from(base58.decode(address)).toString("hex")}01`;
      return [entry, address];
    }),
  );
}

/** Returns the addresses that only `set` has. They are sorted, so that each request touches few of the list's pages. */
function subtractSet(set: AddressSet, other: AddressSet = new Map()): string[] {
  return [...set]
    .filter(([entry]) => !other.has(entry))
    .sort(([a], [b]) => (a < b ? -1 : 1))
    .map(([, address]) => address);
}

function selectSolanaAddresses(addresses: string[]): Set<string> {
  return new Set(addresses.filter((address) => !address.startsWith("0x")));
}

function hashSet(set: AddressSet): string {
  const pages = Array.from({ length: 256 }, () => createHash("sha256"));
  for (const entry of [...set.keys()].sort()) {
    pages[parseInt(entry.slice(0, 2), 16)]?.update(entry, "hex");
  }
  return hash("sha256", Buffer.concat(pages.map((page) => page.digest())));
}

function planReplacement(current: AddressSet, target: AddressSet): ListChange {
  if (target.size > MAX_DENIED_PAYEES) {
    throw new RangeError(`the list would have ${target.size} denied payees, and the maximum is ${MAX_DENIED_PAYEES}`);
  }
  return { add: subtractSet(target, current), remove: subtractSet(current, target), hash: hashSet(target) };
}

/** One read or change of the denied payees on all shards. */
export class DenialOperation {
  /** Holds what the operation has derived from each distinct list, by its hash. */
  readonly #plans = new Map<string, Promise<Plan>>();
  #mayHaveEffect = false;

  constructor(
    private readonly connection: Connection,
    private readonly options?: CallOptions,
  ) {}

  async readList(): Promise<DeniedPayees> {
    const union: AddressSet = new Map();
    const counts = await runOnAllShards(this.connection, async (shard) => {
      const { add } = await this.#fetchPlan(shard, await this.#callShard(shard), (current) => {
        current.forEach((address, entry) => union.set(entry, address));
        return { add: [...current.values()], remove: [] };
      });
      return add.length;
    });
    return {
      payees: subtractSet(union),
      incomplete_shards: counts.flatMap((count, shard) => (count < union.size ? [shard] : [])),
    };
  }

  async updateList(added: readonly string[], removed: readonly string[]): Promise<void> {
    const [addedSet, removedSet] = [createAddressSet(added), createAddressSet(removed)];
    const update = { add: subtractSet(addedSet), remove: subtractSet(removedSet, addedSet) };
    const removedOnSolana = selectSolanaAddresses(update.remove);
    const getTarget = async (current: AddressSet): Promise<AddressSet> => {
      const target = new Map([...[...current].filter(([entry]) => !removedSet.has(entry)), ...addedSet]);
      const remaining = selectSolanaAddresses(subtractSet(target, addedSet));
      const [owner, account] =
        (await findSplitPair(
          removedOnSolana,
          remaining,
          this.connection.manifest.solanaNetwork,
          this.options?.signal,
        )) ?? [];
      if (owner !== undefined) {
        const detail = `${account} is the USDC account of ${owner}, and either denies the other: pass both`;
        throw new ProblemError({ status: 400, code: "invalid_request", detail });
      }
      return target;
    };
    await this.#changeLists(getTarget, update, removedOnSolana.size > 0);
  }

  async replaceList(payees: readonly string[]): Promise<void> {
    const target = createAddressSet(payees);
    await this.#changeLists(() => target);
  }

  async confirmRestrictions(): Promise<void> {
    // A shard that is down fails below, and must not keep the others stopped.
    const reads: Promise<ShardList>[] = [];
    const summaries = await runOnAllShards(this.connection, (shard) =>
      (reads[shard] = this.#callShard(shard)).catch(() => undefined),
    );
    const listCount = new Set(summaries.flatMap((summary) => (summary ? [summary.hash] : []))).size;
    if (listCount > 1 && summaries.some((summary) => summary?.unconfirmed_recovery)) {
      throw new ProblemError({
        status: 409,
        code: "version_conflict",
        detail: `the shards have ${listCount} different lists of denied payees: set the whole list again, and then confirm`,
      });
    }
    await this.#changeAllShards(async (shard, { unconfirmed_recovery = 0 }) => ({
      add: [],
      remove: [],
      confirmed_recovery: unconfirmed_recovery,
      ...(unconfirmed_recovery !== 0 && { hash: (await reads[shard])?.hash }),
    }));
  }

  /**
   * `update` has the effect of `getTarget`, and needs no download of a list that has room for it, unless `needsCheck`
   * says that `getTarget` may reject that list.
   */
  async #changeLists(
    getTarget: (current: AddressSet) => AddressSet | Promise<AddressSet>,
    update?: ListChange,
    needsCheck = false,
  ): Promise<void> {
    const fetchPlan = (shard: number, summary: ShardList): Promise<ListChange> =>
      this.#fetchPlan(shard, summary, async (current) => planReplacement(current, await getTarget(current)));
    if (needsCheck) {
      await this.#checkAllShards(fetchPlan);
    }
    await this.#changeAllShards(async (shard, summary) => {
      if (update === undefined || summary.count + update.add.length > MAX_DENIED_PAYEES) {
        return fetchPlan(shard, summary);
      }
      if (needsCheck) {
        await fetchPlan(shard, summary);
      }
      return update;
    });
  }

  /**
   * Lets any shard's list reject a removal before another shard applies it. A shard that gives no answer here is checked
   * before its own change.
   */
  async #checkAllShards(checkList: (shard: number, summary: ShardList) => Promise<unknown>): Promise<void> {
    await runOnAllShards(this.connection, async (shard) => {
      try {
        const summary = await runWithTimeout(
          (signal) => this.#callShard(shard, { signal }),
          REMOVAL_CHECK_TIMEOUT_MS,
          () => new Error(`the read of shard ${shard} took over ${REMOVAL_CHECK_TIMEOUT_MS} ms`),
          this.options?.signal,
        );
        await checkList(shard, summary);
      } catch (error) {
        if (error instanceof ProblemError && error.code === "invalid_request") {
          throw error;
        }
      }
    });
  }

  async #changeAllShards(planChange: (shard: number, summary: ShardList) => Promise<ListChange>): Promise<void> {
    const changeShard = async (shard: number, attemptCount = 1): Promise<void> => {
      const summary = await this.#callShard(shard);
      const change = await planChange(shard, summary);
      try {
        await this.#sendChange(shard, change, summary.revision);
      } catch (error) {
        this.#mayHaveEffect ||= error instanceof OutcomeUnknownError;
        if (!(error instanceof ProblemError) || error.code !== "version_conflict" || attemptCount === MAX_ATTEMPTS) {
          throw error;
        }
        await changeShard(shard, attemptCount + 1);
      }
    };
    try {
      await runOnAllShards(this.connection, changeShard);
    } catch (error) {
      throw this.#mayHaveEffect && !(error instanceof OutcomeUnknownError) ? new OutcomeUnknownError(error) : error;
    }
  }

  /** Sends at least one request, because the reads are one node's word and only a change has a receipt. */
  async #sendChange(shard: number, change: ListChange, revision?: string): Promise<void> {
    const finalFields = { hash: change.hash, confirmed_recovery: change.confirmed_recovery };
    const length = Math.max(change.add.length, change.remove.length, 1);
    for (let start = 0, previous = revision; start < length; start += MAX_PAYEES_PER_CHANGE) {
      const end = start + MAX_PAYEES_PER_CHANGE;
      const part = { previous, add: change.add.slice(start, end), remove: change.remove.slice(start, end) };
      previous = (await this.#callShard(shard, { body: end < length ? part : { ...part, ...finalFields } })).revision;
      this.#mayHaveEffect = true;
    }
  }

  /** Downloads the list that `summary` describes only if no other shard has supplied it. */
  async #fetchPlan(
    shard: number,
    summary: ShardList,
    plan: (current: AddressSet) => ListChange | Promise<ListChange>,
  ): Promise<ListChange> {
    const earlier = this.#plans.get(summary.hash);
    const result = (async (): Promise<Plan> => {
      const shared = await earlier?.catch(() => undefined);
      if (shared?.sourceHash === summary.hash) {
        return shared;
      }
      const current = createAddressSet((await this.#callShard(shard, { query: { include: "payees" } })).payees ?? []);
      return { ...(await plan(current)), sourceHash: hashSet(current) };
    })();
    this.#plans.set(summary.hash, result);
    return result;
  }

  #callShard(shard: number, request: RequestOptions<ShardList> = {}): Promise<ShardList> {
    const method = request.body ? "PUT" : "GET";
    return this.connection.request(method, [], { ...this.options, ...request, shard, suffix: "/denied-payees" });
  }
}
