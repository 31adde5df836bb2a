// The cluster, the console and the page that the tests of one file share. $SCREENSHOT_DIRECTORY receives a picture of each view.
/** @import { Browser, Locator, Page } from "playwright-core" */
import assert from "node:assert/strict";
import { execSync } from "node:child_process";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, afterEach, before } from "node:test";
import { chromium } from "playwright-core";
import { Fixture, PAYEE } from "./fixture.js";

export const TIME_ZONE = "America/Los_Angeles";
export const DESKTOP_SIZE = { width: 1280, height: 780 };
export const PHONE_SIZE = { width: 375, height: 720 };

export const fixture = new Fixture();
/** @type {Browser} */
let browser;
/** @type {Page} */
export let page;
/** @type {{ url: string, token: string }} */
export let server;
/** @type {string[]} */
const pageErrors = [];

/** @type {(wallet: string, requestId: string, amount: string, description: string, exitCode?: number, payee?: string) => string} */
export const sendPayment = (wallet, requestId, amount, description, exitCode = 0, payee = PAYEE) =>
  fixture.run(["pay", wallet, requestId, "--key", "agent", "--to", payee, "--amount", amount, "--description", description], exitCode);

/** @type {(wallet: string, requestId: string) => string} */
export const getStatus = (wallet, requestId) => JSON.parse(fixture.run(`show ${wallet} ${requestId} --json`)).status;

/** @type {(ids: string, dailyCap: string) => string} */
export const createWallets = (ids, dailyCap) =>
  fixture.run(`wallet create ${ids} --agent agent --payee ${PAYEE} --per-payment-limit 2000 --daily-cap ${dailyCap} --approval-above 900`);

/** @type {(wallet: string) => Record<string, unknown>} */
export const readPolicy = (wallet) => JSON.parse(fixture.run(`policy show --json ${wallet}`.trim()));

/** @type {(name: string) => string} */
export const readPublicKey = (name) => /[0-9a-f]{64}/.exec(fixture.run(`key show ${name} --json`))?.[0] ?? "";

/**
 * @param {string} wallet Empty for the business.
 * @param {Record<string, unknown>} fields
 */
export function editPolicy(wallet, fields, exitCode = 0, key = "admin") {
  const policy = readPolicy(wallet);
  writeFileSync(join(fixture.directory, "policy.json"), JSON.stringify({ ...policy, ...fields }));
  return fixture.run(`policy apply --json --key ${key} --file policy.json --base-version ${policy.version} ${wallet}`.trim(), exitCode);
}

/** @type {(name: string) => Promise<void>} */
export const clickButton = (name) => page.getByRole("button", { name, exact: true }).click();

/** @type {(name: string) => Promise<void>} */
export const openView = (name) => page.getByRole("link", { name, exact: true }).click();

/** @type {(description: string, name: string) => Promise<void>} */
export const clickCardButton = (description, name) => page.locator("article", { hasText: description }).getByRole("button", { name }).click();

/** @type {() => Promise<string>} */
export const getFocusedText = () => page.evaluate(() => document.activeElement === document.body ? "" : document.activeElement?.textContent ?? "");

/** @type {(locator: Locator) => Promise<boolean>} */
export const isInViewport = (locator) => locator.evaluate((element) => {
  const { top, left, bottom, right } = element.getBoundingClientRect();
  return top >= 0 && left >= 0 && bottom <= innerHeight && right <= innerWidth;
});

/** @param {string} key */
export async function openConsole(key) {
  server = await fixture.startConsole(key);
  await page.goto(server.url);
  await submitToken(server.token);
}

/** @param {string} hash */
export async function loadPage(hash) {
  await page.goto("about:blank");
  await page.goto(`${server.url}/${hash}`);
}

/** @param {string} name */
export async function saveScreenshot(name, target = page, isFullPage = false) {
  if (!process.env.SCREENSHOT_DIRECTORY) return;
  await target.locator('.guarded[aria-disabled="true"]').first().waitFor({ state: "detached" });
  await target.screenshot({ path: join(process.env.SCREENSHOT_DIRECTORY, `${name}.png`), fullPage: isFullPage });
}

/**
 * @param {import("playwright-core").BrowserContextOptions} contextOptions
 * @returns {Promise<Page>} A page that shares no storage with the others.
 */
export async function openPage(contextOptions) {
  const opened = await (await browser.newContext({ viewport: DESKTOP_SIZE, locale: "en-US", timezoneId: TIME_ZONE, ...contextOptions })).newPage();
  opened.on("pageerror", (error) => pageErrors.push(error.message));
  opened.on("console", (message) => /Content Security Policy/.test(message.text()) && pageErrors.push(message.text()));
  return opened;
}

/** @param {string} token */
export async function submitToken(token) {
  await page.getByLabel("Access token").fill(token);
  await clickButton("Unlock");
}

/**
 * Registers the hooks that start and stop the cluster, an admin's console and the browser.
 * @param {() => unknown} prepare Runs once they have started.
 * @param {import("playwright-core").BrowserContextOptions} contextOptions
 */
export function registerHooks(prepare, contextOptions = {}) {
  before(async () => {
    await fixture.start();
    server = await fixture.startConsole("admin");
    const executablePath = process.env.CHROMIUM ?? execSync("command -v chromium", { encoding: "utf8" }).trim();
    browser = await chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic", "--ignore-certificate-errors"] });
    page = await openPage(contextOptions);
    await prepare();
  });

  afterEach(() => assert.deepEqual(pageErrors.splice(0), []));

  after(async () => {
    await browser?.close();
    await fixture.stop();
  });
}
