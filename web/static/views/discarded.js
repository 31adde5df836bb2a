/** @import { DiscardedChange } from "../types.js" */
import { fetchResource } from "../api.js";
import { createBadge, createElement, createShortCode, createTime, createUntrustedText } from "../components.js";
import { createDiff, selectChangedLines } from "../diff.js";
import { formatCode } from "../format.js";
import { awaitWithNames, createKeyLabel, describeFreezers } from "../names.js";
import { PagedList, scheduleRefresh } from "../paging.js";

/**
 * @param {DiscardedChange} change
 * @returns {string}
 */
function describeDiscard({ reason, version, details }) {
  const cause = details?.freeze ? `The freeze ${describeFreezers([details.freeze])} ended it.` : `Another change became version ${version} first.`;
  return {
    superseded: `${cause} Make this one again if it is still needed.`,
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
  const { diff = "", edits = [] } = change.details ?? {};
  const title = `${formatCode(change.kind)}${change.wallet ? ` of ${change.wallet}` : ""}${edits.length > 0 ? `: ${edits.join(", ")}` : ""}`;
  return createElement("article", "card padded",
    createElement("div", "row", createUntrustedText(title), createBadge("Ended without effect", "bad")),
    createElement("p", "muted", describeDiscard(change)),
    createElement("div", "row muted small", change.proposer ? createElement("span", {}, "Sent by ", createKeyLabel(change.proposer)) : "", createTime(change.time), createShortCode(change.id)),
    diff && createElement("details", "inline", createElement("summary", {}, "Diff"), createDiff(selectChangedLines(diff))));
}

/** @returns {HTMLElement} The pending changes that ended without effect, newest first. */
export function createDiscardedList() {
  /** @type {Map<string, DiscardedChange["details"]>} Details never change, and take a search of the history. After an error, the next refresh repeats it. */
  const detailsByKey = new Map();
  /** @type {(change: DiscardedChange) => Promise<DiscardedChange>} */
  const addDetails = async (change) => {
    const key = `${change.id}/${change.time}`;
    if (change.kind.endsWith("_policy") && !detailsByKey.get(key)) detailsByKey.set(key, await fetchResource(`discarded-changes/${change.id}/details`).catch(() => undefined));
    return { ...change, details: detailsByKey.get(key) };
  };
  /** @type {PagedList<DiscardedChange>} */
  const list = new PagedList({
    name: "discarded",
    fetchPage: async (cursor) => {
      const page = await awaitWithNames(fetchResource("discarded-changes", { cursor }));
      return { ...page, items: await Promise.all(page.items.map(addDetails)) };
    },
    renderItems: (changes) => changes.map(createDiscardedChange),
    emptyText: "No change was discarded.",
  });
  scheduleRefresh(list.element, () => list.refresh());
  return createElement("section", "stack", createElement("h2", {}, "Discarded"), list.element);
}
