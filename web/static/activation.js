// A click that follows a change of the page too closely was aimed at what was there before: it is the second
// tap of a double tap, or a refresh has moved the cards. Guarded buttons ignore such a click.
import { createElement } from "./components.js";

/** Exceeds both the interval of a double tap and a person's reaction time. */
const ACTIVATION_DELAY_MS = 750;

/**
 * @param {Partial<HTMLButtonElement>} properties
 * @param {string} label
 * @returns {HTMLButtonElement}
 */
export function createGuardedButton(properties, label) {
  const button = createElement("button", properties, label);
  button.classList.add("guarded");
  return button;
}

/**
 * Sets aria-disabled, because the attribute disabled would drop the keyboard focus.
 * @param {boolean} isDisabled
 */
function setGuardedButtonsDisabled(isDisabled) {
  for (const button of document.querySelectorAll(".guarded")) button.ariaDisabled = String(isDisabled);
}

/** @type {(event: Event) => boolean} */
const hasDisabledTarget = ({ target }) => target instanceof Element && target.closest('[aria-disabled="true"]') !== null;

/** Disables the guarded buttons for ACTIVATION_DELAY_MS after each change of the page, and after each ignored tap. */
export function installActivationDelay() {
  let timer = 0;
  let wasPressedEarly = false;
  const restartDelay = () => {
    setGuardedButtonsDisabled(true);
    clearTimeout(timer);
    timer = window.setTimeout(() => setGuardedButtonsDisabled(false), ACTIVATION_DELAY_MS);
  };
  new MutationObserver((mutations) => {
    const toasts = document.querySelector(".toasts"); // A toast moves nothing.
    if (mutations.some(({ target }) => target !== toasts)) restartDelay();
  }).observe(document.body, { subtree: true, childList: true, attributeFilter: ["open"] });
  window.addEventListener("pointerdown", (event) => (wasPressedEarly = hasDisabledTarget(event)), { capture: true });
  window.addEventListener("click", (event) => {
    const isFromPointer = event.detail > 0;
    if (!hasDisabledTarget(event) && !(isFromPointer && wasPressedEarly)) return;
    event.stopPropagation();
    if (isFromPointer) restartDelay();
  }, { capture: true });
  // A key that is held down must not outlast the delay.
  window.addEventListener("keydown", (event) => {
    if (event.repeat && event.key === "Enter" && event.target instanceof Element && event.target.matches(".guarded")) event.preventDefault();
  }, { capture: true });
}
