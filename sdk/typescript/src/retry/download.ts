/** Lets a call pass two nodes that hang or are slow. */
export const MAX_CONCURRENT_ATTEMPTS = 3;
/** How long a large transfer may delay its own data, or a probe, before the call is hedged. */
export const STALL_TIMEOUT_MS = 1000;
/** How long downloads run side by side before the slower ones are canceled. */
const COMPARISON_INTERVAL_MS = 800;
/** Weighs a download's rate against the bytes that it has already received. */
const PROJECTED_INTERVAL_COUNT = 4;

/** The progress of one large response. */
interface Download {
  size: number;
  /** The size at the start of the interval. */
  comparedSize: number;
  progressAt: number;
  isCanceled?: boolean;
}

/**
 * Keeps the fastest of one call's large responses. A single rate does not show whether the client's link is slow
 * or the node's, or whether the bytes are padding, so a slow download is hedged like any attempt.
 */
export class DownloadSet {
  readonly #downloads = new Map<string, Download>();
  /** The nodes that have begun a large response. */
  readonly #sources = new Set<string>();
  #comparedAt = 0;

  /** Notes that `size` bytes have arrived from `source`. It returns false if the attempt must end. */
  recordProgress(source: string, size: number, now: number): boolean {
    const current = this.#downloads.get(source) ?? { size, comparedSize: size, progressAt: now };
    current.size = size;
    current.progressAt = now;
    if (!this.#downloads.has(source)) {
      this.#downloads.set(source, current);
      this.#sources.add(source);
      this.#startInterval(now);
    } else if (now - this.#comparedAt >= COMPARISON_INTERVAL_MS) {
      // A stalled download uses no bandwidth, and may still resume.
      const active = [...this.#downloads.values()].filter((download) => isActive(download, now));
      active.sort((first, second) => projectSize(second) - projectSize(first));
      active.slice(1).forEach((slower) => (slower.isCanceled = true));
      this.#startInterval(now);
    }
    return !current.isCanceled;
  }

  hasBegun(source: string): boolean {
    return this.#downloads.has(source);
  }

  /** Reports whether the response keeps arriving, and so many nodes have begun one that a healthy node is among them. */
  isSelected(source: string, now: number): boolean {
    const download = this.#downloads.get(source);
    return download !== undefined && isActive(download, now) && this.#sources.size >= MAX_CONCURRENT_ATTEMPTS;
  }

  recordEnd(source: string): void {
    this.#downloads.delete(source);
  }

  #startInterval(now: number): void {
    this.#comparedAt = now;
    this.#downloads.forEach((download) => (download.comparedSize = download.size));
  }
}

function isActive({ isCanceled, progressAt }: Download, now: number): boolean {
  return !isCanceled && now - progressAt < STALL_TIMEOUT_MS;
}

function projectSize({ size, comparedSize }: Download): number {
  return size + PROJECTED_INTERVAL_COUNT * (size - comparedSize);
}
