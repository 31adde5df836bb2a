// The hosted console over HTTPS, on phones whose passkeys are in Chromium's virtual authenticator.
/** @import { AddressInfo } from "node:net" */
import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { text as readText } from "node:stream/consumers";
import { after, test } from "node:test";
import { createWallets, DESKTOP_SIZE, fixture, getStatus, openConsole, page as desktop, registerHooks, saveScreenshot, sendPayment } from "./browser.js";
import { EXIT_PENDING, EXIT_REFUSED, PAYEE, UNLISTED_PAYEE } from "./fixture.js";
import { Phone } from "./phone.js";

const PAYEE_NAME = "=Müller <b>Freight</b>";

/** @type {(number: number) => string} */
const formatBaseAddress = (number) => `0x${String(number).padStart(40, "0")}`;

const webhooks = new EventEmitter();
/** Receives the webhooks, and is also another origin with the console's relying party ID. */
const otherServer = createServer(async (request, response) => {
  if (request.method === "POST") {
    const { type, data } = JSON.parse(await readText(request));
    webhooks.emit(type, data);
  }
  response.setHeader("Content-Type", "text/html").end();
});
let [origin, otherOrigin] = ["", ""];
/** @type {Phone} */
let owner;
/** @type {Phone} */
let controller;
/** @type {Phone} */
let buyer;

/** @type {(wallet: string[], edit: (text: string) => string, exitCode?: number) => void} */
const editPolicyFile = (wallet, edit, exitCode = 0) => {
  writeFileSync(join(fixture.directory, "policy.yaml"), edit(fixture.run(["policy", "show", ...wallet])));
  fixture.run(["policy", "apply", ...wallet, "--file", "policy.yaml"], exitCode);
};

registerHooks(async () => {
  await once(otherServer.listen(0, "127.0.0.1"), "listening");
  const { port } = /** @type {AddressInfo} */ (otherServer.address());
  [origin, otherOrigin] = [await fixture.startHost(), `http://localhost:${port}`];
  fixture.startNotifier(`http://127.0.0.1:${port}`, origin);
  [owner, controller, buyer] = [await Phone.create(origin), await Phone.create(origin), await Phone.create(origin)];
  createWallets("purchasing travel", "10000");
  const payees = Array.from({ length: 1000 }, (_, index) => formatBaseAddress(index + 1));
  fixture.run(`wallet create vendors --chain base --agent agent --payee ${payees.join(" --payee ")} --per-payment-limit 5 --daily-cap 5`);
});
after(() => otherServer.close());

test("a passkey is enrolled from its link, in the CLI, the local console or the hosted one", async () => {
  const first = await owner.createPasskey("owner");
  await owner.tapButton("Go to sign-in");
  await owner.tapButton("Sign in with a passkey");
  await owner.waitForText("has not enrolled this passkey");
  fixture.run(["passkey", "add", first.link, "--role", "admin,approver", "--same-person-as", "admin", "--yes"]);
  assert.equal(JSON.parse(fixture.run("passkey list --json")).code, first.code);

  const second = await controller.createPasskey("controller");
  await openConsole("admin");
  await desktop.getByRole("link", { name: "People" }).click();
  await desktop.getByLabel("The link that they sent you").fill(second.link);
  await desktop.getByRole("button", { name: "Open" }).click();
  await desktop.getByText(second.code).waitFor();
  await desktop.locator("form").getByLabel("Admin").check();
  await saveScreenshot("people");
  await desktop.getByRole("button", { name: "Review enrollment" }).click();
  await desktop.getByRole("button", { name: "Sign", exact: true }).click();
  await desktop.getByText("The change is in force.").waitFor();
  fixture.run("business confirm-key --key second-admin");
  editPolicyFile([], (text) => text.replace("admin_quorum: 1", "admin_quorum: 2"));

  const third = await buyer.createPasskey("buyer");
  await owner.openLink(third.link);
  await owner.signIn();
  await owner.waitForText(third.code);
  await owner.checkLayout("people");
  const webhook = once(webhooks, "change.pending");
  await owner.tapButton("Review enrollment");
  await owner.tapButton("Sign");
  await owner.waitForText("1 more admin must sign it");
  assert.doesNotMatch(fixture.run("passkey list"), /buyer/);
  await controller.openLink((await webhook)[0].console_url);
  await controller.signIn();
  await cosignChange(controller, "Business policy");
  assert.match(fixture.run("passkey list"), /buyer +approver +Work phone/);
});

/**
 * @param {Phone} phone
 * @param {string} summary
 */
async function cosignChange(phone, summary) {
  await phone.page.locator("summary", { hasText: summary }).filter({ hasText: "1 of 2 admins" }).tap();
  await phone.page.locator(".diff").waitFor();
  await phone.checkLayout("changes");
  await phone.tapButton("Co-sign");
  await phone.tapButton("Sign");
  await phone.waitForText("The change is in force.");
}

test("an approver opens a webhook's link and approves, and the agent's payment is signed", async () => {
  const webhook = once(webhooks, "payment.pending_approval");
  sendPayment("purchasing", "order:1", "950", "Three office chairs", EXIT_PENDING);
  const [{ console_url: link }] = await webhook;

  const stranger = await Phone.create(origin);
  await stranger.openLink(link);
  await stranger.tapButton("Sign in with a passkey");
  await stranger.waitForText("has no such passkey");
  assert.equal((await stranger.page.request.get(`${origin}/api/payments`)).status(), 401);

  await buyer.openLink(link);
  await buyer.waitForText("Signing in only lets");
  await buyer.checkLayout("sign-in");
  await buyer.signIn();
  await buyer.openLink(link);
  await buyer.waitForText("Three office chairs");
  await buyer.checkLayout("approval");
  assert.equal(buyer.promptCount, 1);

  await buyer.tapButton("Approve");
  await buyer.checkLayout("approval-dialog");
  await buyer.tapButton("Approve payment");
  await buyer.waitForText("You approved it.");
  assert.equal(buyer.promptCount, 2);
  sendPayment("purchasing", "order:1", "950", "Three office chairs");
  await buyer.page.locator(".badge", { hasText: "Signed" }).waitFor();
  await buyer.waitForText("buyer (you)");
});

test("a session alone, a replayed assertion, one for another payment and one from another origin approve nothing", async () => {
  for (const requestId of ["first", "second"]) sendPayment("purchasing", requestId, "960", "Equal intent", EXIT_PENDING);
  await buyer.openLink("#approvals?wallet=purchasing&request_id=first");
  const captured = buyer.page.waitForRequest((request) => "cuvane-console-assertion" in request.headers());
  for (const name of ["Approve", "Approve payment", "Retract", "Retract approval"]) await buyer.tapButton(name);
  await buyer.waitForText("You retracted your approval.");
  const approval = await captured;
  const { "cuvane-console-session": session = "", "cuvane-console-assertion": assertion = "" } = approval.headers();
  /** @type {(requestId: string, header: string) => Promise<Record<string, string>>} */
  const sendApproval = async (requestId, header) => (await buyer.page.request.post(
    `${origin}/api/wallets/purchasing/payments/${requestId}/approvals?deadline=${Date.now() + 60_000}`,
    { data: approval.postData() ?? "", headers: { "Cuvane-Console-Session": session, "Cuvane-Console-Assertion": header } })).json();

  assert.match((await sendApproval("first", assertion)).detail ?? "", /an earlier copy of this signed request was executed, and only this copy failed/);
  assert.match((await sendApproval("second", assertion)).detail ?? "", /challenge is that of another request/);
  /** @param {string} pageOrigin */
  const approveFromOrigin = async (pageOrigin) => {
    const { challenge = "", timestamp } = await sendApproval("second", "");
    await buyer.page.goto(pageOrigin);
    const signed = await buyer.page.evaluate(async (bytes) => {
      const credential = await navigator.credentials.get({ publicKey: { challenge: new Uint8Array(bytes), userVerification: "required" } });
      return /** @type {PublicKeyCredential} */ (credential).toJSON().response;
    }, [...Buffer.from(challenge, "base64")]);
    const [data, clientData, signature] = [signed.authenticatorData, signed.clientDataJSON, signed.signature].map((text) => Buffer.from(text, "base64url").toString("base64"));
    return sendApproval("second", JSON.stringify({ authenticator_data: data, client_data_json: clientData, signature, timestamp }));
  };
  assert.match((await approveFromOrigin(otherOrigin)).detail ?? "", /clientDataJSON.origin is "http:/);
  assert.deepEqual([getStatus("purchasing", "first"), getStatus("purchasing", "second")], ["pending_approval", "pending_approval"]);
  assert.equal((await approveFromOrigin(origin)).status, "approved");
});

test("an admin without a terminal adds a named payee and raises a cap, and a second one co-signs", async () => {
  await owner.openLink("#wallets");
  await owner.page.getByRole("link", { name: "Manage" }).first().waitFor();
  await owner.checkLayout("wallets");
  await owner.page.getByRole("link", { name: "Manage" }).first().tap();
  await owner.page.getByLabel("Daily cap", { exact: true }).fill("11,50");
  await owner.tapButton("Review changes");
  await owner.waitForText('Daily cap: "11,50" must be dollars');
  await owner.page.getByLabel("Daily cap", { exact: true }).fill("$11,500");
  await owner.page.getByLabel("Payee address").fill(` ${UNLISTED_PAYEE} `);
  await owner.page.getByLabel("Payee name").fill(PAYEE_NAME);
  await owner.tapButton("Review changes");
  await owner.page.getByRole("dialog").waitFor();
  const addedLines = (await owner.page.locator("dialog ins").allTextContents()).filter((line) => !line.startsWith("+version"));
  assert.deepEqual(addedLines, ["+payee_names:", `+  ${UNLISTED_PAYEE}: ${PAYEE_NAME}  # payee_names`, `+  - ${UNLISTED_PAYEE}  # payees`, '+daily_cap: "11500.00"']);
  await owner.checkLayout("review");
  await owner.tapButton("Sign");
  await owner.waitForText("1 more admin must sign it");
  sendPayment("purchasing", "too-early", "5", "", EXIT_REFUSED, UNLISTED_PAYEE);

  await controller.openLink("#changes");
  await cosignChange(controller, "Business policy");
  await cosignChange(controller, "Policy of wallet purchasing");
  sendPayment("purchasing", "freight", "5", "@SUM(1)", 0, UNLISTED_PAYEE);
  await buyer.openLink("#payments");
  await buyer.waitForText(PAYEE_NAME);
  await buyer.checkLayout("payments");
});

test("a payee is found among 1,000 and removed, by a change that spans log entries", async () => {
  await owner.openLink("#policy?wallet=vendors");
  await owner.page.getByLabel("Find a payee").fill("0000123");
  for (const name of [`Remove ${formatBaseAddress(123)}`, "Review changes", "Sign"]) await owner.tapButton(name);
  await owner.waitForText("1 more admin must sign it");
  await controller.openLink("#changes");
  await cosignChange(controller, "Policy of wallet vendors");
  const { payees } = JSON.parse(fixture.run("policy show vendors --json"));
  assert.deepEqual([payees.length, payees.includes(formatBaseAddress(123))], [999, false]);
});

test("an edit that another change has overtaken is not signed", async () => {
  await owner.openLink("#policy?wallet=travel");
  await owner.page.getByLabel("Monthly cap").fill("900");
  await owner.tapButton("Review changes");
  await owner.page.getByRole("dialog").waitFor();
  fixture.run("freeze travel");
  const { promptCount } = owner;
  await owner.tapButton("Sign");
  await owner.waitForText("The policy has changed since this page read it.");
  assert.deepEqual([owner.promptCount, fixture.run("change list --json")], [promptCount, ""]);
});

test("one admin freezes a wallet, and two lift the freeze", async () => {
  await controller.openLink("#policy?wallet=purchasing");
  await controller.waitForText(PAYEE_NAME);
  await controller.checkLayout("wallet");
  await controller.tapButton("Freeze");
  await controller.checkLayout("freeze");
  await controller.tapButton("Freeze now");
  await controller.waitForText("This wallet is frozen");
  sendPayment("purchasing", "while-frozen", "5", "", EXIT_REFUSED);
  fixture.run("freeze purchasing");
  await controller.tapButton("Unfreeze");
  await controller.tapButton("Sign");
  await controller.waitForText("1 more admin must sign it");
  await owner.openLink("#changes");
  await cosignChange(owner, "Policy of wallet purchasing");
  sendPayment("purchasing", "after-freeze", "5", "");
});

test("a passkey's freeze outlasts an outage without another prompt", async () => {
  const phone = controller;
  await phone.openLink("#policy?wallet=vendors");
  await phone.tapButton("Freeze");
  const { promptCount } = phone;
  const callIds = new Set();
  phone.page.on("request", (request) => request.url().includes("/api/freeze") && callIds.add(new URL(request.url()).searchParams.get("call_id")));
  const waitForUnavailableResponse = () => phone.page.waitForResponse((response) => response.url().includes("/api/freeze") && response.status() === 503);
  fixture.signalNodes("SIGSTOP", 0, 1, 2);
  try {
    await phone.tapButton("Freeze now");
    await phone.waitForText("Your freeze is not confirmed");
    await phone.checkLayout("freeze-retry");
    await phone.tapButton("Stop waiting");
    await phone.waitForText("Your freeze may or may not have been recorded.");
    await phone.tapButton("Freeze now");
    await waitForUnavailableResponse();
    await waitForUnavailableResponse();
    await phone.page.evaluate(() => {
      const getTime = Date.now;
      Date.now = () => getTime() + 270_000;
    });
    await waitForUnavailableResponse();
    await waitForUnavailableResponse();
    assert.equal(phone.promptCount, promptCount + 2);
  } finally {
    fixture.signalNodes("SIGCONT", 0, 1, 2);
  }
  await phone.waitForText("This wallet is frozen");
  assert.equal(callIds.size, 2, "each press of the button has one call ID");
  const readFreezeCount = () => JSON.parse(fixture.run("wallet show vendors --json")).freeze_count;
  // The console's server still repeats the first press.
  for (const deadline = Date.now() + 60_000; readFreezeCount() < callIds.size && Date.now() < deadline;) await phone.page.waitForTimeout(200);
  assert.equal(readFreezeCount(), callIds.size);
});

test("a tier that an admin edits counts only the people whom it names", async () => {
  await owner.openLink("#policy?wallet=purchasing");
  await owner.tapButton("Add a tier");
  await owner.page.getByLabel("Above, in dollars").last().fill("1500");
  await owner.page.getByLabel("From these people").last().fill("owner, controller");
  await owner.checkLayout("tiers");
  for (const name of ["Review changes", "Sign"]) await owner.tapButton(name);
  await owner.waitForText("1 more admin must sign it");
  await controller.openLink("#changes");
  await cosignChange(controller, "Policy of wallet purchasing");
  sendPayment("purchasing", "large", "1600", "", EXIT_PENDING, UNLISTED_PAYEE);
  for (const phone of [buyer, controller]) {
    await phone.openLink("#approvals?wallet=purchasing&request_id=large");
    await phone.waitForText("controller, owner");
    await phone.checkLayout("named-tier");
    for (const name of ["Approve", "Approve payment"]) await phone.tapButton(name);
    await phone.waitForText("You approved it.");
    assert.equal(getStatus("purchasing", "large"), phone === buyer ? "pending_approval" : "approved");
  }
});

test("a passkey cannot co-sign a withdrawal", async () => {
  fixture.run(`withdraw purchasing exit --to ${PAYEE} --amount 7 --sign-only`, EXIT_PENDING);
  await controller.openLink("#changes");
  await controller.page.locator("summary", { hasText: "Withdraw" }).tap();
  await controller.waitForText("Only a key file can co-sign this change.");
  assert.equal(await controller.page.getByRole("button", { name: "Co-sign" }).count(), 0);
});

test("a month's export has each final payment once, with names, and no cell is a formula", async () => {
  await buyer.openLink("#export");
  const download = buyer.page.waitForEvent("download");
  await buyer.tapButton("Download CSV");
  const [header = "", ...rows] = readFileSync(await (await download).path(), "utf8").trimEnd().split("\n");
  await buyer.checkLayout("export");
  assert.match(header, /^\ufeffcreated_at,.*,payee_name,approver_names,payee_wallet$/);
  assert.deepEqual(rows.map((row) => row.split(",")[4]), ["after-freeze", "while-frozen", "freight", "too-early", "order:1"]);
  assert.ok(rows[2]?.includes(",'@SUM(1),") && rows[2].endsWith(`,'${PAYEE_NAME},,`) && rows[4]?.endsWith(",buyer,"), rows.join("\n"));
});

test("the audit verifies the passkeys' assertions", () => {
  fixture.run("audit export --output audit.jsonl");
  assert.match(fixture.run("audit verify --manifest dev/manifest.json audit.jsonl"), /The export is valid.*3 signed.*with 1 approval/s);
});

test("a failed prompt signs nothing, and signing out or removing the passkey ends a session", async () => {
  await buyer.openLink("#approvals?wallet=purchasing&request_id=first");
  await buyer.setUserVerified(false);
  await buyer.tapButton("Approve");
  await buyer.tapButton("Approve payment");
  await buyer.waitForText("This attempt had no effect. The passkey prompt was canceled");
  assert.equal(getStatus("purchasing", "first"), "pending_approval");

  fixture.run("passkey remove buyer --yes", EXIT_PENDING);
  fixture.run("passkey remove buyer --yes --key second-admin");
  await buyer.openLink("#payments");
  await buyer.waitForText("This passkey has no role in business");

  await owner.page.setViewportSize(DESKTOP_SIZE);
  await owner.openLink("#policy?wallet=purchasing");
  await owner.waitForText(PAYEE_NAME);
  await saveScreenshot("hosted-desktop", owner.page);
  await owner.tapButton("Sign out");
  await owner.waitForText("Sign in with a passkey");
});
