/** @import { Change, ViewContext } from "../types.js" */
import { fetchResource, isHosted, ProblemError } from "../api.js";
import {
  createBadge, createElement, createErrorNotice, createFields, createFilters, createNotice, createSearchInput, createTime, createView,
  reloadView,
} from "../components.js";
import { createDiff } from "../diff.js";
import { setItemKey } from "../focus.js";
import { formatTime } from "../format.js";
import { createActionButton, createStatus } from "../forms.js";
import { awaitWithNames, createKeyLabel, formatKey, isOwnKey } from "../names.js";
import { PagedList, scheduleRefresh } from "../paging.js";
import { openReviewDialog } from "../review.js";
import { createDiscardedList } from "./discarded.js";
import { markDelay } from "./waiting.js";
import { openSendDialog } from "./withdrawal.js";

/** A diff may have to search a long history for the previous version. */
const DIFF_TIMEOUT_MS = 60_000;

/** @type {Record<string, [text: string, tone: string]>} */
const WITHDRAWAL_BADGES = {
  authorized: ["Authorized, not signed yet", "warning"],
  unsigned: ["Not signed", "warning"],
  unused: ["Authorization ended, never signed", ""],
  signing: ["Signing", "warning"],
  signed: ["Signed", "good"],
  refused: ["Refused, never signed", "bad"],
  failed: ["Failed, may have been paid", "bad"],
};

/**
 * @param {ViewContext} context
 * @returns {HTMLElement}
 */
export function renderChanges({ session, parameters }) {
  const isAdmin = session.roles.includes("admin");
  const filters = createFilters("changes", parameters, createSearchInput("wallet", "History of wallet ID"));
  return createView("Policy changes", "Select a change to see it as a diff, or to co-sign it.", filters,
    createElement("h2", {}, "Waiting for more admins"), createChangeList({ state: "pending" }, "No change is waiting.", isAdmin),
    createDiscardedList(),
    createElement("h2", {}, "History"), createChangeList(parameters, "No change matches.", isAdmin));
}

/**
 * @param {Record<string, string>} parameters
 * @param {string} emptyText
 * @param {boolean} isAdmin
 * @returns {HTMLElement}
 */
function createChangeList(parameters, emptyText, isAdmin) {
  /** @type {Map<string, HTMLElement>} An unchanged item keeps its element, so that a refresh does not close its diff. */
  let elements = new Map();
  /** @type {PagedList<Change>} */
  const list = new PagedList({
    name: parameters.state ?? "history",
    fetchPage: async (cursor) => {
      const page = await awaitWithNames(fetchResource("changes", { ...parameters, cursor }));
      return { ...page, items: page.items.map(markDelay) };
    },
    renderItems: (changes, cursor) => {
      elements = new Map(changes.map((change) => {
        const key = JSON.stringify([change, cursor]);
        return [key, elements.get(key) ?? (change.kind === "repeated_freeze" ? createRepeatedFreeze(change) : createChange(change, { ...parameters, cursor }, isAdmin))];
      }));
      /** @param {boolean} isObsolete */
      const selectElements = (isObsolete) => [...elements.values()].filter((_, index) => changes[index]?.obsolete === isObsolete);
      const obsolete = selectElements(true);
      return [...selectElements(false), ...obsolete.length > 0 ? [createElement("h2", {}, "Can no longer be signed")] : [], ...obsolete];
    },
    emptyText,
  });
  scheduleRefresh(list.element, () => list.refresh());
  return list.element;
}

/**
 * @param {Change} change
 * @returns {HTMLElement}
 */
function createRepeatedFreeze({ summary, sent_by: keys, time }) {
  return setItemKey(createElement("article", "card padded row fill",
    createElement("span", {}, `${summary} by ${keys.map(formatKey).join()}`), createElement("span", "muted", createTime(time))), `${summary}/${keys.join()}`);
}

/**
 * @param {Change} change
 * @param {Record<string, string>} parameters Those of the page that holds change.
 * @param {boolean} isAdmin
 * @returns {HTMLElement}
 */
function createChange(change, parameters, isAdmin) {
  const isPending = parameters.state === "pending";
  const canBeSigned = isPending && !change.obsolete;
  const hasCommand = canBeSigned && (!isHosted() || change.needs_key_file);
  const body = createElement("div");
  const senders = [...change.removed_proposer ? [createElement("span", {}, createKeyLabel(change.removed_proposer), " (removed)")] : [], ...change.sent_by.map(createKeyLabel)];
  const canBeSent = isAdmin && !isHosted() && ["authorized", "approved", "signing", "signed"].includes(change.withdrawal_status ?? "");
  const fields = createFields({
    "Sent by": change.required > 0 || change.from_platform ? createElement("span", "row", ...senders) : "–",
    ...change.cause && { "Follows from": createElement("code", {}, change.cause) },
    [hasCommand ? "To co-sign" : "ID"]: createElement("code", {}, hasCommand ? `cuvane change sign ${change.id}` : change.id),
  });
  const details = createElement("details", "card",
    createElement("summary", {}, change.summary, createElement("span", "row muted",
      change.withdrawal_status ? createBadge(...WITHDRAWAL_BADGES[change.withdrawal_status] ?? ["Unknown whether it was signed", "bad"]) : "",
      change.cause && change.kind !== "wallet_policy" ? createBadge("Part of a batch", "") : "",
      canBeSigned && change.not_before ? createBadge(change.isDelayed ? `Delayed until ${formatTime(change.not_before)}` : "The delay has ended", "bad") : "",
      change.removed_proposer ? createBadge(`Sent by ${formatKey(change.removed_proposer)} (removed)`, "bad") : "",
      createBadge(describeSenders(change), canBeSigned ? "warning" : ""),
      createTime(change.time))),
    body, createElement("dl", "fields padded small", ...fields), canBeSigned && isAdmin ? createCosignControl(change, parameters) : "",
    canBeSent ? createElement("div", "cosign row end",
      createElement("button", { className: change.withdrawal_status === "signed" ? "" : "primary", onclick: () => openSendDialog(change) },
        change.withdrawal_status === "signed" ? "Check or resend" : "Send")) : "");
  let hasFailed = false;
  /** @param {unknown} error */
  const createFailureNotice = (error) => {
    hasFailed = !(isPending && error instanceof ProblemError && error.code === "not_found");
    return hasFailed ? createErrorNotice(error) : createNotice("This change is no longer waiting. It is under History or Discarded.", "");
  };
  const loadDiff = async () => {
    hasFailed = false;
    body.replaceChildren(await fetchResource(`changes/${change.id}/diff`, parameters, DIFF_TIMEOUT_MS).then(({ diff }) => createDiff(diff), createFailureNotice));
  };
  details.ontoggle = async () => {
    if (!details.open) return;
    body.replaceChildren(createElement("p", "padded muted", "Loading…"));
    await loadDiff();
  };
  scheduleRefresh(details, async () => details.open && hasFailed && loadDiff());
  return setItemKey(details, `${change.id}/${change.time}`);
}

/**
 * @param {Change} change
 * @returns {string}
 */
function describeSenders(change) {
  if (change.from_platform) return "Platform key";
  return change.required > 0 ? `${change.sent_by.length} of ${change.required} admins` : "Operators, after a recovery";
}

/**
 * @param {Change} change
 * @param {Record<string, string>} parameters
 * @returns {HTMLElement}
 */
function createCosignControl(change, parameters) {
  if (change.sent_by.length === 0) return createElement("p", "cosign muted", "No present admin has signed this change. If it is still needed, make it again.");
  if (change.isDelayed) return createElement("p", "cosign muted", "It takes effect when an admin signs it again after the delay. Until then, a freeze cancels it.");
  // After the quorum is lowered, a change with enough votes waits for any admin's next one.
  if (change.sent_by.some(isOwnKey) && change.sent_by.length < change.required) return createElement("p", "cosign muted", "You have signed this change.");
  if (change.needs_key_file) return createElement("p", "cosign muted", "Only a key file can co-sign this change.");
  const status = createStatus();
  const openDialog = () => openReviewDialog("Co-sign this change?", [{ path: `changes/${change.id}`, parameters, body: {} }], reloadView);
  return createElement("div", "cosign stack", status, createElement("div", "row end", createActionButton(change.not_before ? "Sign again" : "Co-sign", { className: "primary" }, status, openDialog)));
}
