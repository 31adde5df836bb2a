// The pages that need no session: the token's form, the passkey's sign-in, and the creation of a passkey.
/** @import { Child } from "./components.js" */
import { getHostedBusiness, isHosted, signIn, storeToken } from "./api.js";
import { createBrand, createElement, createNotice } from "./components.js";
import { createActionButton, createField, createStatus, createTextInput } from "./forms.js";
import { computePasskeyCode, createPasskey } from "./passkey.js";

/** @type {Partial<HTMLInputElement>} */
export const PERSON_NAME_PROPERTIES = {
  required: true, maxLength: 48, pattern: "[A-Za-z0-9][A-Za-z0-9._:\\-]*", placeholder: "first.last", title: "Letters from A to Z, digits and . _ : - without spaces",
};

/** @param {Child[]} children */
export function renderCard(...children) {
  window.onhashchange = null;
  document.body.replaceChildren(createElement("form", { className: "card stack unlock", onsubmit: (event) => event.preventDefault() }, createBrand(), ...children));
}

/**
 * @param {() => unknown} openSession
 * @param {HTMLElement[]} notices
 */
export function renderSignIn(openSession, ...notices) {
  const status = createStatus();
  status.append(...notices);
  if (isHosted()) renderPasskeyForm(openSession, status);
  else renderTokenForm(openSession, status);
}

/**
 * @param {() => unknown} openSession
 * @param {HTMLElement} status
 */
function renderTokenForm(openSession, status) {
  const input = createElement("input", { type: "password", ariaLabel: "Access token", placeholder: "Access token", autocomplete: "off", required: true });
  renderCard(
    createElement("p", "muted", "Paste the token that ", createElement("code", {}, "cuvane console"), " printed in your terminal."), status, input,
    createActionButton("Unlock", { className: "primary" }, status, () => {
      storeToken(input.value.trim());
      return openSession();
    }));
  input.focus();
}

/** @returns {HTMLElement} A field that keeps the URL's business equal to its value. */
function createBusinessField() {
  const input = createTextInput({ value: getHostedBusiness(), required: true });
  input.oninput = () => history.replaceState(null, "", `?${new URLSearchParams({ business: input.value.trim() })}${location.hash}`);
  return createField("Business ID", input);
}

/**
 * @param {() => unknown} openSession
 * @param {HTMLElement} status
 */
function renderPasskeyForm(openSession, status) {
  renderCard(
    createElement("h1", {}, "Sign in"), createElement("p", "muted", "Signing in only lets this browser read. Each approval or change asks for your passkey again."),
    status, createBusinessField(),
    createActionButton("Sign in with a passkey", { className: "primary" }, status, () => signIn().then(openSession)),
    createElement("button", { type: "button", onclick: () => renderEnrollment(openSession) }, "Set up a passkey"));
}

/** @param {() => unknown} openSession */
export function renderEnrollment(openSession) {
  const status = createStatus();
  const [name, device] = [createTextInput(PERSON_NAME_PROPERTIES), createTextInput({ maxLength: 25, placeholder: "Work phone" })];
  const enroll = async () => {
    const passkey = await createPasskey(getHostedBusiness(), name.value);
    /** @param {string} text */
    const convertToBase64Url = (text) => text.replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
    const fields = { name: name.value, device: device.value.trim(), credential_id: convertToBase64Url(passkey.credential_id), public_key: convertToBase64Url(passkey.public_key) };
    const link = `${location.origin}/${location.search}#people?${new URLSearchParams(fields)}`;
    const enrollment = { link, code: await computePasskeyCode({ ...passkey, origin: location.origin }) };
    history.replaceState({ enrollment }, ""); // An authenticator reveals the public key only once, so it must outlast a reload.
    renderEnrollmentLink(enrollment, openSession);
  };
  renderCard(
    createElement("h1", {}, "Set up a passkey"), createElement("p", "muted", "Your device creates it, and protects it with your fingerprint, face or PIN."),
    status, createBusinessField(), createField("Your name, the same on all your devices", name), createField("This device", device),
    createActionButton("Create passkey", { className: "primary" }, status, enroll), createSignInButton(openSession));
}

/**
 * @param {{ link: string, code: string }} enrollment
 * @param {() => unknown} openSession
 */
export function renderEnrollmentLink({ link, code }, openSession) {
  renderCard(
    createElement("h1", {}, "Send this link to an admin"),
    createElement("p", "muted", "It holds no secret. Your passkey works once the admins have signed it."), ...createLinkSharing(link, "Enrollment link"),
    createElement("p", "muted", "Keep this code. The admin asks you for it, to be sure that the link is yours."),
    createElement("code", "passkey-code", code), createSignInButton(openSession));
}

/**
 * @param {() => unknown} openSession
 * @returns {HTMLElement}
 */
function createSignInButton(openSession) {
  const leaveEnrollment = () => {
    history.replaceState(null, "", location.hash === "#enroll" ? location.search : location.href);
    renderSignIn(openSession);
  };
  return createElement("button", { type: "button", onclick: leaveEnrollment }, "Go to sign-in");
}

/**
 * @param {string} link
 * @param {string} label
 * @returns {HTMLElement[]}
 */
export function createLinkSharing(link, label) {
  const status = createStatus();
  const copyLink = () => navigator.clipboard.writeText(link).then(() => status.replaceChildren(createNotice("The link is copied.", "good")));
  return [
    createElement("div", "row fill",
      createTextInput({ value: link, readOnly: true, ariaLabel: label }), createActionButton("Copy", {}, status, copyLink),
      "share" in navigator ? createActionButton("Share", {}, status, () => navigator.share({ url: link })) : ""),
    status,
  ];
}
