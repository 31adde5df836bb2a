/** @import { Decision, Payment, Session } from "./types.js" */
/** @import { Outcome } from "./dialog.js" */
import { createGuardedButton } from "./activation.js";
import { decidePayment, ProblemError } from "./api.js";
import { createBadge, createElement, createFields, createNotice, createTime, createUntrustedText } from "./components.js";
import { describeSendFailure, openSigningDialog } from "./dialog.js";
import { formatChain, formatCode, formatDollars } from "./format.js";
import { createKeyLabel, createPayeeName, formatAwaitedApprover, formatKey, isOwnKey } from "./names.js";
import { describeReason } from "./reason.js";

const DECISION_TEXTS = {
  approve: { title: "Approve", confirmation: "Approve payment", hint: "You sign exactly this amount, payee and note.", result: "approved it" },
  reject: { title: "Reject", confirmation: "Reject payment", hint: "One rejection is final.", result: "rejected it" },
  retract: { title: "Retract your approval of", confirmation: "Retract approval", hint: "This works only until signing starts.", result: "retracted your approval" },
};

export const FAILURE_HINT = "It may have been paid: check the chain before paying again.";

/** @type {(payment: Payment) => boolean} */
export const isAwaiting = ({ status }) => status === "pending_approval" || status === "approved";

/**
 * @param {Payment} payment
 * @returns {HTMLElement}
 */
export function createApproverList(payment) {
  const names = (payment.approved_by ?? []).flatMap((key) => [", ", createKeyLabel(key), isOwnKey(key) ? " (you)" : ""]);
  return createElement("span", {}, ...names.slice(1));
}

/**
 * @param {Payment} payment
 * @returns {string} Empty unless the policy in force would refuse payment after its approval.
 */
export function describeExpectedRefusal({ expected_refusal: reason }) {
  const remedy = reason?.code === "business_suspended" ? "the platform ends that" : "an admin changes that";
  return reason ? `${describeReason(reason)} Unless ${remedy} first, an approval leads to a final refusal.` : "";
}

/**
 * Has the whole payee address, because an abbreviation is easy to imitate. The note is last, because it can be long.
 * @param {Payment} payment
 * @returns {{ Payee: HTMLElement } & Record<string, HTMLElement | string>}
 */
export function createPaymentFields(payment) {
  return {
    "Payee": createElement("span", "payee", createPayeeName(payment.intent.payee), createElement("code", {}, payment.intent.payee)),
    ...payment.payee_wallet && { "Payee wallet": payment.payee_wallet },
    ...payment.unlisted_payee && { "Payee list": createBadge("Unlisted payee", "warning") },
    "Chain": formatChain(payment.intent.payee),
    "Request": `${payment.wallet} / ${payment.request_id}`,
    "Expires": payment.expires_at ? createTime(payment.expires_at) : "–",
    ...payment.approved_by && { "Approved by": createApproverList(payment) },
    ...payment.awaited_approvers && { "Waiting for": payment.awaited_approvers.map(formatAwaitedApprover).join(", ") },
    "Agent's note": createUntrustedText(payment.intent.description ?? "–"),
  };
}

/**
 * Returns a button for each decision that the session's key can make on payment.
 * @param {Payment} payment
 * @param {Session} session
 * @param {() => unknown} reloadList
 * @returns {HTMLElement[]}
 */
export function createDecisionButtons(payment, session, reloadList) {
  if (!session.roles.includes("approver") || isOwnKey(payment.agent) || !isAwaiting(payment)) return [];
  /** @type {Decision[]} */
  const decisions = ["reject"];
  const approvers = payment.approved_by ?? [];
  if (approvers.some(isOwnKey)) decisions.push("retract");
  // After a tier is lowered, a payment with enough approvals is pending until any approver's next approval.
  const canComplete = !approvers.some(isOwnKey) || approvers.length >= (payment.approvals_required ?? 0);
  if (payment.status === "pending_approval" && canComplete) decisions.push("approve");
  return decisions.map((decision) => createGuardedButton({
    className: decision === "approve" ? "primary" : "",
    onclick: () => openDecisionDialog(payment, decision, session, reloadList),
  }, formatCode(decision)));
}

/**
 * The dialog displays and sends one payment object, which a refresh of the list does not replace.
 * @param {Payment} payment
 * @param {Decision} decision
 * @param {Session} session
 * @param {() => unknown} reloadList
 */
function openDecisionDialog(payment, decision, session, reloadList) {
  const { title, confirmation, hint } = DECISION_TEXTS[decision];
  const warning = decision === "approve" && describeExpectedRefusal(payment);
  const { Payee: payee, ...details } = createPaymentFields(payment);
  openSigningDialog({
    heading: `${title} ${formatDollars(payment.intent.amount)} ${payment.intent.asset}?`,
    subheading: createElement("p", {}, "To ", payee),
    details: createElement("dl", "fields", ...createFields(details)),
    hint: warning ? createNotice(warning, "warning") : createElement("p", "muted", hint),
    subject: "decision", confirmation, isDestructive: decision === "reject",
    send: () => decidePayment(payment, decision, session.key).then((decided) => describeOutcome(decided, decision), describeFailure),
    handleClose: reloadList,
  });
}

/**
 * Reports the status that the cluster returned, which differs from the decision if that came too late.
 * @param {Payment} payment
 * @param {Decision} decision
 * @returns {Outcome}
 */
function describeOutcome(payment, decision) {
  const hasApproved = payment.approved_by?.some(isOwnKey);
  const isInEffect = {
    approve: hasApproved && !payment.reason,
    reject: payment.rejected_by && isOwnKey(payment.rejected_by),
    retract: !hasApproved && isAwaiting(payment),
  }[decision];
  const status = `${payment.status}${payment.reason ? ` (${payment.reason.code})` : ""}`.replaceAll("_", " ");
  const text = `Payment ${payment.request_id} is ${status}.`;
  if (!isInEffect && payment.status === "signing") {
    if (decision !== "approve") {
      return { text: `${text} Your decision came too late to stop the signing. If that times out, the payment is refused. Repeat your decision to see the result.`, canRetry: true };
    }
    return { text: `${text} Your decision had no effect. If the signing times out, the payment may wait again, and you can then repeat it.`, canRetry: true };
  }
  if (payment.status === "failed") return { text: `${text} ${FAILURE_HINT}` };
  if (!isInEffect && payment.rejected_by) return { text: `${text} Approver ${formatKey(payment.rejected_by)} had already rejected it.` };
  if (!isInEffect) return { text: `Your decision came too late. ${text}` };
  if (decision === "approve" && payment.expected_refusal) return { text: `Your approval is recorded. ${describeExpectedRefusal(payment)}`, tone: "warning" };
  if (decision === "retract" && payment.status === "approved") return { text: `${text} It has enough approvals without yours. Reject it to stop it.` };
  return { text: `${text} You ${DECISION_TEXTS[decision].result}.`, isSuccess: true };
}

/**
 * @param {unknown} error
 * @returns {Outcome}
 */
function describeFailure(error) {
  if (error instanceof ProblemError && error.code === "version_conflict") {
    return { text: "This attempt had no effect, because an earlier one or another decision of your key was recorded. Close this dialog, and check the payment." };
  }
  return describeSendFailure(error, "decision");
}
