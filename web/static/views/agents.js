/** @import { WalletPolicy } from "../types.js" */
/** @import { Editor } from "./fields.js" */
import { isHosted } from "../api.js";
import { createElement } from "../components.js";
import { createActionButton, createField, createSection, createStatus, createTextInput } from "../forms.js";

/** A wallet can have 1,000 agents. */
const MAX_ROW_COUNT = 20;

/**
 * Returns an editor that changes policy in place.
 * @param {WalletPolicy} policy
 * @param {boolean} isEditable
 * @returns {Editor}
 */
export function createAgentEditor(policy, isEditable) {
  const [rows, status, input] = [createElement("div", "rows"), createStatus(), createTextInput({ placeholder: "64 hex digits" })];
  const search = createTextInput({ type: "search", placeholder: "Find an agent", ariaLabel: "Find an agent", hidden: policy.agents.length <= MAX_ROW_COUNT, oninput: renderRows });
  const original = structuredClone({ expiry: policy.agent_expiry ?? {}, limits: policy.agent_limits ?? {} });

  /**
   * An agent that is removed and added again gets its expiry and its caps back.
   * @param {string[]} agents
   */
  function setAgents(agents) {
    /** @type {<Value>(values: Record<string, Value>) => Record<string, Value> | undefined} */
    const selectListed = (values) => {
      const entries = Object.entries(values).filter(([key]) => agents.includes(key));
      return entries.length > 0 ? Object.fromEntries(entries) : undefined;
    };
    [policy.agents, policy.agent_expiry, policy.agent_limits] = [agents, selectListed(original.expiry), selectListed(original.limits)];
    renderRows();
  }

  function renderRows() {
    const matches = policy.agents.filter((key) => key.includes(search.value.trim().toLowerCase())).reverse();
    rows.replaceChildren(...matches.slice(0, MAX_ROW_COUNT).map((key) => createElement("div", "row fill", createElement("code", "muted", key),
      isEditable ? createElement("button", { className: "compact", ariaLabel: `Revoke agent ${key}`, onclick: () => setAgents(policy.agents.filter((other) => other !== key)) }, "Revoke") : "")),
    matches.length === 0 ? createElement("p", "muted", policy.agents.length > 0 ? "No agent matches." : "No agent can pay from this wallet.") : "",
    matches.length > MAX_ROW_COUNT ? createElement("p", "muted", `${matches.length - MAX_ROW_COUNT} more keys. Search to find them.`) : "");
  }

  function addTypedAgent() {
    const key = input.value.trim().toLowerCase();
    if (!key) return;
    // The text may be a private key, so the message does not repeat it.
    if (!/^[0-9a-f]{64}$/.test(key)) throw new RangeError("An agent's public key has 64 hex digits, as cuvane key generate prints them.");
    input.value = "";
    if (!policy.agents.includes(key)) setAgents([...policy.agents, key]);
  }

  renderRows();
  const form = isHosted()
    ? createElement("p", "muted", "A passkey can revoke an agent, and cannot add one. That takes an admin's key file, with cuvane console on its machine.")
    : createElement("form", "row inputs", createField("Agent's public key", input), createActionButton("Add agent", {}, status, addTypedAgent));
  return { element: createSection("Agents", search, rows, isEditable ? form : "", status), storeValue: addTypedAgent };
}
