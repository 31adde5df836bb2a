/** @import { Payment, Session, ViewContext } from "../types.js" */
import { decidePayment, fetchResource } from "../api.js";
import {
  createBadge, createElement, createErrorNotice, createFields, createNotice, createTime, createUntrustedText, createView,
} from "../components.js";
import { formatCode, formatDollars } from "../format.js";
import { PagedList, scheduleRefresh } from "../paging.js";

/** @typedef {"approve" | "reject"} Decision */

/**
 * @param {ViewContext} context
 * @returns {HTMLElement}
 */
export function renderApprovals({ session }) {
  const outcome = createElement("div", { hidden: true });
  const inbox = new PagedList({
    fetchPage: (cursor) => fetchResource("payments", { status: "pending_approval", cursor }),
    renderItems: (payments) => payments.map((payment) => createApprovalCard(payment, session, openDialog)),
    emptyText: "No payment is waiting for approval.",
  });
  const view = createView("Approvals", "Each amount is reserved until someone decides or the payment expires.", "", outcome, inbox.element);

  /**
   * @param {Payment} payment
   * @param {Decision} decision
   */
  function openDialog(payment, decision) {
    const dialog = createDecisionDialog(payment, decision, (decided) => {
      outcome.replaceChildren(describeOutcome(decided, decision));
      outcome.hidden = false;
      void inbox.load();
    });
    view.append(dialog);
    dialog.showModal();
  }

  scheduleRefresh(view, () => inbox.load());
  return view;
}

/**
 * Lists the whole payee address, because an abbreviation is easy to imitate.
 * @param {Payment} payment
 * @returns {HTMLElement}
 */
function createPaymentFields(payment) {
  return createElement("dl", "fields", ...createFields({
    "Payee": createElement("code", {}, payment.intent.payee),
    "Request": `${payment.wallet} / ${payment.request_id}`,
    "Agent's note": createUntrustedText(payment.intent.description ?? "–"),
    "Expires": payment.expires_at ? createTime(payment.expires_at) : "–",
  }));
}

/**
 * @param {Payment} payment
 * @param {Session} session
 * @param {(payment: Payment, decision: Decision) => void} openDialog
 * @returns {HTMLElement}
 */
function createApprovalCard(payment, session, openDialog) {
  const approvers = payment.approved_by ?? [];
  const hasApproved = approvers.includes(session.key);
  return createElement("article", "card padded approval",
    createElement("div", "figure", formatDollars(payment.intent.amount)),
    createPaymentFields(payment),
    createElement("div", "row",
      createBadge(`${approvers.length} of ${payment.approvals_required} approvals`, "warning"),
      createElement("button", { onclick: () => openDialog(payment, "reject") }, "Reject"),
      createElement("button", { className: "primary", disabled: hasApproved, onclick: () => openDialog(payment, "approve") },
        hasApproved ? "You approved" : "Approve")));
}

/**
 * The dialog displays and sends one payment object, which a refresh of the inbox does not replace.
 * @param {Payment} payment
 * @param {Decision} decision
 * @param {(decided: Payment) => void} handleDecided
 * @returns {HTMLDialogElement}
 */
function createDecisionDialog(payment, decision, handleDecided) {
  const failure = createElement("div", { hidden: true });
  const confirmButton = createElement("button", { className: decision === "reject" ? "primary bad" : "primary", onclick: sendDecision },
    `${formatCode(decision)} payment`);
  const dialog = createElement("dialog", "card", createElement("div", "stack",
    createElement("h1", {}, `${formatCode(decision)} ${formatDollars(payment.intent.amount)} ${payment.intent.asset}?`),
    createPaymentFields(payment),
    createElement("p", "muted", decision === "reject" ? "One rejection is final." : "Your key signs exactly this amount, payee and note."),
    failure,
    createElement("div", "row end", createElement("button", { autofocus: true, onclick: () => dialog.close() }, "Cancel"), confirmButton)));
  dialog.onclose = () => dialog.remove();

  async function sendDecision() {
    confirmButton.disabled = true;
    try {
      handleDecided(await decidePayment(payment, decision));
      dialog.close();
    } catch (error) {
      failure.replaceChildren(createErrorNotice(error));
      failure.hidden = confirmButton.disabled = false;
    }
  }

  return dialog;
}

/**
 * Reports the status that the cluster returned, which differs from the decision if that came too late.
 * @param {Payment} payment
 * @param {Decision} decision
 * @returns {HTMLElement}
 */
function describeOutcome(payment, decision) {
  const isStopped = payment.status === "refused";
  const isExpected = isStopped === (decision === "reject") && payment.status !== "failed";
  const status = `${payment.status}${payment.reason ? ` (${payment.reason.code})` : ""}`.replaceAll("_", " ");
  return createNotice(`${isExpected ? "" : "Your decision came too late. "}Payment ${payment.request_id} is ${status}.`, isExpected ? "good" : "bad");
}
