// What a finance admin does with a key file. These tests share one cluster and run in order.
import assert from "node:assert/strict";
import { test } from "node:test";
import {
  clickButton, createWallets, DESKTOP_SIZE, editPolicy, fixture, loadPage, openConsole, openView, page, PHONE_SIZE, readPolicy, readPublicKey, registerHooks,
  saveScreenshot, sendPayment,
} from "./browser.js";
import { EXIT_PENDING, PAYEE, UNLISTED_PAYEE } from "./fixture.js";

const PAYEE_NAME = "<img src=x> Müller & Söhne";

registerHooks(async () => {
  editPolicy("", { monthly_cap: "5000", daily_cap: "900", groups: { research: { monthly_cap: "500" }, sales: {} }, payee_names: { [PAYEE]: "Cloud Inc" } });
  await openConsole("admin");
});

/** @type {(title: string) => import("playwright-core").Locator} */
const findChart = (title) => page.locator("section", { has: page.getByRole("heading", { name: title }) });

/** @type {(wallet: string) => string} */
const readBalance = (wallet) => JSON.parse(fixture.run(`wallet show ${wallet} --json`)).balance;

/** @param {string} name */
async function checkLayout(name) {
  await saveScreenshot(name, page, true);
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), page.viewportSize()?.width, `${name} scrolls sideways`);
}

/**
 * @param {string} wallet
 * @param {string} amount
 * @returns {Promise<string>} The text of the dialog, or of the form's error, on a newly loaded page.
 */
async function reviewWithdrawal(wallet, amount) {
  await loadPage(`#policy?wallet=${wallet}`);
  await clickButton("Withdraw");
  await page.getByLabel("Withdraw to address").fill(PAYEE);
  await page.getByLabel("Amount", { exact: true }).fill(amount);
  await clickButton("Review withdrawal");
  return page.locator("dialog, form .notice").innerText();
}

for (const [device, size, expectedTotal] of /** @type {const} */ ([["desktop", DESKTOP_SIZE, "$150.00"], ["phone", PHONE_SIZE, "$300.00"]])) {
  test(`on a ${device}, an admin creates a wallet in a group, sees its balance, and finds the month's largest payee`, async (context) => {
    await page.setViewportSize(size);
    context.after(() => page.setViewportSize(DESKTOP_SIZE));
    await loadPage("#wallets");
    await openView("New wallet");
    await page.getByLabel("Wallet ID").fill(device);
    await page.getByLabel("Group whose caps it shares").selectOption("research");
    await page.getByLabel("Limit for one payment").fill("200");
    await page.getByLabel("Daily cap", { exact: true }).fill("$1,000");
    await page.getByLabel("Agent's public key").fill(` ${readPublicKey("agent").toUpperCase()} `);
    await page.getByLabel("Payee address").fill(PAYEE);
    await clickButton("Add");
    await page.getByLabel("Payee address").fill(UNLISTED_PAYEE);
    await page.getByLabel("Payee name").fill(PAYEE_NAME);
    await checkLayout(`${device}-new-wallet`);
    await clickButton("Review wallet");
    assert.match(await page.getByRole("dialog").innerText(), /group: research/);
    await clickButton("Sign");
    const row = page.getByRole("row", { name: device });
    await row.getByText("Group research").waitFor();
    await row.locator(".balance").getByText("$0.00").waitFor();

    fixture.run(`wallet fund ${device} 1234.5`);
    await page.reload();
    await row.locator(".balance").getByText("$1,234.50").waitFor();
    await checkLayout(`${device}-balances`);

    for (const requestId of ["a", "b"]) sendPayment(device, requestId, "30", "");
    sendPayment(device, "c", "150", "", 0, UNLISTED_PAYEE);
    await openView("Spending");
    const largest = findChart("By payee").locator("tbody tr").first();
    assert.equal(await largest.locator("bdi").innerText(), PAYEE_NAME);
    assert.equal(await largest.locator("strong").innerText(), expectedTotal);
    await findChart("By group").getByRole("row", { name: /research.*of the cap of \$500\.00/ }).waitFor();
    await findChart("By agent").getByText("payments").waitFor();
    await findChart("By day").getByText("The business's daily cap is $900.00 (dashed line).").waitFor();
    await checkLayout(`${device}-spending`);
  });
}

test("a withdrawal reaches the chain once, and is no purchase", async (context) => {
  await page.setViewportSize(PHONE_SIZE);
  context.after(() => page.setViewportSize(DESKTOP_SIZE));
  await loadPage("#policy?wallet=desktop");
  await clickButton("Withdraw");
  await page.getByLabel("Withdraw to address").fill(PAYEE);
  await page.getByLabel("Amount", { exact: true }).fill("1,000.25");
  await checkLayout("phone-withdrawal");
  await clickButton("Review withdrawal");
  await page.route("**/send?*", (route) => route.fetch().then(() => route.abort()), { times: 1 });
  await clickButton("Sign");
  await page.getByText("Sending the withdrawal did not finish").waitFor();
  await clickButton("Sign");
  await page.getByText("The withdrawal has settled.").waitFor();
  assert.equal(readBalance("desktop"), "234.250000");

  await loadPage("#spending");
  assert.match(await page.locator(".sums").innerText(), /Purchases\s+\$420\.00\s+\$420\.00 of the monthly cap of \$5,000\.00.*USDC withdrawn\s+\$1,000\.25/s);
  await page.getByText("Show as a table").click();
  await findChart("By day").getByRole("row", { name: /\d{4}-\d\d-\d\d \$420\.00/ }).waitFor();
});

test("a freeze after the review stops a withdrawal", async () => {
  await loadPage("#policy?wallet=desktop");
  await clickButton("Withdraw");
  await page.getByLabel("Withdraw to address").fill(PAYEE);
  await page.getByLabel("Amount", { exact: true }).fill("1");
  await clickButton("Review withdrawal");
  await page.getByRole("dialog").waitFor();
  fixture.run("freeze desktop --key second-admin");
  await clickButton("Sign");
  await page.getByText("This attempt had no effect.").waitFor();
  assert.equal(readBalance("desktop"), "234.250000");
});

test("a balance that cannot be read is unknown, and a month without payments is empty", async () => {
  await page.route("**/api/balances?*", (route) => route.abort(), { times: 1 });
  await loadPage("#wallets?search=phone");
  await page.locator(".balance").getByText("Unknown").waitFor();
  await page.route("**/api/balances?*", (route) => {
    const address = new URL(route.request().url()).searchParams.get("address");
    return route.fulfill({ json: { items: [{ address, balance: null, balance_error: "<b>HTTP 500</b>" }] } });
  }, { times: 1 });
  await page.reload();
  await page.getByRole("cell", { name: "Unknown <b>HTTP 500</b>" }).waitFor();
  await loadPage("#spending?month=2020-02");
  await page.getByText("No purchase was signed in this month.").waitFor();
});

test("an admin adds an agent, and revokes one that has caps", async () => {
  fixture.run("key generate second-agent");
  const [first, second] = [readPublicKey("agent"), readPublicKey("second-agent")];
  editPolicy("phone", { agent_limits: { [first]: { daily_cap: "500" } } });
  await loadPage("#policy?wallet=phone");
  await page.getByLabel("Agent's public key").fill(second);
  await clickButton("Add agent");
  await clickButton(`Revoke agent ${first}`);
  await clickButton("Review changes");
  await clickButton("Sign");
  await page.getByText("The change is in force.").waitFor();
  assert.deepEqual([readPolicy("phone").agents, readPolicy("phone").agent_limits], [[second], undefined]);
});

test("the form rejects the ID of an existing wallet", async () => {
  await loadPage("#new-wallet");
  await page.getByLabel("Wallet ID").fill("phone");
  await page.getByLabel("Limit for one payment").fill("1");
  await page.getByLabel("Daily cap", { exact: true }).fill("1");
  await clickButton("Review wallet");
  await page.getByText("Wallet phone exists already.").waitFor();
});

test("a wallet is found by its address, and payments by a part of a wallet's ID or of a payee's name", async () => {
  await loadPage(`#wallets?search=${JSON.parse(fixture.run("wallet show phone --json")).address}`);
  await page.getByRole("link", { name: "phone", exact: true }).waitFor();
  assert.equal(await page.getByRole("link", { name: "Manage" }).count(), 1);
  await loadPage("#payments?wallet=PHO&payee=müller");
  await page.locator("td.request").waitFor();
  assert.deepEqual(await page.locator("td.request > bdi").allTextContents(), ["c"]);
  await loadPage("#payments?wallet=o");
  await openView("desktop");
  await page.getByText("Withdrawal", { exact: true }).waitFor();
});

test("a frozen wallet shows no agent's remaining amount", async () => {
  createWallets("limited", "5000");
  editPolicy("limited", { agent_limits: { [readPublicKey("agent")]: { daily_cap: "50" } } });
  await loadPage("#wallets?search=limited");
  await page.getByText("left under the agent daily cap").waitFor();
  fixture.run("freeze limited");
  await page.reload();
  await page.getByText("while frozen").waitFor();
  assert.equal(await page.getByText("left under the agent daily cap").count(), 0);
});

test("a duplicate of an authorized withdrawal is signed only if the admin asks for a second one", async () => {
  createWallets("duplicates", "1");
  fixture.run("wallet fund duplicates 100");
  const duplicateBox = page.getByLabel("Withdraw this amount a second time");
  await reviewWithdrawal("duplicates", "7");
  await clickButton("Sign");
  await page.getByText("The withdrawal has settled.").waitFor();
  assert.match(await reviewWithdrawal("duplicates", "7.00"), /^An equal withdrawal, console-\S+, was authorized/);
  await duplicateBox.check();
  await page.getByLabel("Amount", { exact: true }).fill("$ 7");
  await clickButton("Review withdrawal");
  await duplicateBox.waitFor();
  assert.equal(await duplicateBox.isChecked(), false);
  await duplicateBox.check();
  await clickButton("Review withdrawal");
  await clickButton("Sign");
  await page.getByText("The withdrawal has settled.").waitFor();
  assert.equal(readBalance("duplicates"), "86.000000");

  await reviewWithdrawal("duplicates", "8");
  fixture.run(`withdraw duplicates other --to ${PAYEE} --amount 8 --yes`);
  await clickButton("Sign");
  await page.getByText("This attempt had no effect. An equal withdrawal, other, was authorized").waitFor();
  assert.equal(readBalance("duplicates"), "78.000000");
});

test("Send does not advise a retry of a withdrawal that a freeze has canceled", async () => {
  await reviewWithdrawal("duplicates", "6");
  await page.route("**/send?*", (route) => {
    fixture.run("freeze duplicates --key second-admin");
    return route.continue();
  }, { times: 1 });
  await clickButton("Sign");
  assert.match(await page.locator("dialog .notice.bad").innerText(), /^This key is no admin's, or a freeze/);
  assert.equal(await page.getByRole("button", { name: "Sign", exact: true }).isVisible(), false);
  assert.equal(readBalance("duplicates"), "78.000000");
});

test("on a phone, no amount of the charts has a line break", async (context) => {
  await page.setViewportSize(PHONE_SIZE);
  context.after(() => Promise.all([page.setViewportSize(DESKTOP_SIZE), page.unrouteAll()]));
  await page.route("**/api/spending?*", async (route) => {
    const json = await (await route.fetch()).json();
    for (const item of json.items) item.purchases.amount = "1234567.890123";
    await route.fulfill({ json });
  });
  await loadPage("#spending");
  await page.getByText("Loading…").first().waitFor({ state: "detached" });
  await findChart("By wallet").waitFor();
  const lineCounts = await page.locator(".sums .figure, .ranking td:last-child strong").evaluateAll((elements) => elements.map((element) => {
    const range = document.createRange();
    range.selectNodeContents(element);
    return range.getClientRects().length;
  }));
  assert.deepEqual([...new Set(lineCounts)], [1]);
  await checkLayout("phone-large-amounts");
});

test("on Base, a delayed withdrawal from a new wallet is signed again and sent", async () => {
  await loadPage("#new-wallet");
  await page.getByLabel("Wallet ID").fill("on-base");
  await page.getByLabel("Chain").selectOption("Base");
  await page.getByLabel("Limit for one payment").fill("1");
  await page.getByLabel("Daily cap", { exact: true }).fill("1");
  await clickButton("Review wallet");
  await clickButton("Sign");
  await page.getByRole("row", { name: "on-base" }).locator(".balance").getByText("$0.00").waitFor();
  fixture.run("wallet fund on-base 10");
  editPolicy("", { daily_cap: "12000", monthly_cap: "12000", withdrawal_delay_seconds: 1 });
  await openView("Manage");
  await clickButton("Withdraw");
  await page.getByLabel("Withdraw to address").fill("0x000000000000000000000000000000000000dEaD");
  await page.getByLabel("Amount", { exact: true }).fill("4");
  await clickButton("Review withdrawal");
  await clickButton("Sign");
  await page.getByText("The change has its quorum, and is delayed until").waitFor();
  await page.locator("summary", { hasText: "The delay has ended" }).click();
  await clickButton("Sign again");
  await clickButton("Sign");
  await page.locator("summary", { hasText: "Authorized, not signed yet" }).click();
  await clickButton("Send");
  await clickButton("Send now");
  await page.getByText("The withdrawal has settled.").waitFor();
  assert.equal(readBalance("on-base"), "6.000000");
});

test("a duplicate of a pending withdrawal is rejected, and one from another wallet is not", async () => {
  fixture.run(`withdraw duplicates delayed --to ${PAYEE} --amount 9 --yes`, EXIT_PENDING);
  assert.match(await reviewWithdrawal("duplicates", "9"), /^An equal withdrawal, delayed, is pending/);
  assert.match(await reviewWithdrawal("phone", "9"), /Withdraw 9 USDC from wallet phone/);
});

test("Manage shows a suspension, which only the platform can end, and a cancellation names no raw key", async () => {
  createWallets("waiting", "5000");
  sendPayment("waiting", "large", "950", "", EXIT_PENDING);
  fixture.run("business suspend acme --reason unpaid");
  await loadPage("#policy?wallet=waiting");
  await page.getByText("The platform has suspended the business").waitFor();
  await loadPage("#approvals");
  await page.getByText("Unless the platform ends that first").waitFor();
  fixture.run("cancel waiting large --key agent");
  await loadPage("#payments?wallet=waiting");
  await page.getByText(/^Canceled by \w{6}…\w{6}\.$/).waitFor();
});
