import type { CallOptions } from "./connection.js";
import type { Page } from "./types.js";

const MAX_PAGE_SIZE = 1000;

export interface PageOptions extends CallOptions {
  /** The previous page's `next_cursor`; the first page if absent. */
  cursor?: string;
  /** 100 by default, and at most 1,000. */
  limit?: number;
}

/** A query whose results arrive in pages. Making one sends nothing, and `for await` yields every item. */
export class List<T> implements AsyncIterable<T> {
  constructor(readonly getPage: (options?: PageOptions) => Promise<Page<T>>) {}

  async *[Symbol.asyncIterator](): AsyncGenerator<T> {
    let page = await this.getPage();
    yield* page.items;
    while (page.next_cursor) {
      page = await this.getPage({ cursor: page.next_cursor, limit: MAX_PAGE_SIZE });
      yield* page.items;
    }
  }
}
