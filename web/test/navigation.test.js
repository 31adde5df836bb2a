// Paging, outages and restarts. These tests share one cluster and run in order.
import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import {
  clickButton, clickCardButton, createWallets, DESKTOP_SIZE, fixture, getFocusedText, getStatus, isInViewport, loadPage, openConsole, openView, page,
  PHONE_SIZE, registerHooks, saveScreenshot, sendPayment, server, submitToken,
} from "./browser.js";
import { EXIT_PENDING, EXIT_REFUSED, PAYEE, UNLISTED_PAYEE } from "./fixture.js";

const MIN_TOUCH_TARGET_PX = 44;

registerHooks(() => {
  writeFileSync(join(fixture.directory, "ids.txt"), Array.from({ length: 110 }, (_, index) => `worker-${100 + index}`).join("\n"));
  createWallets("--ids-file ids.txt --ids-header=false", "1000");
  sendPayment("worker-100", "signed", "12.50", "Signed payment");
  return openConsole("admin");
});

test("the payments and an open diff return by themselves after an outage", async () => {
  for (const { showContent, content } of [
    { showContent: () => page.getByText("Business policy, version 1").click(), content: page.locator(".diff") },
    { showContent: () => openView("Payments"), content: page.getByText("Signed payment") },
  ]) {
    await loadPage("#changes");
    await page.locator("summary").first().waitFor();
    fixture.signalNodes("SIGSTOP", 2, 3, 4);
    try {
      await showContent();
      await page.getByText(/^The cluster is not answering/).first().waitFor();
      fixture.signalNodes("SIGCONT", 2);
      await content.waitFor();
    } finally {
      fixture.signalNodes("SIGCONT", 2, 3, 4);
    }
  }
});

test("Next is one Tab from the filter, shows that it is loading, and opens the page at its first row", async (context) => {
  const intercepted = new Promise((resolve) => void page.route(/api\/wallets\?cursor=./, resolve));
  context.after(() => page.unrouteAll());
  await loadPage("#wallets");
  await page.getByText("Page 1").waitFor();
  await page.getByRole("button", { name: "Filter" }).focus();
  await page.keyboard.press("Tab");
  assert.equal(await getFocusedText(), "Next");
  await page.getByRole("link", { name: "worker-149" }).scrollIntoViewIfNeeded();
  assert.ok(await isInViewport(page.getByRole("button", { name: "Next" })));
  await page.keyboard.press("Enter");
  await page.getByText("Loading…").waitFor();
  await saveScreenshot("loading");
  await (await intercepted).continue();
  assert.ok(await isInViewport(page.getByRole("link", { name: "worker-150" })));
});

test("a reload keeps the page, and the menu returns to the first", async () => {
  await loadPage("#wallets");
  await clickButton("Next");
  await page.getByText("Page 2").waitFor();
  await page.reload();
  assert.equal(await page.locator("tbody a").first().textContent(), "worker-150");
  await openView("Wallets");
  await page.getByText("Page 1").waitFor();
});

test("a refusal names its limit in words and dollars", async () => {
  sendPayment("worker-100", "over_cap", "999", "Refused", EXIT_REFUSED);
  sendPayment("worker-100", "over_limit", "2000.01", "Refused", EXIT_REFUSED);
  sendPayment("worker-100", "unlisted", "1", "Refused", EXIT_REFUSED, UNLISTED_PAYEE);
  await loadPage("#payments?status=refused");
  await page.getByText("over_cap").waitFor();
  assert.deepEqual(await page.locator(".reason").allTextContents(), [
    "The wallet's policy does not allow this payee.", "The wallet's limit for one payment is $2,000.00.",
    "$987.50 was left of the wallet's daily cap of $1,000.00.",
  ]);
});

test("a From date after the To date is an error", async () => {
  await loadPage("#payments?first_day=2027-01-02&last_day=2027-01-01");
  assert.equal(await page.locator("[role=alert], .card.empty").innerText(), "The From date 2027-01-02 is after the To date 2027-01-01.");
});

test("Back closes a dialog", async () => {
  sendPayment("worker-101", "pending", "901", "Pending payment", EXIT_PENDING);
  await loadPage("#health");
  await openView("Approvals");
  await clickCardButton("Pending payment", "Approve");
  await page.goBack();
  await page.getByRole("heading", { name: "Cluster health" }).waitFor();
  assert.equal(await page.getByRole("dialog").count(), 0);
});

test("a phone shows the business, the role and a whole payee, and has large buttons", async (context) => {
  await page.setViewportSize(PHONE_SIZE);
  context.after(() => page.setViewportSize(DESKTOP_SIZE));
  await loadPage("#approvals");
  await page.getByText("Pending payment").waitFor();
  assert.match(await page.locator("aside").innerText(), /acme.*admin and approver/s);
  const heights = await page.locator("main button, nav a").evaluateAll((controls) => controls.map((control) => control.getBoundingClientRect().height));
  assert.ok(Math.min(...heights) >= MIN_TOUCH_TARGET_PX, String(heights));
  await loadPage("#payments?request_id=signed");
  await page.locator("tbody code").click();
  assert.equal(await page.locator("tbody code").innerText(), PAYEE);
  assert.ok(await isInViewport(page.locator("tbody code")));
  await saveScreenshot("phone-payee");
});

test("after a restart of the console, an open tab asks for the new token and keeps its view", async () => {
  await loadPage("#approvals");
  await clickCardButton("Pending payment", "Approve");
  const { token } = await fixture.restartConsole("admin", new URL(server.url).port);
  await clickButton("Approve payment");
  await page.getByText("cuvane console has restarted").waitFor();
  assert.equal(getStatus("worker-101", "pending"), "pending_approval");
  await submitToken(token);
  await page.getByText("Pending payment").waitFor();
});
