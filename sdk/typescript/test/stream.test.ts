// Payments on the multiplexed stream, through a reverse proxy with HTTP/2.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import {
  connect as startSession,
  createSecureServer,
  type IncomingHttpHeaders,
  type ServerHttp2Stream,
} from "node:http2";
import type { AddressInfo } from "node:net";
import { json } from "node:stream/consumers";
import { test, type TestContext } from "node:test";

import { connect, createAuthorizationBuilder, RefusedError, type ClusterDescription, type Wallet } from "cuvane";

import { AnswerDecoder } from "../src/frames.js";
import { createFixture, PACKAGE_DIRECTORY, PAYEES, startCluster, waitUntil } from "./support/cluster.js";
import { runProgram } from "./support/process.js";
import { readCertificate } from "./support/proxy.js";

const INTENT = { asset: "USDC", payee: PAYEES.base, amount: "0.01" } as const;
const builder = createAuthorizationBuilder();
const cluster = await startCluster();

interface ReverseProxy {
  wallet: Wallet;
  singleCallCount: number;
  endedStreamCount: number;
  /** Replaces the forwarding of a stream. */
  handleStream?: (stream: ServerHttp2Stream) => void;
  /** Passes a chunk of a stream's response on. */
  forwardChunk: (chunk: Buffer, stream: ServerHttp2Stream) => void;
}

/** Starts a proxy in front of one node. The wallet's client knows no other. */
async function startReverseProxy(context: TestContext): Promise<ReverseProxy> {
  const [node] = cluster.nodes;
  assert(node !== undefined);
  const { agentConfig, business } = await createFixture(cluster, "base");
  const upstream = startSession(node.url, { ca: cluster.config.ca });
  const proxy: Omit<ReverseProxy, "wallet"> = {
    singleCallCount: 0,
    endedStreamCount: 0,
    forwardChunk: (chunk, stream) => stream.write(chunk),
  };
  const forward = async (stream: ServerHttp2Stream, headers: IncomingHttpHeaders): Promise<void> => {
    const outgoing = stream.pipe(upstream.request(headers, { endStream: false }));
    const [fields] = (await once(outgoing, "response")) as [IncomingHttpHeaders];
    stream.respond({ ...fields, "content-length": undefined, "cuvane-leader": undefined });
    if (headers[":path"] === "/v1/cluster") {
      const description = (await json(outgoing)) as ClusterDescription;
      stream.write(
        JSON.stringify({ ...description, nodes: description.nodes.map((described) => ({ ...described, url })) }),
      );
    } else {
      for await (const chunk of outgoing as AsyncIterable<Buffer>) {
        // An invalid URL of the same length keeps the client from following a frame to the leader.
        proxy.forwardChunk(Buffer.from(chunk.toString("latin1").replaceAll("https://", "other://"), "latin1"), stream);
      }
    }
    stream.end();
  };
  const server = createSecureServer(await readCertificate(node.config_file)).on("stream", (stream, headers) => {
    const isStream = headers[":path"] === "/v1/payments/stream";
    proxy.singleCallCount += Number(headers[":method"] === "PUT");
    stream.on("error", () => undefined).once("close", () => (proxy.endedStreamCount += Number(isStream)));
    if (isStream && proxy.handleStream) {
      proxy.handleStream(stream);
    } else {
      forward(stream, headers).catch(() => stream.destroy());
    }
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const url = `https://127.0.0.1:${(server.address() as AddressInfo).port}`;
  const client = await connect({ ...agentConfig, urls: [url] });
  context.after(() => {
    client.close();
    upstream.destroy();
    server.close();
  });
  return Object.assign(proxy, { wallet: await client.openWallet(business, "buyer") });
}

function openStream(proxy: ReverseProxy): Promise<void> {
  return waitUntil("a payment takes the stream", async () => {
    proxy.singleCallCount = 0;
    await proxy.wallet.pay(randomUUID(), INTENT, builder);
    return proxy.singleCallCount === 0;
  });
}

test("payments and their receipts pass through a reverse proxy on one stream", async (context) => {
  const proxy = await startReverseProxy(context);
  await openStream(proxy);
  await Promise.all(Array.from({ length: 50 }, () => proxy.wallet.pay(randomUUID(), INTENT, builder)));
  await assert.rejects(proxy.wallet.pay("refused", { ...INTENT, amount: "501" }, builder), RefusedError);
  await proxy.wallet.pay("other-nonce", INTENT, (request) => builder({ ...request, requestId: "invoice" }));
  assert.deepEqual([proxy.singleCallCount, proxy.endedStreamCount], [0, 0]);
});

for (const [cause, handleStream] of Object.entries<ReverseProxy["handleStream"]>({
  "a proxy buffers the request": (stream) => stream.resume(),
  "the node lacks the stream": (stream) => stream.respond({ ":status": 404 }, { endStream: true }),
})) {
  test(`payments are single calls if ${cause}`, async (context) => {
    const proxy = Object.assign(await startReverseProxy(context), { handleStream });
    let paymentCount = 0;
    await waitUntil("the client abandons its stream", async () => {
      await proxy.wallet.pay(`order-${++paymentCount}`, INTENT, builder);
      return proxy.endedStreamCount > 0;
    });
    assert.equal(proxy.singleCallCount, paymentCount);
  });
}

for (const [damage, forwardDamagedChunk] of Object.entries<ReverseProxy["forwardChunk"]>({
  "a forged signature": (chunk, stream) => {
    chunk.write('"signature":"AAAAAAAA', chunk.indexOf('"signature":"'));
    stream.write(chunk);
  },
  "a malformed frame": (chunk, stream) => stream.write(chunk.fill(0)),
  "the end of the stream": (_chunk, stream) => stream.end(),
})) {
  test(`a payment is retried after ${damage}`, async (context) => {
    const proxy = await startReverseProxy(context);
    await openStream(proxy);
    let answerCount = 0;
    proxy.forwardChunk = (chunk, stream) =>
      chunk.includes('"signature":"') && ++answerCount === 1
        ? forwardDamagedChunk(chunk, stream)
        : void stream.write(chunk);
    await proxy.wallet.pay("order", INTENT, builder);
    assert.equal(answerCount, 2);
    await openStream(proxy);
  });
}

test("an open stream does not keep a process alive", async () => {
  const { agentConfig, business } = await createFixture(cluster, "base");
  const config = {
    ...agentConfig,
    ca: String(agentConfig.ca),
    key: agentConfig.key.export({ type: "pkcs8", format: "pem" }),
  };
  const input = `
    import { connect, createAuthorizationBuilder, parseKey } from "cuvane";
    const config = ${JSON.stringify(config)};
    const wallet = await (await connect({ ...config, key: parseKey(config.key) })).openWallet("${business}", "buyer");
    for (let index = 0; index < 10; index++) {
      await wallet.pay("order-" + index, ${JSON.stringify(INTENT)}, createAuthorizationBuilder());
    }
    setTimeout(() => console.log("alive"), 3000).unref();`;
  assert.equal(await runProgram(process.execPath, ["--input-type=module"], { cwd: PACKAGE_DIRECTORY, input }), "");
});

test("a frame decodes in chunks of any size, and a changed byte gives at most a RangeError", () => {
  const frame = Buffer.from(
    "00000016" + "0000000000000007" + "01ad" + "00000002" + "00014c" + "000152" + "7b7d",
    "hex",
  );
  const expected = { id: 7, status: 429, retryAfterMs: 2000, leaderUrl: "L", receipt: "R", body: "{}" };
  for (let index = 0; index < frame.length; index++) {
    const decoder = new AnswerDecoder();
    const chunks = [frame.subarray(0, index), Buffer.concat([frame.subarray(index), frame])];
    assert.deepEqual(
      chunks.flatMap((chunk) => decoder.decodeChunk(chunk)),
      [expected, expected],
    );
    for (let value = 0; value < 256; value++) {
      try {
        new AnswerDecoder().decodeChunk(Buffer.from(frame.with(index, value)));
      } catch (error) {
        assert(error instanceof RangeError);
      }
    }
  }
});
