import { setImmediate as yieldToEventLoop } from "node:timers/promises";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";

/** Collects several times, because a finalizer can keep an object until a later collection. */
export async function collectGarbage(): Promise<void> {
  setFlagsFromString("--expose-gc");
  for (let count = 0; count < 10; count++) {
    await yieldToEventLoop();
    (runInNewContext("gc") as () => void)();
  }
}
