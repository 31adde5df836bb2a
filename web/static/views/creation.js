/** @import { BusinessPolicy, ViewContext, WalletPolicy } from "../types.js" */
import { fetchResource, isHosted } from "../api.js";
import { createElement, createNotice, createView, openView } from "../components.js";
import { createActionButton, createField, createLoadedContent, createSection, createStatus, createTextInput } from "../forms.js";
import { draftRebasedEdit, openReviewDialog } from "../review.js";
import { watchUnsignedEdits } from "../unsigned.js";
import { createAgentEditor } from "./agents.js";
import { createAmountField, createGroupField, selectChangedValues, WALLET_LIMITS } from "./fields.js";
import { createPayeeEditor } from "./payees.js";

/**
 * @param {ViewContext} context
 * @returns {HTMLElement}
 */
export function renderCreation({ session }) {
  const fetchSettings = async () => {
    const { groups = {}, payee_names: names } = /** @type {BusinessPolicy} */ ((await fetchResource("policy")).business_policy);
    return { groups: Object.keys(groups), names };
  };
  const obstacle = !session.roles.includes("admin") ? "Only admins can create wallets."
    : isHosted() && "A passkey cannot create a wallet. That takes an admin's key file, with cuvane console on its machine.";
  const content = obstacle ? createNotice(obstacle, "warning") : createLoadedContent(fetchSettings, ({ groups, names }) => createForm(groups, names));
  return createView("New wallet", "Nothing is created until you review it and the admin quorum signs it.", "", createElement("div", "narrow", content));
}

/**
 * @param {string[]} groups
 * @param {Record<string, string> | undefined} originalNames
 * @returns {HTMLElement[]}
 */
function createForm(groups, originalNames) {
  /** @type {WalletPolicy} */
  const policy = { version: 1, frozen: false, agents: [], payees: [] };
  const [names, status, id] = [{ ...originalNames }, createStatus(), createTextInput({ placeholder: "research-1" })];
  const chain = createElement("select", {}, new Option("Solana", "solana"), new Option("Base", "base"));
  const group = createGroupField(policy, groups, true);
  const limits = WALLET_LIMITS.map(({ key, label, isRequired = false }) => createAmountField(policy, key, label, isRequired, true));
  const agents = createAgentEditor(policy, true);
  const payees = createPayeeEditor({ title: "Payees", addresses: policy.payees, names, isEditable: true });
  const reviewCreation = async () => {
    const walletId = id.value.trim();
    if (!walletId) throw new RangeError("Wallet ID: enter a name for the wallet, such as research-1.");
    for (const editor of [group, ...limits, agents]) editor.storeValue();
    payees.addTypedPayee();
    const nameEdits = await draftRebasedEdit("", { payee_names: originalNames }, selectChangedValues({ payee_names: originalNames ?? {} }, { payee_names: names }));
    const creation = { path: "creation", parameters: {}, body: { id: walletId, chain: chain.value, policy } };
    await openReviewDialog(`Create wallet ${walletId}?`, [...nameEdits, creation],
      (isPending) => openView(isPending ? "#changes" : `#wallets?${new URLSearchParams({ search: walletId })}`));
  };
  const sections = [
    createSection("Wallet", createElement("div", "grid", createField("Wallet ID", id), createField("Chain", chain), group.element),
      createElement("p", "muted", "The ID and the chain are permanent. Groups and their caps are under ", createElement("a", { href: "#policy" }, "the business's policy"), ".")),
    createSection("Limits, in dollars", createElement("div", "grid", ...limits.map(({ element }) => element))),
    agents.element, payees.element,
  ];
  watchUnsignedEdits(sections, () => policy);
  return [...sections, createElement("div", "stack actions", status, createElement("div", "row end", createActionButton("Review wallet", { className: "primary" }, status, reviewCreation)))];
}
