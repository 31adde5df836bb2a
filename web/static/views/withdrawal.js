/** @import { Change, SentWithdrawal } from "../types.js" */
/** @import { Outcome } from "../dialog.js" */
import { createCommandSender, isHosted, ProblemError } from "../api.js";
import { createElement, describeError, openView, reloadView } from "../components.js";
import { openSigningDialog } from "../dialog.js";
import { formatChain } from "../format.js";
import { createActionButton, createField, createStatus, createTextInput } from "../forms.js";
import { openReviewDialog } from "../review.js";
import { ADDRESS_PATTERN } from "./payees.js";

/** The server builds the transaction, has it signed, and waits 15 s for its settlement. */
const SEND_TIMEOUT_MS = 45_000;

/**
 * @param {string} changeId That of the withdrawal's authorization.
 * @returns {Promise<Outcome>}
 */
async function sendWithdrawal(changeId) {
  try {
    const sent = /** @type {SentWithdrawal} */ (await createCommandSender(`changes/${changeId}/send`, {}, {}, SEND_TIMEOUT_MS)());
    if (sent.status !== "signed") return { text: `The withdrawal's status is ${sent.status}. ${sent.failure ?? ""}` };
    if (sent.failure) return { text: `The withdrawal is signed, and not confirmed by the chain. Repeating this step never withdraws twice. ${sent.failure}`, canRetry: true };
    return { text: sent.settlement === "settled" ? "The withdrawal has settled." : "The withdrawal is sent to the chain.", isSuccess: true };
  } catch (error) {
    if (error instanceof ProblemError && error.code === "version_conflict") return { text: describeError(error) };
    return { text: `Sending the withdrawal did not finish. Repeat this step, here or under History, which never withdraws twice. ${describeError(error)}`, canRetry: true };
  }
}

/** @param {Change} change An authorized withdrawal. */
export function openSendDialog(change) {
  openSigningDialog({
    heading: "Send this withdrawal?", subheading: "", subject: "withdrawal", confirmation: "Send now",
    details: createElement("p", "quantity", change.summary),
    hint: createElement("p", "muted", "The admin quorum has authorized it. It is signed at most once, however often it is sent."),
    send: () => sendWithdrawal(change.id),
    handleClose: reloadView,
  });
}

/**
 * @param {string} wallet
 * @param {string} address
 * @returns {HTMLElement}
 */
export function createWithdrawalForm(wallet, address) {
  if (isHosted()) return createElement("p", "muted", "A passkey cannot withdraw. That takes an admin's key file, with cuvane console on its machine.");
  const [payee, amount, description] = [createTextInput({ required: true }), createTextInput({ required: true, inputMode: "decimal" }), createTextInput({ placeholder: "Optional" })];
  const asset = createElement("select", {}, new Option("USDC"), new Option(formatChain(address) === "Base" ? "ETH" : "SOL"));
  const status = createStatus();
  // One form has one request ID, so that a second attempt after a lost answer cannot withdraw again.
  const requestId = `console-${crypto.randomUUID()}`;
  const duplicateBox = createElement("input", { type: "checkbox" });
  const duplicateChoice = createElement("label", { className: "choice", hidden: true }, duplicateBox, "Withdraw this amount a second time");
  for (const input of [payee, amount, asset]) input.oninput = () => ([duplicateBox.checked, duplicateChoice.hidden] = [false, true]);
  /** @type {(error: unknown) => never} */
  const offerDuplicateAndThrow = (error) => {
    if (error instanceof ProblemError && error.code === "duplicate_withdrawal") duplicateChoice.hidden = false;
    throw error;
  };
  const reviewWithdrawal = () => {
    const [payeeText, amountText] = [payee.value.trim(), amount.value.trim().replace(/^\$\s*/, asset.value === "USDC" ? "" : "$&")];
    if (!ADDRESS_PATTERN.test(payeeText)) throw new RangeError(`The address "${payeeText.slice(0, 80)}" is neither a Solana nor a Base address.`);
    const number = /^[1-9]\d{0,2}(,\d{3})+(\.\d+)?$/.test(amountText) ? amountText.replaceAll(",", "") : amountText;
    const body = {
      wallet, request_id: requestId, payee: payeeText, asset: asset.value, amount: number, description: description.value.trim(), allows_duplicate: duplicateBox.checked,
    };
    return openReviewDialog(`Withdraw from wallet ${wallet}?`, [{ path: "withdrawal", parameters: {}, body }], () => openView(`#changes?${new URLSearchParams({ wallet })}`), sendWithdrawal)
      .catch(offerDuplicateAndThrow);
  };
  const form = createElement("form", { className: "stack", hidden: true },
    createElement("p", "muted", "A withdrawal needs the admin quorum. No payee list or cap applies, and it cannot be undone."),
    createElement("div", "row inputs", createField("Withdraw to address", payee), createField("Amount", amount), createField("Asset", asset), createField("Note for the other admins", description)),
    status, duplicateChoice, createElement("div", "row end", createActionButton("Review withdrawal", { className: "primary" }, status, reviewWithdrawal)));
  const openButton = createElement("button", {}, "Withdraw");
  openButton.onclick = () => {
    [form.hidden, openButton.hidden] = [false, true];
    payee.focus();
  };
  return createElement("div", {}, openButton, form);
}
