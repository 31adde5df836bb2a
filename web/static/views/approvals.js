/** @import { Payment, ViewContext } from "../types.js" */
import { fetchResource } from "../api.js";
import { createBadge, createElement, createFields, createNotice, createView } from "../components.js";
import { createDecisionButtons, createPaymentFields, describeExpectedRefusal } from "../decision.js";
import { setItemKey } from "../focus.js";
import { formatDollars } from "../format.js";
import { PagedList, scheduleRefresh } from "../paging.js";

/**
 * @param {ViewContext} context
 * @returns {HTMLElement}
 */
export function renderApprovals({ session }) {
  /** @type {(status: string, emptyText: string) => PagedList<Payment>} */
  const createList = (status, emptyText) => new PagedList({
    name: status,
    fetchPage: async (cursor) => {
      const page = await fetchResource("payments", { status, cursor });
      // An interrupted withdrawal is approved too, but it waits for an admin and takes no decision.
      return { ...page, items: page.items.filter((payment) => !payment.withdrawal) };
    },
    renderItems: (payments) => payments.map(createCard),
    emptyText,
  });
  const pending = createList("pending_approval", "No payment is waiting for approval.");
  const approved = createList("approved", "No approved payment is unsigned.");
  const reloadLists = () => Promise.all([pending.load(), approved.load()]);

  /** @type {(payment: Payment) => HTMLElement} */
  const createCard = (payment) => setItemKey(createElement("article", "card padded approval",
    payment.expected_refusal ? createNotice(describeExpectedRefusal(payment), "warning") : "",
    createElement("div", "figure", formatDollars(payment.intent.amount)),
    createElement("dl", "fields", ...createFields(createPaymentFields(payment, session))),
    createElement("div", "row",
      createBadge(`${payment.approved_by?.length ?? 0} of ${payment.approvals_required ?? 0} approvals`, payment.status === "approved" ? "good" : "warning"),
      createElement("div", "row", ...createDecisionButtons(payment, session, reloadLists)))), `${payment.wallet}/${payment.request_id}`);

  const subtitle = session.roles.approver
    ? "Each amount is reserved until someone decides or the payment expires."
    : "Your key is not an approver's, so it can only read these payments.";
  const view = createView("Approvals", subtitle, "", pending.element, createElement("h2", {}, "Approved, and waiting for the agent"), approved.element);
  scheduleRefresh(view, () => Promise.all([pending.refresh(), approved.refresh()]));
  return view;
}
