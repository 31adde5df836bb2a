// Retries and hedges, with a fake clock and a fake transport.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setImmediate as yieldToEventLoop } from "node:timers/promises";

import { createSession, executeCall, type Call } from "../src/execution.js";
import type { HttpResponse } from "../src/message.js";
import { decodeResponse, Transport } from "../src/transport.js";
import type { Problem } from "../src/types.js";

const URLS = [1, 2, 3, 4, 5].map((operator) => `https://node${operator}.invalid`);
const STEP_MS = 20;
const OK = { status: 200, body: "{}", retryAfterMs: 0 };

interface Simulation {
  /** Starts a call, and returns an object that gets its duration once it succeeds. */
  startCall: (overrides?: Partial<Call<object>>) => { durationMs?: number };
  advanceClock: (durationMs: number) => Promise<void>;
}

function createSimulation(context: TestContext, send: Transport["send"], usesHttp1 = false): Simulation {
  let now = 1;
  context.mock.timers.enable({ apis: ["setTimeout"] });
  context.mock.method(performance, "now", () => now);
  const session = createSession(URLS, Object.assign(new Transport(undefined), { send, usesHttp1 }), 400, 5000);
  session.executor.scheduler.nodes.leaders.set(0, URLS[0] ?? "");
  return {
    startCall: (overrides) => {
      const [result, startedAt]: [{ durationMs?: number }, number] = [{}, now];
      const route = { shard: 0, signRequest: () => ({}) };
      const call = { method: "GET", target: "/", body: "", holdMs: 0, isMutation: false, route } as const;
      executeCall(session, { ...call, accept: decodeResponse, ...overrides }).then(
        () => (result.durationMs = now - startedAt),
        () => undefined,
      );
      return result;
    },
    advanceClock: async (durationMs) => {
      for (let elapsedMs = 0; elapsedMs < durationMs; elapsedMs += STEP_MS) {
        now += STEP_MS;
        context.mock.timers.tick(STEP_MS);
        await yieldToEventLoop();
      }
    },
  };
}

function respondAfter(delayMs: number, response: HttpResponse = OK): Promise<HttpResponse> {
  return new Promise((resolve) => setTimeout(() => resolve(response), delayMs));
}

function createProblem(status: number, code: string): HttpResponse {
  return { ...OK, status, body: JSON.stringify({ status, code, detail: "injected" }) };
}

for (const [cause, response, overrides] of [
  ["a 429", createProblem(429, "overloaded"), {}],
  ["a 503", createProblem(503, "unavailable"), {}],
  ["a broken long poll", { ...OK, status: 502 }, { holdMs: 10_000, retryTarget: "/other?retry" }],
] as const) {
  test(`a failover does not wait behind calls that retry after ${cause}`, async (context) => {
    let attemptCount = 0;
    const { startCall, advanceClock } = createSimulation(context, (_url, { target }) =>
      respondAfter(STEP_MS, target !== "/" ? response : ++attemptCount === 1 ? { ...OK, status: 502 } : OK),
    );
    Array.from({ length: 300 }, () => startCall({ target: "/other", ...overrides }));
    await advanceClock(500);
    const call = startCall();
    await advanceClock(4 * STEP_MS);
    assert.notEqual(call.durationMs, undefined);
  });
}

test("waiting calls are answered after an outage that outlasts their timeout", async (context) => {
  let response = createProblem(503, "unavailable");
  const { startCall, advanceClock } = createSimulation(context, () => respondAfter(100, response));
  const calls = [];
  for (let index = 0; index < 400; index++) {
    calls.push(startCall(), startCall());
    await advanceClock(STEP_MS);
  }
  response = OK;
  await advanceClock(1500);
  assert.equal(calls.slice(-300).filter(({ durationMs }) => durationMs === undefined).length, 0);
});

test("payments set no timers while their hedges are suspended", async (context) => {
  const callCount = 1000;
  const { startCall, advanceClock } = createSimulation(context, () => respondAfter(4000));
  const calls = Array.from({ length: callCount }, () => startCall());
  await advanceClock(1000);
  const { mock } = context.mock.method(globalThis, "setTimeout");
  await advanceClock(2000);
  const timerCount = mock.callCount();
  mock.restore();
  await advanceClock(1100);
  assert(timerCount < callCount, `${callCount} calls set ${timerCount} timers`);
  assert(calls.every(({ durationMs }) => durationMs !== undefined));
});

test("an upload and a long poll are not hedged", async (context) => {
  let attemptCount = 0;
  const { startCall, advanceClock } = createSimulation(context, async (_url, { target }) => {
    if (target !== "/healthz") {
      attemptCount++;
      await respondAfter(3000);
    }
    return OK;
  });
  const calls = [{ body: " ".repeat(1 << 20) }, { holdMs: 10_000, retryTarget: "/retry" }].map(startCall);
  await advanceClock(4000);
  assert(calls.every(({ durationMs }) => durationMs !== undefined));
  assert.equal(attemptCount, calls.length);
});

test("on a slow shared link, the first download continues and its hedges are canceled", async (context) => {
  let attemptCount = 0;
  let activeCount = 0;
  const { startCall, advanceClock } = createSimulation(context, async (_url, _request, _headers, onProgress) => {
    attemptCount++;
    activeCount++;
    try {
      // Alone, the response takes 3 s.
      for (let size = 0; size < 3000; size += 100 / activeCount) {
        await respondAfter(100);
        onProgress?.(size);
      }
    } finally {
      activeCount--;
    }
    return OK;
  });
  const call = startCall({ mayHaveLargeResponse: true });
  await advanceClock(4000);
  assert.notEqual(call.durationMs, undefined);
  assert.deepEqual([attemptCount, activeCount], [3, 0]);
});

test("a call passes two nodes whose responses never end", async (context) => {
  const slowUrls = new Set<string>();
  const { startCall, advanceClock } = createSimulation(context, async (url, _request, _headers, onProgress) => {
    if (slowUrls.size < 2) {
      slowUrls.add(url);
    }
    for (let size = 0; slowUrls.has(url); size += 8192) {
      await respondAfter(100);
      onProgress?.(size);
    }
    return OK;
  });
  const call = startCall({ mayHaveLargeResponse: true, isMutation: true });
  await advanceClock(1000);
  assert.notEqual(call.durationMs, undefined);
});

test("long polls are not hedged once the link's latency is measured", async (context) => {
  let retryCount = 0;
  const { startCall, advanceClock } = createSimulation(context, (_url, { target, holdMs }) => {
    retryCount += Number(target === "/retry");
    return respondAfter(holdMs + 900);
  });
  for (let count = 0; count < 2; count++) {
    retryCount = 0;
    startCall({ holdMs: 10_000, retryTarget: "/retry" });
    await advanceClock(11_000);
  }
  assert.equal(retryCount, 0);
});

test("a long poll and an upload leave a hung node within 2 s", async (context) => {
  const { startCall, advanceClock } = createSimulation(context, (url) =>
    respondAfter(url === URLS[0] ? 60_000 : STEP_MS),
  );
  const calls = [{ holdMs: 10_000, retryTarget: "/retry" }, { body: " ".repeat(1 << 20) }].map(startCall);
  await advanceClock(2000);
  assert(calls.every(({ durationMs }) => durationMs !== undefined));
});

test("only reads and payments are signed again during an outage", async (context) => {
  const { startCall, advanceClock } = createSimulation(context, () => respondAfter(100, { ...OK, status: 502 }));
  const signers = [{}, { isMutation: true, resolvesConflict: true }, { isMutation: true }].map((overrides) => {
    const signRequest = context.mock.fn(() => ({}));
    startCall({ ...overrides, holdMs: 90_000, route: { shard: 0, signRequest } });
    return signRequest;
  });
  await advanceClock(90_000);
  const signatureCounts = signers.map(({ mock }) => mock.callCount());
  assert.deepEqual(signatureCounts, [2, 2, 1]);
});

/** Runs a mutation whose attempts get `problems`, in order. */
function executeWithProblems(problems: Omit<Problem, "detail">[], overrides?: Partial<Call<object>>): Promise<object> {
  const responses = problems.map((problem) => ({ ...OK, status: problem.status, body: JSON.stringify(problem) }));
  const send: Transport["send"] = () => Promise.resolve(responses.shift() ?? OK);
  const session = createSession(URLS, Object.assign(new Transport(undefined), { send }), 60_000, 60_000);
  const route = { shard: 0, signRequest: () => ({ "Cuvane-Timestamp": "1000000" }) };
  const call = { method: "PUT", target: "/", body: "", holdMs: 0, isMutation: true, route } as const;
  return executeCall(session, { ...call, accept: decodeResponse, ...overrides });
}

test("after a lost attempt, only the remembered rejection of a call without a transaction is definite", async () => {
  const lost = { status: 503, code: "unavailable" } as const;
  const forbidden = { status: 403, code: "forbidden" } as const;
  await assert.rejects(executeWithProblems([lost, forbidden]), { name: "ProblemError" });
  const unknown = { name: "OutcomeUnknownError" };
  await assert.rejects(executeWithProblems([lost, forbidden], { needsDeadline: true }), unknown);
  await assert.rejects(executeWithProblems([lost, { status: 429, code: "quota_exceeded" }]), unknown);
});

test("the rejection of a request that a proxy had sent before throws OutcomeUnknownError", async () => {
  const result = executeWithProblems([{ status: 409, code: "version_conflict", executed: true }]);
  await assert.rejects(result, { name: "OutcomeUnknownError" });
  await assert.rejects(result, (error: Error) => ((error.cause as Error).cause as Error).name === "ProblemError");
});

test("an expired timestamp throws OutcomeUnknownError, however old it is", async () => {
  for (const clusterTime of [1_300_001, 1_600_000, 5_000_000]) {
    await assert.rejects(executeWithProblems([{ status: 401, code: "unauthenticated", cluster_time: clusterTime }]), {
      name: "OutcomeUnknownError",
      message: /correct the client's clock/,
    });
  }
});

test("an expired timestamp without an executed copy throws ProblemError", async () => {
  const problem = { status: 401, code: "unauthenticated", cluster_time: 1_360_000, unexecuted: true } as const;
  await assert.rejects(executeWithProblems([problem]), { name: "ProblemError" });
});

test("over HTTP/1.1, long polls leave a failed node without a burst of connections", async (context) => {
  let [runningCount, maxRunningCount] = [0, 0];
  const send: Transport["send"] = async (_url, { target }) => {
    if (target !== "/retry") {
      return respondAfter(100, createProblem(503, "unavailable"));
    }
    maxRunningCount = Math.max(maxRunningCount, ++runningCount);
    return respondAfter(100).finally(() => runningCount--);
  };
  const { startCall, advanceClock } = createSimulation(context, send, true);
  const calls = Array.from({ length: 896 }, () => startCall({ holdMs: 10_000, retryTarget: "/retry" }));
  await advanceClock(3000);
  assert(calls.every(({ durationMs }) => durationMs !== undefined));
  assert(maxRunningCount <= 64, `${maxRunningCount} retries ran at once`);
});

for (const [suspendMs, isMutation, expectedCount] of [
  [3_600_000, false, 2],
  [3_600_000, true, 1],
  [0, false, 1],
] as const) {
  test(`a ${isMutation ? "payment" : "read"} with a 401 after a suspend of ${suspendMs} ms has ${expectedCount} signatures`, async (context) => {
    let [wallTime, signatureCount] = [Date.now(), 0];
    context.mock.method(Date, "now", () => wallTime);
    const { startCall, advanceClock } = createSimulation(context, () =>
      respondAfter(STEP_MS, signatureCount === 1 ? createProblem(401, "unauthenticated") : OK),
    );
    const signRequest = (): Record<string, string> => {
      signatureCount++;
      return { "Cuvane-Timestamp": String(wallTime) };
    };
    const call = startCall({ isMutation, resolvesConflict: true, route: { shard: 0, signRequest } });
    wallTime += suspendMs;
    await advanceClock(1000);
    assert.deepEqual([signatureCount, call.durationMs !== undefined], [expectedCount, expectedCount === 2]);
  });
}

test("only a change with a call ID is signed again during an outage", async (context) => {
  const { startCall, advanceClock } = createSimulation(context, () =>
    respondAfter(STEP_MS, createProblem(503, "unavailable")),
  );
  const signedCalls: boolean[] = [];
  for (const hasCallId of [false, true]) {
    const signRequest = (): Record<string, string> => (signedCalls.push(hasCallId), {});
    startCall({ isMutation: true, hasCallId, holdMs: 120_000, route: { shard: 0, signRequest } });
  }
  await advanceClock(70_000);
  assert.deepEqual(signedCalls, [false, true, true]);
});
