// The policy editor and the lists, while other admins and agents change the ledger. These tests share one cluster and run in order.
import assert from "node:assert/strict";
import { test } from "node:test";
import { clickButton, createWallets, editPolicy, fixture, loadPage, openConsole, page, readPolicy, registerHooks, sendPayment } from "./browser.js";
import { EXIT_PENDING, EXIT_REFUSED, PAYEE, UNLISTED_PAYEE } from "./fixture.js";

registerHooks(async () => {
  await openConsole("admin");
  createWallets("frozen edited conflict payees names tiers empty", "5000");
});

const findDailyCap = () => page.getByLabel("Daily cap", { exact: true });

async function signEdit() {
  await clickButton("Review changes");
  await clickButton("Sign");
  await page.getByText("The change is in force.").waitFor();
}

test("an open editor follows an unfreeze and a new cap", async () => {
  fixture.run("freeze frozen");
  await loadPage("#policy?wallet=frozen");
  await page.getByText("This wallet is frozen").waitFor();
  editPolicy("frozen", { daily_cap: "4000" });
  fixture.run(`unfreeze frozen --yes --freeze-id ${readPolicy("frozen").freeze_id}`);
  await page.getByRole("button", { name: "Freeze", exact: true }).waitFor();
  assert.equal(await findDailyCap().inputValue(), "4000.00");
});

test("an edit outlasts a freeze and another admin's edit, and reverts neither", async () => {
  await loadPage("#policy?wallet=edited");
  await findDailyCap().fill("3000");
  editPolicy("edited", { per_payment_limit: "1000" });
  fixture.run("freeze edited");
  await page.getByText("This wallet is frozen").waitFor();
  await page.getByText("This page is out of date").waitFor();
  await signEdit();
  const { frozen, daily_cap: dailyCap, per_payment_limit: limit } = readPolicy("edited");
  assert.deepEqual([frozen, dailyCap, limit], [true, "3000.000000", "1000.000000"]);
});

test("an edit of the payees does not restore one that another admin has removed", async () => {
  await loadPage("#policy?wallet=conflict");
  await page.getByLabel("Payee address").fill(UNLISTED_PAYEE);
  editPolicy("conflict", { payees: [] });
  await clickButton("Review changes");
  assert.match(await page.getByRole("alert").innerText(), /Another change has replaced payees/);
});

test("an editor that cannot refresh says so", async () => {
  await loadPage("#policy?wallet=frozen");
  await findDailyCap().waitFor();
  await page.route("**/api/policy?*", (route) => route.abort());
  await page.getByText(/This page is out of date.*does not answer/).waitFor().finally(() => page.unrouteAll());
  await page.getByText("This page is out of date").waitFor({ state: "detached" });
});

test("a payee that is removed during its renaming stays removed", async () => {
  await loadPage("#policy?wallet=payees");
  await clickButton(`Rename ${PAYEE}`);
  await clickButton(`Remove ${PAYEE}`);
  await findDailyCap().fill("3000");
  await signEdit();
  sendPayment("payees", "removed", "1", "", EXIT_REFUSED);
});

test("adding a listed payee without a name keeps its name, and only Rename deletes it", async () => {
  editPolicy("", { payee_names: { [PAYEE]: "Supplier" } });
  await loadPage("#policy?wallet=names");
  await page.getByLabel("Payee address").fill(PAYEE);
  await findDailyCap().fill("3000");
  await signEdit();
  assert.deepEqual(readPolicy("").payee_names, { [PAYEE]: "Supplier" });
  await loadPage("#policy?wallet=names");
  await clickButton("Rename Supplier");
  await page.getByLabel("Payee name").fill("");
  await signEdit();
  assert.deepEqual(readPolicy("").payee_names ?? {}, {});
});

test("Review refuses a tier that the business's approvers cannot meet", async () => {
  await loadPage("#policy?wallet=tiers");
  await page.getByLabel("Approvals needed").fill("9");
  await clickButton("Review changes");
  await page.getByText('Tier 1: "Approvals needed" is 9, but the business has 2 approvers').waitFor();
  await page.getByLabel("Approvals needed").fill("1");
  await page.getByLabel("From these people").fill("nobody");
  await clickButton("Review changes");
  await page.getByText('Tier 1: "From these people" has "nobody"').waitFor();
});

test("a list without open payments shows a new payment", async () => {
  await loadPage("#payments?wallet=empty");
  await page.getByText("No payment matches.").waitFor();
  sendPayment("empty", "first", "1", "First payment");
  await page.getByText("First payment").waitFor();
});

test("an admin adds a group and a monthly cap, moves a wallet there, and sees the budgets", async () => {
  await loadPage("#policy");
  await page.getByLabel("Monthly cap of all wallets together").fill("90,000");
  await clickButton("Add a group");
  await page.getByLabel("Group", { exact: true }).fill("2027");
  await page.getByLabel("Group's monthly cap").fill("30");
  await clickButton("Review changes");
  await page.getByText('monthly_cap: "30.00"').waitFor();
  await clickButton("Sign");
  await page.getByText("The change is in force.").waitFor();

  createWallets("grouped", "5000");
  editPolicy("grouped", { internal_transfers: { wallet_prefix: "10" } });
  await loadPage("#policy?wallet=grouped");
  await page.getByText('other wallets whose IDs start with "10"').waitFor();
  await page.getByLabel("Group whose caps it shares").selectOption("2027");
  await signEdit();
  const { group, internal_transfers: transfers } = readPolicy("grouped");
  assert.deepEqual([group, transfers], ["2027", { wallet_prefix: "10" }]);
  sendPayment("grouped", "within", "20", "", 0);
  sendPayment("grouped", "above", "11", "", EXIT_REFUSED);

  await loadPage("#wallets?search=grouped");
  await page.getByText("$20.00 of $30.00").waitFor();
  await page.getByText("of the monthly cap of $90,000.00").waitFor();
  await page.getByText("Group 2027").waitFor();
  assert.equal(await page.getByText("under the group monthly cap").count(), 2);

  await loadPage("#policy");
  await page.getByLabel("Daily cap of all wallets together").fill("80,000");
  await signEdit();
  const { groups, monthly_cap: monthlyCap } = readPolicy("");
  assert.deepEqual([groups, monthlyCap], [{ 2027: { monthly_cap: "30.000000" } }, "90000.000000"]);
});

test("a long group name leaves the amounts in view", async () => {
  const group = "x".repeat(128);
  editPolicy("", { groups: { 2027: {}, [group]: {} } });
  createWallets("long-group", "5000");
  editPolicy("long-group", { group });
  await loadPage("#wallets?search=long-group");
  await page.getByText(`Group ${group}`).waitFor();
  const overflows = await page.locator("table").evaluateAll((tables) => tables.map((table) => table.getBoundingClientRect().right > innerWidth));
  assert.deepEqual(overflows, [false, false]);
});

test("the list of payments marks an internal transfer", async () => {
  createWallets("source target", "5000");
  editPolicy("source", { internal_transfers: {} });
  fixture.run("pay source top-up --key agent --to-wallet target --amount 5");
  await loadPage("#payments?wallet=source");
  assert.match(await page.getByRole("row", { name: "top-up" }).innerText(), /Internal transfer/);
});

test("a review shows the pending change that it would discard", async () => {
  fixture.run("business confirm-key --key second-admin");
  editPolicy("", { admin_quorum: 2 });
  editPolicy("", { readers: [] }, EXIT_PENDING);
  editPolicy("tiers", { daily_cap: "77" }, EXIT_PENDING);
  editPolicy("", { daily_cap: "13000" }, EXIT_PENDING);
  await loadPage("#policy");
  await page.getByLabel("Daily cap of all wallets").fill("14000");
  await clickButton("Review changes");
  assert.match(await page.getByRole("dialog").innerText(), /2 other changes that wait for admins are discarded/);

  await openConsole("second-admin");
  await page.getByRole("link", { name: "Policy changes" }).click();
  await page.locator("summary", { hasText: /Business policy.*1 of 2/ }).last().click();
  await page.locator("details[open]").getByRole("button", { name: "Co-sign" }).click();
  const text = await page.getByRole("dialog").innerText();
  assert.match(text, /Would be discarded: Business policy.*-readers:/s);
  assert.doesNotMatch(text, /wallet tiers/);
  await clickButton("Sign");
  await page.getByText("The change is in force.").waitFor();
});

test("a superseded change is listed as discarded", async () => {
  await loadPage("#changes");
  const { version } = readPolicy("");
  await page.locator("article", { hasText: "Business policy" }).getByText(`Another change became version ${version}`).waitFor();
});
