/** @import { Page } from "./types.js" */
import { createElement, createErrorNotice } from "./components.js";

const REFRESH_INTERVAL_MS = 5000;

/**
 * Calls refresh periodically while element is in the document and the tab is visible.
 * @param {HTMLElement} element
 * @param {() => Promise<void>} refresh
 */
export function scheduleRefresh(element, refresh) {
  setTimeout(async () => {
    if (!element.isConnected) return;
    if (!document.hidden) await refresh();
    scheduleRefresh(element, refresh);
  }, REFRESH_INTERVAL_MS);
}

/**
 * PagedList shows one page of a list at a time, so its cost does not depend on the list's length.
 * @template Item
 */
export class PagedList {
  element = createElement("div", "stack");
  /** The cursors of the pages up to the displayed one. */
  #cursors = [""];
  #latestLoad = 0;
  /** The displayed page as JSON. An equal page is not rendered again, which keeps focus and selection. */
  #displayed = "";
  #options;

  /**
   * @param {object} options
   * @param {(cursor: string) => Promise<Page<Item>>} options.fetchPage
   * @param {(items: Item[], cursor: string) => HTMLElement[]} options.renderItems
   * @param {string} options.emptyText
   */
  constructor(options) {
    this.#options = options;
    this.element.append(createElement("p", "empty", "Loading…"));
    void this.load();
  }

  /** Fetches and displays the page at the last of cursors: by default, the displayed page again. */
  async load(cursors = this.#cursors) {
    const loadNumber = ++this.#latestLoad;
    this.#cursors = cursors;
    try {
      let cursor = cursors.at(-1) ?? "";
      let page = await this.#options.fetchPage(cursor);
      // A selective filter can exhaust a page's budget on the server before it finds a match.
      while (page.items.length === 0 && page.next_cursor && loadNumber === this.#latestLoad && this.element.isConnected) {
        this.#display("", createElement("p", "empty", "Searching older entries…"));
        cursor = page.next_cursor;
        page = await this.#options.fetchPage(cursor);
      }
      if (loadNumber === this.#latestLoad) this.#renderPage(page, cursor);
    } catch (error) {
      if (loadNumber === this.#latestLoad) this.#display("", createErrorNotice(error));
    }
  }

  /**
   * @param {Page<Item>} page
   * @param {string} cursor
   */
  #renderPage(page, cursor) {
    const { renderItems, emptyText } = this.#options;
    const content = page.items.length > 0 ? renderItems(page.items, cursor) : [createElement("p", "card empty", emptyText)];
    const cursors = this.#cursors;
    if (cursors.length > 1 || page.next_cursor) {
      content.push(createElement("div", "row end",
        createElement("span", "muted", `Page ${cursors.length}`),
        createElement("button", { disabled: cursors.length === 1, onclick: () => this.load(cursors.slice(0, -1)) }, "Previous"),
        createElement("button", { disabled: !page.next_cursor, onclick: () => this.load([...cursors, page.next_cursor ?? ""]) }, "Next")));
    }
    this.#display(JSON.stringify([cursors, page]), ...content);
  }

  /**
   * @param {string} identity
   * @param {HTMLElement[]} content
   */
  #display(identity, ...content) {
    if (identity === "" || identity !== this.#displayed) this.element.replaceChildren(...content);
    this.#displayed = identity;
  }
}
