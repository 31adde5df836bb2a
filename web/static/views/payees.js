import { createElement, createUntrustedText } from "../components.js";
import { createActionButton, createField, createSection, createStatus, createTextInput } from "../forms.js";

/** A list can have 50,000 payees. */
const MAX_ROW_COUNT = 20;
export const ADDRESS_PATTERN = /^(0x[0-9a-fA-F]{40}|[1-9A-HJ-NP-Za-km-z]{32,44})$/;

/** @type {(address: string) => string} Base addresses are equal in any case. */
const normalizeAddress = (address) => address.startsWith("0x") ? address.toLowerCase() : address;

/**
 * Returns an editor that changes addresses and names in place.
 * @param {object} options
 * @param {string} options.title
 * @param {string[]} options.addresses
 * @param {Record<string, string>} options.names
 * @param {boolean} options.isEditable
 * @returns {{ element: HTMLElement, addTypedPayee: () => void }} addTypedPayee throws if the typed address is invalid.
 */
export function createPayeeEditor({ title, addresses, names, isEditable }) {
  const [rows, status] = [createElement("div", "rows"), createStatus()];
  const search = createTextInput({ type: "search", placeholder: "Find a payee", ariaLabel: "Find a payee", hidden: addresses.length <= MAX_ROW_COUNT, oninput: renderRows });
  const [addressInput, nameInput] = [createTextInput(), createTextInput({ maxLength: 100, placeholder: "Optional" })];
  /** @type {{ address: string, name: string } | undefined} What Rename has copied into the form. */
  let renamedPayee;
  /** @type {Map<string, string>} The names that this editor has replaced, or "". The removal of a row restores its name. */
  const originalNames = new Map();

  /** @type {(address: string, name: string) => unknown} */
  const setName = (address, name) => name ? (names[address] = name) : delete names[address];

  function clearForm() {
    addressInput.value = nameInput.value = "";
    renamedPayee = undefined;
  }

  function renderRows() {
    const text = search.value.trim().toLowerCase();
    const matches = addresses.filter((address) => `${address} ${names[address] ?? ""}`.toLowerCase().includes(text)).reverse();
    const hiddenCount = matches.length - MAX_ROW_COUNT;
    search.hidden &&= hiddenCount <= 0;
    rows.replaceChildren(...matches.slice(0, MAX_ROW_COUNT).map(createRow),
      matches.length === 0 ? createElement("p", "muted", text ? "No payee matches." : "No payee is listed.") : "",
      hiddenCount > 0 ? createElement("p", "muted", `${hiddenCount.toLocaleString("en-US")} more. Search to find them.`) : "");
  }

  /** @param {string} address */
  function createRow(address) {
    const name = names[address];
    const removePayee = () => {
      for (let index; (index = addresses.indexOf(address)) >= 0;) addresses.splice(index, 1);
      setName(address, originalNames.get(address) ?? names[address] ?? "");
      originalNames.delete(address);
      if (normalizeAddress(addressInput.value.trim()) === normalizeAddress(address)) clearForm();
      renderRows();
    };
    const startRenaming = () => {
      renamedPayee = { address, name: names[address] ?? "" };
      [addressInput.value, nameInput.value] = [address, renamedPayee.name];
      nameInput.focus();
    };
    return createElement("div", "row fill",
      createElement("div", {}, name ? createElement("strong", {}, createUntrustedText(name)) : "", createElement("code", "muted", address)),
      ...isEditable ? [
        createElement("button", { className: "compact", ariaLabel: `Rename ${name ?? address}`, onclick: startRenaming }, name ? "Rename" : "Name"),
        createElement("button", { className: "compact", ariaLabel: `Remove ${name ?? address}`, onclick: removePayee }, "Remove"),
      ] : []);
  }

  function addTypedPayee() {
    const [typed, name] = [addressInput.value.trim(), nameInput.value.trim().replace(/\s/g, " ")];
    if (!typed && !name) return;
    if (!ADDRESS_PATTERN.test(typed)) throw new RangeError(`The payee address "${typed.slice(0, 80)}" is neither a Solana nor a Base address.`);
    const address = [...addresses, ...Object.keys(names)].find((known) => normalizeAddress(known) === normalizeAddress(typed)) ?? typed;
    const copiedName = renamedPayee?.address === address ? renamedPayee.name : "";
    if (name !== copiedName) {
      if (!originalNames.has(address)) originalNames.set(address, names[address] ?? "");
      setName(address, name);
    }
    if (!addresses.includes(address)) addresses.push(address);
    clearForm();
    renderRows();
  }

  renderRows();
  const form = createElement("form", "row inputs", createField("Payee address", addressInput), createField("Payee name", nameInput), createActionButton("Add", {}, status, addTypedPayee));
  return { element: createSection(title, search, rows, isEditable ? form : "", status), addTypedPayee };
}
