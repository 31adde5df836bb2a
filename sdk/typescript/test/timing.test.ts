// Decisions that depend on elapsed time or on the clock's error.

import assert from "node:assert/strict";
import { test } from "node:test";

import { createAuthorizationBuilder, findExpiryTime } from "../src/authorization.js";
import { ClusterClock } from "../src/clock.js";
import { NodeDiscovery } from "../src/discovery.js";
import { createSession, type Session } from "../src/execution.js";
import { List } from "../src/list.js";
import { Transport } from "../src/transport.js";
import type { BuildRequest } from "../src/wallet.js";

/** Returns a session whose only node appends each request's target to `targets` and never answers. */
function createHungSession(targets: string[]): Session {
  const send: Transport["send"] = (_url, { target }) => new Promise(() => targets.push(target));
  return createSession(["https://node.invalid"], Object.assign(new Transport(undefined), { send }), 3_600_000, 1);
}

test("a list of nodes is read again once it is a minute old", (context) => {
  let now = 0;
  context.mock.method(performance, "now", () => now);
  const targets: string[] = [];
  const discovery = new NodeDiscovery(createHungSession(targets), [], "", "");
  for (now of [59_000, 61_000, 62_000]) {
    discovery.refreshNodes();
    assert.deepEqual(targets, now < 60_000 ? [] : ["/v1/cluster"]);
  }
  discovery.close();
});

test("a list sizes each page by the previous one's duration", async (context) => {
  let now = 0;
  context.mock.method(performance, "now", () => now);
  const list = new List((options) => {
    now += 2000;
    return Promise.resolve({ items: [options?.limit], next_cursor: options?.cursor ? "" : "second" });
  });
  const limits = [];
  for await (const limit of list) {
    limits.push(limit);
  }
  assert.deepEqual(limits, [undefined, 250]);
});

test("a node can move the estimate of the cluster's time by at most 5 minutes", (context) => {
  context.mock.method(Date, "now", () => 1_000_000);
  context.mock.method(performance, "now", () => 0);
  const clock = new ClusterClock();
  const estimates = [undefined, 1_060_000, 9_000_000, 1].map((clusterTime) => {
    clock.recordTime(clusterTime);
    return clock.estimateTime();
  });
  assert.deepEqual(estimates, [1_000_000, 1_060_000, 1_300_000, 700_000]);
});

test("the cluster's limit shortens only the default validity of an authorization", async () => {
  const address = `0x${"11".repeat(20)}`;
  const wallet = { address, baseToken: { verifyingContract: address } };
  for (const [validitySeconds, maxValiditySeconds, expected] of [
    [undefined, 295, 1_295_000],
    [undefined, Infinity, 1_600_000],
    [600, 295, 1_600_000],
  ] as const) {
    const request = {
      wallet,
      requestId: "order",
      intent: { payee: address, amount: "1" },
      clusterTime: 1_000_000,
      maxValiditySeconds,
    };
    assert.equal(
      findExpiryTime(await createAuthorizationBuilder(validitySeconds)(request as unknown as BuildRequest)),
      expected,
    );
  }
});
