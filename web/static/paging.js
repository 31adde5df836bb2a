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
  /** Whether the latest load ended with an error. */
  hasFailed = false;
  /** The cursors of the pages up to the displayed one. */
  #cursors = [""];
  /** @type {string[][]} The keys of the items that each of those pages has displayed. */
  #keysByPage = [];
  #latestLoad = 0;
  #isLoading = false;
  /** The displayed page as JSON. An equal page is not rendered again, which keeps focus and selection. */
  #displayed = "";
  /** Says that the displayed page is not the requested one. */
  #notice = createElement("div");
  /** Holds the page buttons and the notice. */
  #header = createElement("div", "sticky stack");
  #options;

  /**
   * @param {object} options
   * @param {string} options.name Unique among the lists of a view.
   * @param {(cursor: string) => Promise<Page<Item>>} options.fetchPage
   * @param {(items: Item[], cursor: string) => HTMLElement[]} options.renderItems
   * @param {string} options.emptyText
   * @param {(item: Item) => string} [options.getKey] Identifies an item that can move to a later page, which then omits it.
   */
  constructor(options) {
    this.#options = options;
    this.element.append(createElement("p", "empty", "Loading…"));
    this.element.onclick = ({ target }) => {
      if (target instanceof HTMLAnchorElement) this.#savePosition({ scrollY, focus: getFocusPosition(this.element) });
    };
    void this.#loadSavedPosition();
  }

  /** @param {object} [linkPosition] Where a link of the list is followed. */
  #savePosition(linkPosition) {
    history.replaceState({ ...history.state, [this.#options.name]: { cursors: this.#cursors, keysByPage: this.#keysByPage, ...linkPosition } }, "");
  }

  /** After a reload or the browser's Back button, returns to the saved page, and to the link that was followed. */
  async #loadSavedPosition() {
    const saved = history.state?.[this.#options.name];
    this.#keysByPage = saved?.keysByPage ?? [];
    await this.load(saved?.cursors);
    if (saved?.scrollY === undefined || !this.element.isConnected) return;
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
    this.hasFailed = false;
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
      if (loadNumber !== this.#latestLoad) return;
      this.hasFailed = true;
      this.#showNotice(`${this.#displayed ? "This list is out of date. " : ""}${describeError(error)}`, "bad");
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
    const identity = JSON.stringify([cursors, page]);
    this.#notice.remove();
    if (identity === this.#displayed) return;
    this.#displayed = identity;
    this.#header = createElement("div", "sticky stack", ...this.#createPageButtons(cursors, page.next_cursor));
    replaceKeepingFocus(this.element, this.#header, ...content);
    if (this.element.isConnected) this.#savePosition();
  }

  /**
   * @param {string[]} cursors
   * @param {string | undefined} nextCursor
   * @returns {HTMLElement[]}
   */
  #createPageButtons(cursors, nextCursor) {
    if (cursors.length === 1 && !nextCursor) return [];
    return [setItemKey(createElement("div", "row end",
      createElement("span", "muted", `Page ${cursors.length}`),
      createElement("button", { disabled: cursors.length === 1, onclick: () => this.#openPage(cursors.slice(0, -1)) }, "Previous"),
      createElement("button", { disabled: !nextCursor, onclick: () => this.#openPage([...cursors, nextCursor ?? ""]) }, "Next")), "page buttons")];
  }

  /** @param {string[]} cursors */
  async #openPage(cursors) {
    this.#showNotice("Loading…", "");
    await this.load(cursors);
    if (this.element.getBoundingClientRect().top < 0) this.element.scrollIntoView();
  }

  /**
   * Leaves a displayed page below the notice, which keeps the scroll position and the focus.
   * @param {string} text
   * @param {string} tone
   */
  #showNotice(text, tone) {
    this.#notice.replaceChildren(createNotice(text, tone));
    this.#header.append(this.#notice);
    if (!this.#displayed) this.element.replaceChildren(this.#header);
  }
}
