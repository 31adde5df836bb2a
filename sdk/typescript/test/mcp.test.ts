// The tool fetch_paid of `cuvane mcp`, and so the Go SDK's x402 client, between the reference MCP client and reference x402 sellers.

import assert from "node:assert/strict";
import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { createServer, type RequestListener, type ServerResponse } from "node:http";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import { Readable } from "node:stream";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Client } from "@modelcontextprotocol/sdk/client/index.js";
import { StdioClientTransport } from "@modelcontextprotocol/sdk/client/stdio.js";
import type { PaymentPayload } from "@x402/core/types";
import { ExactEvmScheme } from "@x402/evm/exact/server";
import { paymentMiddleware, x402ResourceServer } from "@x402/express";
import {
  declarePaymentIdentifierExtension,
  extractPaymentIdentifier,
  PAYMENT_IDENTIFIER,
} from "@x402/extensions/payment-identifier";
import { ExactSvmScheme } from "@x402/svm/exact/server";
import { fetchPurchase } from "cuvane/x402";
import express from "express";

import { decideNextPayment, getSignedTotal, PACKAGE_DIRECTORY, SECOND_PAYEES, waitUntil } from "./support/cluster.js";
import {
  assertCharged,
  buyReport,
  cluster,
  createBaseMarket,
  createSolanaMarket,
  MARKETS,
  type Market,
} from "./support/market.js";
import { runProgram } from "./support/process.js";
import { startServer } from "./support/server.js";

interface FetchResult {
  payment?: { status: string };
  file?: string;
  settlement?: string;
  http_status?: number;
  body?: string;
  body_base64?: string;
  truncated?: boolean;
}

type CallTool = (name: string, input: Record<string, unknown>, timeoutMs?: number) => Promise<FetchResult>;
type FetchPaid = (url: string, maxAmount?: string, requestId?: string) => Promise<FetchResult>;

function allowSeller(url: string): string {
  return `--private-seller=${new URL(url).host}`;
}

/** Starts `cuvane mcp`, allows it the loopback `sellerUrls`, and returns a call that throws the tool's errors. */
async function connectAgent(context: TestContext, market: Market, ...sellerUrls: string[]): Promise<FetchPaid> {
  const callTool = await connectHost(context, market, sellerUrls.map(allowSeller));
  return (url, maxAmount = "0.05", requestId = "order-1") =>
    callTool("fetch_paid", { request_id: requestId, url, max_amount: maxAmount });
}

async function connectHost(context: TestContext, market: Market, flags: string[]): Promise<CallTool> {
  const directory = await mkdtemp(join(tmpdir(), "cuvane-mcp-"));
  context.after(() => rm(directory, { recursive: true }));
  const [command, keyFile] = [join(PACKAGE_DIRECTORY, "build/cuvane"), join(directory, "agent.pem")];
  const env = { CUVANE_CONFIG_DIR: directory };
  await writeFile(keyFile, market.agentConfig.key.export({ type: "pkcs8", format: "pem" }), { mode: 0o600 });
  const rpcFlags = market.rpcUrl ? ["--solana-rpc-url", market.rpcUrl] : [];
  await runProgram(
    command,
    ["profile", "set", "dev", "--dev", cluster.devFile, "--key", keyFile, "--business", market.business, ...rpcFlags],
    { env },
  );
  const client = new Client({ name: "test", version: "1" });
  const args = ["mcp", market.wallet.id, ...flags];
  await client.connect(new StdioClientTransport({ command, args, env }));
  context.after(() => client.close());
  return async (name, input, timeout) => {
    const result = await client.callTool({ name, arguments: input }, undefined, { timeout });
    if (result.isError) {
      throw new Error(JSON.stringify(result.content));
    }
    return result.structuredContent as FetchResult;
  };
}

async function startListener(context: TestContext, listener: RequestListener): Promise<string> {
  const host = await startServer(context, createServer(listener), () => Promise.resolve());
  return `http://${host}/report`;
}

/** Starts the reference Express middleware. `onSettled` runs before it sends a paid response. */
async function startReferenceSeller(
  context: TestContext,
  { seller: { offer, facilitator } }: Market,
  onSettled?: (response: express.Response) => void,
): Promise<{ url: string; payments: PaymentPayload[] }> {
  const { scheme, network, payTo, asset, amount, extra } = offer;
  const payments: PaymentPayload[] = [];
  const server = new x402ResourceServer({
    getSupported: () =>
      Promise.resolve({ kinds: [{ x402Version: 2, scheme, network, extra }], extensions: [], signers: {} }),
    verify: (payment) => {
      payments.push(payment);
      return Promise.resolve({ isValid: true }); // The facilitator verifies as it settles, where it needs no simulation.
    },
    settle: (payment, requirements) => facilitator.settle(payment, requirements),
  }).register(network, network.startsWith("solana:") ? new ExactSvmScheme() : new ExactEvmScheme());
  const route = {
    accepts: { scheme, network, payTo, price: { asset, amount, extra } },
    extensions: { [PAYMENT_IDENTIFIER]: declarePaymentIdentifierExtension(true) },
  };
  let paidResponse: express.Response;
  server.onAfterSettle(({ result }) => Promise.resolve(result.success ? onSettled?.(paidResponse) : undefined));
  const application = express()
    .use((_request, response, next) => {
      response.set("Connection", "close"); // Otherwise Go's transport repeats a GET whose connection breaks.
      next();
    })
    .use(paymentMiddleware({ "GET /report": route, "POST /report": route }, server))
    .get("/report", (_request, response) => void (paidResponse = response).send("the report"))
    .post("/report", express.json(), (request, response) => void (paidResponse = response).json(request.body));
  return { url: await startListener(context, (request, response) => void application(request, response)), payments };
}

for (const [chain, createMarket] of MARKETS) {
  test(`${chain}: fetch_paid buys from the reference seller within max_amount`, async (context) => {
    const market = await createMarket(context);
    const { url } = await startReferenceSeller(context, market);
    const fetchPaid = await connectAgent(context, market, url);
    await assert.rejects(fetchPaid(url, "0.012344"), /price 0.012345 exceeds/);
    await assert.rejects(fetchPaid(url, "0"), /max_amount/);
    const { body, payment } = await fetchPaid(url, "0.012345");
    assert.deepEqual([body, payment?.status], ["the report", "signed"]);
    await assertCharged(market, "0.012345");
  });

  test(`${chain}: after the reference seller's response is lost, both SDKs repeat one payment and identifier`, async (context) => {
    const market = await createMarket(context);
    const { url, payments } = await startReferenceSeller(context, market, (response) => response.destroy());
    await assert.rejects((await connectAgent(context, market, url))(url), /outcome unknown.*Repeat fetch_paid/);
    // This seller keeps no responses, so it rejects a payment that it has settled.
    await assert.rejects((await connectAgent(context, market, url))(url), /status 402.*cuvane settlement/);
    const { description } = (await market.wallet.getPayment("order-1")).intent;
    await assert.rejects(
      buyReport({ ...market, seller: { ...market.seller, url } }, { purchaseId: "order-1", description }),
      /status 402/,
    );
    const [first, ...retries] = payments.map((payment) => ({
      ...payment.payload,
      id: extractPaymentIdentifier(payment),
    }));
    assert.match(first?.id ?? "", /^pay_/);
    assert.deepEqual(retries, [first, first]);
    await assertCharged(market, "0.012345");
  });

  test(`${chain}: an unlisted reference seller is paid within unlisted_payees, and once after a lost response`, async (context) => {
    const market = await createMarket(context);
    const { admin, business, wallet, policy } = market;
    let dropsResponse = false;
    const { url, payments } = await startReferenceSeller(
      context,
      market,
      (response) => dropsResponse && response.destroy(),
    );
    const fetchPaid = await connectAgent(context, market, url);
    const buy = (requestId: string): Promise<FetchResult> => fetchPaid(url, "0.05", requestId);
    await admin.putWalletPolicy(business, wallet.id, { ...policy, version: 2, payees: [] });
    await assert.rejects(buy("unlisted"), /payee_not_allowed/);
    await admin.putWalletPolicy(business, wallet.id, {
      ...policy,
      version: 3,
      payees: [],
      unlisted_payees: { per_payment_limit: "0.012345", daily_cap: "0.024690" },
      agent_limits: Object.fromEntries(policy.agents.map((agent) => [agent, { total_cap: "1" }])),
    });
    assert.equal((await buy("delivered")).body, "the report");

    // This payment uses up the cap, so its retry succeeds only as the same payment.
    dropsResponse = true;
    await assert.rejects(buy("lost"), /outcome unknown.*Repeat fetch_paid/);
    await assert.rejects(buy("lost"), /status 402.*cuvane settlement/);
    assert.equal(payments.length, 3);
    assert.deepEqual(payments[2]?.payload, payments[1]?.payload);
    await assert.rejects(buy("beyond"), /unlisted_cap_exceeded/);
    await assertCharged(market, "0.024690");
    assert.equal((await admin.getWallet(business, wallet.id)).budget.unlisted_payees?.remaining, "0.000000");
  });

  test(`${chain}: a version 1 seller that keeps its responses delivers on the retry`, async (context) => {
    const market = await createMarket(context, 1);
    const { seller } = market;
    const fetchPaid = await connectAgent(context, market, seller.url);
    seller.dropsNextResponse = true;
    await Promise.allSettled([fetchPaid(seller.url)]);
    assert.equal((await fetchPaid(seller.url)).body, "the report");
    await assertCharged(market, "0.012345");
  });
}

test("fetch_paid returns a payment that needs approval, and resumes it", async (context) => {
  const market = await createBaseMarket(context);
  const { url, offer } = market.seller;
  offer.amount = "150000000";
  const fetchPaid = await connectAgent(context, market, url);
  assert.equal((await fetchPaid(url, "150")).payment?.status, "pending_approval");
  await decideNextPayment(market, "approve");
  assert.equal((await fetchPaid(url, "150")).body, "the report");
  await assertCharged(market, "150.000000");
});

test("fetch_paid refuses a private address, also by name and after a redirect", async (context) => {
  const market = await createBaseMarket(context);
  let requestCount = 0;
  const url = await startListener(context, (_request, response) => response.end(String(++requestCount)));
  const redirectUrl = await startListener(context, (_request, response) =>
    response.writeHead(302, { Location: url }).end(),
  );
  await assert.rejects((await connectAgent(context, market))(url), /The address is private/);
  const fetchPaid = await connectAgent(context, market, redirectUrl);
  for (const target of [url, url.replace("127.0.0.1", "localhost"), redirectUrl]) {
    await assert.rejects(fetchPaid(target), /The address is private/);
  }
  assert.deepEqual(await (await connectAgent(context, market, redirectUrl, url))(redirectUrl), {
    http_status: 200,
    body: "1",
  });
});

test("fetch_paid truncates an endless body between characters, and encodes a binary one", async (context) => {
  const textUrl = await startListener(context, (_request, response) => {
    const source: Readable = new Readable({ read: () => source.push("€".repeat(1000)) });
    source.pipe(response);
  });
  const binaryUrl = await startListener(context, (_request, response) => response.end(Uint8Array.of(0xff)));
  const fetchPaid = await connectAgent(context, await createBaseMarket(context), textUrl, binaryUrl);
  const { body, truncated } = await fetchPaid(textUrl);
  assert.deepEqual([body?.length, truncated], [Math.floor(2 ** 20 / 3), true]);
  assert.deepEqual(await fetchPaid(binaryUrl), { http_status: 200, body_base64: "/w==" });
});

for (const [chain, createMarket] of MARKETS) {
  test(`${chain}: fetch_paid buys a POST resource, which approvers see, and its ID fits no other request`, async (context) => {
    const market = await createMarket(context);
    const { url, payments } = await startReferenceSeller(context, market);
    const callTool = await connectHost(context, market, [allowSeller(url)]);
    const input = {
      request_id: "order-1",
      url: `${url}?key=secret`,
      max_amount: 0.05,
      method: "post",
      body: { q: "rain" },
      description: "Forecast",
    };
    const result = await callTool("fetch_paid", input);
    assert.equal(result.body, '{"q":"rain"}');
    assert.ok(JSON.stringify(result).length < 400);
    const { description = "" } = (await market.wallet.getPayment("order-1")).intent;
    assert.equal(description.replace(/[0-9a-f]{32}$/, ""), `POST ${url}: Forecast #`);
    for (const change of [
      { body: '{"q":"snow"}' },
      { url },
      { method: "PUT" },
      { content_type: "text/plain" },
      { description: "" },
    ]) {
      await assert.rejects(callTool("fetch_paid", { ...input, ...change }), /request_id_conflict/);
    }
    await assert.rejects(callTool("fetch_paid", { ...input, method: "CONNECT" }), /method is/);
    await assert.rejects(callTool("fetch_paid", { ...input, method: "GET" }), /has a body/);
    assert.equal(payments.length, 1);
    await assertCharged(market, "0.012345");
  });

  test(`${chain}: fetch_paid signs nothing that the wallet's balance does not cover`, async (context) => {
    const market = await createMarket(context);
    const { url, offer } = market.seller;
    const callTool = await connectHost(context, market, [allowSeller(url), "--submit"]);
    const input = { request_id: "order-1", url, max_amount: "2000" };
    offer.amount = "1000000001";
    await assert.rejects(callTool("fetch_paid", input), /insufficient_funds.* has 1000.000000 USDC/);
    await assert.rejects(market.wallet.getPayment("order-1"), { code: "not_found" });
  });
}

test("a signed purchase is sent again although it has emptied the wallet", async (context) => {
  const market = await createSolanaMarket(context);
  await market.solana?.setUsdcBalance(market.wallet.address, 12345n);
  const buyResource = async (): Promise<FetchResult> =>
    (await connectAgent(context, market, market.seller.url))(market.seller.url);
  assert.deepEqual([(await buyResource()).body, (await buyResource()).body], ["the report", "the report"]);
});

test("a retry gets the response of a purchase that outlasted the host's timeout", async (context) => {
  const market = await createBaseMarket(context);
  const { facilitator } = market.seller;
  const settle = facilitator.settle.bind(facilitator);
  const timeout = new AbortController();
  facilitator.settle = async (...parameters) => {
    await sleep(60_000, undefined, timeout).catch(() => undefined);
    return settle(...parameters);
  };
  const { url, payments } = await startReferenceSeller(context, market);
  const callTool = await connectHost(context, market, [allowSeller(url)]);
  const input = { request_id: "order-1", url, max_amount: "0.05" };
  await assert.rejects(callTool("fetch_paid", input, 1500), /timed out/);
  timeout.abort();
  assert.equal((await callTool("fetch_paid", input)).body, "the report");
  assert.equal(payments.length, 1);
});

test("fetch_paid stores a large response whole in the output directory", async (context) => {
  const content = Buffer.alloc(3 << 20, "€");
  const url = await startListener(context, (request, response) =>
    response.end(request.url?.endsWith("?small") ? "a" : content),
  );
  const directory = await mkdtemp(join(tmpdir(), "cuvane-output-"));
  context.after(() => rm(directory, { recursive: true }));
  const callTool = await connectHost(context, await createBaseMarket(context), [
    allowSeller(url),
    `--output-directory=${directory}`,
  ]);
  const { file = "", body, truncated } = await callTool("fetch_paid", { request_id: "order-1", url, max_amount: "1" });
  assert.deepEqual([dirname(file), body, truncated], [directory, undefined, undefined]);
  assert.ok(content.equals(await readFile(file)));
  assert.equal(
    (await callTool("fetch_paid", { request_id: "order-2", url: `${url}?small`, max_amount: "1" })).body,
    "a",
  );
});

test("pay answers before finality, and delivers the payment", async (context) => {
  const market = await createBaseMarket(context);
  let deliveryCount = 0;
  const relayUrl = await startListener(context, (request, response) => {
    deliveryCount += Number(request.url?.endsWith("deliveries"));
    response.end(JSON.stringify({ outcome: "open", detail: "not finalized", retry_after_seconds: 120 }));
  });
  const callTool = await connectHost(context, market, ["--submit", `--relay-url=${relayUrl}`]);
  // A wait for finality would take 30 s. The OpenAI Agents SDK allows 5 s, which a loaded machine can exceed.
  const result = await callTool(
    "pay",
    { request_id: "order-1", payee: market.seller.offer.payTo, amount: "1" },
    15_000,
  );
  assert.deepEqual([result.payment?.status, result.settlement, deliveryCount], ["signed", "unknown", 1]);
});

test("fetch_paid resumes a purchase that was begun without a description", async (context) => {
  const market = await createBaseMarket(context);
  const { url } = market.seller;
  market.seller.rejectionReason = "busy";
  await assert.rejects(buyReport(market, { purchaseId: "order-1" }), { name: "OutcomeUnknownError" });
  market.seller.rejectionReason = undefined;
  assert.equal((await (await connectAgent(context, market, url))(url)).body, "the report");
  await assertCharged(market, "0.012345");
});

test("a POST that a 301 or 302 turns into a GET is not paid for, in either SDK", async (context) => {
  const market = await createBaseMarket(context);
  const { url } = await startReferenceSeller(context, market);
  const linkUrl = await startListener(context, (request, response) =>
    response.writeHead(Number(request.url?.split("?")[1]), { Location: `${url}?key=secret` }).end(),
  );
  const callTool = await connectHost(context, market, [allowSeller(url), allowSeller(linkUrl)]);
  const body = '{"q":"rain"}';
  const buyWithTool = (status: number): Promise<FetchResult> =>
    callTool("fetch_paid", { request_id: `go-${status}`, url: `${linkUrl}?${status}`, max_amount: "1", body });
  const buyWithSdk = (status: number): Promise<Response> =>
    fetchPurchase(market.createScheme({ purchaseId: `ts-${status}` }), `${linkUrl}?${status}`, {
      method: "POST",
      body,
    });
  const message = new RegExp(`no offer is payable.*turned the request into a GET of ${url} without its body`);
  for (const status of [301, 302]) {
    await assert.rejects(buyWithTool(status), message);
    await assert.rejects(buyWithSdk(status), { name: "NoPayableOfferError", message });
  }
  await assertCharged(market, "0.000000");
  assert.deepEqual([(await buyWithTool(303)).body, (await buyWithTool(308)).body], ["the report", body]);
  assert.equal(await (await buyWithSdk(303)).text(), "the report");
});

test("fetch_paid signs nothing for a payee without a token account", async (context) => {
  const market = await createSolanaMarket(context);
  const { url, offer } = market.seller;
  offer.payTo = SECOND_PAYEES.solana;
  const fetchPaid = await connectAgent(context, market, url);
  await assert.rejects(fetchPaid(url), /payee_account_missing/);
  await assertCharged(market, "0.000000");
  await market.solana?.setUsdcBalance(offer.payTo, 0n);
  assert.equal((await fetchPaid(url)).body, "the report");
});

test("the TypeScript SDK signs nothing for a payee without a token account, or from an empty wallet", async (context) => {
  const market = await createSolanaMarket(context);
  const buy = (purchaseId = "order-1"): Promise<string> => buyReport(market, { purchaseId });
  market.seller.offer.payTo = SECOND_PAYEES.solana;
  await assert.rejects(buy(), { name: "NoPayableOfferError", message: /payee_account_missing/ });
  await market.solana?.setUsdcBalance(SECOND_PAYEES.solana, 0n);
  await market.solana?.setUsdcBalance(market.wallet.address, 12344n);
  await assert.rejects(buy(), { name: "NoPayableOfferError", message: /insufficient_funds.* 0.012344 USDC/ });
  assert.equal(await getSignedTotal(market), "0.000000");
  await market.solana?.setUsdcBalance(market.wallet.address, 12345n);
  assert.equal(await buy(), "the report");
  await buy().catch(() => undefined); // The seller decides whether it delivers again.
  assert.deepEqual(market.seller.payloads[1], market.seller.payloads[0]);
  await assert.rejects(buy("order-2"), /insufficient_funds/);
  assert.equal(await getSignedTotal(market), "0.012345");
});

test("concurrent calls of fetch_paid together stay within the balance", async (context) => {
  const market = await createSolanaMarket(context);
  const { url, facilitator, payloads } = market.seller;
  await market.solana?.setUsdcBalance(market.wallet.address, 12345n);
  const settle = facilitator.settle.bind(facilitator);
  facilitator.settle = async (...parameters) => {
    await sleep(2000); // The other purchase makes its check meanwhile.
    return settle(...parameters);
  };
  const fetchPaid = await connectAgent(context, market, url);
  const results = await Promise.all(
    ["order-1", "order-2"].map((id) => fetchPaid(url, "1", id).then(({ body }) => body, String)),
  );
  assert.match(results.sort().join("\n"), /^Error.*insufficient_funds.*\nthe report$/);
  assert.deepEqual([await getSignedTotal(market), payloads.length], ["0.012345", 1]);
});

test("concurrent TypeScript purchases together stay within the balance", async (context) => {
  const market = await createSolanaMarket(context);
  const { facilitator, payloads } = market.seller;
  await market.solana?.setUsdcBalance(market.wallet.address, 2n * 12345n);
  const settle = facilitator.settle.bind(facilitator);
  facilitator.settle = async (...parameters) => {
    await waitUntil("the two purchases that the balance covers run at once", () => payloads.length >= 2);
    return settle(...parameters);
  };
  const results = await Promise.all(
    [1, 2, 3, 4].map((number) => buyReport(market, { purchaseId: `order-${number}` }).catch(String)),
  );
  assert.match(results.sort().join("\n"), /^(NoPayableOfferError.*insufficient_funds.*\n){2}the report\nthe report$/);
  assert.deepEqual([await getSignedTotal(market), payloads.length], ["0.024690", 2]);
});

test("a retry gets a free response that outlasted the host's timeout, once", async (context) => {
  const responses: ServerResponse[] = [];
  const url = await startListener(
    context,
    (_request, response) => responses.push(response) > 1 && response.end("later"),
  );
  const callTool = await connectHost(context, await createBaseMarket(context), [allowSeller(url)]);
  const input = { request_id: "order-1", url, max_amount: "1", body: "query" };
  await assert.rejects(callTool("fetch_paid", input, 1500), /timed out/);
  await waitUntil("the seller has the request", () => responses.length > 0);
  await callTool("get_budget", {}); // The server has then read the cancellation.
  responses[0]?.end("first");
  await sleep(200); // An earlier retry joins the call, and gets the same response.
  assert.equal((await callTool("fetch_paid", input)).body, "first");
  assert.equal((await callTool("fetch_paid", input)).body, "later");
});

test("fetch_paid signs nothing if the relay reports a blocked payee", async (context) => {
  const market = await createBaseMarket(context);
  const relayUrl = await startListener(context, (_request, response) =>
    response.writeHead(422).end(JSON.stringify({ code: "transfer_blocked", detail: "the payee is blocked" })),
  );
  const { url } = market.seller;
  const callTool = await connectHost(context, market, [allowSeller(url), "--submit", `--relay-url=${relayUrl}`]);
  await assert.rejects(callTool("fetch_paid", { request_id: "order-1", url, max_amount: "1" }), /transfer_blocked/);
  await assertCharged(market, "0.000000");
});
