// Notices of pending changes, outside the view Policy changes.
/** @import { Change } from "../types.js" */
import { fetchResource, getServerTime } from "../api.js";
import { createElement, createNotice, createUntrustedText } from "../components.js";
import { formatTime } from "../format.js";
import { openFreezeDialog } from "../freeze.js";
import { awaitWithNames, formatKey } from "../names.js";
import { scheduleRefresh } from "../paging.js";

const MAX_NOTICE_COUNT = 3;

/** @type {(change: Change) => Change} The end of a delay then changes the item, so that it is rendered again. */
export const markDelay = (change) => ({ ...change, isDelayed: Date.parse(change.not_before ?? "") > getServerTime() });

/**
 * Keeps its notices after an error, which the view's own calls report.
 * @param {Record<string, string>} parameters
 * @param {(change: Change, refresh: () => unknown) => HTMLElement} renderChange
 * @returns {HTMLElement}
 */
function createWaitingList(parameters, renderChange) {
  const element = createElement("div", "status stack");
  let renderedChanges = "[]";
  const refresh = async () => {
    const page = await awaitWithNames(fetchResource("waiting-changes", parameters)).catch(() => undefined);
    const changes = page?.items.map(markDelay);
    if (!changes || JSON.stringify(changes) === renderedChanges) return;
    renderedChanges = JSON.stringify(changes);
    const hiddenCount = changes.length - MAX_NOTICE_COUNT;
    element.replaceChildren(...changes.slice(0, MAX_NOTICE_COUNT).map((change) => renderChange(change, refresh)),
      ...hiddenCount > 0 ? [createNotice(`${hiddenCount} more wait under Policy changes.`, "warning")] : []);
  };
  void refresh().then(() => scheduleRefresh(element, refresh));
  return element;
}

/** @returns {HTMLElement} */
const createReviewLink = () => createElement("a", { className: "button", href: "#changes" }, "Review");

/**
 * @param {string} wallet "" for the business
 * @returns {HTMLElement} The pending edits of one policy.
 */
export function createWaitingEdits(wallet) {
  return createWaitingList({ wallet }, (change) => createElement("div", "notice warning row fill waiting",
    createUntrustedText(`Waiting, with ${change.sent_by.length} of ${change.required} admins: ${change.summary}`), createReviewLink()));
}

/**
 * @param {boolean} isAdmin
 * @returns {HTMLElement} The changes that the withdrawal delay holds. They may be a thief's, so every view shows them.
 */
export function createDelayedChanges(isAdmin) {
  return createWaitingList({ delayed: "true" }, (change, refresh) => {
    const wallet = change.kind === "withdrawal" ? change.wallet ?? "" : "";
    const timing = change.isDelayed ? `Delayed until ${formatTime(change.not_before ?? "")}` : "The delay has ended, and one admin can put this into effect";
    return createElement("div", "notice bad row fill delayed",
      createElement("div", {}, createElement("strong", {}, timing), createUntrustedText(change.summary), `Signed by ${change.sent_by.map(formatKey).join(" and ") || "no present admin"}.`),
      createReviewLink(),
      isAdmin ? createElement("button", { className: "primary bad", onclick: () => openFreezeDialog(wallet, refresh) }, "Freeze to cancel") : "");
  });
}
