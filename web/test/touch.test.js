// Decisions on a touch screen. The page's clock is paused around early taps, so no result depends on the machine's speed.
/** @import { Locator } from "playwright-core" */
import assert from "node:assert/strict";
import { test } from "node:test";
import {
  clickButton, clickCardButton, createWallets, getStatus, isInViewport, loadPage, openConsole, page, PHONE_SIZE, registerHooks, saveScreenshot,
  sendPayment,
} from "./browser.js";
import { EXIT_PENDING, PAYEE } from "./fixture.js";

const TAP_INTERVAL_MS = 80;

/** @type {Set<import("playwright-core").Request>} */
const pendingRequests = new Set();

registerHooks(async () => {
  createWallets("phone", "12000");
  await page.clock.install();
  page.on("request", (request) => request.url().includes("/api/") && pendingRequests.add(request));
  page.on("requestfinished", (request) => pendingRequests.delete(request)).on("requestfailed", (request) => pendingRequests.delete(request));
  await openConsole("approver");
}, { viewport: PHONE_SIZE, hasTouch: true, isMobile: true });

/** @param {string[]} requestIds Each is also its payment's description. */
async function showPendingPayments(...requestIds) {
  for (const requestId of requestIds) sendPayment("phone", requestId, "901", requestId, EXIT_PENDING);
  await loadPage("#approvals");
  await page.getByRole("heading", { name: "Approvals" }).waitFor();
  await page.getByText("Loading…").first().waitFor({ state: "detached" });
}

/**
 * Waits until locator accepts input, and then calls action while the page's timers stand still.
 * @param {Locator} locator
 * @param {() => Promise<void>} action
 */
async function runWithPausedClock(locator, action) {
  await locator.waitFor();
  pendingRequests.clear();
  await page.clock.pauseAt(await page.evaluate(() => Date.now()) + 60_000);
  try {
    // The jump starts a poll. Its answer can change the page, which disables locator until a timer fires.
    for (let isEnabled = false; !isEnabled || pendingRequests.size > 0; isEnabled = await locator.isEnabled()) {
      await (pendingRequests.size > 0 ? page.waitForTimeout(20) : page.clock.runFor(TAP_INTERVAL_MS));
    }
    await locator.tap({ trial: true });
    await action();
  } finally {
    await page.clock.resume();
  }
}

/** @type {(locator: Locator) => Promise<void>} */
const tapImmediately = (locator) => locator.tap({ force: true });

/** @type {(description: string, name: string) => Locator} */
const findCardButton = (description, name) => page.locator("article", { hasText: description }).getByRole("button", { name });

test("repeated taps that land on a new dialog neither decide nor close it", async () => {
  await showPendingPayments("double-tap");
  for (const decision of ["Reject", "Approve"]) {
    const button = findCardButton("double-tap", decision);
    await runWithPausedClock(button, async () => {
      await tapImmediately(button);
      for (const name of [...Array(12).fill(`${decision} payment`), "Cancel"]) {
        await page.clock.runFor(TAP_INTERVAL_MS);
        await tapImmediately(page.getByRole("button", { name }));
        assert.ok(await page.getByRole("button", { name: "Cancel" }).isVisible());
      }
    });
    await clickButton("Cancel");
  }
  assert.equal(getStatus("phone", "double-tap"), "pending_approval");
});

test("an early click decides nothing if a browser's translation has wrapped the button's label", async () => {
  await showPendingPayments("translated");
  const button = findCardButton("translated", "Approve");
  await runWithPausedClock(button, async () => {
    await tapImmediately(button);
    const clickCount = await page.getByRole("button", { name: "Approve payment" }).evaluate((confirmation) => {
      let count = 0;
      confirmation.addEventListener("click", () => count++);
      confirmation.appendChild(document.createElement("span")).click();
      return count;
    });
    assert.equal(clickCount, 0);
  });
  await clickButton("Cancel");
});

test("a press that starts before the dialog accepts input decides nothing", async () => {
  await showPendingPayments("long-press");
  const button = findCardButton("long-press", "Approve");
  await runWithPausedClock(button, async () => {
    await tapImmediately(button);
    await page.getByRole("button", { name: "Approve payment" }).hover();
    await page.mouse.down();
    await page.clock.runFor(2000);
    await page.mouse.up();
    assert.ok(await page.getByRole("button", { name: "Cancel" }).isVisible());
  });
});

test("a second tap after a decision does not open the next payment's dialog", async () => {
  await showPendingPayments("next-payment", "decided-payment");
  await clickCardButton("decided-payment", "Reject");
  const button = page.getByRole("button", { name: "Reject payment" });
  await runWithPausedClock(button, async () => {
    await tapImmediately(button);
    await button.waitFor({ state: "hidden" });
    await page.locator("article", { hasText: "decided-payment" }).waitFor({ state: "detached" });
    await tapImmediately(findCardButton("next-payment", "Approve"));
    assert.equal(await page.getByRole("dialog").count(), 0);
  });
  assert.equal(getStatus("phone", "decided-payment"), "refused");
});

test("a tap just after a refresh has moved the cards opens no dialog", async () => {
  await showPendingPayments("first-card");
  await runWithPausedClock(findCardButton("first-card", "Approve"), async () => {
    sendPayment("phone", "new-card", "999", "new-card", EXIT_PENDING);
    const button = findCardButton("new-card", "Approve");
    for (let step = 0; step < 1000 && await button.count() === 0; step++) await page.clock.runFor(TAP_INTERVAL_MS);
    await tapImmediately(button);
    assert.equal(await page.getByRole("dialog").count(), 0);
  });
  await findCardButton("new-card", "Approve").tap();
  await page.getByRole("dialog", { name: "Approve $999.00 USDC?" }).waitFor();
});

test("the amount and the payee stay in view with the confirming button, however long the note is", async () => {
  sendPayment("phone", "long-note", "950", "A long note. ".repeat(77).slice(0, 1000), EXIT_PENDING);
  await showPendingPayments();
  await clickCardButton("long-note", "Approve");
  const dialog = page.getByRole("dialog");
  const button = dialog.getByRole("button", { name: "Approve payment" });
  for (const size of [PHONE_SIZE, { width: 320, height: 480 }, { width: 720, height: 320 }]) {
    await page.setViewportSize(size);
    await dialog.locator("bdi").evaluate((note) => note.scrollIntoView({ block: "end" }));
    await button.tap({ trial: true });
    await saveScreenshot(`phone-dialog-${size.width}`);
    for (const locator of [dialog.getByText("$950.00"), dialog.getByText(PAYEE), button]) assert.ok(await isInViewport(locator), `${locator} at ${size.width}`);
  }
});
