/** @import { Page, Payment, ViewContext } from "../types.js" */
import { fetchResource, ProblemError } from "../api.js";
import {
  createBadge, createElement, createFilters, createSearchInput, createShortCode, createTable, createTime, createUntrustedText, createView,
  createWalletLink,
} from "../components.js";
import { createApproverList, FAILURE_HINT } from "../decision.js";
import { formatChain, formatCode, formatDollars, formatQuantity } from "../format.js";
import { awaitWithNames, createKeyLabel, createPayeeName, findPayees } from "../names.js";
import { PagedList, scheduleRefresh } from "../paging.js";
import { describeReason } from "../reason.js";
import { ADDRESS_PATTERN } from "./payees.js";

const STATUS_TONES = new Map([
  ["signed", "good"], ["refused", "bad"], ["failed", "bad"], ["pending_approval", "warning"], ["approved", ""], ["signing", ""],
]);

/** A search is costly, so a page without open payments is refreshed only after this multiple of the time that its load took. */
const REFRESH_DELAY_FACTOR = 10;

const MAX_CHOICE_COUNT = 20;

/** RFC 3339 has four digits for the year. */
const MAX_TIME = Date.parse("9999-12-31T23:59:59.999Z");

/** @type {(payment: Payment) => string} */
const getPaymentKey = (payment) => `${payment.wallet}/${payment.request_id}`;

/** @type {(payment: Payment) => boolean} */
const isFinal = ({ status }) => ["signed", "refused", "failed"].includes(status);

/**
 * @param {ViewContext} context
 * @returns {HTMLElement}
 */
export function renderPayments({ parameters }) {
  const { first_day: firstDay, last_day: lastDay, ...query } = parameters;
  let [hasOpenPayments, nextRefreshAt] = [false, 0];
  const choices = createElement("div", "status row choices");
  /** @type {(name: string, options: [value: string, label: string][]) => string | undefined} Offers links unless there is exactly one option. */
  const chooseValue = (name, options) => {
    const links = options.slice(0, MAX_CHOICE_COUNT).map(([value, label]) =>
      createElement("a", { className: "button", href: `#payments?${new URLSearchParams({ ...parameters, [name]: value })}` }, createUntrustedText(label)));
    if (options.length > 1 && !choices.hasChildNodes()) choices.append(`Choose a ${name}:`, ...links);
    return options.length === 1 ? options[0]?.[0] : undefined;
  };
  let hasSearchedWallets = false;
  /** @type {(filter: Record<string, string>) => Promise<Page<Payment>>} Also takes a part of a payee's name, or of a wallet's ID. */
  const fetchPayments = async (filter) => {
    if (query.payee && !ADDRESS_PATTERN.test(query.payee) && findPayees(query.payee).length > 0) {
      const payee = chooseValue("payee", findPayees(query.payee));
      if (!payee) return { items: [] };
      query.payee = payee;
    }
    try {
      return await fetchResource("payments", { ...query, ...filter });
    } catch (error) {
      if (!query.wallet || hasSearchedWallets || !(error instanceof ProblemError && error.code === "not_found")) throw error;
      const { items } = await fetchResource("wallets", { search: query.wallet }).catch(() => ({ items: [] }));
      const wallet = chooseValue("wallet", items.map(({ id }) => [id, id]));
      if (items.length === 0) throw error;
      if (!wallet) return { items: [] };
      [query.wallet, hasSearchedWallets] = [wallet, true];
      return fetchPayments(filter);
    }
  };
  const payments = new PagedList({
    name: "payments",
    fetchPage: async (cursor) => {
      const [since, until] = [formatDayStart(firstDay, 0), formatDayStart(lastDay, 1)];
      if (until && since >= until) throw new RangeError(`The From date ${firstDay} is after the To date ${lastDay}.`);
      const startedAt = performance.now();
      const page = await awaitWithNames(fetchPayments({ since, until, cursor }));
      hasOpenPayments = !page.items.every(isFinal);
      nextRefreshAt = Math.max(nextRefreshAt, startedAt) + REFRESH_DELAY_FACTOR * (performance.now() - startedAt);
      return page;
    },
    getKey: getPaymentKey,
    renderItems: (items) => [createPaymentTable(items)],
    emptyText: "No payment matches.",
  });
  scheduleRefresh(payments.element, async () => (hasOpenPayments || payments.hasFailed || performance.now() >= nextRefreshAt) && payments.refresh());
  const status = createElement("select", { name: "status", ariaLabel: "Status" },
    new Option("Any status", ""), ...[...STATUS_TONES.keys()].map((name) => new Option(formatCode(name), name)));
  const filters = createFilters("payments", parameters,
    createSearchInput("request_id", "Request ID"), createSearchInput("wallet", "Wallet ID"), createSearchInput("payee", "Payee address or name"), status,
    createElement("input", { name: "first_day", type: "date", ariaLabel: "From" }), createElement("input", { name: "last_day", type: "date", ariaLabel: "To" }));
  const { timeZone } = new Intl.DateTimeFormat().resolvedOptions();
  return createView("Payments", `Open payments, then final ones. Dates are in the time zone ${timeZone}.`, filters, choices, payments.element);
}

/**
 * @param {string | undefined} day A date as YYYY-MM-DD, in the browser's time zone.
 * @param {number} dayOffset
 * @returns {string} The RFC 3339 time at which the day dayOffset days later starts, or "" without a day.
 */
function formatDayStart(day, dayOffset) {
  if (!day) return "";
  const start = new Date(`${day}T00:00`);
  if (Number.isNaN(start.getTime())) throw new RangeError(`The date "${day}" must have the form YYYY-MM-DD.`);
  return new Date(Math.min(start.setHours(24 * dayOffset), MAX_TIME)).toISOString();
}

/**
 * @param {Payment[]} payments
 * @returns {HTMLElement}
 */
function createPaymentTable(payments) {
  return createTable(payments, getPaymentKey, [
    // The date filter applies to this time.
    { title: "Time", className: "wide", render: (payment) => [createTime(isFinal(payment) && payment.decided_at || payment.created_at)] },
    { title: "Wallet", render: (payment) => [createWalletLink(payment.wallet)] },
    {
      title: "Request",
      className: "request wide",
      render: (payment) => [createUntrustedText(payment.request_id), createElement("p", "muted small", createUntrustedText(payment.intent.description ?? ""))],
    },
    { title: "Payee", render: ({ intent }) => [createPayeeName(intent.payee), createShortCode(intent.payee), createElement("p", "muted small", formatChain(intent.payee))] },
    { title: "Amount", className: "number leading", render: createAmount },
    {
      title: "Status",
      className: "leading",
      render: (payment) => [
        ...createPaymentStatus(payment),
        payment.approved_by ? createElement("p", "muted small reason", "Approved by ", createApproverList(payment)) : "",
      ],
    },
  ]);
}

/**
 * @param {Payment} payment
 * @returns {HTMLElement[]}
 */
export function createPaymentStatus({ status, reason, rejected_by: rejectedBy }) {
  const tone = STATUS_TONES.get(status) ?? "";
  if (!reason) return [createBadge(formatCode(status), tone)];
  return [
    createBadge(`${formatCode(status)}: ${reason.code.replaceAll("_", " ")}`, tone),
    createElement("p", "muted small reason", ...rejectedBy ? ["Rejected by ", createKeyLabel(rejectedBy)] : [createUntrustedText(describeReason(reason))]),
    ...status === "failed" ? [createElement("p", "small reason", FAILURE_HINT)] : [],
  ];
}

/**
 * @param {Payment} payment
 * @returns {(HTMLElement | string)[]}
 */
function createAmount({ intent, withdrawal, payee_wallet: payeeWallet }) {
  if (payeeWallet) return [formatDollars(intent.amount), createElement("p", "muted small", "Internal transfer")];
  if (!withdrawal) return [formatDollars(intent.amount)];
  const quantity = withdrawal.asset === "USDC" ? formatDollars(intent.amount) : createElement("span", "quantity", formatQuantity(withdrawal));
  return [quantity, createElement("p", "muted small", "Withdrawal")];
}
