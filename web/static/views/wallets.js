/** @import { BusinessBudget, CapUse, SharedBudget, ViewContext, Wallet } from "../types.js" */
import { fetchResource } from "../api.js";
import {
  createBadge, createElement, createFilters, createNotice, createSearchInput, createShortCode, createTable, createView, createWalletLink,
} from "../components.js";
import { formatCode, formatDollars, parseAmount } from "../format.js";
import { PagedList, scheduleRefresh } from "../paging.js";
import { BalanceCells, createAddress } from "./funds.js";

const WARNING_PERCENT = 80;
const CRITICAL_PERCENT = 95;
const MAX_AGENT_LINES = 5;

/**
 * @param {ViewContext} context
 * @returns {HTMLElement}
 */
export function renderWallets({ session, parameters }) {
  const balances = new BalanceCells();
  const totals = createElement("div", "stack");
  const wallets = new PagedList({
    name: "wallets",
    fetchPage: async (cursor) => {
      const [page, budget] = await Promise.all([fetchResource("wallets", { ...parameters, cursor }), fetchResource("budget")]);
      totals.replaceChildren(...createTotals(budget));
      return page;
    },
    renderItems: (items) => {
      balances.clear();
      const table = createWalletTable(items, balances);
      void balances.refresh();
      return [table, createLegend()];
    },
    emptyText: "No wallet matches.",
  });
  const filters = createFilters("wallets", parameters, createSearchInput("search", "Part of an ID, or an address"));
  if (session.roles.includes("admin")) filters.prepend(createElement("a", { className: "button primary", href: "#new-wallet" }, "New wallet"));
  const view = createView("Wallets", "Each wallet's USDC balance, and what it can still spend under all its caps. Days are UTC.", filters,
    ...parameters.search ? [wallets.element, totals] : [totals, wallets.element]);
  scheduleRefresh(view, () => wallets.refresh());
  scheduleRefresh(view, () => balances.refresh());
  return view;
}

/**
 * @param {BusinessBudget} budget
 * @returns {HTMLElement[]}
 */
function createTotals(budget) {
  /** @type {(label: string, figure: string, ...children: HTMLElement[]) => HTMLElement} */
  const createTotal = (label, figure, ...children) =>
    createElement("div", "card padded", createElement("p", "muted small", label), createElement("p", "figure", figure), ...children);
  const totals = createElement("div", "grid",
    createTotal(`Signed on ${budget.day}`, formatDollars(budget.signed)),
    createTotal("Reserved for open payments", formatDollars(budget.reserved)),
    budget.daily_cap
      ? createTotal("Daily cap of the business", formatDollars(budget.daily_cap), createBar(budget))
      : createTotal("Daily cap of the business", "None"),
    createTotal("Signed this month", formatDollars(budget.signed_in_month),
      ...budget.monthly_cap ? [createElement("p", "muted small", `of the monthly cap of ${formatDollars(budget.monthly_cap)}`), createBar(selectMonth(budget))] : []));
  return [
    ...budget.business_suspended ? [createNotice("The platform has suspended the business, so no payment is signed. Admins can still withdraw.", "bad")] : [],
    ...budget.business_frozen ? [createNotice("The business is frozen, so no payment is signed.", "bad")] : [],
    totals,
    ...budget.groups ? [createGroupTable(budget)] : [],
  ];
}

/**
 * @param {SharedBudget} budget
 * @returns {CapUse} The month's figures under the keys of the day's.
 */
export function selectMonth({ monthly_cap: cap, signed_in_month: signed, reserved }) {
  return { daily_cap: cap, signed, reserved };
}

/**
 * @param {BusinessBudget} budget
 * @returns {HTMLElement}
 */
function createGroupTable({ groups = {}, business_frozen: isFrozen, business_suspended: isSuspended }) {
  /** @param {CapUse} use */
  const createUse = (use) => use.daily_cap
    ? [createElement("p", "small", `${formatDollars(use.signed)} of ${formatDollars(use.daily_cap)}`), createBar(use)] : [createElement("p", "small", `${formatDollars(use.signed)}, no cap`)];
  /** @param {SharedBudget} group */
  const createGroupRemainder = ({ remaining, limited_by: capName = "" }) => {
    if (isFrozen || isSuspended) return [createElement("strong", {}, "$0.00")];
    return remaining ? [createElement("strong", {}, formatDollars(remaining)), createElement("p", "muted small", `under the ${capName.replaceAll("_", " ")}`)] : ["No cap"];
  };
  return createTable(Object.entries(groups).sort(([a], [b]) => a.localeCompare(b)), ([name]) => `group ${name}`, [
    { title: "Group", className: "wide leading", render: ([name, group]) => [createElement("strong", "group-name", name), createElement("p", "muted small", `Wallets: ${group.wallet_count}`)] },
    { title: "Can still spend", className: "number", render: ([, group]) => createGroupRemainder(group) },
    { title: "Signed today", className: "chart", render: ([, group]) => createUse(group) },
    { title: "Signed this month", className: "chart", render: ([, group]) => createUse(selectMonth(group)) },
    { title: "Reserved", className: "number", render: ([, group]) => [formatDollars(group.reserved)] },
  ]);
}

/**
 * Returns the parts of the cap in use. Their sum is above 100 if the cap was lowered after the spending.
 * @param {CapUse} budget
 * @returns {{ signed: number, reserved: number, used: number }}
 */
function computePercentages(budget) {
  const cap = parseAmount(budget.daily_cap ?? "0");
  /** @param {bigint} amount */
  const toPercent = (amount) => (cap === 0n ? Number(amount > 0n) * 100 : Number((amount * 10_000n) / cap) / 100);
  const [signed, reserved] = [parseAmount(budget.signed), parseAmount(budget.reserved)];
  return { signed: toPercent(signed), reserved: toPercent(reserved), used: toPercent(signed + reserved) };
}

/**
 * @param {CapUse} budget
 * @returns {HTMLElement}
 */
export function createBar(budget) {
  const percentages = computePercentages(budget);
  const segments = /** @type {const} */ (["signed", "reserved"]).map((part) => {
    const segment = createElement("div", part);
    segment.style.width = `${percentages[part]}%`;
    return segment;
  });
  const tone = percentages.used >= CRITICAL_PERCENT ? "bad" : percentages.used >= WARNING_PERCENT ? "warning" : "";
  const label = `${formatDollars(budget.signed)} signed and ${formatDollars(budget.reserved)} reserved`;
  return createElement("div", { className: `bar ${tone}`, role: "img", ariaLabel: label, title: label }, ...segments);
}

/**
 * @param {Wallet[]} wallets
 * @param {BalanceCells} balances
 * @returns {HTMLElement}
 */
function createWalletTable(wallets, balances) {
  return createTable(wallets, (wallet) => wallet.id, [
    {
      title: "Wallet",
      className: "wide leading",
      render: (wallet) => [
        createElement("div", "row", createWalletLink(wallet.id), createBadge(formatCode(wallet.chain), ""),
          wallet.group ? createElement("span", "group-name", createBadge(`Group ${wallet.group}`, "")) : "",
          wallet.frozen ? createBadge(wallet.closed ? "Closed" : "Frozen", "bad") : "",
          createElement("a", { className: "button", href: `#policy?${new URLSearchParams({ wallet: wallet.id })}`, title: `Freeze ${wallet.id}, withdraw from it, or edit its policy` }, "Manage")),
        wallet.address ? createAddress(wallet.id, wallet.address) : createElement("p", "muted small", "The address appears once four operators have confirmed it."),
        wallet.address_may_have_changed
          ? createElement("p", "small", createBadge("Created across a recovery", "warning"), " If its creation returned another address, send nothing to that one.")
          : "",
        wallet.unconfirmed_operators ? createUnconfirmedWarning(wallet.unconfirmed_operators) : "",
        ...wallet.frozen || wallet.budget.business_suspended ? [] : createScopedBudgets(wallet),
      ],
    },
    { title: "Balance", className: "number", render: ({ address }) => [balances.createCell(address)] },
    { title: "Can still spend", className: "number", render: createRemaining },
    { title: "Used today", className: "chart", render: ({ budget }) => [createBar(budget)] },
    { title: "Signed", className: "number", render: ({ budget }) => [formatDollars(budget.signed)] },
    { title: "Reserved", className: "number", render: ({ budget }) => [formatDollars(budget.reserved)] },
    { title: "Daily cap", className: "number", render: ({ budget }) => [formatDollars(budget.daily_cap ?? "0")] },
  ]);
}

/**
 * @param {Wallet} wallet
 * @returns {HTMLElement[]}
 */
function createRemaining({ frozen, closed, fee_cap_exhausted: isFeeCapExhausted, budget: { remaining, limited_by: capName, fees, business_suspended: isSuspended } }) {
  if (frozen) return [createElement("strong", {}, "$0.00"), createElement("p", "muted small", closed ? "since it was closed" : "while frozen")];
  if (isSuspended) return [createElement("strong", {}, "$0.00"), createElement("p", "muted small", "while suspended")];
  const isFeeCapNear = !isFeeCapExhausted && fees.daily_cap > 0 && fees.remaining <= (fees.daily_cap * (100 - CRITICAL_PERCENT)) / 100;
  return [
    createElement("strong", {}, formatDollars(remaining)),
    createElement("p", "muted small", `under the ${capName.replaceAll("_", " ")}`),
    ...isFeeCapExhausted ? [createBadge("Fee cap used up", "bad"), createElement("p", "small", "It cannot pay its own fees.")] : [],
    ...isFeeCapNear ? [createBadge(`${Math.floor(100 - (100 * fees.remaining) / fees.daily_cap)}% of the fee cap used`, "bad")] : [],
  ];
}

/**
 * Shows the agents with the least left, because a wallet can have 1,000.
 * @param {Wallet} wallet
 * @returns {HTMLElement[]}
 */
function createScopedBudgets({ id, budget: { unlisted_payees: unlisted, agents = {} } }) {
  /** @type {(...children: (HTMLElement | string)[]) => HTMLElement} */
  const createLine = (...children) => createElement("p", "muted small", ...children);
  const sorted = Object.entries(agents).sort(([, a], [, b]) => Number(parseAmount(a.remaining) - parseAmount(b.remaining)));
  const hiddenCount = sorted.length - MAX_AGENT_LINES;
  return [
    ...unlisted ? [createLine(`Unlisted payees: ${formatDollars(unlisted.remaining)} of ${formatDollars(unlisted.daily_cap)} left today`)] : [],
    ...sorted.slice(0, MAX_AGENT_LINES).map(([key, { remaining, limited_by: capName }]) =>
      createLine("Agent ", createShortCode(key), `: ${formatDollars(remaining)} left under the ${capName.replaceAll("_", " ")}`)),
    ...hiddenCount > 0 ? [createLine(`${hiddenCount} more in `, createElement("code", {}, `cuvane budget ${id}`))] : [],
  ];
}

/**
 * @param {number[]} operators
 * @returns {HTMLElement}
 */
function createUnconfirmedWarning(operators) {
  return createElement("p", "small", createBadge("Unconfirmed", "warning"),
    ` Do not fund it until these operators confirm their key shares: ${operators.join(", ")}`);
}

/** @returns {HTMLElement} */
function createLegend() {
  return createElement("div", "row muted small",
    createElement("span", "swatch signed"), "Signed", createElement("span", "swatch reserved"), "Reserved",
    createElement("span", "swatch signed warning"), `From ${WARNING_PERCENT}%`, createElement("span", "swatch signed bad"), `From ${CRITICAL_PERCENT}%`);
}
