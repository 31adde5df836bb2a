// A new rendering replaces elements, which would drop the keyboard focus. An element with data-key is an
// item, such as a row, and the focus moves to the same control of the item with the same key.

/** @typedef {{ key: string | undefined, index: number, label: string | null }} FocusPosition */

/**
 * @template {HTMLElement} Item
 * @param {Item} element
 * @param {string} key
 * @returns {Item}
 */
export function setItemKey(element, key) {
  element.dataset.key = key;
  element.tabIndex = -1;
  return element;
}

/** @type {(root: Element, selector: string) => HTMLElement[]} */
const findElements = (root, selector) => /** @type {HTMLElement[]} */ ([...root.querySelectorAll(selector)]);

/** @type {(control: Element) => string | null} */
const getLabel = (control) => control.ariaLabel ?? control.textContent;

/**
 * @param {HTMLElement} container
 * @returns {FocusPosition | undefined} Undefined unless an item of container has the focus.
 */
export function getFocusPosition(container) {
  const control = document.activeElement;
  const items = findElements(container, "[data-key]");
  const index = items.findLastIndex((item) => item.contains(control));
  return control && index >= 0 ? { key: items[index]?.dataset.key, index, label: getLabel(control) } : undefined;
}

/**
 * If the item is gone, its successor gets the focus, but none of that one's buttons: a repeated key press
 * must not act on another payment.
 * @param {HTMLElement} container
 * @param {FocusPosition | undefined} position
 */
export function restoreFocus(container, position) {
  if (!position) return;
  const items = findElements(container, "[data-key]");
  const item = items.find((candidate) => candidate.dataset.key === position.key);
  const control = item && findElements(item, "a, summary, :enabled").find((candidate) => getLabel(candidate) === position.label);
  (control ?? item ?? items[position.index] ?? items.at(-1))?.focus({ preventScroll: true });
}

/**
 * @param {HTMLElement} container
 * @param {HTMLElement[]} children
 */
export function replaceKeepingFocus(container, ...children) {
  const position = getFocusPosition(container);
  container.replaceChildren(...children);
  restoreFocus(container, position);
}
