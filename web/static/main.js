/** @import { Session } from "./types.js" */
import { installActivationDelay } from "./activation.js";
import { fetchResource, hasToken, storeToken, TOKEN_REJECTED_EVENT } from "./api.js";
import { createBrand, createElement, createErrorNotice, createFields, createNotice, createShortCode, openView } from "./components.js";
import { replaceKeepingFocus } from "./focus.js";
import { scheduleRefresh } from "./paging.js";
import { renderApprovals } from "./views/approvals.js";
import { renderChanges } from "./views/changes.js";
import { renderHealth } from "./views/health.js";
import { renderPayments } from "./views/payments.js";
import { renderWallets } from "./views/wallets.js";

const HEALTH_VIEW = { name: "health", title: "Cluster health", render: renderHealth };
const BUSINESS_VIEWS = [
  { name: "approvals", title: "Approvals", render: renderApprovals, isForApprovers: true },
  { name: "wallets", title: "Wallets", render: renderWallets },
  { name: "payments", title: "Payments", render: renderPayments, isForApprovers: true },
  { name: "changes", title: "Policy changes", render: renderChanges },
];

/** @param {Session} session */
function renderConsole(session) {
  const { roles } = session;
  const views = [...BUSINESS_VIEWS.filter((view) => roles.admin || roles.reader || (roles.approver && view.isForApprovers)), HEALTH_VIEW];
  const links = views.map((view) => createElement("a", { href: `#${view.name}` }, view.title));
  const identity = createFields({
    "Business": session.business,
    "Your role": Object.entries(roles).flatMap(([role, isHeld]) => isHeld ? [role] : []).join(" and ") || "unknown",
    "Your key": createShortCode(session.key),
    "Cluster": createShortCode(session.cluster_id),
  });
  const main = createElement("main", "stack");
  const renderView = () => {
    document.querySelector("dialog")?.close();
    const [name, query] = location.hash.slice(1).split("?");
    const view = views.find((candidate) => candidate.name === name) ?? views[0] ?? HEALTH_VIEW;
    for (const link of links) link.ariaCurrent = link.hash === `#${view.name}` ? "page" : null;
    document.title = `${view.title} · ${session.business} · Cuvane`;
    const notices = session.outage ? [createNotice(`${session.outage} The other views appear when it is back.`, "bad")] : [];
    replaceKeepingFocus(main, ...notices, view.render({ session, parameters: Object.fromEntries(new URLSearchParams(query)) }));
  };
  document.body.replaceChildren(
    createElement("aside", {}, createBrand(), createElement("nav", {}, ...links), createElement("dl", {}, ...identity)),
    main, createElement("div", { className: "toasts", ariaLive: "polite" }));
  window.onhashchange = renderView;
  window.addEventListener(TOKEN_REJECTED_EVENT, requestNewToken, { once: true });
  window.onclick = ({ target }) => {
    if (target instanceof HTMLAnchorElement && target.hash === location.hash) openView(target.hash);
  };
  renderView();
  if (session.outage) scheduleRefresh(main, reopenAfterOutage);
}

function requestNewToken() {
  renderUnlockForm(createNotice("cuvane console has restarted and has a new token. This page's last call had no effect.", "warning"));
}

async function reopenAfterOutage() {
  const session = await fetchResource("session").catch((/** @type {unknown} */ error) => renderUnlockForm(createErrorNotice(error)));
  if (session && !session.outage) renderConsole(session);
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
  document.body.replaceChildren(createElement("p", "empty unlock", "Connecting to the cluster…"));
  try {
    renderConsole(await fetchResource("session"));
  } catch (error) {
    renderUnlockForm(createErrorNotice(error));
  }
}

installActivationDelay();
if (hasToken()) await openSession();
else renderUnlockForm();
