import assert from "node:assert/strict";
import { createServer } from "node:http";
import { test } from "node:test";

import { connect, createAuthorizationBuilder, Relay } from "cuvane";

import { createFixture, decideNextPayment, PAYEES, startCluster } from "./support/cluster.js";
import { startProxies, type Reply } from "./support/proxy.js";
import { startServer } from "./support/server.js";

const cluster = await startCluster();

test("deliver reports expired only for a payment without another signature", async (context) => {
  const { business, agentConfig } = await createFixture(cluster, "base");
  const proxies = await startProxies(context, cluster);
  const wallet = await (await connect({ ...agentConfig, urls: proxies.urls })).openWallet(business, "buyer");
  const host = await startServer(context, createServer(), (_request, response) => {
    response.end(JSON.stringify({ outcome: "expired" }));
    return Promise.resolve();
  });
  const intent = { asset: "USDC", payee: PAYEES.base, amount: "1" } as const;
  const payment = await wallet.pay("order", intent, createAuthorizationBuilder());
  await wallet.pay("later", intent, createAuthorizationBuilder());
  const cases: [string, (list: Reply) => Reply][] = [
    ["UnsettledError", (list) => list],
    [
      "OutcomeUnknownError",
      (list) => ({ ...list, body: list.body.replace('"status":', '"may_have_other_signature":true,"status":') }),
    ],
    ["OutcomeUnknownError", () => ({ status: 200, body: '{"items":[]}' })],
    ["OutcomeUnknownError", () => ({ status: 403, body: '{"status":403,"code":"forbidden","detail":"injected"}' })],
  ];
  for (const [name, alterList] of cases) {
    proxies.intercept = ({ path, forward }) => (path?.includes("/payments?") ? forward().then(alterList) : forward());
    await assert.rejects(wallet.deliver(payment, new Relay(`http://${host}`)), { name });
  }
});

test("a preflight that fails after the approval throws RelayError", async (context) => {
  const fixture = await createFixture(cluster, "base");
  let hasFunds = true;
  const host = await startServer(context, createServer(), (_request, response) => {
    response.writeHead(hasFunds ? 200 : 422).end(hasFunds ? "{}" : '{"code":"insufficient_funds","detail":"injected"}');
    return Promise.resolve();
  });
  const sending = fixture.wallet.send(
    "order",
    { asset: "USDC", payee: PAYEES.base, amount: "200" },
    new Relay(`http://${host}`),
  );
  await Promise.all([
    assert.rejects(sending, { name: "RelayError", code: "insufficient_funds" }),
    decideNextPayment(fixture, "approve", () => (hasFunds = false)),
  ]);
});

test("a relayed payment may be signed only while the relay holds its funds", async (context) => {
  const { business, agentConfig } = await createFixture(cluster, "base");
  const proxies = await startProxies(context, cluster);
  const wallet = await (await connect({ ...agentConfig, urls: proxies.urls })).openWallet(business, "buyer");
  const host = await startServer(context, createServer(), (_request, response) => {
    response.end("{}");
    return Promise.resolve();
  });
  const intent = { asset: "USDC", payee: PAYEES.base, amount: "1" } as const;
  await wallet.pay("order", intent, wallet.createRelayBuilder(new Relay(`http://${host}`)));
  const lifetimeMs = Number(proxies.requests.at(-1)?.path?.split("?valid_until=")[1]) - Date.now();
  assert.ok(lifetimeMs <= 10_000, `the payment could be signed for another ${lifetimeMs} ms`);
});
