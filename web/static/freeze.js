// The freeze of a wallet or of the business: its control, its dialog, and who sent the latest one.
import { createCommandSender, fetchResource } from "./api.js";
import { createElement } from "./components.js";
import { describeSendFailure, isTransientError, openSigningDialog } from "./dialog.js";
import { awaitWithNames, describeFreezers } from "./names.js";

const FREEZE_RETRY_DELAY_MS = 500;

/**
 * @param {string} wallet "" for the business
 * @returns {Promise<string>} A sentence on the latest freeze, or "" unless the target is frozen.
 */
export async function fetchLastFreezeText(wallet) {
  const freezes = await awaitWithNames(fetchResource("current-freezes", { wallet }));
  return freezes.length > 0 ? `Last frozen ${describeFreezers(freezes)}.` : "";
}

/**
 * @param {string} wallet "" for the business
 * @param {() => unknown} reload
 * @param {string} [lastFreezeText] Given if the target is known to be frozen.
 */
export function openFreezeDialog(wallet, reload, lastFreezeText) {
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
  const canceled = wallet ? "its unsigned withdrawals are canceled" : "its unsigned withdrawals and delayed changes are canceled";
  const effect = lastFreezeText === undefined
    ? `Its payments are refused from then on, and ${canceled}. Unless it is frozen already, pending edits of its policy are discarded.`
    : `It is frozen already, so only the votes to lift the freeze are discarded, and ${canceled}. Other pending edits stay, unless this ends an authorized withdrawal.`;
  openSigningDialog({
    heading: `Freeze ${target}?`, subheading: "", subject: "freeze", confirmation: "Freeze now", isDestructive: true,
    details: createElement("div", "stack", createElement("p", {}, effect), lastFreezeText ? createElement("p", "muted", lastFreezeText) : ""),
    hint: createElement("p", "muted", "One admin can freeze. Lifting the freeze takes the admin quorum."),
    send: sendUntilAnswered,
    handleClose: (wasSuccessful) => wasSuccessful && reload(),
  });
}
