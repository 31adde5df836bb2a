// The dialogs in which an admin reviews a change as a diff and signs it.
/** @import { Draft, DraftReview, VoteResult } from "./types.js" */
/** @import { Outcome } from "./dialog.js" */
import { fetchResource, getSignerName, isHosted, postResource, sendCommand } from "./api.js";
import { createElement, createNotice } from "./components.js";
import { describeSendFailure, isRejection, openSigningDialog } from "./dialog.js";
import { createDiff, selectChangedLines } from "./diff.js";
import { formatTime } from "./format.js";
import { describeFreezers, expireNames } from "./names.js";
import { forgetUnsignedEdits } from "./unsigned.js";

/**
 * @param {string} wallet "" for the business
 * @param {number} version The one that the page has read.
 * @param {Record<string, unknown>} values The policy's top-level keys that change. null removes one.
 * @returns {Draft[]} Empty if values is.
 */
export function draftEdit(wallet, version, values) {
  return Object.keys(values).length > 0 ? [{ path: "policy", parameters: { wallet }, body: { version, values } }] : [];
}

/**
 * @template {{ version?: number, frozen?: boolean, freeze_id?: string, base_version?: number }} Policy
 * @param {Policy} policy
 * @returns {Policy} A copy without the keys that a freeze changes, and that no form edits.
 */
export const selectSettings = (policy) => ({ ...policy, version: undefined, frozen: undefined, freeze_id: undefined, base_version: undefined });

/**
 * Drafts an edit of the policy in force, which may be newer than original. Rejects if that would revert another change.
 * @param {string} wallet "" for the business
 * @param {Record<string, unknown>} original The policy that the form has displayed.
 * @param {Record<string, unknown>} values As for draftEdit.
 * @returns {Promise<Draft[]>}
 */
export async function draftRebasedEdit(wallet, original, values) {
  if (Object.keys(values).length === 0) return [];
  const response = await fetchResource("policy", { wallet });
  const current = /** @type {Record<string, unknown> & { version: number }} */ (response.wallet_policy ?? response.business_policy);
  const conflictingKeys = Object.keys(values).filter((key) => JSON.stringify(current[key]) !== JSON.stringify(original[key]));
  if (conflictingKeys.length > 0) throw new Error(`Another change has replaced ${conflictingKeys.join(" and ")} since this page read the policy. Reload the page, and repeat your edit.`);
  return draftEdit(wallet, current.version, values);
}

/**
 * @param {DraftReview} review
 * @returns {HTMLElement[]} The review's diff, and those of the pending changes that it would discard.
 */
function createReviewSections({ summary, diff, competitors = [] }) {
  /** @type {(heading: HTMLElement, text: string) => HTMLElement} */
  const createDiffSection = (heading, text) => createElement("section", {}, heading, text && createDiff(selectChangedLines(text)));
  return [
    createDiffSection(createElement("h2", {}, summary), diff),
    ...competitors.map((competitor) => createDiffSection(createElement("h2", "toned bad", `Would be discarded: ${competitor.summary}`), competitor.diff)),
  ];
}

/**
 * @param {VoteResult} result
 * @param {DraftReview} review
 * @returns {string} What has happened, and the next step.
 */
function describeVote({ missing_votes: missingVoteCount, not_before: notBefore }, review) {
  if (notBefore) return `The change has its quorum, and is delayed until ${formatTime(notBefore)}. An admin must then sign it again under Policy changes.`;
  if (missingVoteCount > 0) return `You signed it. ${missingVoteCount === 1 ? "1 more admin" : `${missingVoteCount} more admins`} must sign it under Policy changes.`;
  return review.has_withdrawals ? "Authorized, and not sent yet. Within 24 hours, send each withdrawal under History, or repeat its command." : "The change is in force.";
}

/**
 * Rejects if the server cannot make a diff of one of drafts.
 * @param {string} heading
 * @param {Draft[]} drafts Each is one signature.
 * @param {(isPending: boolean) => unknown} reload Runs if one was signed.
 * @param {(changeId: string) => Promise<Outcome>} [continueChange] Runs if the last draft has taken effect, and at each retry.
 */
export async function openReviewDialog(heading, drafts, reload, continueChange) {
  if (drafts.length === 0) throw new Error("Nothing has changed.");
  const hash = location.hash;
  const reviews = await Promise.all(drafts.map(async (draft) =>
    ({ ...draft, .../** @type {DraftReview} */ (await postResource(`${draft.path}/review`, draft.parameters, draft.body)) })));
  if (hash !== location.hash) return;
  /** @type {{ result: VoteResult, review: DraftReview }[]} */
  const votes = [];
  let mayBeRecorded = false;
  const signReviews = async () => {
    for (const review of reviews.slice(votes.length)) {
      const result = /** @type {VoteResult} */ (await sendCommand(`${review.path}/sign`, { ...review.parameters, draft_id: review.draft_id }, review.body));
      votes.push({ result, review });
      mayBeRecorded = false;
      expireNames();
    }
    forgetUnsignedEdits();
    const { result, review } = votes.reduce((slowest, vote) => vote.result.missing_votes >= slowest.result.missing_votes ? vote : slowest);
    return continueChange && result.missing_votes === 0 ? continueChange(review.change_id) : { text: describeVote(result, review), isSuccess: true };
  };
  /** @param {unknown} error */
  const describeFailure = (error) => {
    const outcome = describeSendFailure(error, "change", mayBeRecorded);
    mayBeRecorded ||= !isRejection(error);
    return votes.length > 0 ? { ...outcome, text: `You signed the first change, and the second failed. ${outcome.text}` } : outcome;
  };
  const freezes = reviews.flatMap((review) => review.lifted_freezes ?? []);
  const warning = [...new Set(reviews.flatMap((review) => review.warnings ?? []))].join(" ");
  const hint = reviews.length > 1 ? `Your ${getSignerName()} signs these two changes${isHosted() ? ", with a prompt for each" : ""}.` : `Your ${getSignerName()} signs this change.`;
  openSigningDialog({
    heading, subheading: "", subject: "change", confirmation: "Sign",
    details: createElement("div", "stack",
      freezes.length > 0 ? createNotice(`This lifts the freeze ${describeFreezers(freezes)}.`, "warning") : "", ...reviews.flatMap(createReviewSections)),
    hint: warning ? createNotice(warning.replaceAll("\n", " "), "warning") : createElement("p", "muted", hint),
    send: () => signReviews().catch(describeFailure),
    handleClose: () => votes.length > 0 && reload(votes.some(({ result }) => result.missing_votes > 0)),
  });
}
