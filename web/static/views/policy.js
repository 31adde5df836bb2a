// The editor of a wallet's or the business's limits and payees.
/** @import { ApprovalTier, BusinessPolicy, Draft, GroupLimits, ViewContext, WalletPolicy } from "../types.js" */
import { fetchResource, ProblemError } from "../api.js";
import { createElement, createNotice, createView, reloadView } from "../components.js";
import { createActionButton, createField, createLoadedContent, createSection, createStatus, createTextInput } from "../forms.js";
import { draftEdit, draftRebasedEdit, openFreezeDialog, openReviewDialog, selectSettings } from "../review.js";
import { createPayeeEditor } from "./payees.js";

/** @typedef {{ element: HTMLElement, storeValue: () => void }} Editor storeValue copies the inputs to the edited policy, or throws. */

const WALLET_LIMITS = [
  { key: "per_payment_limit", label: "Limit for one payment", isRequired: true },
  { key: "daily_cap", label: "Daily cap", isRequired: true },
  { key: "rolling_24h_cap", label: "Cap for any 24 hours" },
  { key: "monthly_cap", label: "Monthly cap" },
  { key: "payee_daily_cap", label: "Daily cap for each payee" },
];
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
  let renderedFreeze = "";
  const fetchSettings = async () => {
    const [response, target] = await Promise.all([fetchResource("policy"), wallet ? fetchResource("policy", { wallet }) : undefined]);
    const business = /** @type {BusinessPolicy} */ (response.business_policy);
    const policy = target?.wallet_policy ?? business;
    const freeze = JSON.stringify([business.frozen, policy.frozen, policy.version]);
    if (freeze !== renderedFreeze) {
      freezeArea.replaceChildren(
        wallet && business.frozen ? createNotice("The whole business is frozen, so this wallet pays nothing.", "bad") : "", createFreezeControl(wallet, policy, isAdmin, target?.closed));
    }
    renderedFreeze = freeze;
    return { isClosed: target?.closed, business: selectSettings(business), walletPolicy: target?.wallet_policy && selectSettings(target.wallet_policy) };
  };
  const content = createLoadedContent(fetchSettings, ({ isClosed, business, walletPolicy }) =>
    isClosed ? [createNotice("This wallet is closed, and its policy cannot change.", ""), freezeArea] : [freezeArea, ...createEditor(wallet, business, walletPolicy, isAdmin)]);
  const subtitle = isAdmin ? "Nothing changes until you review the diff and the admin quorum signs it." : "Only admins can change this policy.";
  return createView(wallet ? `Wallet ${wallet}` : "Business policy", subtitle, "", createElement("div", "narrow", content));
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
  const sections = [editedWallet ? createTierEditor(editedWallet, isEditable) : createGroupEditor(editedBusiness, isEditable)];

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
  return [
    createSection("Limits, in dollars", createElement("div", "grid", ...limits.map(({ element }) => element))),
    ...sections.map(({ element }) => element),
    ...payeeEditors.map(({ element }) => element),
    sharedLists ? createElement("p", "muted", "It also pays the business's ", createElement("a", { href: "#policy" }, "shared lists"), `: ${sharedLists.join(", ")}.`) : "",
    internal ? createElement("p", "muted", `It also pays the business's other wallets${internal.wallet_prefix ? ` whose IDs start with "${internal.wallet_prefix}"` : ""}.`) : "",
    wallet ? "" : createElement("p", "muted", "Each wallet has its own limits and payees, under ", createElement("a", { href: "#wallets" }, "its Manage link"), "."),
    isEditable ? createElement("div", "stack actions", status, createElement("div", "row end",
      createElement("button", { onclick: reloadView }, "Discard"),
      createActionButton("Review changes", { className: "primary" }, status, reviewEdits))) : "",
  ];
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
 * @param {WalletPolicy} policy
 * @param {string[]} names The business's groups.
 * @param {boolean} isEditable
 * @returns {Editor}
 */
function createGroupField(policy, names, isEditable) {
  const options = [...new Set(["", ...names.sort(), policy.group ?? ""])].map((name) =>
    createElement("option", { value: name, selected: name === (policy.group ?? "") }, name || "(no group)"));
  const select = createElement("select", { disabled: !isEditable }, ...options);
  return { element: createField("Group whose caps it shares", select), storeValue: () => (policy.group = select.value || undefined) };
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
 * @param {Record<string, unknown>} original
 * @param {Record<string, unknown>} edited
 * @returns {Record<string, unknown>} The values of edited that differ, and null for those that are undefined.
 */
function selectChangedValues(original, edited) {
  return Object.fromEntries(Object.entries(edited).filter(([key, value]) => JSON.stringify(value) !== JSON.stringify(original[key])).map(([key, value]) => [key, value ?? null]));
}

/**
 * @param {string} text Dollars, with or without "$" and commas between thousands.
 * @param {string} label
 * @returns {string} The API's form, with six decimals.
 */
function parseDollars(text, label) {
  const [, dollars, fraction = ""] = /^\$?\s*(\d+|[1-9]\d{0,2}(?:,\d{3})+)(?:\.(\d{1,6}))?$/.exec(text) ?? [];
  if (!dollars) throw new RangeError(`${label}: "${text.slice(0, 40)}" must be dollars, such as 1500 or 1,500.25.`);
  return `${BigInt(dollars.replaceAll(",", ""))}.${fraction.padEnd(6, "0")}`;
}

/**
 * @param {Record<string, unknown>} target
 * @param {string} key
 * @param {string} label
 * @param {boolean} isRequired
 * @param {boolean} isEditable
 * @returns {Editor} The editor of target[key].
 */
function createAmountField(target, key, label, isRequired, isEditable) {
  const input = createTextInput({ value: String(target[key] ?? "").replace(/0000$/, ""), inputMode: "decimal", placeholder: isRequired ? "" : "No cap", readOnly: !isEditable });
  const storeValue = () => {
    const text = input.value.trim();
    target[key] = text || isRequired ? parseDollars(text, label) : undefined;
  };
  return { element: createField(label, input), storeValue };
}

/**
 * @param {string} wallet
 * @param {{ version: number, frozen: boolean }} policy
 * @param {boolean} isEditable
 * @param {boolean} [isClosed]
 * @returns {HTMLElement}
 */
function createFreezeControl(wallet, { version, frozen }, isEditable, isClosed) {
  const [status, target] = [createStatus(), wallet ? "wallet" : "business"];
  // A freeze of a frozen target stops its withdrawals and the votes to lift it.
  const buttons = createElement("div", "row",
    createElement("button", { className: frozen ? "" : "primary bad", onclick: () => openFreezeDialog(wallet, reloadView) }, frozen ? "Freeze again" : "Freeze"),
    frozen && !isClosed
      ? createActionButton("Unfreeze", {}, status, () => openReviewDialog(`Let this ${target} pay again?`, draftEdit(wallet, version, { frozen: false }), reloadView)) : "");
  const effect = `${isClosed ? "" : "Its payments are refused until the admin quorum lifts the freeze. "}Freezing again stops its unsigned withdrawals.`;
  const description = createElement("div", {},
    createElement("h2", frozen ? "toned bad" : "", frozen ? `This ${target} is frozen` : `This ${target} is not frozen`),
    createElement("p", "muted", frozen ? effect : "A freeze stops its payments at once."));
  return createElement("section", "card padded stack", createElement("div", "row fill", description, isEditable ? buttons : ""), status);
}
