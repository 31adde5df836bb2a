// The options of new sockets.

import assert from "node:assert/strict";
import { Socket, type TcpSocketConnectOpts } from "node:net";
import { test } from "node:test";

import { Transport } from "../src/transport.js";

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
