// Changes under an admin quorum of 2. These tests share one cluster and run in order.
import assert from "node:assert/strict";
import { test } from "node:test";
import {
  clickButton, createWallets, DESKTOP_SIZE, editPolicy, fixture, isInViewport, loadPage, openConsole, openView, page, PHONE_SIZE, readPolicy, readPublicKey,
  registerHooks, saveScreenshot, sendPayment,
} from "./browser.js";
import { EXIT_PENDING, PAYEE, UNLISTED_PAYEE } from "./fixture.js";

const KEYS_BY_PERSON = { alice: "admin", bob: "second-admin", carol: "third-admin", dave: "fourth-admin", erin: "approver" };

registerHooks(async () => {
  fixture.run("key generate third-admin fourth-admin");
  createWallets("frozen edited tiers exit-1 exit-2 version:", "5000");
  const people = Object.fromEntries(Object.entries(KEYS_BY_PERSON).map(([name, key]) => [name, { key: readPublicKey(key) }]));
  editPolicy("", { people, admins: ["admin", "second-admin", "third-admin", "fourth-admin"].map(readPublicKey) });
  editPolicy("tiers", { approvals: [{ above: "1", required: 1, approvers: ["erin"] }] });
  for (const key of ["second-admin", "third-admin"]) fixture.run(`business confirm-key --key ${key}`);
  editPolicy("", { admin_quorum: 2 });
  await openConsole("admin");
});

/** @type {(wallet: string, fields: Record<string, unknown>, key?: string) => string} Returns the change's ID. */
const proposeEdit = (wallet, fields, key = "second-admin") => JSON.parse(editPolicy(wallet, fields, EXIT_PENDING, key)).id;

/** @type {(fields: Record<string, unknown>) => string} */
const editBusiness = (fields) => fixture.run(`change sign ${proposeEdit("", fields)} --key third-admin`);

/** @type {(summary: string | RegExp, button: string) => Promise<void>} */
const clickChangeButton = async (summary, button) => {
  const change = page.locator("details.card", { has: page.locator("summary", { hasText: summary }) }).first();
  await change.locator("summary").click();
  await change.getByRole("button", { name: button, exact: true }).click();
};

const findDailyCap = () => page.getByLabel("Daily cap", { exact: true });

test("the page, the dialogs and the history name the latest freeze", async () => {
  fixture.run("freeze frozen");
  await loadPage("#policy?wallet=frozen");
  await page.getByText(/^Last frozen by alice \(you\) on .*\d{4}/).waitFor();
  fixture.run("freeze frozen --key second-admin");
  await page.getByText(/^Last frozen by bob on .*\d{4}/).waitFor();
  await clickButton("Freeze again");
  await page.getByRole("dialog").getByText(/^Last frozen by bob/).waitFor();
  await clickButton("Cancel");
  await clickButton("Unfreeze");
  await page.getByRole("dialog").getByText(/^This lifts the freeze by bob on/).waitFor();
  await saveScreenshot("unfreeze");
  await clickButton("Sign");
  await page.getByText("You signed it.").waitFor();
  await openView("Policy changes");
  await page.getByText("Wallet frozen frozen again by bob").waitFor();
});

test("a second freeze keeps pending edits, as its dialog says", async () => {
  const id = proposeEdit("frozen", { daily_cap: "4000" });
  await loadPage("#policy?wallet=frozen");
  await clickButton("Freeze again");
  assert.match(await page.getByRole("dialog").innerText(), /only the votes to lift the freeze are discarded.*Other pending edits stay/s);
  await clickButton("Freeze now");
  await page.getByText("You froze wallet frozen.").waitFor();
  assert.match(fixture.run("change list --json"), new RegExp(id));
});

test("an unfreeze that is repeated after its discarding has one outcome, and its co-signer sees the latest freeze", async () => {
  await loadPage("#changes");
  await page.locator("article", { hasText: "Wallet policy of frozen: unfreeze" }).getByText("An admin's freeze ended it.").waitFor();
  fixture.run("freeze frozen --key third-admin");
  fixture.run(`unfreeze frozen --yes --key second-admin --freeze-id ${readPolicy("frozen").freeze_id}`, EXIT_PENDING);
  await loadPage("#changes");
  await clickChangeButton(/frozen, version 3: unfreeze/, "Co-sign");
  await page.getByRole("dialog").getByText(/^This lifts the freeze by carol on .*before that by alice.*; by bob on .*; by alice/).waitFor();
  await clickButton("Sign");
  await page.locator("article", { hasText: "Wallet policy of frozen: daily cap $4000.00" }).waitFor();
  assert.equal(await page.getByText("Wallet policy of frozen: unfreeze").count(), 0);
});

test("a lifted freeze is not named with a later one", async () => {
  fixture.run("freeze frozen --key third-admin");
  await loadPage("#policy?wallet=frozen");
  assert.doesNotMatch(await page.getByText(/^Last frozen by carol/).innerText(), /before that/);
});

test("a removed row leaves no name in the edit", async () => {
  await loadPage("#policy?wallet=edited");
  await page.getByLabel("Payee address").fill("0x000000000000000000000000000000000000dEaD");
  await page.getByLabel("Payee name").fill("Vendor");
  await clickButton("Add");
  await clickButton("Remove Vendor");
  await page.getByLabel("Payee address").fill(UNLISTED_PAYEE);
  await clickButton("Review changes");
  const text = await page.getByRole("dialog").innerText();
  assert.match(text, new RegExp(UNLISTED_PAYEE));
  assert.doesNotMatch(text, /Vendor|dEaD|Business policy/i);
});

test("a navigation asks before it discards unsigned edits", async () => {
  await loadPage("#policy?wallet=edited");
  await findDailyCap().fill("77");
  const dismissal = page.waitForEvent("dialog").then((dialog) => dialog.dismiss());
  await openView("People");
  await dismissal;
  await page.waitForURL(/#policy/);
  assert.equal(await findDailyCap().inputValue(), "77");
  await findDailyCap().fill("5000.00");
  await openView("People");
  await page.getByRole("heading", { name: "People" }).waitFor();
});

test("repeated Enter confirms a dialog, and a key that is held down does not", async () => {
  await loadPage("#policy?wallet=edited");
  await findDailyCap().fill("100");
  await clickButton("Review changes");
  await page.getByRole("dialog").waitFor();
  await page.keyboard.down("Enter"); // The dialog's buttons are still disabled.
  const button = page.getByRole("button", { name: "Sign", exact: true });
  await button.focus();
  await page.locator('dialog .primary[aria-disabled="false"]').waitFor();
  await page.keyboard.down("Enter");
  await page.keyboard.up("Enter");
  assert.equal(await page.getByText(/Your change is sent|You signed it/).count(), 0);
  await page.evaluate(() => document.body.append("")); // This disables the buttons again.
  for (let pressCount = 0; pressCount < 30 && await page.getByText("Your key signs this change.").isVisible(); pressCount++) await page.keyboard.press("Enter", { delay: 200 });
  await page.getByText("You signed it.").waitFor();
});

test("Manage and People show the edits that wait, under different titles", async () => {
  proposeEdit("edited", { daily_cap: "200", payees: [UNLISTED_PAYEE] });
  proposeEdit("", { readers: [] });
  await loadPage("#policy?wallet=edited");
  await page.getByText("Waiting, with 1 of 2 admins: Policy of wallet edited, version 2: daily cap $100.00").waitFor();
  await page.getByText("version 2: daily cap $200.00, payees (1 added, 1 removed)").waitFor();
  await saveScreenshot("waiting-edits");
  await openView("People");
  await page.getByText(/Business policy, version \d+: readers \(0 added, 1 removed\)/).waitFor();
});

test("after a lost answer to the last vote, a second attempt finds the change in force", async () => {
  await loadPage("#changes");
  await clickChangeButton("daily cap $200.00", "Co-sign");
  await page.route("**/sign?*", (route) => route.fetch().then(() => route.abort()), { times: 1 });
  await clickButton("Sign");
  await page.getByText("may or may not have been recorded").waitFor();
  await clickButton("Sign");
  await page.getByText("The change is in force.").waitFor();
});

test("a removed admin's change names its sender and has no Co-sign button, and a removed approver is marked", async () => {
  proposeEdit("edited", { daily_cap: "9000" }, "fourth-admin");
  sendPayment("tiers", "waits", "5", "", EXIT_PENDING);
  const { people, admins } = /** @type {{ people: Record<string, unknown>, admins: string[] }} */ (readPolicy(""));
  editBusiness({ people: { ...people, dave: undefined, erin: undefined }, admins: admins.filter((key) => key !== readPublicKey("fourth-admin")), approvers: [readPublicKey("admin")] });
  await loadPage("#changes");
  const change = page.locator("details.card", { hasText: "Sent by dave (removed)" });
  await change.locator("summary").click();
  await change.getByText("No present admin has signed this change.").waitFor();
  assert.equal(await change.getByRole("button", { name: "Co-sign" }).count(), 0);
  await openView("Approvals");
  await page.getByText("erin (removed").waitFor();
});

test("a co-signed withdrawal names the next step, and is sent from the history", async () => {
  fixture.run("wallet fund exit-1 10");
  fixture.run(`withdraw exit-1 first --to ${PAYEE} --amount 3 --key second-admin`, EXIT_PENDING);
  await loadPage("#changes");
  await clickChangeButton("Withdraw 3 USDC", "Co-sign");
  await clickButton("Sign");
  await page.getByText("Authorized, and not sent yet.").waitFor();
  await clickChangeButton(/Withdraw 3 USDC.*Authorized/, "Send");
  await clickButton("Send now");
  await page.getByText("The withdrawal has settled.").waitFor();
  assert.equal(JSON.parse(fixture.run("wallet show exit-1 --json")).balance, "7.000000");
});

test("a batch's review shows its payee and each wallet, and its withdrawals name it as their cause", async () => {
  for (const wallet of ["exit-2", "version:"]) fixture.run(`wallet fund ${wallet} 5`);
  fixture.run(`wallet sweep all exit-1 exit-2 version: --to ${UNLISTED_PAYEE} --key second-admin --yes`, EXIT_PENDING);
  await loadPage("#changes");
  await clickChangeButton("from 3 wallets", "Co-sign");
  const text = await page.getByRole("dialog").innerText();
  assert.match(text, new RegExp(`Payee 1 of 1: ${UNLISTED_PAYEE} gets 17 USDC.*exit-1 all: 7 USDC.*exit-2 all: 5 USDC.*version: all: 5 USDC`, "s"));
  await clickButton("Sign");
  await page.locator("summary", { hasText: /from wallet exit-2.*Authorized.*Part of a batch/ }).waitFor();
});

test("an edit keeps the withdrawal delay, and every view shows a delayed change with the freeze that cancels it", async (context) => {
  editBusiness({ withdrawal_delay_seconds: 86400, withdrawal_payees: [PAYEE] });
  await loadPage("#policy");
  await page.getByText("A withdrawal waits 24 h after its quorum").waitFor();
  await page.getByLabel("Daily cap of all wallets together").fill("11000");
  await clickButton("Review changes");
  await clickButton("Sign");
  await page.getByText("You signed it.").waitFor();
  const pending = fixture.run("change list --json").trim().split("\n").map((line) => JSON.parse(line)).find(({ kind }) => kind === "business_policy");
  fixture.run(`change sign ${pending.id} --key second-admin`);
  const { withdrawal_delay_seconds: seconds, withdrawal_payees: payees, daily_cap: cap } = readPolicy("");
  assert.deepEqual([seconds, payees, cap], [86400, [PAYEE], "11000.000000"]);

  await page.setViewportSize(PHONE_SIZE);
  context.after(() => page.setViewportSize(DESKTOP_SIZE));
  fixture.run(`withdraw exit-1 theft --to ${UNLISTED_PAYEE} --amount 6 --key second-admin`, EXIT_PENDING);
  await loadPage("#changes");
  await clickChangeButton("Withdraw 6 USDC", "Co-sign");
  await page.getByText("this change waits for the withdrawal delay of 24h").waitFor();
  await clickButton("Sign");
  await page.getByText("The change has its quorum, and is delayed until").waitFor();
  await loadPage("#approvals");
  assert.match(await page.locator(".delayed").innerText(), new RegExp(`Delayed until.*Withdraw 6 USDC from wallet exit-1 to ${UNLISTED_PAYEE}.*bob and alice`, "s"));
  assert.ok(await isInViewport(page.getByRole("button", { name: "Freeze to cancel" })));
  await saveScreenshot("phone-delayed");
  await clickButton("Freeze to cancel");
  await clickButton("Freeze now");
  await page.locator(".delayed").waitFor({ state: "detached" });
  assert.doesNotMatch(fixture.run("change list --json"), /theft/);
});

test("the list says that a freeze ended a removal, with its sender and its diff", async () => {
  proposeEdit("", { people: { .../** @type {object} */ (readPolicy("").people), carol: undefined } });
  fixture.run("freeze --all --key third-admin");
  await loadPage("#changes");
  const card = page.locator("article", { hasText: "Business policy: people (carol)" });
  assert.match(await card.innerText(), /The freeze by carol on .* ended it\..*Sent by bob/s);
  await card.getByText("Diff").click();
  await card.locator("del", { hasText: "carol:" }).first().waitFor();
  await saveScreenshot("discarded", page, true);
});
