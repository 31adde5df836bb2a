/** @import { CDPSession, Page } from "playwright-core" */
import assert from "node:assert/strict";
import { openPage, PHONE_SIZE, saveScreenshot } from "./browser.js";

/** A browser profile with its own authenticator. */
export class Phone {
  promptCount = 0;

  /**
   * @param {Page} page
   * @param {CDPSession} devTools
   * @param {string} authenticatorId
   * @param {string} origin That of the hosted console.
   */
  constructor(page, devTools, authenticatorId, origin) {
    this.origin = origin;
    this.page = page;
    /** @param {boolean} isUserVerified */
    this.setUserVerified = (isUserVerified) => devTools.send("WebAuthn.setUserVerified", { authenticatorId, isUserVerified });
    devTools.on("WebAuthn.credentialAsserted", () => this.promptCount++);
  }

  /** @param {string} origin */
  static async create(origin) {
    const page = await openPage({ viewport: PHONE_SIZE, hasTouch: true, isMobile: true, ignoreHTTPSErrors: true });
    const devTools = await page.context().newCDPSession(page);
    await devTools.send("WebAuthn.enable");
    const { authenticatorId } = await devTools.send("WebAuthn.addVirtualAuthenticator", {
      options: { protocol: "ctap2", transport: "internal", hasResidentKey: true, hasUserVerification: true, isUserVerified: true },
    });
    return new Phone(page, devTools, authenticatorId, origin);
  }

  /** @param {string} name */
  tapButton(name) {
    return this.page.getByRole("button", { name, exact: true }).tap();
  }

  /** @param {string | RegExp} text */
  waitForText(text) {
    return this.page.getByText(text).first().waitFor();
  }

  /** @param {string} link A whole URL, or a fragment. */
  async openLink(link) {
    await this.page.goto("about:blank");
    await this.page.goto(new URL(link, `${this.origin}/?business=acme`).href);
  }

  async signIn() {
    await this.tapButton("Sign in with a passkey");
    await this.page.getByRole("navigation").waitFor();
  }

  /** @param {string} name */
  async createPasskey(name) {
    await this.openLink("#enroll");
    await this.page.getByLabel("Your name").fill(name);
    await this.page.getByLabel("This device").fill("Work phone");
    await this.checkLayout("enroll");
    await this.tapButton("Create passkey");
    const link = await this.page.getByLabel("Enrollment link").inputValue();
    await this.checkLayout("enrollment-link");
    return { link, code: await this.page.locator(".passkey-code").innerText() };
  }

  /** @param {string} name */
  async checkLayout(name) {
    await saveScreenshot(`hosted-${name}`, this.page);
    assert.equal(await this.page.evaluate(() => document.documentElement.scrollWidth), PHONE_SIZE.width, `${name} scrolls sideways`);
  }
}
