// The vectors of the Go package internal/lib/retry, whose test describes their format.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";

import type { AttemptResult, CallClass, CallOutput, CallState } from "../src/retry/call.js";
import { Scheduler } from "../src/retry/scheduler.js";
import { PACKAGE_DIRECTORY } from "./support/cluster.js";

interface Step {
  at_ms: number;
  action: "submit" | "finish" | "cancel" | "progress" | "activity" | "probe_answer" | "wait";
  calls?: string[];
  expected: string[];
  shard?: number;
  wallet?: string;
  class?: CallClass;
  timeout_ms?: number;
  allowance_ms?: number;
  ends_when_shed?: boolean;
  node: number;
  size: number;
  status: AttemptResult["status"];
  may_have_applied?: boolean;
  leader?: number;
  retry_after_ms?: number;
}

interface Vector {
  name: string;
  node_count?: number;
  max_in_flight?: number;
  max_queued?: number;
  steps: Step[];
}

class VectorRunner {
  readonly #scheduler: Scheduler;
  readonly #calls = new Map<string, CallState>();
  readonly #outputs: string[] = [];
  #now = 0;

  constructor({ node_count = 5, max_in_flight = 100, max_queued = 100 }: Vector) {
    this.#scheduler = new Scheduler({
      hedgeDelayMs: 400,
      maxInFlight: max_in_flight,
      maxQueued: max_queued,
      maxCallsPerWallet: 1,
      retriesPerAnswer: 4,
      drawIndex: () => 0,
      startProbe: (node) => this.#record(`probe ${node}`),
    });
    for (let node = 0; node < node_count; node++) {
      this.#scheduler.nodes.add(String(node));
    }
    this.#scheduler.nodes.leaders.set(0, "0");
  }

  /** Returns the step's outputs. */
  runStep(step: Step): string[] {
    while (this.#scheduler.wakeAt <= step.at_ms) {
      this.#now = this.#scheduler.wakeAt;
      this.#scheduler.tick(this.#now);
    }
    this.#now = step.at_ms;
    if (step.action === "activity") {
      this.#scheduler.nodes.recordActivity(String(step.node), this.#now);
    } else if (step.action === "probe_answer") {
      this.#scheduler.nodes.recordProbeAnswer(String(step.node), this.#now);
    }
    step.calls?.forEach((name) => this.#applyToCall(step, name));
    return this.#outputs.splice(0);
  }

  #applyToCall(step: Step, name: string): void {
    const [scheduler, call, node] = [this.#scheduler, this.#calls.get(name), String(step.node)];
    if (call === undefined) {
      const { shard = 0, timeout_ms: timeoutMs = 30_000, allowance_ms: allowanceMs = 0 } = step;
      const output: CallOutput = {
        startAttempt: (target) => this.#record(`attempt ${name} ${target}`),
        endCall: (outcome) => this.#record(`end ${name} ${outcome}`),
      };
      const request = { shard, wallet: step.wallet, class: step.class ?? "payment", timeoutMs, allowanceMs };
      this.#calls.set(name, scheduler.submit(request, output, this.#now));
    } else if (step.action === "finish") {
      const { status, leader = 0, may_have_applied: mayHaveApplied = false, retry_after_ms: retryAfterMs } = step;
      scheduler.finish(call, node, { status, leader: String(leader), mayHaveApplied, retryAfterMs }, this.#now);
    } else if (step.action === "cancel") {
      scheduler.cancel(call, this.#now);
    } else if (!scheduler.recordProgress(call, node, step.size, this.#now)) {
      this.#record(`stop ${name} ${node}`);
    }
  }

  #record(output: string): void {
    this.#outputs.push(`${this.#now} ${output}`);
  }
}

const path = join(PACKAGE_DIRECTORY, "../../internal/lib/retry/testdata/vectors.json");
const vectors = JSON.parse(await readFile(path, "utf8")) as Vector[];

// Only the load generator ends a call after a 429.
for (const vector of vectors.filter(({ steps }) => !steps.some((step) => step.ends_when_shed))) {
  test(vector.name, () => {
    const runner = new VectorRunner(vector);
    vector.steps.forEach((step) => assert.deepEqual(runner.runStep(step), step.expected));
  });
}
