/** @import { DiscardedChange } from "../types.js" */
import { fetchResource } from "../api.js";
import { createBadge, createElement, createShortCode, createTime } from "../components.js";
import { formatCode } from "../format.js";
import { PagedList, scheduleRefresh } from "../paging.js";

/**
 * @param {DiscardedChange} change
 * @returns {string}
 */
function describeDiscard({ reason, version }) {
  return {
    superseded: `Another change became version ${version} first. Make this one again if it is still needed.`,
    expired: "It expired before enough admins had signed it.",
    freeze: "An admin's freeze ended it.",
    recovery: "The cluster may have signed it before it lost data, so check the chain.",
  }[reason] ?? formatCode(reason);
}

/**
 * @param {DiscardedChange} change
 * @returns {HTMLElement}
 */
function createDiscardedChange(change) {
  return createElement("article", "card padded",
    createElement("div", "row", `${formatCode(change.kind)}${change.wallet ? ` of ${change.wallet}` : ""}`, createBadge("Ended without effect", "bad")),
    createElement("p", "muted", describeDiscard(change)),
    createElement("div", "row muted small", createTime(change.time), createShortCode(change.id)));
}

/** @returns {HTMLElement} The pending changes that ended without effect, newest first. */
export function createDiscardedList() {
  /** @type {PagedList<DiscardedChange>} */
  const list = new PagedList({
    name: "discarded",
    fetchPage: (cursor) => fetchResource("discarded-changes", { cursor }),
    renderItems: (changes) => changes.map(createDiscardedChange),
    emptyText: "No change was discarded.",
  });
  scheduleRefresh(list.element, () => list.refresh());
  return createElement("section", "stack", createElement("h2", {}, "Discarded"), list.element);
}
