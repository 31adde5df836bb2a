// These tests share one cluster and run in order.
/** @import { AddressInfo } from "node:net" */
import assert from "node:assert/strict";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { createServer, get } from "node:http";
import { join } from "node:path";
import { test } from "node:test";
import {
  clickButton, clickCardButton, createWallets, DESKTOP_SIZE, fixture, getFocusedText, getStatus, isInViewport, loadPage, openConsole, openView, page,
  PHONE_SIZE, registerHooks, saveScreenshot, sendPayment, server, submitToken, TIME_ZONE,
} from "./browser.js";
import { EXIT_FORBIDDEN, EXIT_PENDING, EXIT_REFUSED, PAYEE, UNLISTED_PAYEE } from "./fixture.js";

function createActivity() {
  for (const [wallet, dailyCap, amount, description] of /** @type {const} */ ([
    ["ad-buyer", "5000", "874.20", "Search ads, week 2"], ["data-crawler", "250", "242.61", "Proxy traffic"],
    ["gpu-scheduler", "4000", "860", "8 GPUs for 24 hours"], ["purchasing", "3000", "612.50", "Office supplies"],
    ["research-agent", "100", "37.40", "Journal articles"], ["support-refunds", "1500", "129.99", "Refund of order 5521"],
    ["travel-booking", "1000", "845", "Flight to Lisbon"],
  ])) {
    createWallets(wallet, dailyCap);
    sendPayment(wallet, "order-1", amount, description);
  }
  sendPayment("data-crawler", "order-2", "20", "Proxy traffic", EXIT_REFUSED);
  sendPayment("purchasing", "order-2", "75", "Invoice from a new supplier", EXIT_REFUSED, UNLISTED_PAYEE);
  sendPayment("purchasing", "order-3", "1249", "Laptop for the design team", EXIT_PENDING);
  sendPayment("gpu-scheduler", "order-2", "1720", "16 GPUs for 24 hours", EXIT_PENDING);
  fixture.run("freeze support-refunds");
}

registerHooks(createActivity);

test("only the printed token unlocks the page, and it reaches neither the URL nor a cookie", async () => {
  await page.goto(server.url);
  await submitToken("wrong");
  await page.getByRole("alert").getByText("not the token").waitFor();
  await saveScreenshot("unlock");
  await submitToken(server.token);
  await page.getByRole("heading", { name: "Approvals" }).waitFor();
  await page.reload();
  await page.getByText("$1,249.00").waitFor();
  await saveScreenshot("approvals");
  assert.equal(page.url(), `${server.url}/`);
  assert.deepEqual(await page.context().cookies(), []);
});

test("each wallet's bar shows its signed and reserved parts of the cap", async () => {
  await openView("Wallets");
  const bar = page.getByRole("img", { name: "$860.00 signed and $1,720.00 reserved" });
  const widths = await bar.evaluate((element) => [...element.children].map((part) => part.clientWidth / element.clientWidth));
  assert.deepEqual(widths.map((width) => width.toFixed(1)), ["0.2", "0.4"]);
  await page.getByRole("row", { name: /support-refunds.*Frozen/ }).waitFor();
  await saveScreenshot("wallets");
});

test("the history gives refusal reasons and can be filtered", async () => {
  await openView("Payments");
  await page.getByText("Refused: daily cap exceeded").waitFor();
  await saveScreenshot("payments");
  await page.getByLabel("Status").selectOption("refused");
  await page.getByLabel("Wallet ID").fill("purchasing");
  await clickButton("Filter");
  await page.getByText("Refused: daily cap exceeded").waitFor({ state: "detached" });
  await page.getByText("Refused: payee not allowed").waitFor();
  assert.equal(await page.locator("tbody tr").count(), 1);
});

test("an approval of an intent that was displayed wrongly has no effect", async () => {
  await page.route("**/api/payments?*", async (route) => {
    const response = await route.fetch();
    await route.fulfill({ response, body: (await response.text()).replace("1720.000000", "17.200000") });
  });
  await openView("Approvals");
  await page.locator("article", { hasText: "$17.20" }).getByRole("button", { name: "Approve" }).click();
  await clickButton("Approve payment");
  await page.getByRole("dialog").getByRole("alert").waitFor();
  assert.equal(getStatus("gpu-scheduler", "order-2"), "pending_approval");
  await page.unrouteAll({ behavior: "wait" });
  await page.reload();
});

test("approving and rejecting take effect", async () => {
  await page.locator("article", { hasText: "Laptop" }).getByRole("button", { name: "Approve" }).click();
  await page.getByRole("dialog").getByText(PAYEE).waitFor();
  await saveScreenshot("dialog");
  await clickButton("Approve payment");
  await page.getByText("Payment order-3 is approved.").waitFor();
  assert.equal(getStatus("purchasing", "order-3"), "approved");

  await page.locator("article", { hasText: "16 GPUs" }).getByRole("button", { name: "Reject" }).click();
  await clickButton("Reject payment");
  await page.getByText("No payment is waiting").waitFor();
  assert.equal(getStatus("gpu-scheduler", "order-2"), "refused");
});

test("a new payment appears by itself, its markup stays text, and a late decision is reported", async () => {
  sendPayment("ad-buyer", "order-2", "1000.000001", "<img src=x onerror=alert(1)>\u202e", EXIT_PENDING);
  await page.getByText("<img src=x onerror=alert(1)>\\u{202e}").waitFor();
  assert.equal(await page.locator("article .figure").first().textContent(), "$1,000.000001");
  assert.equal(await page.locator("main img").count(), 0);
  await clickButton("Approve");
  fixture.run("cancel ad-buyer order-2");
  await clickButton("Approve payment");
  await page.getByText("Your decision came too late. Payment order-2 is refused (canceled).").waitFor();
});

test("a decision that is sent cannot be canceled, and its result is shown", async () => {
  sendPayment("ad-buyer", "slow", "901", "Slow decision", EXIT_PENDING);
  await loadPage("#approvals");
  const intercepted = new Promise((resolve) => void page.route("**/approvals?*", resolve, { times: 1 }));
  await clickCardButton("Slow decision", "Approve");
  await clickButton("Approve payment");
  const route = await intercepted;
  assert.equal(await page.locator("dialog button:enabled").count(), 0);
  await page.keyboard.press("Escape");
  await page.keyboard.press("Escape");
  await page.evaluate(() => (location.hash = "health"));
  await page.getByRole("dialog").getByText("cannot be canceled").waitFor();
  await route.continue();
  assert.ok(await isInViewport(page.getByText("Payment slow is approved.")));
});

test("an approver sees who approved, and retracts an approval", async () => {
  await loadPage("#approvals");
  await page.locator("article", { hasText: "Slow decision" }).getByText("(you)").waitFor();
  assert.match(await page.locator("article", { hasText: "Slow decision" }).innerText(), /Solana.*P[SD]T/s);
  await clickCardButton("Slow decision", "Retract");
  await clickButton("Retract approval");
  await page.getByText("Payment slow is pending approval.").waitFor();
  sendPayment("ad-buyer", "slow", "901", "Slow decision", EXIT_PENDING);
});

test("a dialog does not replace a decision that its key made after it opened", async () => {
  await loadPage("#approvals");
  await clickCardButton("Slow decision", "Approve");
  fixture.run("retract ad-buyer slow --key admin --yes");
  await clickButton("Approve payment");
  await page.getByRole("dialog").getByText("another decision of your key was recorded").waitFor();
  await clickButton("Close");
  sendPayment("ad-buyer", "slow", "901", "Slow decision", EXIT_PENDING);
});

test("a rejection that fails or comes too late stays in the dialog", async () => {
  await loadPage("#approvals");
  await page.route("**/approvals?*", (route) => route.abort(), { times: 1 });
  await clickCardButton("Slow decision", "Reject");
  await clickButton("Reject payment");
  const alert = page.getByRole("dialog").getByRole("alert");
  await alert.getByText("may or may not have been recorded").waitFor();
  fixture.run(`approve ad-buyer slow --key approver --to ${PAYEE} --amount 901 --yes`);
  sendPayment("ad-buyer", "slow", "901", "Slow decision");
  await clickButton("Reject payment");
  assert.ok(await isInViewport(alert.getByText("Your decision came too late. Payment slow is signed.")));
  await saveScreenshot("late");
  await clickButton("Close");
});

test("a decision keeps the scroll position, and moves the focus to the next payment", async () => {
  fixture.run(`wallet create queue --agent agent --payee ${PAYEE} --per-payment-limit 9 --daily-cap 99 --approval-above 1`);
  for (let number = 10; number < 22; number++) sendPayment("queue", `item-${number}`, "2", "Queued", EXIT_PENDING);
  await loadPage("#approvals");
  await clickCardButton("item-15", "Reject");
  const scrollPosition = await page.evaluate(() => scrollY);
  assert.ok(scrollPosition > 0);
  await clickButton("Reject payment");
  await page.locator("article", { hasText: "item-15" }).waitFor({ state: "detached" });
  assert.ok(await isInViewport(page.getByText("Payment item-15 is refused")));
  assert.match(await getFocusedText(), /item-14/);
  assert.equal(await page.evaluate(() => scrollY), scrollPosition);
});

test("payments are found by request ID and by local date, and Filter and the menu reload", async () => {
  await loadPage("#payments");
  await page.getByLabel("Request ID").fill("order-9");
  await clickButton("Filter");
  await page.getByText("No payment matches.").waitFor();
  assert.equal(await getFocusedText(), "Filter");
  sendPayment("purchasing", "order-9", "1", "Found by its ID");
  await clickButton("Filter");
  const time = await page.locator("tbody time").getAttribute("datetime");
  const day = new Date(time ?? "").toLocaleDateString("en-CA", { timeZone: TIME_ZONE });
  /** @type {(dayCount: number) => string} */
  const addDays = (dayCount) => new Date(Date.parse(day) + dayCount * 86_400_000).toISOString().slice(0, 10);
  for (const [firstDay = "", lastDay = "", expectedText = ""] of [
    [addDays(1), "", "No payment matches."], [day, day, "Found by its ID"], ["", addDays(-1), "No payment matches."],
  ]) {
    await page.getByLabel("From", { exact: true }).fill(firstDay);
    await page.getByLabel("To", { exact: true }).fill(lastDay);
    await clickButton("Filter");
    await page.getByText(expectedText).waitFor();
  }
  await openView("Payments");
  await page.getByText("Found by its ID").waitFor();
  sendPayment("purchasing", "order-10", "1", "Found by the menu");
  await openView("Payments");
  await page.getByText("Found by the menu").waitFor();
});

test("a wallet is found in any case, with what its tightest cap leaves and an address to copy", async () => {
  writeFileSync(join(fixture.directory, "policy.yaml"), `${fixture.run("policy show research-agent")}monthly_cap: 40\n`);
  fixture.run("policy apply research-agent --file policy.yaml");
  await loadPage("#wallets?search=SEARCH-a");
  await page.getByRole("cell", { name: "$2.60 under the monthly cap" }).waitFor();
  assert.equal(await page.locator("tbody tr").count(), 1);
  const { address } = JSON.parse(fixture.run("wallet show research-agent --json"));
  await page.getByText(address).waitFor();
  await page.context().grantPermissions(["clipboard-read", "clipboard-write"]);
  await clickButton("Copy the address of research-agent");
  await page.getByText("is copied").waitFor();
  assert.equal(await page.evaluate(() => navigator.clipboard.readText()), address);
});

test("on a phone, no view scrolls sideways, and a payment's amount and status are visible", async (context) => {
  await page.setViewportSize(PHONE_SIZE);
  context.after(() => page.setViewportSize(DESKTOP_SIZE));
  for (const view of ["approvals", "wallets", "changes", "health", "payments"]) {
    await loadPage(`#${view}`);
    await page.locator("article, td, details").first().waitFor();
    await saveScreenshot(`phone-${view}`);
    assert.ok(await page.locator("html, .table").evaluateAll((elements) => elements.every((element) => element.scrollWidth <= element.clientWidth)), view);
  }
  assert.ok(await isInViewport(page.getByText("$2.00").first()));
  assert.ok(await isInViewport(page.locator("td .badge").first()));
});

test("a wallet shows its budgets for unlisted payees and agents, and an approval warns of an unlisted payee", async () => {
  const policy = JSON.parse(fixture.run("policy show research-agent --json"));
  const limits = { unlisted_payees: { per_payment_limit: "1", daily_cap: "2", required_approvals: 1 }, agent_limits: { [policy.agents[0]]: { total_cap: "9" } } };
  writeFileSync(join(fixture.directory, "policy.json"), JSON.stringify({ ...policy, ...limits, payees: [] }));
  fixture.run(`policy apply research-agent --file policy.json --base-version ${policy.version}`);
  sendPayment("research-agent", "unlisted-1", "0.5", "Within the limits");
  sendPayment("research-agent", "unlisted-2", "1.5", "Beyond the limit", 4);
  await loadPage("#wallets?search=research");
  await page.getByText("Unlisted payees: $1.50 of $2.00 left today").waitFor();
  await page.getByText("$7.00 left under the agent total cap").waitFor();
  await openView("Approvals");
  await page.locator("article", { hasText: "Beyond the limit" }).getByText("Unlisted payee").waitFor();
});

test("a policy change is shown as a diff", async () => {
  const policy = fixture.run("policy show purchasing").replace("3000.00", "4500.00").replace("payees:", `payees:\n  - ${UNLISTED_PAYEE}`);
  writeFileSync(join(fixture.directory, "policy.yaml"), policy);
  fixture.run("policy apply purchasing --file policy.yaml");
  await loadPage("#changes");
  await page.getByText("Policy of wallet purchasing, version 2").click();
  await page.locator(".diff").waitFor();
  assert.deepEqual(await page.locator("del").allTextContents(), ["-version: 1", '-daily_cap: "3000.00"']);
  assert.deepEqual(await page.locator("ins").allTextContents(), ["+version: 2", `+  - ${UNLISTED_PAYEE}  # payees`, '+daily_cap: "4500.00"']);
  await saveScreenshot("changes");
});

test("a long list is paged, and keeps the page, the scroll position and the focus", async () => {
  writeFileSync(join(fixture.directory, "ids.txt"), Array.from({ length: 110 }, (_, index) => `worker-${100 + index}`).join("\n"));
  createWallets("--ids-file ids.txt --ids-header=false", "1");
  await loadPage("#wallets?search=worker");
  await page.getByRole("button", { name: "Next" }).focus();
  await page.keyboard.press("Enter");
  await page.getByText("Page 2").waitFor();
  assert.equal(await getFocusedText(), "Next");
  await page.getByRole("link", { name: "worker-198" }).scrollIntoViewIfNeeded();
  const scrollPosition = await page.evaluate(() => scrollY);
  assert.ok(scrollPosition > 0);
  await openView("worker-198");
  await page.getByText("No payment matches.").waitFor();
  await page.goBack();
  await page.getByText("Page 2").waitFor();
  assert.deepEqual([await getFocusedText(), await page.evaluate(() => scrollY)], ["worker-198", scrollPosition]);
  await clickButton("Next");
  await page.getByText("Page 3").waitFor();
  assert.equal(await page.locator("tbody tr").count(), 10);
  await clickButton("Previous");
  await page.getByText("worker-150").waitFor();
});

test("the history of a wallet that was created with others shows its first policy", async () => {
  await loadPage("#changes?wallet=worker-105");
  await page.getByText("Create wallet worker-105").click();
  assert.match(await page.locator(".diff, [role=alert]").innerText(), /daily_cap: "1.00"/);
});

test("the server refuses a missing token, another Host and another Origin", async () => {
  /** @param {Record<string, string>} headers */
  const getStatusCode = async (headers) => (await once(get(`${server.url}/api/session`, { headers }), "response"))[0].resume().statusCode;
  const authorization = `Bearer ${server.token}`;
  assert.equal(await getStatusCode({ authorization }), 200);
  assert.equal(await getStatusCode({}), 401);
  assert.equal(await getStatusCode({ authorization, host: `other.test:${new URL(server.url).port}` }), 403);
  assert.equal(await getStatusCode({ authorization, origin: "null" }), 403);
});

test("a page on another port can neither call nor frame the console", async (context) => {
  const otherServer = createServer((_, response) => response.setHeader("Content-Type", "text/html").end(`<iframe src="${server.url}"></iframe>`));
  await once(otherServer.listen(0, "127.0.0.1"), "listening");
  context.after(() => otherServer.close().closeAllConnections());
  const otherPage = await page.context().newPage();
  const framingError = otherPage.waitForEvent("console", (message) => message.text().includes("frame-ancestors"));
  await otherPage.goto(`http://127.0.0.1:${/** @type {AddressInfo} */ (otherServer.address()).port}`);
  await framingError;
  const call = otherPage.evaluate(({ url, token }) => fetch(`${url}/api/session`, { headers: { Authorization: `Bearer ${token}` } }), server);
  await assert.rejects(call, /Failed to fetch/);
  await otherPage.close();
});

test("withdrawals, closed wallets and rotations are shown as such", async () => {
  createWallets("retired", "100");
  fixture.run("agent revoke agent --prefix retired --yes");
  fixture.run("wallet close retired --yes");
  fixture.run(`withdraw retired coins --to ${UNLISTED_PAYEE} --asset SOL --amount 1.000000001 --sign-only --yes`);
  fixture.run(`withdraw retired tokens --to ${UNLISTED_PAYEE} --asset ${PAYEE} --units 18446744073709551615 --sign-only --yes`);
  await page.setViewportSize(DESKTOP_SIZE);
  await loadPage("#payments?wallet=retired");
  await page.getByRole("row", { name: /1\.000000001 SOL.*Withdrawal/ }).waitFor();
  await page.getByText("18,446,744,073,709,551,615 units of 9xQeWv").waitFor();
  await saveScreenshot("withdrawals");
  await loadPage("#wallets?search=retired");
  await page.getByRole("row", { name: /retired.*Closed/ }).waitFor();
  await loadPage("#changes");
  await page.getByText(/Revoke agent \w+ in 1 wallet/).waitFor();
  await page.getByText("Withdraw 1.000000001 SOL from wallet retired").click();
  await page.getByText("request_id: coins").waitFor();
  await saveScreenshot("withdrawal-history");
});

test("each key is offered only what its role can do", async () => {
  fixture.run("console --key agent", EXIT_FORBIDDEN);
  for (const key of ["second-admin", "reader"]) {
    await openConsole(key);
    await page.getByText("queue / item-10").waitFor();
    assert.equal(await page.getByRole("button", { name: /Approve|Reject|Retract/ }).count(), 0);
    await openView("Wallets");
    await page.locator("tbody tr").first().waitFor();
    await openView("Policy changes");
    await page.locator("summary").first().waitFor();
  }
  assert.match(await page.locator("body").innerText(), /reader/i);
  await openConsole("approver");
  await page.getByRole("button", { name: "Approve" }).first().waitFor();
  assert.deepEqual(await page.locator("nav a").allTextContents(), ["Approvals", "Payments", "Export", "Cluster health"]);
});

test("with three nodes down, the console starts, says so in plain words and recovers", async () => {
  await clickCardButton("item-10", "Reject");
  fixture.signalNodes("SIGSTOP", 2, 3, 4);
  try {
    await clickButton("Reject payment");
    await page.getByRole("dialog").getByText("may or may not have been recorded").waitFor();
    await clickButton("Close");
    await page.getByText("This list is out of date. The cluster is not answering").first().waitFor();
    await openConsole("admin");
    await page.getByText("The cluster is not answering").waitFor();
    await page.getByText("Unreachable", { exact: true }).nth(2).waitFor();
    await page.getByText("No payment can be signed.").waitFor();
    await saveScreenshot("outage");
  } finally {
    fixture.signalNodes("SIGCONT", 2, 3, 4);
  }
  await page.getByRole("heading", { name: "Approvals" }).waitFor();
});

test("the health view shows a node that died", async () => {
  await openView("Cluster health");
  await page.getByText("5 of 5 operators can sign").waitFor();
  fixture.signalNodes("SIGKILL", 4);
  await page.getByText("4 of 5 operators can sign").waitFor();
  await saveScreenshot("health");
});

test("a wallet that was created while a node is down is marked in the CLI and the console", async () => {
  assert.match(createWallets("unconfirmed-wallet", "5000"), /\(unconfirmed\)/);
  assert.match(fixture.run("wallet show unconfirmed-wallet"), /\(unconfirmed\)/);
  assert.doesNotMatch(fixture.run("wallet show purchasing"), /unconfirmed/);
  await openConsole("admin");
  await openView("Wallets");
  await page.getByRole("row", { name: /unconfirmed-wallet.*Unconfirmed.*key shares: 5/ }).waitFor();
  assert.equal(await page.getByText("Unconfirmed", { exact: true }).count(), 1);
  await saveScreenshot("unconfirmed");
});

test("the console has no address for a wallet that only three operators have confirmed", async () => {
  fixture.signalNodes("SIGKILL", 3);
  createWallets("unconfirmed-by-two", "5000");
  await loadPage("#wallets?search=unconfirmed");
  await page.getByRole("row", { name: /unconfirmed-by-two.*key shares: 4, 5/ }).waitFor();
  const { address } = JSON.parse(fixture.run("wallet show unconfirmed-wallet --json"));
  assert.deepEqual(await page.locator(".address code").allTextContents(), [address]);
  await saveScreenshot("withheld-address");
});

test("a payment raises the count of each of its three signers", async () => {
  await loadPage("#health");
  await page.locator("tbody").waitFor();
  const previousCounts = (await page.locator("td:last-child").allTextContents()).slice(0, 3);
  sendPayment("purchasing", "counted", "1", "Signed by operators 1 to 3");
  for (const [index, count] of previousCounts.entries()) {
    await page.locator("td:last-child").nth(index).filter({ hasText: new RegExp(`^(?!${count}$)\\d+$`) }).waitFor();
  }
});
