/** @import { BusinessPolicy, Passkey, Person, Role, ViewContext } from "../types.js" */
import { fetchResource, isHosted } from "../api.js";
import { createBadge, createElement, createErrorNotice, createFields, createNotice, createShortCode, createUntrustedText, createView, openView } from "../components.js";
import { formatCode } from "../format.js";
import { createActionButton, createField, createLoadedContent, createSection, createStatus, createTextInput } from "../forms.js";
import { computePasskeyCode, decodeBase64, encodeBase64 } from "../passkey.js";
import { draftRebasedEdit, openReviewDialog, selectSettings } from "../review.js";
import { createLinkSharing, PERSON_NAME_PROPERTIES } from "../signin.js";
import { createWaitingEdits } from "./waiting.js";

/** @type {Role[]} */
const ROLES = ["admin", "approver", "reader"];

/**
 * @param {ViewContext} context
 * @returns {HTMLElement}
 */
export function renderPeople({ session, parameters }) {
  const isAdmin = session.roles.includes("admin");
  const fetchSettings = async () => selectSettings(/** @type {BusinessPolicy} */ ((await fetchResource("policy")).business_policy));
  const content = createLoadedContent(fetchSettings, async (policy) => {
    const people = await Promise.all(Object.entries(policy.people ?? {}).map(([name, person]) => createPerson(policy, name, person, isAdmin)));
    const invitation = parameters.name === undefined
      ? createInvitation(policy, session.business)
      : await createEnrollment(policy, session.business, location.href).catch(createErrorNotice);
    return [isAdmin ? invitation : "", ...people, createKeyFiles(policy)];
  });
  return createView("People", "A person counts once, whichever of their devices signs.", "", createElement("div", "narrow stack", createWaitingEdits(""), content));
}

/**
 * @param {BusinessPolicy} policy
 * @param {string} heading
 * @param {string} name
 * @param {Person} person
 */
async function reviewPerson(policy, heading, name, person) {
  const people = new Map(Object.entries(policy.people ?? {}));
  if (person.passkeys?.length && !person.roles?.length) throw new RangeError("Choose at least one role.");
  if (person.passkeys?.length) people.set(name, person);
  else if (person.key) people.set(name, { key: person.key });
  else people.delete(name);
  return openReviewDialog(heading, await draftRebasedEdit("", policy, { people: Object.fromEntries(people) }), () => openView("#people"));
}

/**
 * @param {Role[]} roles
 * @returns {{ element: HTMLElement, getRoles: () => Role[] }}
 */
function createRoleChoice(roles) {
  const boxes = ROLES.map((role) => createElement("input", { type: "checkbox", value: role, checked: roles.includes(role) }));
  return {
    element: createElement("div", "row", ...boxes.map((box) => createElement("label", "choice", box, formatCode(box.value)))),
    getRoles: () => ROLES.filter((_, index) => boxes[index]?.checked),
  };
}

/**
 * @param {BusinessPolicy} policy
 * @param {string} business
 * @returns {HTMLElement}
 */
function createInvitation(policy, business) {
  const [link, status] = [createTextInput({ type: "url", required: true }), createStatus()];
  const section = createSection("Add a person or a device",
    createElement("p", "muted", `They ${isHosted() ? "open this link" : "open the hosted console"} on that device, set up a passkey, and send you the link that it gives them.`),
    ...isHosted() ? createLinkSharing(`${location.origin}/${location.search}#enroll`, "Invitation link") : [],
    createElement("form", "row inputs", createField("The link that they sent you", link),
      createActionButton("Open", {}, status, async () => section.replaceWith(await createEnrollment(policy, business, link.value)))),
    status);
  return section;
}

/**
 * @param {string} text
 * @param {string} business
 * @returns {{ name: string, passkey: Passkey }}
 */
function parseEnrollmentLink(text, business) {
  const link = new URL(text);
  const { name = "", device, credential_id: id = "", public_key: key = "" } = Object.fromEntries(new URLSearchParams(link.hash.replace("#people?", "")));
  // These are the lengths of an Ed25519 and a P-256 key.
  if (!/^[\w-]{22,}$/.test(id) || !/^([\w-]{59}|[\w-]{122})$/.test(key)) throw new RangeError("The enrollment link is incomplete. Ask for all of it.");
  if (link.searchParams.get("business") !== business) throw new RangeError(`The enrollment link is not for business ${business}.`);
  const passkey = { ...device && { device }, origin: link.origin, credential_id: encodeBase64(decodeBase64(id).buffer), public_key: encodeBase64(decodeBase64(key).buffer) };
  return { name, passkey };
}

/**
 * @param {BusinessPolicy} policy
 * @param {string} business
 * @param {string} link
 * @returns {Promise<HTMLElement>}
 */
async function createEnrollment(policy, business, link) {
  const { name: claimedName, passkey } = parseEnrollmentLink(link, business);
  const people = new Map(Object.entries(policy.people ?? {}));
  if ([...people.values()].some(({ passkeys }) => passkeys?.some(({ credential_id: id }) => id === passkey.credential_id))) {
    return createNotice("This link's passkey is enrolled.", "good");
  }
  const [status, roleArea] = [createStatus(), createElement("div")];
  const name = createTextInput({ ...PERSON_NAME_PROPERTIES, value: claimedName, oninput: renderRoles });
  const choice = createRoleChoice(["approver"]);
  function renderRoles() {
    const roles = people.get(name.value)?.roles;
    roleArea.replaceChildren(roles ? createNotice(`${name.value} exists, so this device also signs as ${roles.join(" and ")}.`, "warning") : choice.element);
  }
  renderRoles();
  const reviewEnrollment = () => {
    const person = people.get(name.value);
    return reviewPerson(policy, `Enroll a passkey for ${name.value}?`, name.value, { roles: choice.getRoles(), ...person, passkeys: [...person?.passkeys ?? [], passkey] });
  };
  return createSection("Enroll a passkey", createElement("form", "stack",
    createElement("p", "muted", "Anyone can make such a link. Call its sender, and compare this code with the one on their screen."),
    createElement("code", "passkey-code", await computePasskeyCode(passkey)),
    createElement("dl", "fields", ...createFields({ Device: createUntrustedText(passkey.device ?? "–"), Console: passkey.origin })),
    createField("Name", name), roleArea, status,
    createElement("div", "row end", createActionButton("Review enrollment", { className: "primary" }, status, reviewEnrollment))));
}

/**
 * @param {BusinessPolicy} policy
 * @param {string} name
 * @param {Person} person
 * @param {boolean} isEditable
 * @returns {Promise<HTMLElement>}
 */
async function createPerson(policy, name, person, isEditable) {
  const { roles = [], passkeys = [] } = person;
  const [status, choice] = [createStatus(), createRoleChoice(roles)];
  const rows = await Promise.all(passkeys.map(async (passkey) => {
    const removePasskey = () => reviewPerson(policy, `Remove this passkey of ${name}?`, name, { ...person, passkeys: passkeys.filter((other) => other !== passkey) });
    return createElement("div", "row fill",
      createElement("div", {}, createUntrustedText(passkey.device ?? "Passkey"),
        createElement("p", "muted small", createElement("code", {}, await computePasskeyCode(passkey))), createElement("p", "muted small", passkey.origin)),
      isEditable ? createActionButton("Remove", { className: "compact" }, status, removePasskey) : "");
  }));
  const saveButton = createActionButton("Review roles", { className: "primary", hidden: true }, status,
    () => reviewPerson(policy, `Change the roles of ${name}?`, name, { ...person, roles: choice.getRoles() }));
  choice.element.onchange = () => (saveButton.hidden = choice.getRoles().join() === roles.toSorted().join());
  choice.element.append(saveButton);
  return createSection(name,
    isEditable && passkeys.length > 0 ? choice.element : createElement("div", "row", ...roles.map((role) => createBadge(formatCode(role), ""))),
    createElement("div", "rows", ...rows, person.key ? createElement("p", {}, "Key file ", createShortCode(person.key)) : ""), status);
}

/**
 * @param {BusinessPolicy} policy
 * @returns {HTMLElement}
 */
function createKeyFiles({ admins, approvers = [], readers = [], admin_quorum: quorum = 1 }) {
  /** @param {string[]} keys */
  const createKeys = (keys) => keys.length > 0 ? createElement("span", "row", ...keys.map(createShortCode)) : "–";
  return createSection("Key files",
    createElement("p", "muted", "Only key files withdraw, create wallets, add agents, and change the admins' key files or the quorum."),
    createElement("dl", "fields", ...createFields({ "Admin quorum": String(quorum), "Admins": createKeys(admins), "Approvers": createKeys(approvers), "Readers": createKeys(readers) })));
}
