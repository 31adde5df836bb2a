// What the console shows must agree with the ledger. These tests share one cluster, run in order and use a phone's screen.
import assert from "node:assert/strict";
import { test } from "node:test";
import {
  clickButton, clickCardButton, createWallets, editPolicy, fixture, getStatus, loadPage, openConsole, page, PHONE_SIZE, registerHooks, saveScreenshot, sendPayment,
} from "./browser.js";
import { EXIT_PENDING, EXIT_REFUSED, PAYEE, UNLISTED_PAYEE } from "./fixture.js";

const PAGE_SIZE = 50;
const CHANGE_PAGE_SIZE = 20;

registerHooks(() => openConsole("admin"), { viewport: PHONE_SIZE });

/** @type {(pendingChange: string) => string} */
const signChange = (pendingChange) => fixture.run(`change sign ${JSON.parse(pendingChange).id} --key second-admin`);

/** @type {(required: number) => Record<string, unknown>} */
const createTiers = (required) => ({ approvals: [{ above: "1", required }] });

/** @type {(text: string | RegExp) => import("playwright-core").Locator} */
const findSummary = (text) => page.locator("summary", { hasText: text });

test("a business's first policy is attributed to the platform key", async () => {
  await loadPage("#changes");
  assert.match(await findSummary("Business policy, version 1").innerText(), /Platform key/);
});

test("a suspension shows on the wallets, and with its reason in the history", async () => {
  createWallets("suspension", "5000");
  fixture.run("business suspend acme --reason <b>unpaid</b>");
  await loadPage("#wallets");
  await page.getByText("The platform has suspended the business").waitFor();
  await page.getByText("while suspended").first().waitFor();
  fixture.run("business resume acme");
  await loadPage("#changes");
  assert.match(await findSummary("Suspended by the platform: <b>unpaid</b>").innerText(), /Platform key/);
});

test("a payment needs approval again after its tier is raised, and is approved after the tier is lowered", async () => {
  createWallets("tiers", "5000");
  sendPayment("tiers", "raised", "901", "Raised tier", EXIT_PENDING);
  fixture.run(`approve tiers raised --to ${PAYEE} --amount 901 --yes`);
  editPolicy("tiers", createTiers(2));
  await loadPage("#approvals");
  assert.equal(await page.locator("article .badge").textContent(), "1 of 2 approvals");
  await page.getByText("No approved payment is unsigned.").waitFor();
  fixture.run(`approve tiers raised --to ${PAYEE} --amount 901 --yes`);
  editPolicy("tiers", createTiers(1));
  await loadPage("#approvals");
  await page.getByText("No payment is waiting for approval.").waitFor();
  assert.equal(await page.locator("article .badge").textContent(), "1 of 1 approvals");
  assert.equal(getStatus("tiers", "raised"), "approved");
  sendPayment("tiers", "raised", "901", "Raised tier");
});

test("a removed approver's approval does not count, and another approver can replace it", async () => {
  sendPayment("tiers", "removed", "2", "Removed approver", EXIT_PENDING);
  fixture.run(`approve tiers removed --key approver --to ${PAYEE} --amount 2 --yes`);
  const { approvers } = JSON.parse(fixture.run("policy show --json"));
  editPolicy("", { approvers: approvers.slice(0, 1) });
  await loadPage("#approvals");
  assert.equal(await page.locator("article .badge").first().textContent(), "0 of 1 approvals");
  await clickCardButton("Removed approver", "Approve");
  await clickButton("Approve payment");
  await page.getByText("Payment removed is approved.").waitFor();
  sendPayment("tiers", "removed", "2", "Removed approver");
  editPolicy("", { approvers });
});

test("an approval and a retraction that leave the same status have different messages", async () => {
  editPolicy("tiers", createTiers(2));
  sendPayment("tiers", "messages", "2", "Two messages", EXIT_PENDING);
  await loadPage("#approvals");
  await clickCardButton("Two messages", "Approve");
  await clickButton("Approve payment");
  assert.match(await page.locator(".toasts .notice").innerText(), /pending approval. You approved it/);
  await clickCardButton("Two messages", "Retract");
  await clickButton("Retract approval");
  assert.match(await page.locator(".toasts .notice").innerText(), /pending approval. You retracted your approval/);
});

test("an approval that has no effect during signing can be repeated", async () => {
  const payment = JSON.parse(fixture.run("show tiers messages --json"));
  await loadPage("#approvals");
  await clickCardButton("Two messages", "Approve");
  await page.route("**/approvals?*", (route) => route.fulfill({ json: { ...payment, status: "signing", approved_by: [] } }), { times: 1 });
  await clickButton("Approve payment");
  await page.getByRole("dialog").getByText("If the signing times out, the payment may wait again").waitFor();
  await page.getByRole("button", { name: "Approve payment" }).waitFor();
  await page.keyboard.press("Escape");
});

test("a rejection can be repeated after a quota, and during signing", async () => {
  const payment = JSON.parse(fixture.run("show tiers messages --json"));
  await loadPage("#approvals");
  await clickCardButton("Two messages", "Reject");
  for (const { expectedText, ...response } of [
    { status: 429, json: { code: "quota_exceeded", detail: "Try again in 5m0s." }, expectedText: "This attempt had no effect. Try again in 5m0s." },
    { json: { ...payment, status: "signing" }, expectedText: "If that times out, the payment is refused" },
  ]) {
    await page.route("**/approvals?*", (route) => route.fulfill(response), { times: 1 });
    await clickButton("Reject payment");
    await page.getByRole("dialog").getByText(expectedText).waitFor();
  }
  await saveScreenshot("phone-signing");
  await clickButton("Reject payment");
  await page.getByText("You rejected it.").waitFor();
});

test("the second of two approvers who reject a payment learns that it was already rejected", async () => {
  sendPayment("tiers", "twice", "2", "Rejected twice", EXIT_PENDING);
  await loadPage("#approvals");
  await clickCardButton("Rejected twice", "Reject");
  fixture.run("reject tiers twice --key approver --yes");
  await clickButton("Reject payment");
  assert.match(await page.getByText("Payment twice is refused").innerText(), /Approver \S+ had already rejected it\.$/);
});

test("an approval in a frozen wallet gets a warning, before it is sent and after it", async () => {
  createWallets("frozen", "5000");
  for (const requestId of ["first", "second"]) sendPayment("frozen", requestId, "901", "Frozen wallet", EXIT_PENDING);
  const warning = /The wallet is frozen. .* an approval leads to a final refusal/;
  await loadPage("#approvals");
  await clickCardButton("frozen / first", "Approve");
  fixture.run("freeze frozen");
  await clickButton("Approve payment");
  assert.match(await page.getByText(/Your approval is recorded|You approved it/).innerText(), warning);
  await clickButton("Close");
  await page.locator("article", { hasText: "frozen / second" }).getByText(warning).waitFor();
  await saveScreenshot("phone-frozen-card");
  await clickCardButton("frozen / second", "Approve");
  assert.match(await page.getByRole("dialog").innerText(), warning);
  await saveScreenshot("phone-frozen-dialog");
  for (const requestId of ["first", "second"]) fixture.run(`cancel frozen ${requestId}`);
});

test("a wallet's history names the admin who rotated its agent", async () => {
  fixture.run("key generate next-agent");
  fixture.run("agent rotate agent next-agent --prefix frozen --yes");
  const { admins: [admin] } = JSON.parse(fixture.run("policy show --json"));
  await loadPage("#changes?wallet=frozen");
  const change = page.locator("details", { hasText: "through change" });
  assert.match(await change.innerText(), /1 of 1 admins/);
  assert.equal(await change.getByTitle(admin).count(), 1);
});

test("a failed payment without signers is shown as possibly paid", async () => {
  const payment = JSON.parse(fixture.run("show tiers messages --json"));
  const items = [{ ...payment, status: "failed", reason: { code: "outcome_unknown", message: "the cluster lost data" } }];
  await page.route("**/api/payments?*", (route) => route.fulfill({ json: { items } }), { times: 1 });
  await loadPage("#payments");
  assert.match(await page.locator("tbody tr").innerText(), /Failed: outcome unknown.*It may have been paid/s);
});

test("an interrupted withdrawal is not offered to approvers", async () => {
  const payment = { ...JSON.parse(fixture.run("show tiers messages --json")), status: "approved" };
  const items = [{ ...payment, request_id: "interrupted", withdrawal: { asset: "USDC", payee: PAYEE, units: "1" } }, payment];
  await page.route("**/api/payments?status=approved*", (route) => route.fulfill({ json: { items } }));
  await loadPage("#approvals");
  await page.getByText("tiers / messages").waitFor();
  const cardCount = await page.getByText("tiers / interrupted").count();
  await page.unrouteAll();
  assert.equal(cardCount, 0);
});

test("the queue returns to the first page when its second page becomes empty", async () => {
  fixture.run(`wallet create queue --agent agent --payee ${PAYEE} --per-payment-limit 9 --daily-cap 999 --approval-above 1`);
  for (let index = 0; index <= PAGE_SIZE; index++) sendPayment("queue", `item-${100 + index}`, "2", "Queued", EXIT_PENDING);
  await loadPage("#approvals");
  await clickButton("Next");
  await clickCardButton("item-100", "Reject");
  await clickButton("Reject payment");
  await page.locator("article", { hasText: "item-100" }).waitFor({ state: "detached" });
  assert.equal(await page.locator("article").count(), PAGE_SIZE);
});

test("a payment that is signed between two pages has one row, and an open payment's row follows its status", async () => {
  sendPayment("queue", "moved", "2", "Queued", EXIT_PENDING);
  const firstPage = page.waitForResponse(/api\/payments\?.*cursor=$/);
  await loadPage("#payments?wallet=queue");
  const json = await (await firstPage).json();
  await page.route(/api\/payments\?.*cursor=$/, (route) => route.fulfill({ json })); // A refresh must not see the signature first.
  fixture.run(`approve queue moved --to ${PAYEE} --amount 2 --yes`);
  sendPayment("queue", "moved", "2", "Queued");
  await clickButton("Next");
  await page.getByText("Page 2").waitFor();
  await page.unrouteAll();
  assert.deepEqual(await page.locator("td.request > bdi").allTextContents(), ["item-101", "item-100"]);
  fixture.run("cancel queue item-101");
  await page.getByText("Refused: canceled").waitFor();
});

test("the date filters take the whole range of four-digit years", async () => {
  await loadPage("#payments?request_id=moved&first_day=0001-01-01&last_day=9999-12-31");
  assert.match(await page.locator("tbody tr, [role=alert]").innerText(), /moved/);
  await loadPage("#payments?last_day=10000-01-01");
  assert.match(await page.getByRole("alert").innerText(), /"10000-01-01" must have the form YYYY-MM-DD/);
});

test("a wallet whose fee cap leaves less than one fee is marked", async () => {
  createWallets("fees", "1000");
  editPolicy("fees", { daily_fee_cap_lamports: 9000 });
  await loadPage("#wallets?search=fees");
  assert.doesNotMatch(await page.locator("tbody tr").innerText(), /fee cap/i);
  sendPayment("fees", "first", "1", "Fee");
  sendPayment("fees", "second", "1", "Fee", EXIT_REFUSED);
  await loadPage("#wallets?search=fees");
  assert.match(await page.locator("tbody tr").innerText(), /Fee cap used up/);
  await page.locator("tbody tr").scrollIntoViewIfNeeded();
  await saveScreenshot("phone-fees");
});

test("a diff shows a raised cap after 3,000 added payees, and each of those on request", async () => {
  const payees = Array.from({ length: 3001 }, (_, index) => `0x1${String(index).padStart(39, "0")}`);
  fixture.run(`wallet create large --chain base --agent agent --payee ${payees[0]} --per-payment-limit 5 --daily-cap 10`);
  editPolicy("large", { payees, daily_cap: "9000" });
  await loadPage("#changes");
  await findSummary("Policy of wallet large, version 2").click();
  assert.match(await page.locator(".diff").innerText(), /^\+daily_cap: "9000.00"/m);
  await page.getByText("+daily_cap").scrollIntoViewIfNeeded();
  await saveScreenshot("phone-diff");
  await clickButton("Show the rest of payees: 2,951 lines added, 0 removed");
  createWallets("exit", "100");
  await findSummary("Create wallet exit").waitFor();
  assert.equal(await page.locator("details[open] ins", { hasText: "# payees" }).count(), 3000);
});

test("a change that another admin completes moves to the history", async () => {
  fixture.run("business confirm-key --key second-admin");
  editPolicy("", { admin_quorum: 2 });
  const change = editPolicy("exit", { daily_cap: "200" }, EXIT_PENDING);
  await loadPage("#changes");
  await page.route("**/diff?*", (route) => {
    signChange(change);
    return route.continue();
  }, { times: 1 });
  const notice = page.getByText(/This change is no longer waiting|No change is waiting/);
  await findSummary(/wallet exit, version 2.*1 of 2/).click();
  assert.match(await notice.or(page.getByRole("alert")).innerText(), /waiting/);
  await findSummary(/wallet exit, version 2.*2 of 2/).waitFor();
  await page.getByText("No change is waiting.").waitFor();
});

test("a wallet's history tells a signed withdrawal from one that waits or that a freeze canceled", async () => {
  const command = `withdraw exit coins --to ${UNLISTED_PAYEE} --amount 7 --sign-only --json`;
  const listStatuses = async () => {
    await loadPage("#changes?wallet=exit");
    await findSummary("Create wallet exit").waitFor();
    return findSummary("Withdraw").locator(".badge:first-child").allTextContents();
  };
  signChange(fixture.run(command, EXIT_PENDING));
  assert.deepEqual(await listStatuses(), ["Authorized, not signed yet"]);
  fixture.run("freeze exit");
  assert.deepEqual(await listStatuses(), ["Authorization ended, never signed"]);
  signChange(fixture.run(command, EXIT_PENDING));
  fixture.run(command);
  assert.deepEqual(await listStatuses(), ["Signed", "Authorization ended, never signed"]);
  for (let index = 0; index < CHANGE_PAGE_SIZE - 1; index++) signChange(editPolicy("exit", { daily_cap: String(300 + index) }, EXIT_PENDING));
  await loadPage("#changes?wallet=exit");
  await clickButton("Next");
  await page.getByText("Page 2").waitFor();
  assert.match(await findSummary("Withdraw").innerText(), /never signed/);
});

test("a rotation that a closure has overtaken is not offered for signing, and the wallet's history has the closure", async () => {
  fixture.run("key generate new-agent");
  fixture.run("agent rotate agent new-agent --prefix exit --yes", EXIT_PENDING);
  signChange(fixture.run("wallet close exit --yes --json", EXIT_PENDING));
  await loadPage("#changes?wallet=exit");
  await findSummary("Close wallet exit permanently").waitFor();
  const rotation = page.locator("details", { hasText: "Replace agent" });
  assert.equal(await rotation.evaluate((element) => element.previousElementSibling?.textContent), "Can no longer be signed");
  assert.doesNotMatch(await rotation.textContent() ?? "", /cuvane change sign/);
  await page.getByText("Waiting for more admins").evaluate((heading) => heading.scrollIntoView());
  await saveScreenshot("phone-history");
});

test("an admin stops a withdrawal from a closed wallet", async () => {
  signChange(fixture.run(`withdraw exit stopped --to ${PAYEE} --amount 1 --sign-only --json`, EXIT_PENDING));
  await loadPage("#policy?wallet=exit");
  await clickButton("Freeze again");
  await clickButton("Freeze now");
  await page.getByText("You froze wallet exit.").waitFor();
  assert.equal(await page.getByRole("button", { name: "Unfreeze" }).count(), 0);
  await loadPage("#changes?wallet=exit");
  await findSummary("Withdraw").first().getByText("Authorization ended, never signed").waitFor();
});

test("the health view counts no operator whose replica cannot sign, and reports a shard without signers", async () => {
  await page.route("**/api/health?*", async (route) => {
    const json = await (await route.fetch()).json();
    json.nodes[0].status.replicas[0].unready = true;
    await route.fulfill({ json });
  }, { times: 1 });
  await loadPage("#health");
  assert.doesNotMatch(await page.getByText("operators can sign").innerText(), /5 of 5/);
  for (const { shard, expectedText } of [
    { shard: 0, expectedText: /^No payment of this business can be signed/ }, { shard: 1, expectedText: /^This business's payments can be signed/ },
  ]) {
    const outage = { state: "unavailable", unavailable_shards: [0], shard };
    await page.route("**/api/health?*", async (route) => route.fulfill({ json: { ...await (await route.fetch()).json(), ...outage } }), { times: 1 });
    await loadPage("#health");
    assert.match(await page.locator(".notice").first().innerText(), expectedText);
  }
});

test("a suspended console is reported, and signs no decision that the page has given up", async () => {
  await loadPage("#approvals");
  await clickCardButton("item-150", "Approve");
  const sentRequest = page.waitForRequest(/\/approvals/);
  fixture.signalConsole("SIGSTOP");
  try {
    await clickButton("Approve payment");
    await page.getByRole("dialog").getByText(/may or may not have been recorded.*does not answer/).waitFor();
    await clickButton("Close");
  } finally {
    fixture.signalConsole("SIGCONT");
  }
  assert.equal((await page.request.fetch(await sentRequest)).status(), 400);
  assert.equal(getStatus("queue", "item-150"), "pending_approval");

  await loadPage("#health");
  await page.getByText("operators can sign").waitFor();
  fixture.signalConsole("SIGSTOP");
  try {
    await page.getByText("cuvane console does not answer").waitFor();
    assert.equal(await page.getByText("operators can sign").count(), 0);
  } finally {
    fixture.signalConsole("SIGCONT");
  }
});
