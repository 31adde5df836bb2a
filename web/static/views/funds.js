// A wallet's address and its balance on the chain.
/** @import { Balance } from "../types.js" */
import { fetchResource } from "../api.js";
import { createBadge, createElement, createUntrustedText, describeError, showToast } from "../components.js";
import { formatDollars } from "../format.js";
import { createSection } from "../forms.js";
import { scheduleRefresh } from "../paging.js";
import { createWithdrawalForm } from "./withdrawal.js";

/** RPC servers charge for each call, so not every refresh reads the balances. */
const MAX_BALANCE_AGE_MS = 15_000;

/** BalanceCells fills in balances after their page is displayed, so that a slow RPC server delays nothing else. */
export class BalanceCells {
  /** @type {Map<string, HTMLElement>} */
  #cells = new Map();
  /** @type {Map<string, Balance & { readAt: number }>} */
  #balances = new Map();

  clear() {
    this.#cells.clear();
  }

  /**
   * @param {string | undefined} address
   * @returns {HTMLElement}
   */
  createCell(address) {
    const cell = createElement("div", "balance muted", address ? "Reading…" : "Unknown");
    if (address) this.#cells.set(address, cell);
    this.#renderCells(address ? [address] : []);
    return cell;
  }

  async refresh() {
    const readAt = Date.now();
    const addresses = [...this.#cells.keys()].filter((address) => readAt - (this.#balances.get(address)?.readAt ?? 0) > MAX_BALANCE_AGE_MS);
    if (addresses.length === 0) return;
    const { items } = await fetchResource("balances", addresses.map((address) => ["address", address]))
      .catch((error) => ({ items: addresses.map((address) => ({ address, balance: null, balance_error: describeError(error) })) }));
    for (const item of items) this.#balances.set(item.address, { ...item, readAt });
    this.#renderCells(addresses);
  }

  /** @param {string[]} addresses */
  #renderCells(addresses) {
    for (const address of addresses) {
      const [cell, read] = [this.#cells.get(address), this.#balances.get(address)];
      if (!cell || !read) continue;
      const children = [
        createElement("strong", {}, read.balance === null ? "Unknown" : formatDollars(read.balance)),
        ...read.balance_error ? [createElement("p", "muted small reason", createUntrustedText(read.balance_error))] : [],
      ];
      cell.classList.remove("muted");
      if (cell.textContent !== children.map((child) => child.textContent).join("")) cell.replaceChildren(...children);
    }
  }
}

/**
 * @param {string} id
 * @param {string} address
 * @returns {HTMLElement}
 */
export function createAddress(id, address) {
  const button = createElement("button", { className: "compact", ariaLabel: `Copy the address of ${id}` }, "Copy");
  button.onclick = () => navigator.clipboard.writeText(address).then(
    () => showToast(`The address of ${id} is copied.`),
    () => button.replaceWith(createBadge("Not copied: the browser forbids it", "bad")));
  return createElement("div", "address", createElement("code", "muted", address), button);
}

/**
 * @param {string} wallet
 * @param {string | undefined} address Undefined until four operators have confirmed it.
 * @param {boolean} isAdmin
 * @returns {HTMLElement}
 */
export function createFundsSection(wallet, address, isAdmin) {
  const balances = new BalanceCells();
  const section = createSection("Balance in USDC", createElement("div", "figure", balances.createCell(address)),
    address ? createAddress(wallet, address) : createElement("p", "muted small", "The address appears once four operators have confirmed it."),
    isAdmin && address ? createWithdrawalForm(wallet, address) : "");
  void balances.refresh().then(() => scheduleRefresh(section, () => balances.refresh()));
  return section;
}
