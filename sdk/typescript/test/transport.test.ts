import assert from "node:assert/strict";
import { getEventListeners, once } from "node:events";
import http2, { createSecureServer, type Http2ServerResponse, type ServerHttp2Session } from "node:http2";
import { get } from "node:https";
import type { IncomingMessage } from "node:http";
import { syncBuiltinESMExports } from "node:module";
import type { AddressInfo } from "node:net";
import { json } from "node:stream/consumers";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { TLSSocket } from "node:tls";

import { connect, generateKey, type Client } from "cuvane";

import { startCluster } from "./support/cluster.js";
import { readCertificate } from "./support/proxy.js";

const cluster = await startCluster();

interface MockNode {
  client: Client;
  /** Says for each connection so far whether it resumed a TLS session. */
  resumptions: boolean[];
  respond: (response: Http2ServerResponse) => void;
}

/** Starts an HTTP/2 server that describes itself as the only node of `operators`. */
async function startMockNode(
  context: TestContext,
  maxConcurrentStreams = 1024,
  operators = [1, 2, 3, 4, 5],
): Promise<MockNode> {
  const [real] = cluster.nodes;
  assert(real !== undefined);
  const [answer] = (await once(get(`${real.url}/v1/cluster`, { ca: cluster.config.ca }), "response")) as [
    IncomingMessage,
  ];
  const description = (await json(answer)) as object;
  const node: Omit<MockNode, "client"> = {
    resumptions: [],
    respond: (response) =>
      response.end(
        JSON.stringify({
          ...description,
          nodes: operators.map((operator) => ({ operator, url: urls[0] })),
          leaders: [],
        }),
      ),
  };
  const options = { ...(await readCertificate(real.config_file)), settings: { maxConcurrentStreams } };
  const server = createSecureServer(options, (_request, response) => node.respond(response));
  server.on("secureConnection", (socket: TLSSocket) => node.resumptions.push(socket.isSessionReused()));
  server.on("session", (session: ServerHttp2Session) => context.after(() => session.destroy()));
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close());
  const urls = [`https://127.0.0.1:${(server.address() as AddressInfo).port}`];
  return Object.assign(node, { client: await connect({ ...cluster.config, key: generateKey(), urls }) });
}

function startCalls({ client }: MockNode, callCount: number): Promise<unknown> {
  return Promise.all(Array.from({ length: callCount }, () => client.getBusiness("acme")));
}

test("concurrent calls fill one connection before they open another", async (context) => {
  const node = await startMockNode(context, 40);
  const held: Http2ServerResponse[] = [];
  node.respond = (response) => held.push(response) === 100 && held.forEach((each) => each.end("{}"));
  await startCalls(node, 100);
  assert.deepEqual(node.resumptions, [false, true, true]);
});

test("calls that share a signal add one listener to it, and all end when it aborts", async (context) => {
  const node = await startMockNode(context);
  const controller = new AbortController();
  const { signal } = controller;
  node.respond = (response) => response.end("{}");
  await node.client.getBusiness("acme", { signal });
  assert.equal(getEventListeners(signal, "abort").length, 0);

  const closeEvents: Promise<unknown>[] = [];
  node.respond = (response) => closeEvents.push(once(response, "close"));
  const calls = Promise.allSettled(Array.from({ length: 50 }, () => node.client.getBusiness("acme", { signal })));
  while (closeEvents.length < 50) {
    await sleep(10);
  }
  const listenerCount = getEventListeners(signal, "abort").length;
  controller.abort("shutdown");
  assert.deepEqual(await calls, Array(50).fill({ status: "rejected", reason: "shutdown" }));
  await Promise.all(closeEvents);
  assert.equal(listenerCount, 1);
});

test("a connection is replaced before its stream IDs are exhausted", async (context) => {
  const connectMock = context.mock.method(http2, "connect").mock;
  syncBuiltinESMExports();
  const node = await startMockNode(context);
  (connectMock.calls[0]?.result as unknown as { setNextStreamID: (id: number) => void }).setNextStreamID(2 ** 31 - 9);
  connectMock.restore();
  syncBuiltinESMExports();
  node.respond = (response) => response.end("{}");
  await startCalls(node, 20);
  assert.deepEqual(node.resumptions, [false, true]);
});

test("a silent connection is replaced, but not after a canceled call", async (context) => {
  const node = await startMockNode(context);
  node.respond = () => undefined;
  await assert.rejects(node.client.getBusiness("acme", { signal: AbortSignal.timeout(100) }));
  await sleep(2700);
  node.respond = (response) => response.end("{}");
  await startCalls(node, 1);
  assert.deepEqual(node.resumptions, [false]);

  node.respond = (response) => node.resumptions.length > 1 && response.end("{}");
  await startCalls(node, 1);
  assert.deepEqual(node.resumptions, [false, true]);
});

test("an outage costs few attempts, and ends for all calls despite Retry-After", async (context) => {
  const node = await startMockNode(context);
  let attemptCount = 0;
  node.respond = (response) => {
    attemptCount++;
    response.writeHead(503, { "retry-after": "3600" }).end('{"status":503,"code":"unavailable","detail":"injected"}');
  };
  const start = performance.now();
  const calls = startCalls(node, 200);
  await sleep(700);
  assert(attemptCount <= 200 + 32 + (performance.now() - start) / 100, `200 calls made ${attemptCount} attempts`);
  node.respond = (response) => response.end("{}");
  await calls;
});

test("a response that keeps arriving is not cut off", async (context) => {
  const node = await startMockNode(context);
  const respondSlowly = async (response: Http2ServerResponse): Promise<void> => {
    for (let count = 0; count < 60 && !response.stream.destroyed; count++) {
      response.write(" ".repeat(16 << 10));
      await sleep(100);
    }
    response.end('{"version":7}');
  };
  node.respond = (response) => void respondSlowly(response);
  assert.equal((await node.client.getBusiness("acme")).version, 7);
});

test("an idle client reads an incomplete list of nodes again", { timeout: 60_000 }, async (context) => {
  const node = await startMockNode(context, undefined, [1]);
  context.after(() => node.client.close());
  const response = await new Promise<Http2ServerResponse>((resolve) => (node.respond = resolve));
  assert.equal(response.req.url, "/v1/cluster");
});
