// The editor of a wallet's or the business's limits and payees.
/** @import { ApprovalTier, BusinessPolicy, Draft, GroupLimits, ViewContext, WalletPolicy } from "../types.js" */
/** @import { Editor } from "./fields.js" */
import { fetchResource, ProblemError } from "../api.js";
import { createElement, createNotice, createView, reloadView } from "../components.js";
import { createActionButton, createField, createLoadedContent, createSection, createStatus, createTextInput } from "../forms.js";
import { fetchLastFreezeText, openFreezeDialog } from "../freeze.js";
import { draftEdit, draftRebasedEdit, openReviewDialog, selectSettings } from "../review.js";
import { hasUnsignedEdits, watchUnsignedEdits } from "../unsigned.js";
import { createAgentEditor } from "./agents.js";
import { createAmountField, createGroupField, selectChangedValues, WALLET_LIMITS } from "./fields.js";
import { createFundsSection } from "./funds.js";
import { createPayeeEditor } from "./payees.js";
import { createWaitingEdits } from "./waiting.js";

const SUSPENSION_TEXT = "The platform has suspended the business, so no payment is signed. Only the platform can end that. Admins can still withdraw.";
const UNLISTED_LIMITS = [{ key: "per_payment_limit", label: "One payment to an unlisted payee" }, { key: "daily_cap", label: "Daily cap for unlisted payees" }];
const TIER_LABELS = { required: "Approvals needed", approvers: "From these people" };
const BUSINESS_LIMITS = [
  { key: "daily_cap", label: "Daily cap of all wallets together", isRequired: false },
  { key: "monthly_cap", label: "Monthly cap of all wallets together", isRequired: false },
];

/**
 * @param {ViewContext} context
 * @returns {HTMLElement}
 */
export function renderPolicy({ session, parameters: { wallet = "" } }) {
  const isAdmin = session.roles.includes("admin");
  // The freeze control follows the ledger even while the editor keeps unsigned edits.
  const freezeArea = createElement("div", "stack");
  const fundsArea = createElement("div", "status");
  let [renderedFreeze, renderedAddress] = ["", /** @type {string | undefined} */ ("")];
  const fetchSettings = async () => {
    const [response, target, budget] = await Promise.all([fetchResource("policy"), wallet ? fetchResource("policy", { wallet }) : undefined, fetchResource("budget")]);
    const business = /** @type {BusinessPolicy} */ (response.business_policy);
    const policy = target?.wallet_policy ?? business;
    const freeze = JSON.stringify([business.frozen, budget.business_suspended, policy.freeze_id, policy.version]);
    if (freeze !== renderedFreeze) {
      // After an error the control must still appear, and the next refresh reads the freeze again.
      const lastFreezeText = policy.frozen ? await fetchLastFreezeText(wallet).catch(() => undefined) : "";
      freezeArea.replaceChildren(
        budget.business_suspended ? createNotice(SUSPENSION_TEXT, "bad") : "",
        wallet && business.frozen ? createNotice("The whole business is frozen, so this wallet pays nothing.", "bad") : "",
        createFreezeControl(wallet, policy, lastFreezeText ?? "Who froze it last could not be read.", isAdmin, target?.closed));
      renderedFreeze = lastFreezeText === undefined ? "" : freeze;
    }
    if (target && target.address !== renderedAddress) fundsArea.replaceChildren(createFundsSection(wallet, (renderedAddress = target.address), isAdmin));
    return { isClosed: target?.closed, business: selectSettings(business), walletPolicy: target?.wallet_policy && selectSettings(target.wallet_policy) };
  };
  const content = createLoadedContent(fetchSettings, ({ isClosed, business, walletPolicy }) =>
    isClosed ? [createNotice("This wallet is closed, and its policy cannot change.", ""), freezeArea, fundsArea]
      : [freezeArea, fundsArea, createElement("div", "stack", ...createEditor(wallet, business, walletPolicy, isAdmin))]);
  const subtitle = isAdmin ? "Nothing changes until you review the diff and the admin quorum signs it." : "Only admins can change this policy.";
  return createView(wallet ? `Wallet ${wallet}` : "Business policy", subtitle, "", createElement("div", "narrow stack", createWaitingEdits(wallet), content));
}

/**
 * @param {string} wallet
 * @param {BusinessPolicy} business
 * @param {WalletPolicy | undefined} walletPolicy
 * @param {boolean} isEditable
 * @returns {(HTMLElement | string)[]}
 */
function createEditor(wallet, business, walletPolicy, isEditable) {
  const editedBusiness = { payee_names: {}, ...structuredClone(business) };
  const editedWallet = structuredClone(walletPolicy);
  const edited = editedWallet ?? editedBusiness;
  const lists = editedWallet ? [/** @type {const} */ (["", editedWallet.payees])] : Object.entries(editedBusiness.payee_lists ?? {});
  const payeeEditors = lists.map(([name, addresses]) =>
    createPayeeEditor({ title: name ? `Shared payee list ${name}` : "Payees", addresses, names: editedBusiness.payee_names, isEditable }));
  const limits = (wallet ? WALLET_LIMITS : BUSINESS_LIMITS).map(({ key, label, isRequired = false }) => createAmountField(edited, key, label, isRequired, isEditable));
  const unlisted = editedWallet?.unlisted_payees;
  if (unlisted) limits.push(...UNLISTED_LIMITS.map(({ key, label }) => createAmountField(unlisted, key, label, true, isEditable)));
  const hasGroupField = editedWallet && (business.groups || editedWallet.group);
  if (hasGroupField) limits.push(createGroupField(editedWallet, Object.keys(business.groups ?? {}), isEditable));
  const sections = editedWallet ? [createTierEditor(editedWallet, isEditable), createAgentEditor(editedWallet, isEditable)] : [createGroupEditor(editedBusiness, isEditable)];

  /** @returns {Promise<Draft[]>} */
  const buildDrafts = async () => {
    for (const field of [...limits, ...sections]) field.storeValue();
    for (const editor of payeeEditors) editor.addTypedPayee();
    return [
      ...await draftRebasedEdit("", business, selectChangedValues({ payee_names: {}, ...business }, editedBusiness)),
      ...walletPolicy ? await draftRebasedEdit(wallet, walletPolicy, selectChangedValues(walletPolicy, edited)) : [],
    ];
  };
  const reviewEdits = async () => openReviewDialog("Sign this edit?", await buildDrafts(), reloadView).catch(throwWithTierLabels);
  const status = createStatus();
  const [sharedLists, internal] = [walletPolicy?.payee_lists, walletPolicy?.internal_transfers];
  const elements = [
    createSection("Limits, in dollars", createElement("div", "grid", ...limits.map(({ element }) => element))),
    ...sections.map(({ element }) => element),
    ...payeeEditors.map(({ element }) => element),
  ];
  watchUnsignedEdits(elements, () => [editedBusiness, editedWallet]);
  return [
    ...elements,
    !wallet && business.withdrawal_delay_seconds ? createDelaySection(business.withdrawal_delay_seconds, business.withdrawal_payees ?? []) : "",
    sharedLists ? createElement("p", "muted", "It also pays the business's ", createElement("a", { href: "#policy" }, "shared lists"), `: ${sharedLists.join(", ")}.`) : "",
    internal ? createElement("p", "muted", `It also pays the business's other wallets${internal.wallet_prefix ? ` whose IDs start with "${internal.wallet_prefix}"` : ""}.`) : "",
    wallet ? "" : createElement("p", "muted", "Each wallet has its own limits and payees, under ", createElement("a", { href: "#wallets" }, "its Manage link"), "."),
    isEditable ? createElement("div", "stack actions", status, createElement("div", "row end",
      createElement("button", { onclick: reloadView }, "Discard"),
      createActionButton("Review changes", { className: "primary" }, status, reviewEdits))) : "",
  ];
}

/**
 * @param {number} seconds
 * @param {string[]} payees
 * @returns {HTMLElement}
 */
function createDelaySection(seconds, payees) {
  const duration = seconds % 3600 === 0 ? `${seconds / 3600} h` : `${seconds.toLocaleString("en-US")} s`;
  return createSection("Withdrawal delay",
    createElement("p", {}, `A withdrawal waits ${duration} after its quorum${payees.length > 0 ? ", unless it goes to one of these addresses:" : "."}`),
    ...payees.map((payee) => createElement("code", {}, payee)),
    createElement("p", "muted", "An edit on this page keeps both settings. To change them, use ", createElement("code", {}, "cuvane policy apply"), "."));
}

/**
 * Replaces the policy key in the message of a tier's error with the label of its input.
 * @param {unknown} error
 * @returns {never}
 */
function throwWithTierLabels(error) {
  if (error instanceof ProblemError) {
    error.message = error.message.replace(/^approvals\[(\d+)\]\.(required|approvers)/,
      (_, index, /** @type {keyof TIER_LABELS} */ key) => `Tier ${Number(index) + 1}: "${TIER_LABELS[key]}"`);
  }
  throw error;
}

/**
 * @param {WalletPolicy} policy
 * @param {boolean} isEditable
 * @returns {Editor}
 */
function createTierEditor(policy, isEditable) {
  /** @type {Map<HTMLElement, () => ApprovalTier>} */
  const readersByRow = new Map();
  const rows = createElement("div", "rows");
  /** @param {ApprovalTier} tier */
  const addRow = (tier) => {
    const above = createAmountField(tier, "above", "Above, in dollars", true, isEditable);
    const required = createElement("input", { type: "number", min: "1", value: String(tier.required), readOnly: !isEditable });
    const approvers = createTextInput({ value: tier.approvers?.join(", ") ?? "", placeholder: "Any approver", readOnly: !isEditable });
    const row = createElement("div", "row tier", above.element, createField(TIER_LABELS.required, required), createField(TIER_LABELS.approvers, approvers));
    if (isEditable) row.append(createElement("button", { onclick: () => readersByRow.delete(row) && row.remove() }, "Remove"));
    readersByRow.set(row, () => {
      above.storeValue();
      return { ...tier, required: Number(required.value), approvers: approvers.value.match(/[^\s,;]+/g) ?? undefined };
    });
    rows.append(row);
  };
  policy.approvals?.forEach(addRow);
  const addButton = createElement("button", { onclick: () => addRow({ above: "", required: 1 }) }, "Add a tier");
  return {
    element: createSection("Approvals", createElement("p", "muted", "A payment waits until it meets each tier that it is above."), rows, isEditable ? createElement("div", "row", addButton) : ""),
    storeValue: () => (policy.approvals = readersByRow.size > 0 ? [...readersByRow.values()].map((readTier) => readTier()) : undefined),
  };
}

/**
 * @param {BusinessPolicy} policy
 * @param {boolean} isEditable
 * @returns {Editor}
 */
function createGroupEditor(policy, isEditable) {
  /** @type {Map<HTMLElement, () => [string, GroupLimits]>} */
  const readersByRow = new Map();
  const rows = createElement("div", "rows");
  /** @param {[string, GroupLimits]} group */
  const addRow = ([name, limits]) => {
    // Totals belong to a name, so another name would be another group.
    const nameInput = createTextInput({ value: name, readOnly: name !== "" });
    const caps = [createAmountField(limits, "daily_cap", "Group's daily cap", false, isEditable), createAmountField(limits, "monthly_cap", "Group's monthly cap", false, isEditable)];
    const row = createElement("div", "row tier", createField("Group", nameInput), ...caps.map(({ element }) => element));
    if (isEditable) row.append(createElement("button", { onclick: () => readersByRow.delete(row) && row.remove() }, "Remove"));
    readersByRow.set(row, () => {
      for (const cap of caps) cap.storeValue();
      return [nameInput.value.trim(), limits];
    });
    rows.append(row);
  };
  Object.entries(policy.groups ?? {}).forEach(addRow);
  const storeValue = () => {
    const groups = [...readersByRow.values()].map((readGroup) => readGroup());
    const repeated = groups.find(([name], index) => groups.findIndex(([other]) => other === name) !== index);
    if (repeated) throw new RangeError(`Group "${repeated[0]}" appears twice.`);
    policy.groups = groups.length > 0 ? Object.fromEntries(groups) : undefined;
  };
  const addButton = createElement("button", { onclick: () => addRow(["", {}]) }, "Add a group");
  const hint = createElement("p", "muted", "The wallets of a group share its caps, in dollars. Each wallet's policy names its group.");
  return { element: createSection("Groups", hint, rows, isEditable ? createElement("div", "row", addButton) : ""), storeValue };
}

/**
 * @param {string} wallet
 * @param {{ version: number, frozen: boolean }} policy
 * @param {string} lastFreezeText
 * @param {boolean} isEditable
 * @param {boolean} [isClosed]
 * @returns {HTMLElement}
 */
function createFreezeControl(wallet, { version, frozen }, lastFreezeText, isEditable, isClosed) {
  const [status, target] = [createStatus(), wallet ? "wallet" : "business"];
  const openDialog = () => openFreezeDialog(wallet, () => hasUnsignedEdits() || reloadView(), frozen ? lastFreezeText : undefined);
  // A freeze of a frozen target stops its withdrawals and the votes to lift it.
  const buttons = createElement("div", "row",
    createElement("button", { className: frozen ? "" : "primary bad", onclick: openDialog }, frozen ? "Freeze again" : "Freeze"),
    frozen && !isClosed
      ? createActionButton("Unfreeze", {}, status, () => openReviewDialog(`Let this ${target} pay again?`, draftEdit(wallet, version, { frozen: false }), reloadView)) : "");
  const effect = `${isClosed ? "" : "Its payments are refused until the admin quorum lifts the freeze. "}Freezing again stops its unsigned withdrawals.`;
  const description = createElement("div", {},
    createElement("h2", frozen ? "toned bad" : "", frozen ? `This ${target} is frozen` : `This ${target} is not frozen`),
    frozen ? createElement("p", {}, lastFreezeText) : "",
    createElement("p", "muted", frozen ? effect : "A freeze stops its payments at once."));
  return createElement("section", "card padded stack", createElement("div", "row fill", description, isEditable ? buttons : ""), status);
}
