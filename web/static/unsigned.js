// Warns before a navigation discards the edits in the open form.

let isEdited = () => false;

/**
 * @param {HTMLElement[]} elements Hold the form's controls.
 * @param {() => unknown} getModel Returns what the form's buttons change in place.
 */
export function watchUnsignedEdits(elements, getModel) {
  const encodeState = () => {
    const controls = elements.flatMap((element) => [...element.querySelectorAll('input:not([type="search"]), select')]);
    return JSON.stringify([getModel(), controls.map((control) => /** @type {HTMLInputElement} */ (control).value)]);
  };
  const initialState = encodeState();
  isEdited = () => elements.some((element) => element.isConnected) && encodeState() !== initialState;
}

export function forgetUnsignedEdits() {
  isEdited = () => false;
}

/** @returns {boolean} */
export const hasUnsignedEdits = () => isEdited();

/** @returns {boolean} Whether the view may be replaced. */
export const confirmNavigation = () => !isEdited() || confirm("Your edits on this page are not signed. Leave, and discard them?");

window.addEventListener("beforeunload", (event) => isEdited() && event.preventDefault());
