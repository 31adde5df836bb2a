// The names that the business's signed policy gives to keys and to payees.
/** @import { FormerPeople, Freeze, Session } from "./types.js" */
import { fetchResource } from "./api.js";
import { createElement, createShortCode } from "./components.js";
import { abbreviateText, escapeControls, formatTime } from "./format.js";

/** The names can take a megabyte, so not every refresh reads them. */
const MAX_AGE_MS = 60_000;

/** The window gets this event, with the session as its detail, when a refresh finds other roles. */
export const ROLES_CHANGED_EVENT = "roleschanged";

/** @type {Pick<Session, "key" | "roles" | "people" | "payee_names">} */
let directory = { key: "", roles: [] };
let loadedAt = 0;
/** @type {FormerPeople} */
let formerPeople = { version: 0 };
let formerPeopleLoadedAt = 0;

/** @param {Session} session */
export function setDirectory(session) {
  if (!session.outage) [directory, loadedAt] = [session, Date.now()];
}

async function refreshDirectory() {
  const session = await fetchResource("session");
  const haveRolesChanged = !session.outage && session.roles.join() !== directory.roles.join();
  setDirectory(session);
  if (haveRolesChanged) window.dispatchEvent(new CustomEvent(ROLES_CHANGED_EVENT, { detail: session }));
}

export function expireNames() {
  loadedAt = formerPeopleLoadedAt = 0;
}

/** Adds the names in the policy versions since the last call. After an error, keys stand for those names until the next call. */
async function loadFormerPeople() {
  const newer = await fetchResource("former-people", { known_version: String(formerPeople.version) }).catch(() => undefined);
  if (newer) formerPeople = { version: newer.version, people: { ...formerPeople.people, ...newer.people } };
  formerPeopleLoadedAt = Date.now();
}

/**
 * @template Result
 * @param {Promise<Result>} read
 * @returns {Promise<Result>} The result of read, once the names are recent.
 */
export async function awaitWithNames(read) {
  const [result] = await Promise.all([
    read, Date.now() - loadedAt > MAX_AGE_MS && refreshDirectory(), Date.now() - formerPeopleLoadedAt > MAX_AGE_MS && loadFormerPeople(),
  ]);
  return result;
}

/** @type {(key: string) => string | undefined} */
const findPerson = (key) => directory.people?.[key] ?? formerPeople.people?.[key];

/** @type {(key: string) => string} */
export const formatKey = (key) => findPerson(key) ?? (key.length === 64 ? abbreviateText(key) : key);

/** @type {(key: string) => boolean} Whether key is the session's, or another one of its person. */
export const isOwnKey = (key) => key === directory.key || (directory.people?.[key] ?? "") === directory.people?.[directory.key];

/**
 * @param {string} key
 * @returns {HTMLElement} The name of the key's person, or else the key.
 */
export function createKeyLabel(key) {
  const name = findPerson(key);
  return name ? createElement("span", { title: key }, name) : createShortCode(key);
}

/**
 * @param {string} address
 * @returns {HTMLElement | ""}
 */
export function createPayeeName(address) {
  const name = directory.payee_names?.[address];
  return name ? createElement("bdi", "name", escapeControls(name)) : "";
}

/** @type {(text: string) => [address: string, name: string][]} The payees whose names contain text, or those that equal it if there are any. */
export const findPayees = (text) => {
  const matches = Object.entries(directory.payee_names ?? {}).filter(([, name]) => name.toLowerCase().includes(text.toLowerCase()));
  const exactMatches = matches.filter(([, name]) => name.toLowerCase() === text.toLowerCase());
  return exactMatches.length > 0 ? exactMatches : matches;
};

/**
 * @param {string} approver A key in hex, or a name, which a wallet's tier keeps after its person has left the business.
 * @returns {string}
 */
export function formatAwaitedApprover(approver) {
  const isRemoved = /^[0-9a-f]{64}$/.test(approver) ? !directory.people?.[approver] && findPerson(approver) : !Object.values(directory.people ?? {}).includes(approver);
  return `${formatKey(approver)}${isRemoved ? " (removed, so an admin must edit the wallet's tiers)" : ""}`;
}

/**
 * @param {Freeze[]} freezes Newest first.
 * @returns {string} Who sent them, and when, as "by NAME on TIME".
 */
export function describeFreezers(freezes) {
  const [latest = "", ...earlier] = freezes.map(({ sent_by: keys, time, from_platform: isFromPlatform }) => {
    const senders = keys.map((key) => `${formatKey(key)}${isOwnKey(key) ? " (you)" : ""}`).join(" and ");
    return `by ${isFromPlatform ? "the platform" : senders || "the operators, after a recovery,"} on ${formatTime(time)}`;
  });
  return earlier.length > 0 ? `${latest}, and before that ${earlier.join("; ")}` : latest;
}
