// The inputs that the policy editor shares with the form for a new wallet.
/** @import { WalletPolicy } from "../types.js" */
import { createElement } from "../components.js";
import { createField, createTextInput } from "../forms.js";

/** @typedef {{ element: HTMLElement, storeValue: () => void }} Editor storeValue copies the inputs to the edited policy, or throws. */

export const WALLET_LIMITS = [
  { key: "per_payment_limit", label: "Limit for one payment", isRequired: true },
  { key: "daily_cap", label: "Daily cap", isRequired: true },
  { key: "rolling_24h_cap", label: "Cap for any 24 hours" },
  { key: "monthly_cap", label: "Monthly cap" },
  { key: "payee_daily_cap", label: "Daily cap for each payee" },
];

/**
 * @param {WalletPolicy} policy
 * @param {string[]} names The business's groups.
 * @param {boolean} isEditable
 * @returns {Editor}
 */
export function createGroupField(policy, names, isEditable) {
  const options = [...new Set(["", ...names.sort(), policy.group ?? ""])].map((name) =>
    createElement("option", { value: name, selected: name === (policy.group ?? "") }, name || "(no group)"));
  const select = createElement("select", { disabled: !isEditable }, ...options);
  return { element: createField("Group whose caps it shares", select), storeValue: () => (policy.group = select.value || undefined) };
}

/**
 * @param {Record<string, unknown>} original
 * @param {Record<string, unknown>} edited
 * @returns {Record<string, unknown>} The values of edited that differ, and null for those that are undefined.
 */
export function selectChangedValues(original, edited) {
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
export function createAmountField(target, key, label, isRequired, isEditable) {
  const input = createTextInput({ value: String(target[key] ?? "").replace(/0000$/, ""), inputMode: "decimal", placeholder: isRequired ? "" : "No cap", readOnly: !isEditable });
  const storeValue = () => {
    const text = input.value.trim();
    target[key] = text || isRequired ? parseDollars(text, label) : undefined;
  };
  return { element: createField(label, input), storeValue };
}
