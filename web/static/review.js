// The dialogs in which an admin reviews a change as a diff and signs it, or freezes a policy.
/** @import { Draft, DraftReview } from "./types.js" */
import { createCommandSender, fetchResource, getSignerName, isHosted, postResource, sendCommand } from "./api.js";
import { createElement, createNotice } from "./components.js";
import { describeSendFailure, isTransientError, openSigningDialog } from "./dialog.js";
import { createDiff, selectChangedLines } from "./diff.js";
import { expireNames } from "./names.js";

const FREEZE_RETRY_DELAY_MS = 500;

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
 * Rejects if the server cannot make a diff of one of drafts.
 * @param {string} heading
 * @param {Draft[]} drafts Each is one signature.
 * @param {() => unknown} reload Runs if one was signed.
 */
export async function openReviewDialog(heading, drafts, reload) {
  if (drafts.length === 0) throw new Error("Nothing has changed.");
  const hash = location.hash;
  const reviews = await Promise.all(drafts.map(async (draft) =>
    ({ ...draft, .../** @type {DraftReview} */ (await postResource(`${draft.path}/review`, draft.parameters, draft.body)) })));
  if (hash !== location.hash) return;
  let [signedCount, missingVoteCount] = [0, 0];
  const signReviews = async () => {
    for (const { path, parameters, body, draft_id: draftId } of reviews.slice(signedCount)) {
      const result = /** @type {{ missing_votes: number }} */ (await sendCommand(`${path}/sign`, { ...parameters, draft_id: draftId }, body));
      [signedCount, missingVoteCount] = [signedCount + 1, Math.max(missingVoteCount, result.missing_votes)];
      expireNames();
    }
    const admins = missingVoteCount === 1 ? "1 more admin" : `${missingVoteCount} more admins`;
    return { text: missingVoteCount > 0 ? `You signed it. ${admins} must sign it under Policy changes.` : "The change is in force.", isSuccess: true };
  };
  /** @param {unknown} error */
  const describeFailure = (error) => {
    const outcome = describeSendFailure(error, "change");
    return signedCount > 0 ? { ...outcome, text: `You signed the first change, and the second failed. ${outcome.text}` } : outcome;
  };
  const warning = [...new Set(reviews.flatMap((review) => review.warnings ?? []))].join(" ");
  const hint = reviews.length > 1 ? `Your ${getSignerName()} signs these two changes${isHosted() ? ", with a prompt for each" : ""}.` : `Your ${getSignerName()} signs this change.`;
  openSigningDialog({
    heading, subheading: "", subject: "change", confirmation: "Sign",
    details: createElement("div", "stack", ...reviews.flatMap(createReviewSections)),
    hint: warning ? createNotice(warning.replaceAll("\n", " "), "warning") : createElement("p", "muted", hint),
    send: () => signReviews().catch(describeFailure),
    handleClose: () => signedCount > 0 && reload(),
  });
}

/**
 * @param {string} wallet "" for the business
 * @param {() => unknown} reload
 */
export function openFreezeDialog(wallet, reload) {
  const target = wallet ? `wallet ${wallet}` : "the whole business";
  let mayBeRecorded = false;
  /** @type {Parameters<typeof openSigningDialog>[0]["send"]} */
  const sendUntilAnswered = async (reportRetry, stopSignal) => {
    // All attempts with one call_id take effect once. Each press of the button is a new decision.
    const sendFreeze = createCommandSender("freeze", { wallet, call_id: crypto.randomUUID() }, {});
    for (;;) {
      try {
        await sendFreeze();
        return { text: `You froze ${target}.`, isSuccess: true };
      } catch (error) {
        if (!isTransientError(error)) return describeSendFailure(error, "freeze", mayBeRecorded);
        mayBeRecorded = true; // The server repeats it too.
        reportRetry("Your freeze is not confirmed, so payments may continue. Keep this page open until it is.");
        await new Promise((resolve) => setTimeout(resolve, FREEZE_RETRY_DELAY_MS));
        if (stopSignal.aborted) return { text: "Your freeze may or may not have been recorded. The console's server may still send it, for up to 24 hours.", canRetry: true };
      }
    }
  };
  openSigningDialog({
    heading: `Freeze ${target}?`, subheading: "", subject: "freeze", confirmation: "Freeze now", isDestructive: true,
    details: createElement("p", {}, "Its payments are refused from then on, its unsigned withdrawals are canceled, and pending edits of its policy are discarded."),
    hint: createElement("p", "muted", "One admin can freeze. Lifting the freeze takes the admin quorum."),
    send: sendUntilAnswered,
    handleClose: (wasSuccessful) => wasSuccessful && reload(),
  });
}
