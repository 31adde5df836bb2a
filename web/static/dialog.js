import { createGuardedButton } from "./activation.js";
import { isHosted, ProblemError } from "./api.js";
import { clearToast, createElement, createNotice, describeError, showToast } from "./components.js";
import { PromptError } from "./passkey.js";

/** @typedef {{ text: string, tone?: string, isSuccess?: boolean, canRetry?: boolean }} Outcome */

/**
 * Opens the dialog that precedes every signature. A sent call cannot be canceled, so the dialog stays open until
 * its result, and closes by itself only on success.
 * @param {object} options
 * @param {string} options.heading
 * @param {HTMLElement | ""} options.subheading
 * @param {HTMLElement} options.details Only these and the hint scroll, so the headings are in view whenever the buttons are.
 * @param {HTMLElement} options.hint
 * @param {string} options.subject "decision" or "change"
 * @param {string} options.confirmation The label of the button that sends.
 * @param {boolean} [options.isDestructive]
 * @param {(reportRetry: (text: string) => void, stopSignal: AbortSignal) => Promise<Outcome>} options.send If it repeats its call, it
 *   calls reportRetry, which shows a button that aborts stopSignal.
 * @param {(wasSuccessful: boolean) => unknown} options.handleClose
 */
export function openSigningDialog({ heading, subheading, details, hint, subject, confirmation, isDestructive, send, handleClose }) {
  let wasSuccessful = false;
  const message = createElement("div", "message", hint);
  const closeButton = createGuardedButton({ autofocus: true, onclick: () => dialog.close() }, "Cancel");
  const confirmButton = createGuardedButton({ className: isDestructive ? "primary bad" : "primary", onclick: sendAndReport }, confirmation);
  let retries = new AbortController();
  const stopButton = createGuardedButton({ onclick: () => retries.abort() }, "Stop waiting");
  details.classList.add("details");
  const dialog = createElement("dialog", { className: "card", ariaLabel: heading },
    createElement("header", {}, createElement("h1", {}, heading), subheading), details, message, createElement("div", "row end", closeButton, confirmButton));
  dialog.onclose = () => {
    if (closeButton.disabled) return dialog.showModal(); // Browsers let Escape close any dialog.
    dialog.remove();
    handleClose(wasSuccessful);
  };
  clearToast(); // The success of an earlier call must not pass for this one's.
  document.body.append(dialog);
  dialog.showModal();

  /** @param {boolean} isSending */
  function setSending(isSending) {
    closeButton.disabled = confirmButton.disabled = isSending;
    window.onbeforeunload = isSending ? (event) => event.preventDefault() : null;
  }

  /** @param {string} text */
  function reportRetry(text) {
    if (stopButton.isConnected) return; // Each change of the page disables the guarded buttons for a moment.
    message.replaceChildren(createNotice(text, "bad"));
    confirmButton.hidden = true;
    confirmButton.after(stopButton);
  }

  async function sendAndReport() {
    retries = new AbortController();
    setSending(true);
    closeButton.textContent = "Close";
    message.replaceChildren(createNotice(isHosted()
      ? `Confirm with your passkey. Your ${subject} is then sent, and cannot be canceled.`
      : `Your ${subject} is sent and cannot be canceled. Waiting for the cluster…`, ""));
    const outcome = await send(reportRetry, retries.signal);
    stopButton.remove();
    setSending(false);
    if (outcome.isSuccess) {
      wasSuccessful = true;
      dialog.close();
      showToast(outcome.text);
      return;
    }
    message.replaceChildren(createNotice(outcome.text, outcome.tone ?? "bad"));
    confirmButton.hidden = !outcome.canRetry;
    closeButton.focus();
  }
}

/** @type {(error: unknown) => boolean} Whether the attempt had no effect. */
export const isRejection = (error) => error instanceof PromptError || (error instanceof ProblemError && !["outcome_unknown", "copy_rejected"].includes(error.code));

/** @type {(error: unknown) => boolean} Whether the cluster or the console's server gave no verdict. */
export const isTransientError = (error) =>
  error instanceof ProblemError ? ["outcome_unknown", "unavailable", "overloaded"].includes(error.code) : !(error instanceof PromptError);

/**
 * @param {unknown} error
 * @param {string} subject
 * @param {boolean} mayBeRecorded Whether an earlier attempt has an unknown outcome.
 * @returns {Outcome}
 */
export function describeSendFailure(error, subject, mayBeRecorded = false) {
  const effect = isRejection(error) && !mayBeRecorded ? "This attempt had no effect." : `Your ${subject} may or may not have been recorded. It is safe to send it again.`;
  return { text: `${effect} ${describeError(error)}`, canRetry: true };
}
