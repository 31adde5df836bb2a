/** @import { Payment, ViewContext } from "../types.js" */
import { fetchResource } from "../api.js";
import {
  createBadge, createElement, createFilters, createSearchInput, createShortCode, createTable, createTime, createUntrustedText, createView,
  createWalletLink,
} from "../components.js";
import { formatCode, formatDollars } from "../format.js";
import { PagedList } from "../paging.js";

const STATUS_TONES = new Map([
  ["signed", "good"], ["refused", "bad"], ["failed", "bad"], ["pending_approval", "warning"], ["approved", ""], ["signing", ""],
]);

/**
 * @param {ViewContext} context
 * @returns {HTMLElement}
 */
export function renderPayments({ parameters }) {
  const payments = new PagedList({
    fetchPage: (cursor) => fetchResource("payments", { ...parameters, cursor }),
    renderItems: (items) => [createPaymentTable(items)],
    emptyText: "No payment matches.",
  });
  const status = createElement("select", { name: "status", ariaLabel: "Status" },
    new Option("Any status", ""), ...[...STATUS_TONES.keys()].map((name) => new Option(formatCode(name), name)));
  const filters = createFilters("payments", parameters, createSearchInput("wallet", "Wallet ID"), createSearchInput("payee", "Payee address"), status);
  return createView("Payments", "Open payments, then final ones, each newest first.", filters, payments.element);
}

/**
 * @param {Payment[]} payments
 * @returns {HTMLElement}
 */
function createPaymentTable(payments) {
  return createTable(payments, [
    { title: "Created", render: (payment) => [createTime(payment.created_at)] },
    { title: "Wallet", render: (payment) => [createWalletLink(payment.wallet)] },
    {
      title: "Request",
      className: "request",
      render: (payment) => [createUntrustedText(payment.request_id), createElement("p", "muted small", createUntrustedText(payment.intent.description ?? ""))],
    },
    { title: "Payee", render: (payment) => [createShortCode(payment.intent.payee)] },
    { title: "Amount", className: "number", render: (payment) => [formatDollars(payment.intent.amount)] },
    { title: "Status", render: createStatus },
  ]);
}

/**
 * @param {Payment} payment
 * @returns {HTMLElement[]}
 */
function createStatus({ status, reason }) {
  const tone = STATUS_TONES.get(status) ?? "";
  if (!reason) return [createBadge(formatCode(status), tone)];
  return [
    createBadge(`${formatCode(status)}: ${reason.code.replaceAll("_", " ")}`, tone),
    createElement("p", "muted small reason", createUntrustedText(reason.message)),
  ];
}
