import type { CallOptions } from "./connection.js";
import type { Page } from "./types.js";

export const DEFAULT_PAGE_SIZE = 100;
const MAX_PAGE_SIZE = 1000;
/** On a slow link, keeps a page well within the 20 s that a node allows for a response. */
const TARGET_PAGE_MS = 5000;

export interface PageOptions extends CallOptions {
  /** The previous page's `next_cursor`; the first page if absent. */
  cursor?: string;
  /** 100 by default, and at most 1,000, or 5,000 for totals. */
  limit?: number;
}

/** A query whose results arrive in pages. Making one sends nothing, and `for await` yields every item. */
export class List<T> implements AsyncIterable<T> {
  /** `pageScale` multiplies the limits that the iterator chooses. */
  constructor(
    readonly getPage: (options?: PageOptions) => Promise<Page<T>>,
    private readonly pageScale = 1,
  ) {}

  async *[Symbol.asyncIterator](): AsyncGenerator<T> {
    let options: PageOptions = {};
    do {
      const startedAt = performance.now();
      const page = await this.getPage(options);
      const limit = computePageLimit((options.limit ?? DEFAULT_PAGE_SIZE) / this.pageScale, startedAt) * this.pageScale;
      options = { cursor: page.next_cursor, limit };
      yield* page.items;
    } while (options.cursor);
  }
}

/** Returns the limit of the page after one of `itemCount` items, whose call began at `startedAt`. */
export function computePageLimit(itemCount: number, startedAt: number): number {
  const limit = Math.floor((itemCount * TARGET_PAGE_MS) / Math.max(performance.now() - startedAt, 1));
  return Math.min(Math.max(limit, DEFAULT_PAGE_SIZE), MAX_PAGE_SIZE);
}
