// Keeps a wallet's concurrent purchases together within its balance.

const holdsByAddress = new Map<string, Set<FundsHold>>();
let nextSequence = 0;

/** The sum of other purchases that may not be on the chain yet. */
export interface HeldFunds {
  units: bigint;
  released: Promise<unknown>;
}

/** The balance covers a purchase only without the wallet's earlier ones. It is checked again after `released`. */
export class FundsHeldError extends Error {
  constructor(readonly released: Promise<unknown>) {
    super("other purchases of the wallet hold its funds");
  }
}

/** The amount of one call's purchase, from its check until the seller has answered. */
export class FundsHold {
  readonly #holds: Set<FundsHold>;
  #reservation?: { sequence: number; units: bigint; released: Promise<void>; release: () => void };

  constructor(
    private readonly address: string,
    private readonly purchaseId: string,
  ) {
    this.#holds = holdsByAddress.get(address) ?? new Set();
    holdsByAddress.set(address, this.#holds.add(this));
  }

  /**
   * Reserves `units` for the open calls of a purchase, and returns the earlier reservations of other purchases.
   * Call it before reading the balance: each other purchase is then in the result, is in the balance, or counts this one.
   */
  static reserveFunds(address: string, purchaseId: string, units: bigint): HeldFunds | undefined {
    const holds = [...(holdsByAddress.get(address) ?? [])];
    const ownHolds = holds.filter((hold) => hold.purchaseId === purchaseId);
    if (ownHolds.length === 0) {
      return undefined; // The caller's own x402 client does not report the seller's answer.
    }
    // Another offer's amount is a new reservation, which the later ones have not counted.
    ownHolds.filter((hold) => hold.#reservation?.units !== units).forEach((hold) => hold.releaseFunds());
    const sequence = Math.min(nextSequence++, ...ownHolds.map((hold) => hold.#reservation?.sequence ?? Infinity));
    for (const hold of ownHolds.filter((own) => own.#reservation === undefined)) {
      let release!: () => void;
      const released = new Promise<void>((resolve) => (release = resolve));
      hold.#reservation = { sequence, units, released, release };
    }
    const earlier = holds.flatMap((hold) => hold.#reservation ?? []).filter((other) => other.sequence < sequence);
    return {
      units: earlier.reduce((sum, other) => sum + other.units, 0n),
      released: Promise.all(earlier.map((other) => other.released)),
    };
  }

  /** A later check reserves the amount again. */
  releaseFunds(): void {
    this.#reservation?.release();
    this.#reservation = undefined;
  }

  close(): void {
    this.releaseFunds();
    if (this.#holds.delete(this) && this.#holds.size === 0) {
      holdsByAddress.delete(this.address);
    }
  }
}
