// The options and the number of sockets.

import assert from "node:assert/strict";
import { Socket, type TcpSocketConnectOpts } from "node:net";
import { test } from "node:test";

import { connect } from "../src/index.js";
import { Transport } from "../src/transport.js";
import { createFixture, startCluster, waitUntil } from "./support/cluster.js";

test("each address of a node has time for an intercontinental round trip", async (context) => {
  const timeouts: (number | undefined)[] = [];
  context.mock.method(Socket.prototype, "connect", function (this: Socket, options: TcpSocketConnectOpts) {
    // The first socket negotiates no protocol, so the second is that of HTTP/1.1.
    const isFirst = timeouts.push(options.autoSelectFamilyAttemptTimeout) === 1;
    setImmediate(() => (isFirst ? this.emit("secureConnect") : this.destroy(new Error("injected"))));
    return this;
  });
  const request = { method: "GET", target: "/", body: "", holdMs: 0 } as const;
  await assert.rejects(new Transport(undefined).send("https://node.invalid", request, {}), /injected/);
  assert.deepEqual(timeouts, [750, 750]);
});

test("a client keeps only the connection of its calls", async (context) => {
  const { agentConfig, admin, business } = await createFixture(await startCluster(), "solana");
  admin.close();
  const spy = context.mock.method(Socket.prototype, "connect");
  const countOpenSockets = (): number => spy.mock.calls.filter((call) => !(call.this as Socket).destroyed).length;
  const client = await connect({ ...agentConfig, hedgeDelayMs: 60_000 });
  await client.openWallet(business, "buyer");
  assert.ok(countOpenSockets() >= 3);
  await waitUntil("the other connections are closed", () => countOpenSockets() <= 1);
  assert.equal(countOpenSockets(), 1);
});
