// One month's purchases. Each chart is a table with bars, or has one below it.
/** @import { Child } from "../components.js" */
/** @import { BusinessBudget, Spending, Totals, ViewContext } from "../types.js" */
import { fetchResource, getServerTime } from "../api.js";
import { createElement, createErrorNotice, createFilters, createShortCode, createView, createWalletLink } from "../components.js";
import { formatDollars, formatMicrodollars, parseAmount } from "../format.js";
import { createSection } from "../forms.js";
import { awaitWithNames, createKeyLabel, createPayeeName } from "../names.js";
import { createBar, selectMonth } from "./wallets.js";

const SPENDING_TIMEOUT_MS = 30_000;
const MONTH_CHOICE_COUNT = 24;
const INITIAL_ROW_COUNT = 10;
const monthFormat = new Intl.DateTimeFormat(undefined, { year: "numeric", month: "long", timeZone: "UTC" });

/** @type {{ by: string, title: string, createLabel: (key: string) => Child[] }[]} */
const RANKINGS = [
  { by: "group", title: "Group", createLabel: (key) => [key || "No group"] },
  {
    by: "payee", title: "Payee",
    createLabel: (payee) => [createPayeeName(payee), createShortCode(payee), " ", createElement("a", { className: "small", href: `#payments?${new URLSearchParams({ payee })}` }, "payments")],
  },
  { by: "agent", title: "Agent", createLabel: (key) => [key ? createKeyLabel(key) : "Unknown"] },
  { by: "wallet", title: "Wallet", createLabel: (key) => [createWalletLink(key)] },
];

/** @type {(part: bigint, whole: bigint) => string} */
const formatPercentage = (part, whole) => `${whole === 0n ? 0 : Number((part * 10_000n) / whole) / 100}%`;

/** @type {(amounts: bigint[]) => bigint} */
const findMaximum = (amounts) => amounts.reduce((a, b) => a > b ? a : b, 0n);

/**
 * @param {ViewContext} context
 * @returns {HTMLElement}
 */
export function renderSpending({ parameters }) {
  const now = new Date(getServerTime());
  const starts = Array.from({ length: MONTH_CHOICE_COUNT }, (_, index) => new Date(Date.UTC(now.getUTCFullYear(), now.getUTCMonth() - index)));
  const options = starts.map((start) => new Option(monthFormat.format(start), start.toISOString().slice(0, 7)));
  const month = parameters.month ?? now.toISOString().slice(0, 7);
  if (!options.some(({ value }) => value === month)) options.push(new Option(month, month));
  /** @type {HTMLSelectElement} */
  const select = createElement("select", { name: "month", ariaLabel: "Month", onchange: () => select.form?.requestSubmit() }, ...options);
  const budget = fetchResource("budget");
  /** @type {(by: string, render: (spending: Spending, budget: BusinessBudget) => HTMLElement[]) => HTMLElement} A slow chart delays no other. */
  const createChart = (by, render) => {
    const element = createElement("div", "stack", createElement("p", "card empty", "Loading…"));
    void Promise.all([awaitWithNames(fetchResource("spending", { month, by }, SPENDING_TIMEOUT_MS)), budget])
      .then((results) => render(...results)).catch((error) => [createErrorNotice(error)]).then((children) => element.replaceChildren(...children));
    return element;
  };
  return createView("Spending", "Signed purchases by UTC day, whether or not they have settled, beside today's caps.",
    createFilters("spending", { month }, select),
    createChart("", ({ items }, caps) => [createSums(items, caps, month), createDayChart(items, caps.daily_cap, month)]),
    createElement("div", "charts", ...RANKINGS.map((ranking) =>
      createChart(ranking.by, (spending, caps) => [createRanking(ranking, spending, ranking.by === "group" ? caps.groups : undefined)]))));
}

/**
 * @param {Totals[]} days
 * @param {BusinessBudget} budget
 * @param {string} month
 * @returns {HTMLElement}
 */
function createSums(days, budget, month) {
  /** @type {(label: string, kind: "purchases" | "internal_transfers" | "withdrawals" | "failed", ...children: Child[]) => HTMLElement} */
  const createSum = (label, kind, ...children) => createElement("div", "card padded", createElement("p", "muted small", label),
    createElement("p", "figure", formatMicrodollars(days.reduce((sum, day) => sum + parseAmount(day[kind].amount), 0n))), ...children);
  const capUse = budget.monthly_cap && budget.day.startsWith(month)
    ? [createElement("p", "muted small", `${formatDollars(budget.signed_in_month)} of the monthly cap of ${formatDollars(budget.monthly_cap)} is used`), createBar(selectMonth(budget))] : [];
  return createElement("div", "sums", createSum("Purchases", "purchases", ...capUse),
    createSum("Internal transfers", "internal_transfers"), createSum("USDC withdrawn", "withdrawals"),
    days.some(({ failed }) => failed.count > 0) ? createSum("Failed, and may have been paid", "failed") : "");
}

/**
 * @param {string[]} titles
 * @param {Child[][][]} rows The children of each cell.
 * @returns {HTMLTableElement}
 */
function createChartTable(titles, rows) {
  return createElement("table", "ranking",
    createElement("thead", {}, createElement("tr", {}, ...titles.map((title) => createElement("th", {}, title)))),
    createElement("tbody", {}, ...rows.map((cells) => createElement("tr", {}, ...cells.map((children) => createElement("td", {}, ...children))))));
}

/**
 * @param {Totals[]} days
 * @param {string | undefined} dailyCap
 * @param {string} month
 * @returns {HTMLElement}
 */
function createDayChart(days, dailyCap, month) {
  const start = new Date(`${month}-01`);
  const dayCount = new Date(Date.UTC(start.getUTCFullYear(), start.getUTCMonth() + 1, 0)).getUTCDate();
  const amounts = Array.from({ length: dayCount }, (_, index) => parseAmount(days.find(({ day = "" }) => Number(day.slice(8)) === index + 1)?.purchases.amount ?? "0"));
  const [peak, cap] = [findMaximum(amounts), parseAmount(dailyCap ?? "0")];
  if (peak === 0n) return createSection("By day", createElement("p", "muted", "No purchase was signed in this month."));
  // A cap far above every day would flatten the columns.
  const showsCap = dailyCap !== undefined && cap <= 10n * peak;
  const scale = showsCap ? findMaximum([peak, cap]) : peak;
  const columns = amounts.map((amount, index) => {
    const column = createElement("div", amount === 0n ? "" : `signed ${dailyCap && 100n * amount >= 95n * cap ? "bad" : ""}`);
    column.style.height = formatPercentage(amount, scale);
    return createElement("div", { title: `${month}-${String(index + 1).padStart(2, "0")}: ${formatMicrodollars(amount)}` }, column, createElement("span", {}, index % 7 === 0 ? String(index + 1) : ""));
  });
  const capLine = createElement("hr");
  capLine.style.bottom = formatPercentage(cap, scale);
  const capText = dailyCap ? `The business's daily cap is ${formatDollars(dailyCap)}${showsCap ? " (dashed line)" : ", far above the chart"}.` : "The business has no daily cap.";
  const caption = `The largest day is ${month}-${String(amounts.indexOf(peak) + 1).padStart(2, "0")}, with ${formatMicrodollars(peak)}. ${capText}`;
  const rows = days.filter(({ purchases }) => purchases.count > 0).map(({ day = "", purchases }) => [[day], [formatDollars(purchases.amount)]]);
  return createSection("By day", createElement("p", "muted", caption),
    createElement("div", { className: "columns", role: "img", ariaLabel: "Purchases by day, as in the table below" }, ...columns, showsCap ? capLine : ""),
    createElement("details", "inline", createElement("summary", {}, "Show as a table"), createChartTable(["Day", "Purchases"], rows)));
}

/**
 * @param {(typeof RANKINGS)[number]} ranking
 * @param {Spending} spending
 * @param {BusinessBudget["groups"]} groups A group's bar is its share of its monthly cap, and any other its share of the largest amount.
 * @returns {HTMLElement}
 */
function createRanking({ by, title, createLabel }, { items, other_count: otherCount, other_amount: otherAmount }, groups) {
  const largest = parseAmount(items[0]?.purchases.amount ?? "0");
  const table = createChartTable([title, "Purchases"], items.map(({ key = "", purchases: { amount, count } }) => {
    const cap = groups && Object.hasOwn(groups, key) ? groups[key]?.monthly_cap : undefined;
    const segment = createElement("div", "signed");
    segment.style.width = formatPercentage(parseAmount(amount), largest);
    const bar = cap ? createBar({ daily_cap: cap, signed: amount, reserved: "0" }) : groups && Object.values(groups).some((group) => group.monthly_cap) ? "" : createElement("div", { className: "bar plain", ariaHidden: "true" }, segment);
    const note = cap ? `of the cap of ${formatDollars(cap)}` : `${count.toLocaleString("en-US")} ${count === 1 ? "payment" : "payments"}${groups ? ", no monthly cap" : ""}`;
    return [[...createLabel(key), bar], [createElement("strong", {}, formatDollars(amount)), createElement("p", "muted small", note)]];
  }));
  const laterRows = [...table.tBodies[0]?.rows ?? []].slice(INITIAL_ROW_COUNT);
  const remainder = createElement("p", { className: "muted", hidden: true }, `${otherCount.toLocaleString("en-US")} more have ${formatDollars(otherAmount)} together.`);
  const expandButton = createElement("button", { hidden: laterRows.length === 0 }, `Show ${laterRows.length} more`);
  for (const row of laterRows) row.hidden = true;
  expandButton.onclick = () => {
    for (const row of laterRows) row.hidden = false;
    [expandButton.hidden, remainder.hidden] = [true, otherCount === 0];
  };
  return createSection(`By ${by}`, items.length > 0 ? table : createElement("p", "muted", "No purchases."), expandButton, remainder);
}
