// The hosted console while people and their passkeys come and go. These tests share one cluster and run in order.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { clickButton, createWallets, editPolicy, fixture, loadPage, openConsole, page, registerHooks, sendPayment } from "./browser.js";
import { EXIT_PENDING, PAYEE } from "./fixture.js";
import { Phone } from "./phone.js";

const NAMES_MAX_AGE_MS = 60_000;

let origin = "";
/** @type {Phone} */
let phone;

/** @param {string} name */
async function enrollAdmin(name) {
  const enrolled = await Phone.create(origin);
  fixture.run(["passkey", "add", (await enrolled.createPasskey(name)).link, "--role", "admin,approver", "--yes"]);
  await enrolled.tapButton("Go to sign-in");
  await enrolled.signIn();
  return enrolled;
}

registerHooks(async () => {
  origin = await fixture.startHost();
  await openConsole("admin");
  createWallets("purchasing travel-desk", "10000");
  phone = await enrollAdmin("treasurer");
});

test("a passkey is told that only a key file creates wallets, adds agents and withdraws", async () => {
  await phone.openLink("#new-wallet");
  await phone.waitForText("A passkey cannot create a wallet.");
  await phone.openLink("#policy?wallet=purchasing");
  await phone.waitForText("A passkey cannot withdraw.");
  await phone.waitForText("A passkey can revoke an agent, and cannot add one.");
  await phone.waitForText("$0.00");
  await phone.checkLayout("manage");
});

test("a reload keeps the enrollment link and its code", async () => {
  const newPhone = await Phone.create(origin);
  const { link, code } = await newPhone.createPasskey("buyer");
  await newPhone.page.reload();
  await newPhone.waitForText(code);
  assert.equal(await newPhone.page.getByLabel("Enrollment link").inputValue(), link);
  await newPhone.tapButton("Go to sign-in");
  await newPhone.page.reload();
  await newPhone.waitForText("Sign in with a passkey");
});

test("a browser without Ed25519 is told so before it creates a passkey or signs in", async () => {
  const oldPhone = await Phone.create(origin);
  await oldPhone.page.addInitScript(() => {
    Object.assign(crypto.subtle ?? {}, { generateKey: () => Promise.reject(new DOMException("Algorithm: Unrecognized name", "NotSupportedError")) });
  });
  await oldPhone.openLink("#enroll");
  await oldPhone.page.getByLabel("Your name").fill("buyer");
  for (const names of [["Create passkey"], ["Go to sign-in", "Sign in with a passkey"]]) {
    for (const name of names) await oldPhone.tapButton(name);
    await oldPhone.waitForText("This browser lacks Ed25519");
  }
});

test("a rejection names its person", async () => {
  sendPayment("purchasing", "rejected", "950", "", EXIT_PENDING);
  await phone.openLink("#approvals?wallet=purchasing&request_id=rejected");
  for (const name of ["Reject", "Reject payment"]) await phone.tapButton(name);
  await phone.waitForText("You rejected it.");
  await loadPage("#payments?request_id=rejected");
  assert.match(await page.locator("tbody tr").innerText(), /Rejected by treasurer/);
});

test("the open pages follow the removal of a passkey", async () => {
  sendPayment("purchasing", "approved", "950", "", EXIT_PENDING);
  await phone.openLink("#approvals?wallet=purchasing&request_id=approved");
  for (const name of ["Approve", "Approve payment"]) await phone.tapButton(name);
  await phone.waitForText("You approved it.");
  sendPayment("purchasing", "approved", "950", "");
  await phone.openLink("#policy?wallet=purchasing");
  for (const name of ["Freeze", "Freeze now"]) await phone.tapButton(name);
  await phone.waitForText("This wallet is frozen");
  await phone.openLink("#approvals");
  await phone.waitForText("No payment is waiting");
  await loadPage("#people");
  await page.getByText("treasurer").waitFor();
  fixture.run("passkey remove treasurer --yes");
  await phone.waitForText("Your session has ended.");
  await page.getByText("treasurer").waitFor({ state: "detached" });
});

test("the history, the payments and the export name the person of a removed passkey", async () => {
  await loadPage("#changes");
  assert.match(await page.locator("details", { hasText: "(frozen)" }).textContent() ?? "", /Sent bytreasurer/);
  await loadPage("#payments?request_id=approved");
  assert.match(await page.locator("tbody tr").innerText(), /Approved by treasurer/);
  await loadPage("#export");
  const download = page.waitForEvent("download");
  await clickButton("Download CSV");
  assert.match(readFileSync(await (await download).path(), "utf8"), /,approved,.*,treasurer,$/m);
});

test("an approver's export names the person of a removed passkey", async () => {
  await openConsole("approver");
  await page.getByRole("link", { name: "Export" }).click();
  const download = page.waitForEvent("download");
  await clickButton("Download CSV");
  assert.match(readFileSync(await (await download).path(), "utf8"), /,approved,.*,treasurer,$/m);
});

test("an open page follows a change of its person's roles", async () => {
  const demoted = await enrollAdmin("demoted");
  sendPayment("travel-desk", "waiting", "950", "", EXIT_PENDING);
  await demoted.page.clock.install();
  await demoted.openLink("#approvals");
  await demoted.page.getByRole("button", { name: "Approve" }).waitFor();
  const { people } = JSON.parse(fixture.run("policy show --json"));
  editPolicy("", { people: { demoted: { ...people.demoted, roles: ["reader"] } } });
  await demoted.page.clock.fastForward(NAMES_MAX_AGE_MS);
  await demoted.waitForText("Your key is not an approver's");
  assert.equal(await demoted.page.getByRole("button", { name: "Approve" }).count(), 0);
});

test("a passkey is not prompted for a change that only key files can sign", async () => {
  const admin = await enrollAdmin("controller");
  fixture.run("business confirm-key --key second-admin");
  editPolicy("", { admin_quorum: 2 });
  fixture.run(`wallet create travel --agent agent --payee ${PAYEE} --per-payment-limit 5 --daily-cap 5`, EXIT_PENDING);
  editPolicy("", { admin_quorum: 1 }, EXIT_PENDING);
  await admin.openLink("#changes");
  await admin.page.locator("summary", { hasText: "Create wallet travel" }).tap();
  await admin.waitForText("Only a key file can co-sign this change.");
  await admin.page.locator("summary", { hasText: /Business policy.*1 of 2/ }).tap();
  await admin.tapButton("Co-sign");
  await admin.waitForText("a passkey cannot change admins or admin_quorum");
  assert.equal(await admin.page.getByRole("dialog").count(), 0);
});
