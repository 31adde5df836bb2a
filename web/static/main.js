/** @import { Session } from "./types.js" */
import { fetchResource, hasToken, storeToken } from "./api.js";
import { createBrand, createElement, createErrorNotice, createFields, createShortCode } from "./components.js";
import { renderApprovals } from "./views/approvals.js";
import { renderChanges } from "./views/changes.js";
import { renderHealth } from "./views/health.js";
import { renderPayments } from "./views/payments.js";
import { renderWallets } from "./views/wallets.js";

const DEFAULT_VIEW = { name: "approvals", title: "Approvals", render: renderApprovals };
const VIEWS = [
  DEFAULT_VIEW,
  { name: "wallets", title: "Wallets", render: renderWallets },
  { name: "payments", title: "Payments", render: renderPayments },
  { name: "changes", title: "Policy changes", render: renderChanges },
  { name: "health", title: "Cluster health", render: renderHealth },
];

/** @param {Session} session */
function renderConsole(session) {
  const [name, query] = location.hash.slice(1).split("?");
  const view = VIEWS.find((candidate) => candidate.name === name) ?? DEFAULT_VIEW;
  const links = VIEWS.map((item) => createElement("a", { href: `#${item.name}`, ariaCurrent: item === view ? "page" : null }, item.title));
  const identity = createFields({ "Business": session.business, "Your key": createShortCode(session.key), "Cluster": createShortCode(session.cluster_id) });
  document.title = `${view.title} · ${session.business} · Cuvane`;
  document.body.replaceChildren(
    createElement("aside", {}, createBrand(), createElement("nav", {}, ...links), createElement("dl", {}, ...identity)),
    createElement("main", {}, view.render({ session, parameters: Object.fromEntries(new URLSearchParams(query)) })));
}

/** @param {HTMLElement[]} notices */
function renderUnlockForm(...notices) {
  const input = createElement("input", { type: "password", ariaLabel: "Access token", placeholder: "Access token", autocomplete: "off", required: true });
  /** @param {Event} event */
  const submitToken = (event) => {
    event.preventDefault();
    storeToken(input.value.trim());
    void openSession();
  };
  document.body.replaceChildren(createElement("form", { className: "card stack unlock", onsubmit: submitToken },
    createBrand(),
    createElement("p", "muted", "Paste the token that ", createElement("code", {}, "cuvane console"), " printed in your terminal."),
    ...notices, input, createElement("button", "primary", "Unlock")));
  input.focus();
}

async function openSession() {
  try {
    const session = await fetchResource("session");
    window.onhashchange = () => renderConsole(session);
    renderConsole(session);
  } catch (error) {
    renderUnlockForm(createErrorNotice(error));
  }
}

if (hasToken()) await openSession();
else renderUnlockForm();
