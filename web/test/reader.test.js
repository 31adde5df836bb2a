// A reader's console, whose key the cluster denies some calls that an admin's console makes.
import assert from "node:assert/strict";
import { test } from "node:test";
import { createWallets, fixture, loadPage, openConsole, page, registerHooks } from "./browser.js";
import { PAYEE } from "./fixture.js";

const EXIT_INVALID = 1;

registerHooks(() => openConsole("reader"));

test("a reader sees which withdrawals were signed", async () => {
  createWallets("exit", "100");
  fixture.run(`withdraw exit signed --to ${PAYEE} --amount 7 --sign-only --yes`);
  fixture.run(`withdraw exit unfunded --to ${PAYEE} --amount 8 --yes`, EXIT_INVALID);
  await loadPage("#changes");
  await page.getByText("Create wallet exit").waitFor();
  const statuses = await page.locator("summary", { hasText: "Withdraw" }).locator(".badge:first-child").allTextContents();
  assert.deepEqual(statuses, ["Not signed", "Signed"]);
});
