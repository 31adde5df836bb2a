/** @import { Page } from "./types.js" */
import { createElement, createNotice, describeError } from "./components.js";
import { getFocusPosition, replaceKeepingFocus, restoreFocus, setItemKey } from "./focus.js";

const REFRESH_INTERVAL_MS = 5000;

/**
 * Calls refresh periodically while element is in the document and the tab is visible. It pauses
 * under a dialog, which returns the focus to its button only if that still exists.
 * @param {HTMLElement} element
 * @param {() => Promise<unknown>} refresh
 */
export function scheduleRefresh(element, refresh) {
  setTimeout(async () => {
    if (document.hidden) await new Promise((resolve) => document.addEventListener("visibilitychange", resolve, { once: true }));
    if (!element.isConnected) return;
    if (!document.querySelector("dialog")) await refresh();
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
  /** @type {string[][]} The keys of the items that each of those pages has displayed. */
  #keysByPage = [];
  #latestLoad = 0;
  #isLoading = false;
  /** The displayed page as JSON. An equal page is not rendered again, which keeps focus and selection. */
  #displayed = "";
  /** Says that the displayed page is not the requested one. */
  #notice = createElement("div", "sticky");
  #options;

  /**
   * @param {object} options
   * @param {(cursor: string) => Promise<Page<Item>>} options.fetchPage
   * @param {(items: Item[], cursor: string) => HTMLElement[]} options.renderItems
   * @param {string} options.emptyText
   * @param {(item: Item) => string} [options.getKey] Identifies an item that can move to a later page, which then omits it.
   */
  constructor(options) {
    this.#options = options;
    this.element.append(createElement("p", "empty", "Loading…"));
    this.element.onclick = ({ target }) => {
      if (!(target instanceof HTMLAnchorElement)) return;
      history.replaceState({ cursors: this.#cursors, keysByPage: this.#keysByPage, scrollY, focus: getFocusPosition(this.element) }, "");
    };
    void this.#loadSavedPosition();
  }

  /** After the browser's Back button, returns to where a link of the list was followed. */
  async #loadSavedPosition() {
    const saved = history.state;
    this.#keysByPage = saved?.keysByPage ?? [];
    await this.load(saved?.cursors);
    if (!saved || !this.element.isConnected) return;
    scrollTo(0, saved.scrollY);
    restoreFocus(this.element, saved.focus);
  }

  /** Loads the displayed page again, unless that would restart a running search. */
  async refresh() {
    if (!this.#isLoading) await this.load();
  }

  /**
   * Fetches and displays the page at the last of cursors. By default that is the displayed page, or the
   * previous one if it has become empty.
   * @returns {Promise<void>}
   */
  async load(cursors = this.#cursors) {
    const loadNumber = ++this.#latestLoad;
    const isReload = cursors === this.#cursors;
    this.#cursors = cursors;
    this.#isLoading = true;
    try {
      let cursor = cursors.at(-1) ?? "";
      let page = await this.#fetchNewItems(cursor);
      // A selective filter can exhaust a page's budget on the server before it finds a match.
      while (page.items.length === 0 && page.next_cursor && loadNumber === this.#latestLoad && this.element.isConnected) {
        if (!isReload || !this.#displayed) this.#showNotice("Searching…", "");
        cursor = page.next_cursor;
        page = await this.#fetchNewItems(cursor);
      }
      if (loadNumber !== this.#latestLoad) return;
      if (isReload && page.items.length === 0 && cursors.length > 1) await this.load((this.#cursors = cursors.slice(0, -1)));
      else this.#renderPage(page, cursor);
    } catch (error) {
      if (loadNumber === this.#latestLoad) this.#showNotice(`${this.#displayed ? "This list is out of date. " : ""}${describeError(error)}`, "bad");
    } finally {
      if (loadNumber === this.#latestLoad) this.#isLoading = false;
    }
  }

  /**
   * @param {string} cursor
   * @returns {Promise<Page<Item>>} The page at cursor, without the items of the earlier pages.
   */
  async #fetchNewItems(cursor) {
    const { fetchPage, getKey } = this.#options;
    const earlierKeys = new Set(this.#keysByPage.slice(0, this.#cursors.length - 1).flat());
    const page = await fetchPage(cursor);
    return getKey ? { ...page, items: page.items.filter((item) => !earlierKeys.has(getKey(item))) } : page;
  }

  /**
   * @param {Page<Item>} page
   * @param {string} cursor
   */
  #renderPage(page, cursor) {
    const { renderItems, getKey } = this.#options;
    const cursors = this.#cursors;
    const emptyText = cursors.length > 1 ? "Nothing follows the previous page." : this.#options.emptyText;
    if (getKey) this.#keysByPage[cursors.length - 1] = page.items.map(getKey);
    const content = page.items.length > 0 ? renderItems(page.items, cursor) : [setItemKey(createElement("p", "card empty", emptyText), "")];
    if (cursors.length > 1 || page.next_cursor) {
      content.push(setItemKey(createElement("div", "row end",
        createElement("span", "muted", `Page ${cursors.length}`),
        createElement("button", { disabled: cursors.length === 1, onclick: () => this.load(cursors.slice(0, -1)) }, "Previous"),
        createElement("button", { disabled: !page.next_cursor, onclick: () => this.load([...cursors, page.next_cursor ?? ""]) }, "Next")), "page buttons"));
    }
    const identity = JSON.stringify([cursors, page]);
    this.#notice.remove();
    if (identity !== this.#displayed) replaceKeepingFocus(this.element, ...content);
    this.#displayed = identity;
  }

  /**
   * Leaves a displayed page below the notice, which keeps the scroll position and the focus.
   * @param {string} text
   * @param {string} tone
   */
  #showNotice(text, tone) {
    this.#notice.replaceChildren(createNotice(text, tone));
    if (this.#displayed) this.element.prepend(this.#notice);
    else this.element.replaceChildren(this.#notice);
  }
}
