import { createElement } from "./components.js";
import { createPayeeName } from "./names.js";

/** A list can have 50,000 payees. A browser lays out that many lines slowly, and they would bury a changed limit. */
const MAX_LIST_LINES = 50;

/**
 * Shows every line, except that a button stands for the rest of each long list.
 * @param {string} diff The hunks of a unified diff, in which a comment ends each nested line and names its list.
 * @returns {HTMLElement}
 */
export function createDiff(diff) {
  /** @type {{ list: string | undefined, lines: string[] }[]} */
  const groups = [];
  for (const line of diff.trimEnd().split("\n")) {
    const last = groups.at(-1);
    const list = line.startsWith("@@") ? last?.list : /^.[ -].* {2}# (\S+)$/.exec(line)?.[1];
    if (list && list === last?.list) last.lines.push(line);
    else groups.push({ list, lines: [line] });
  }
  const element = createElement("pre", "diff");
  for (const { list = "", lines } of groups) {
    element.append(createLines(lines.slice(0, MAX_LIST_LINES)));
    if (lines.length > MAX_LIST_LINES) element.append(createExpandButton(list, lines.slice(MAX_LIST_LINES)));
  }
  return element;
}

/**
 * Drops the context and the version, which would push an edit off a phone's screen. A nested line names its list itself,
 * but not its approval tier, so the tiers keep their context.
 * @param {string} diff
 * @returns {string}
 */
export function selectChangedLines(diff) {
  const changesTiers = /^[+-].* {2}# approvals\S*$/m.test(diff);
  const lines = diff.split("\n").filter((line) => /^[+-](?!version: \d+$)/.test(line) || (changesTiers && / {2}# approvals\S*$/.test(line)));
  return lines.length > 0 ? lines.join("\n") : diff;
}

/**
 * @param {string} list
 * @param {string[]} lines
 * @returns {HTMLElement}
 */
function createExpandButton(list, lines) {
  /** @param {string} sign */
  const countLines = (sign) => lines.filter((line) => line.startsWith(sign)).length.toLocaleString("en-US");
  const button = createElement("button", {}, `Show the rest of ${list}: ${countLines("+")} lines added, ${countLines("-")} removed`);
  button.onclick = () => button.replaceWith(createLines(lines));
  return button;
}

/**
 * @param {string[]} lines
 * @returns {DocumentFragment}
 */
function createLines(lines) {
  const fragment = new DocumentFragment();
  for (const line of lines) {
    const tag = line.startsWith("+") ? "ins" : line.startsWith("-") ? "del" : "span";
    const listedAddress = /^. *- "?(\w{32,44})"? {2}#/.exec(line)?.[1];
    const [, text = line, comment] = /^(.* {2})(# \S+)$/.exec(line) ?? [];
    fragment.append(createElement(tag, line.startsWith("@@") ? "muted" : "", text, comment ? createElement("small", "muted", comment) : "",
      listedAddress ? createPayeeName(listedAddress) : ""));
  }
  return fragment;
}
