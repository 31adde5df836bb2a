// HTTPS_PROXY and NO_PROXY. "localhost." is the loopback interface under a name for which the SDK uses a proxy.

import assert from "node:assert/strict";
import { createServer, type IncomingMessage } from "node:http";
import { connect as connectTcp, type Socket } from "node:net";
import { test, type TestContext } from "node:test";

import { connect, createAuthorizationBuilder, Relay } from "cuvane";
import { createTransferBuilder } from "cuvane/solana";
import { fetchPurchase } from "cuvane/x402";
import { createSolanaScheme } from "cuvane/x402/solana";

import type * as multiplexerModule from "../src/multiplexer.js";
import { findProxy } from "../src/proxy.js";
import type * as transportModule from "../src/transport.js";
import { createFixture, PAYEES } from "./support/cluster.js";
import { cluster, createSolanaMarket } from "./support/market.js";
import { startProxies } from "./support/proxy.js";
import { startServer } from "./support/server.js";

const importInternal = (name: string): Promise<unknown> => import(new URL(name, import.meta.resolve("cuvane")).href);
const { Transport } = (await importInternal("transport.js")) as typeof transportModule;
const { Multiplexer } = (await importInternal("multiplexer.js")) as typeof multiplexerModule;
const renameHost = (url = ""): string => url.replace("127.0.0.1", "localhost.");

function setEnvironment(context: TestContext, variables: Record<string, string>): void {
  const original = process.env;
  const others = Object.entries(original).filter(([name]) => !/_proxy$/i.test(name));
  process.env = { ...Object.fromEntries(others), ...variables };
  context.after(() => void (process.env = original));
}

/** Starts a proxy that needs a password, makes it the environment's, and returns the targets of its tunnels. */
async function useTunnelProxy(context: TestContext, password = "p%40ss"): Promise<Set<string>> {
  const targets = new Set<string>();
  const server = createServer().on("connect", ({ url = "", headers }: IncomingMessage, downstream: Socket) => {
    if (headers["proxy-authorization"] !== `Basic ${btoa("agent:p@ss")}`) {
      downstream.end("HTTP/1.1 407 Proxy Authentication Required\r\n\r\n");
      return;
    }
    targets.add(url);
    const upstream = connectTcp(Number(url.split(":")[1]), "127.0.0.1");
    downstream.write("HTTP/1.1 200 OK\r\n\r\n");
    downstream.pipe(upstream).pipe(downstream);
    for (const socket of [upstream, downstream]) {
      socket.on("error", () => undefined);
      context.after(() => socket.destroy());
    }
  });
  const url = `http://agent:${password}@${await startServer(context, server, () => Promise.resolve())}`;
  setEnvironment(context, { HTTPS_PROXY: url, HTTP_PROXY: url });
  return targets;
}

for (const isHttp2 of [true, false]) {
  test(`payments reach the cluster through the proxy, with isHttp2 = ${isHttp2}`, async (context) => {
    const {
      agentConfig,
      business,
      wallet: { id },
    } = await createFixture(cluster, "base");
    const urls = isHttp2 ? agentConfig.urls : (await startProxies(context, cluster)).urls;
    const targets = await useTunnelProxy(context);
    // The nodes list each other by IP address.
    const send = Reflect.get(Transport.prototype, "send");
    context.mock.method(
      Transport.prototype,
      "send",
      function (this: transportModule.Transport, ...[url, ...rest]: Parameters<typeof send>) {
        return send.call(this, renameHost(url), ...rest);
      },
    );
    const { mock } = context.mock.method(Multiplexer.prototype, "trySend");
    const client = await connect({ ...agentConfig, urls });
    context.after(() => client.close());
    const wallet = await client.openWallet(business, id);
    const hasUsedStream = (): boolean => mock.calls.some(({ result }) => result !== undefined);
    for (let index = 0; index === 0 || (isHttp2 && !hasUsedStream() && index < 100); index++) {
      const intent = { asset: "USDC", payee: PAYEES.base, amount: "0.01" } as const;
      await Promise.all(
        [1, 2, 3, 4].map((item) => wallet.pay(`order-${index}-${item}`, intent, createAuthorizationBuilder())),
      );
    }
    assert.deepEqual([targets.size > 0, hasUsedStream()], [true, isHttp2]);
  });
}

test("a proxy's refusal is named, without its password", async (context) => {
  await useTunnelProxy(context, "secret");
  const config = { ...cluster.config, urls: cluster.config.urls.map(renameHost), timeoutMs: 1000 };
  await assert.rejects(
    connect(config),
    ({ message }: Error) => /proxy.*407/.test(message) && !message.includes("secret"),
  );
});

test("sellers, RPC servers and the relay are reached through the proxy", async (context) => {
  const { wallet, seller, solana } = await createSolanaMarket(context);
  const relayHost = await startServer(context, createServer(), (_, response) => {
    response.end(JSON.stringify({ blockhash: PAYEES.solana, fee_payer: wallet.address }));
    return Promise.resolve();
  });
  const rpcUrls = [await solana?.startRpcServer(context), await solana?.startRpcServer(context)];
  const urls = [seller.url, `http://${relayHost}`, ...rpcUrls].map(renameHost);
  const [sellerUrl = "", relayUrl = "", rpcUrl, secondRpcUrl] = urls;
  const targets = await useTunnelProxy(context);
  const intent = { asset: "USDC", payee: PAYEES.solana, amount: "1" } as const;
  const response = await fetchPurchase(createSolanaScheme(wallet, { purchaseId: "x402", rpcUrl }), sellerUrl);
  assert.equal(await response.text(), "the report");
  await wallet.pay("direct", intent, createTransferBuilder({ rpcUrl: secondRpcUrl }));
  await wallet.pay("relayed", intent, wallet.createRelayBuilder(new Relay(relayUrl)));
  assert.deepEqual(targets, new Set(urls.map((url) => new URL(url).host)));
});

test("NO_PROXY takes domains, ports and ranges, and loopback addresses have no proxy", (context) => {
  setEnvironment(context, {
    https_proxy: "proxy.test:3128",
    NO_PROXY: "a.test, .b.test,C.test:8443,10.0.0.0/8,fd00::1,*.d.test,bad/99",
  });
  const direct = "a.test x.a.test x.b.test c.test:8443 10.1.2.3 [fd00::1] x.d.test localhost 127.0.0.2 [::1]".split(
    " ",
  );
  const proxied = "xa.test b.test c.test 11.1.2.3 [fd00::2]".split(" ");
  for (const host of [...direct, ...proxied]) {
    assert.equal(
      findProxy(new URL(`https://${host}`))?.href,
      proxied.includes(host) ? "http://proxy.test:3128/" : undefined,
      host,
    );
  }
  assert.equal(findProxy(new URL("http://e.test")), undefined);
  process.env.NO_PROXY = "*";
  assert.equal(findProxy(new URL("https://e.test")), undefined);
});
