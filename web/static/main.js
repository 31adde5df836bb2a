/** @import { Session, ViewContext } from "./types.js" */
import { installActivationDelay } from "./activation.js";
import { fetchResource, hasCredentials, isHosted, loadSettings, signOut, TOKEN_REJECTED_EVENT } from "./api.js";
import { createBrand, createElement, createErrorNotice, createFields, createNotice, createShortCode, openView } from "./components.js";
import { replaceKeepingFocus } from "./focus.js";
import { createKeyLabel, ROLES_CHANGED_EVENT, setDirectory } from "./names.js";
import { scheduleRefresh } from "./paging.js";
import { renderCard, renderEnrollment, renderEnrollmentLink, renderSignIn } from "./signin.js";
import { confirmNavigation } from "./unsigned.js";
import { renderApprovals } from "./views/approvals.js";
import { renderChanges } from "./views/changes.js";
import { renderCreation } from "./views/creation.js";
import { renderExport } from "./views/export.js";
import { renderHealth } from "./views/health.js";
import { renderPayments } from "./views/payments.js";
import { renderPeople } from "./views/people.js";
import { renderPolicy } from "./views/policy.js";
import { renderSpending } from "./views/spending.js";
import { createDelayedChanges } from "./views/waiting.js";
import { renderWallets } from "./views/wallets.js";

/** @typedef {{ name: string, title: string, render: (context: ViewContext) => HTMLElement, isForApprovers?: boolean, menuName?: string }} View */

/** @type {View[]} A view with a menuName has no link of its own. */
const BUSINESS_VIEWS = [
  { name: "approvals", title: "Approvals", render: renderApprovals, isForApprovers: true },
  { name: "wallets", title: "Wallets", render: renderWallets },
  { name: "new-wallet", title: "New wallet", render: renderCreation, menuName: "wallets" },
  { name: "spending", title: "Spending", render: renderSpending },
  { name: "payments", title: "Payments", render: renderPayments, isForApprovers: true },
  { name: "changes", title: "Policy changes", render: renderChanges },
  { name: "policy", title: "Business", render: renderPolicy },
  { name: "people", title: "People", render: renderPeople },
  { name: "export", title: "Export", render: renderExport, isForApprovers: true },
];
/** @type {View} */
const HEALTH_VIEW = { name: "health", title: "Cluster health", render: renderHealth };

/** @param {Session} session */
function renderConsole(session) {
  const { roles } = session;
  setDirectory(session);
  const views = [...BUSINESS_VIEWS.filter((view) => roles.some((role) => role !== "approver" || view.isForApprovers)), HEALTH_VIEW];
  const links = views.filter((view) => !view.menuName).map((view) => createElement("a", { href: `#${view.name}` }, view.title));
  const identity = createFields({
    "Business": session.business,
    "Your role": roles.join(" and ") || "unknown",
    [session.people?.[session.key] ? "You" : "Your key"]: createKeyLabel(session.key),
    "Cluster": createShortCode(session.cluster_id),
  });
  const main = createElement("main", "stack");
  const delayedChanges = roles.some((role) => role !== "approver") ? [createDelayedChanges(roles.includes("admin"))] : [];
  const renderView = () => {
    document.querySelector("dialog")?.close();
    const [name, query] = location.hash.slice(1).split("?");
    const view = views.find((candidate) => candidate.name === name) ?? views[0] ?? HEALTH_VIEW;
    const parameters = view.name === name ? Object.fromEntries(new URLSearchParams(query)) : {};
    const menuHash = view.name === "policy" && parameters.wallet ? "#wallets" : `#${view.menuName ?? view.name}`;
    for (const link of links) link.ariaCurrent = link.hash === menuHash ? "page" : null;
    const currentLink = links.find((link) => link.ariaCurrent);
    currentLink?.parentElement?.scrollTo(currentLink.offsetLeft - (innerWidth - currentLink.offsetWidth) / 2, 0);
    document.title = `${view.title} · ${session.business} · Cuvane`;
    const notices = session.outage ? [createNotice(`${session.outage} The other views appear when it is back.`, "bad")] : [];
    replaceKeepingFocus(main, ...notices, ...delayedChanges, view.render({ session, parameters }));
  };
  const signOutButton = isHosted() ? createElement("button", { className: "compact", onclick: () => signOut().then(() => location.reload()) }, "Sign out") : "";
  document.body.replaceChildren(
    createElement("aside", {}, createElement("header", {}, createBrand(), signOutButton), createElement("nav", {}, ...links), createElement("dl", {}, ...identity)),
    main, createElement("div", { className: "toasts", ariaLive: "polite" }));
  // openView's own event, which reloads a view, has no oldURL.
  window.onhashchange = ({ oldURL }) => !oldURL || confirmNavigation() ? renderView() : history.pushState(null, "", oldURL);
  window.addEventListener(TOKEN_REJECTED_EVENT, requestNewSession, { once: true });
  window.onclick = ({ target }) => {
    if (target instanceof HTMLAnchorElement && target.hash && target.hash === location.hash && confirmNavigation()) openView(target.hash);
  };
  renderView();
  if (session.outage) scheduleRefresh(main, reopenAfterOutage);
}

function requestNewSession() {
  const cause = isHosted() ? "Your session has ended." : "cuvane console has restarted and has a new token.";
  renderSignIn(openSession, createNotice(`${cause} This page's last call had no effect.`, "warning"));
}

async function reopenAfterOutage() {
  const session = await fetchResource("session").catch((/** @type {unknown} */ error) => renderSignIn(openSession, createErrorNotice(error)));
  if (session && !session.outage) renderConsole(session);
}

async function openSession() {
  document.body.replaceChildren(createElement("p", "empty unlock", "Connecting to the cluster…"));
  try {
    renderConsole(await fetchResource("session"));
  } catch (error) {
    renderSignIn(openSession, createErrorNotice(error));
  }
}

installActivationDelay();
window.addEventListener(ROLES_CHANGED_EVENT, (event) => renderConsole(/** @type {CustomEvent<Session>} */ (event).detail));
try {
  await loadSettings();
  if (history.state?.enrollment) renderEnrollmentLink(history.state.enrollment, openSession);
  else if (isHosted() && location.hash === "#enroll") renderEnrollment(openSession);
  else if (await hasCredentials()) await openSession();
  else renderSignIn(openSession);
} catch (error) {
  renderCard(createErrorNotice(error), createElement("button", { onclick: () => location.reload() }, "Try again"));
}
