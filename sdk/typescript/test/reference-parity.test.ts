// Compares fetchPurchase with the reference x402 client, which pays the same sellers from a local key.

import assert from "node:assert/strict";
import { createServer } from "node:http";
import { text } from "node:stream/consumers";
import { test, type TestContext } from "node:test";

import { decodePaymentSignatureHeader } from "@x402/core/http";
import type { PaymentPayload } from "@x402/core/types";
import { ExactEvmScheme } from "@x402/evm/exact/client";
import { wrapFetchWithPayment, x402Client } from "@x402/fetch";
import type { Authorization } from "cuvane";
import { fetchPurchase } from "cuvane/x402";
import { generatePrivateKey, privateKeyToAccount } from "viem/accounts";

import { getSignedTotal, PAYEES } from "./support/cluster.js";
import { createBaseMarket, MARKETS, type Market } from "./support/market.js";
import { startServer } from "./support/server.js";

const ORDER = { purchaseId: "order-1" };

interface EchoSeller {
  url: string;
  payments: PaymentPayload[];
}

/** Answers a paid request with a description of it. `/redirect/STATUS` redirects before, and `/download` after a payment. */
async function startEchoSeller(context: TestContext, market: Market, terms: object = {}): Promise<EchoSeller> {
  const payments: PaymentPayload[] = [];
  const host = await startServer(context, createServer({ maxHeaderSize: 1 << 20 }), async (request, response) => {
    const { url = "", method, headers } = request;
    const body = await text(request);
    const header = headers["payment-signature"];
    if (url.startsWith("/redirect/")) {
      response.writeHead(Number(url.slice(-3)), { Location: "/" }).end();
    } else if (typeof header !== "string") {
      const required = { x402Version: 2, resource: { url }, accepts: [market.seller.offer], ...terms };
      response.writeHead(402, { "Payment-Required": Buffer.from(JSON.stringify(required)).toString("base64") }).end();
    } else {
      payments.push(decodePaymentSignatureHeader(header));
      const description = JSON.stringify([
        method,
        headers["content-type"],
        headers.authorization,
        headers.referer,
        body,
      ]);
      const boundary = headers["content-type"]?.split("boundary=")[1];
      response.writeHead(url === "/download" ? 303 : 200, { Location: "/file" });
      response.end(boundary === undefined ? description : description.replaceAll(boundary, ""));
    }
  });
  return { url: `http://${host}`, payments };
}

/** Omits the parts of `payment` that depend on the payer or the time. */
function describePayment({ payload, ...terms }: PaymentPayload): object {
  const { to, value } = payload.authorization as Authorization;
  return { ...terms, to, value: BigInt(value) };
}

type RequestFactory = (url: string) => [input: string | URL | Request, init?: RequestInit];

async function assertSameResult(
  context: TestContext,
  market: Market,
  terms: object,
  createRequest: RequestFactory,
): Promise<void> {
  const { url, payments } = await startEchoSeller(context, market, terms);
  const client = new x402Client().register("eip155:*", new ExactEvmScheme(privateKeyToAccount(generatePrivateKey())));
  const expected = await wrapFetchWithPayment(fetch, client)(...createRequest(url));
  const actual = await fetchPurchase(market.createScheme(ORDER), ...createRequest(url));
  assert.deepEqual([actual.status, await actual.text()], [expected.status, await expected.text()]);
  const [expectedPayment, ...actualPayments] = payments.map(describePayment);
  assert.deepEqual(actualPayments, [expectedPayment]);
}

function createForm(): FormData {
  const form = new FormData();
  form.append("file", new Blob(["query"]), "query.txt");
  return form;
}

const REQUESTS: Record<string, RequestFactory> = {
  "a URL and headers": (url) => [new URL(url), { headers: [["Authorization", "Bearer token"]] }],
  "a Request": (url) => [new Request(url, { method: "PUT", body: "query", referrer: `${url}/catalog` })],
  "a form": (url) => [url, { method: "POST", body: createForm() }],
  "a stream": (url) => [url, { method: "POST", body: new Blob(["query"]).stream(), duplex: "half" }],
  bytes: (url) => [url, { method: "POST", body: Buffer.from("query") }],
  "a 303 before the offer": (url) => [`${url}/redirect/303`, { method: "POST", body: "query" }],
  "a 307 before the offer": (url) => [`${url}/redirect/307`, { method: "POST", body: "query" }],
  "a manual redirect after the payment": (url) => [`${url}/download`, { redirect: "manual" }],
};

for (const [name, createRequest] of Object.entries(REQUESTS)) {
  test(`a purchase with ${name} equals the reference client's`, async (context) => {
    await assertSameResult(context, await createBaseMarket(context), {}, createRequest);
  });
}

test("only the origin of the offer receives the payment, and only the first origin the caller's credentials", async (context) => {
  const market = await createBaseMarket(context);
  const required = { x402Version: 2, resource: { url: "/" }, accepts: [market.seller.offer] };
  const received = new Set<string>();
  const startOrigin = (name: string, status: number, nextHost?: string): Promise<string> =>
    startServer(context, createServer(), async (request, response) => {
      const names = ["authorization", "cookie", "payment-signature"].filter((header) => header in request.headers);
      received.add([name, request.method, await text(request), ...names].join());
      if (name === "seller" && !names.includes("payment-signature")) {
        response.writeHead(402, { "Payment-Required": btoa(JSON.stringify(required)) }).end();
      } else {
        response.writeHead(status, { Location: nextHost === undefined ? "/" : `http://${nextHost}/` }).end(name);
      }
    });
  const host = await startOrigin("link", 307, await startOrigin("seller", 303, await startOrigin("download", 200)));
  const init = { method: "POST", body: "query", headers: { Authorization: "Bearer token", Cookie: "id=1" } };
  const response = await fetchPurchase(market.createScheme(ORDER), `http://${host}`, init);
  assert.deepEqual([response.redirected, await response.text()], [true, "download"]);
  assert.deepEqual(
    [...received],
    [
      "link,POST,query,authorization,cookie",
      "seller,POST,query",
      "seller,POST,query,payment-signature",
      "download,GET,",
    ],
  );
  const loopUrl = `http://${await startOrigin("seller", 302)}`;
  await assert.rejects(fetchPurchase(market.createScheme(ORDER), loopUrl), { name: "OutcomeUnknownError" });
});

const TERMS: Record<string, (offer: object) => object> = {
  "a numeric amount": (offer) => ({ accepts: [{ ...offer, amount: 12345 }] }),
  "a timeout as a string": (offer) => ({ accepts: [{ ...offer, maxTimeoutSeconds: "60" }] }),
  "a payee in mixed case without a checksum": (offer) => ({
    accepts: [{ ...offer, payTo: PAYEES.base.toLowerCase().replace(/[a-f]/, (digit) => digit.toUpperCase()) }],
  }),
  "150 offers on other networks": (offer) => ({
    accepts: [...Array.from({ length: 150 }, (_, index) => ({ scheme: "exact", network: `other:${index}` })), offer],
  }),
  "an optional extension and Unicode": () => ({
    resource: { url: "/", description: "Café 報告" },
    extensions: { bazaar: { info: { input: { type: "http" } }, schema: { required: ["input"] } } },
  }),
};

for (const [name, createTerms] of Object.entries(TERMS)) {
  test(`a seller with ${name} is paid as by the reference client`, async (context) => {
    const market = await createBaseMarket(context);
    await assertSameResult(context, market, createTerms(market.seller.offer), (url) => [url]);
  });
}

for (const [chain, createMarket] of MARKETS) {
  test(`${chain}: each purchase has one payment identifier, also through the reference client`, async (context) => {
    const market = await createMarket(context);
    const declaration = { info: { required: true }, schema: { type: "object" } };
    const { url, payments } = await startEchoSeller(context, market, {
      extensions: { "payment-identifier": declaration },
    });
    await fetchPurchase(market.createScheme(ORDER), url);
    const scheme = market.createScheme(ORDER);
    await wrapFetchWithPayment(fetch, new x402Client().register(scheme.network, scheme))(url);
    await fetchPurchase(market.createScheme({ purchaseId: "order-2" }), url);
    const [first, retry, second] = payments.map(({ extensions }) => {
      const extension = extensions?.["payment-identifier"] as { info: { id: string } };
      const { id } = extension.info;
      assert.match(id, /^[\w-]{16,128}$/);
      assert.deepEqual(extension, { ...declaration, info: { required: true, id } });
      return id;
    });
    assert.equal(retry, first);
    assert.notEqual(second, first);
  });
}

async function assertNothingSubmitted(market: Market): Promise<void> {
  await assert.rejects(market.wallet.getPayment(ORDER.purchaseId), { code: "not_found" });
}

test("nothing is submitted for a required extension that is not implemented", async (context) => {
  const market = await createBaseMarket(context);
  const { url } = await startEchoSeller(context, market, {
    extensions: { "buyer-tax-id": { info: { required: true } } },
  });
  await assert.rejects(fetchPurchase(market.createScheme(ORDER), url), {
    name: "NoPayableOfferError",
    message: /requires the extension 'buyer-tax-id'/,
  });
  await assertNothingSubmitted(market);
});

for (const [name, body, message] of [
  [
    "version 2 offers that are only in the body",
    JSON.stringify({ x402Version: 2, accepts: [] }),
    /header Payment-Required/,
  ],
  ["an oversized body", " ".repeat(2 << 20), /more than 1048576 bytes/],
] as const) {
  test(`the error for ${name} names the cause`, async (context) => {
    const market = await createBaseMarket(context);
    context.mock.method(globalThis, "fetch", () => Promise.resolve(new Response(body, { status: 402 })));
    await assert.rejects(fetchPurchase(market.createScheme(ORDER), market.seller.url), {
      name: "NoPayableOfferError",
      message,
    });
  });
}

test("nothing is submitted if the request's body fails or stalls", async (context) => {
  const market = await createBaseMarket(context);
  for (const fails of [true, false]) {
    const controller = new AbortController();
    const failure = new Error("the upload ended");
    const body = new ReadableStream<Uint8Array>({
      start: (stream) => {
        stream.enqueue(Buffer.from("the first half"));
        setTimeout(() => (fails ? stream.error(failure) : controller.abort(failure)), 500);
      },
    });
    const init = { method: "POST", body, duplex: "half", signal: controller.signal } as const;
    await assert.rejects(fetchPurchase(market.createScheme(ORDER), market.seller.url, init), failure);
    assert.equal(await getSignedTotal(market), "0.000000");
  }
});
