/** @import { Child } from "./components.js" */
import { createElement, createErrorNotice, createNotice, describeError, reloadView } from "./components.js";
import { scheduleRefresh } from "./paging.js";

/**
 * @param {string} label
 * @param {HTMLElement} control
 * @returns {HTMLElement}
 */
export function createField(label, control) {
  return createElement("label", "field", createElement("span", "muted small", label), control);
}

/** @type {(properties?: Partial<HTMLInputElement>) => HTMLInputElement} */
export const createTextInput = (properties) => createElement("input", { spellcheck: false, autocomplete: "off", autocapitalize: "off", ...properties });

/** @type {(title: string, ...children: Child[]) => HTMLElement} */
export const createSection = (title, ...children) => createElement("section", "card padded stack", createElement("h2", {}, title), ...children);

/**
 * Returns a button that is disabled while its action runs.
 * @param {string} label
 * @param {Partial<HTMLButtonElement>} properties
 * @param {HTMLElement} status Receives the action's error.
 * @param {() => unknown} runAction
 * @returns {HTMLButtonElement}
 */
export function createActionButton(label, properties, status, runAction) {
  const button = createElement("button", properties, label);
  button.onclick = async (event) => {
    event.preventDefault();
    if (button.ariaDisabled || (button.form && !button.form.reportValidity())) return;
    button.ariaDisabled = "true";
    status.replaceChildren();
    try {
      await runAction();
    } catch (error) {
      status.replaceChildren(createErrorNotice(error));
      status.scrollIntoView({ block: "nearest" });
    }
    button.ariaDisabled = null;
  };
  return button;
}

/** @returns {HTMLElement} An element for createActionButton, which takes no space while it is empty. */
export const createStatus = () => createElement("div", "status");

/**
 * Renders a form again whenever its state changes, unless that would discard the user's input. It then marks the form as
 * out of date, as it does after a failed refresh.
 * @template State
 * @param {() => Promise<State>} fetchState
 * @param {(state: State) => Child[] | Promise<Child[]>} renderState
 * @returns {HTMLElement}
 */
export function createLoadedContent(fetchState, renderState) {
  const [status, content] = [createStatus(), createElement("div", "stack", createElement("p", "empty", "Loading…"))];
  let [renderedState, hasInput] = ["", false];
  content.oninput = () => (hasInput = true);
  content.addEventListener("click", ({ target }) => (hasInput ||= target instanceof HTMLButtonElement), { capture: true });
  /** @param {HTMLElement[]} children */
  const setStatus = (...children) => {
    if (status.textContent !== children.map((child) => child.textContent).join("")) status.replaceChildren(...children);
  };
  const refresh = async () => {
    try {
      const state = await fetchState();
      const encodedState = JSON.stringify(state);
      if (encodedState !== renderedState && hasInput) {
        return setStatus(createElement("div", "row fill",
          createNotice("This page is out of date: another change has taken effect. Your edits are kept, and a review shows them against the policy in force.", "warning"),
          createElement("button", { onclick: reloadView }, "Reload")));
      }
      if (encodedState !== renderedState) content.replaceChildren(...await renderState(state));
      renderedState = encodedState;
      setStatus();
    } catch (error) {
      if (!renderedState) content.replaceChildren();
      setStatus(createNotice(`${renderedState ? "This page is out of date. " : ""}${describeError(error)}`, "bad"));
    }
  };
  status.classList.add("sticky");
  const element = createElement("div", "stack", status, content);
  void refresh().then(() => scheduleRefresh(element, refresh));
  return element;
}
