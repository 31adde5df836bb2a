type OptionalSignal = AbortSignal | null | undefined;

const listenersBySignal = new WeakMap<AbortSignal, Set<() => void>>();

function dispatchAbort(this: AbortSignal): void {
  listenersBySignal.get(this)?.forEach((listener) => listener());
}

/** Adds one event listener for all callers, because an EventTarget searches its list on each addition and removal. */
export function addAbortListener(signal: AbortSignal | undefined, listener: () => void): void {
  if (signal !== undefined) {
    const listeners = listenersBySignal.get(signal) ?? new Set();
    if (listeners.size === 0) {
      listenersBySignal.set(signal, listeners);
      signal.addEventListener("abort", dispatchAbort);
    }
    listeners.add(listener);
  }
}

/** Reverts {@link addAbortListener}. Node does not collect a combined signal that still has an event listener. */
export function removeAbortListener(signal: AbortSignal | undefined, listener: () => void): void {
  const listeners = signal && listenersBySignal.get(signal);
  if (listeners?.delete(listener) && listeners.size === 0) {
    signal?.removeEventListener("abort", dispatchAbort);
  }
}

/**
 * Returns a signal that aborts when any of `signals` does, until `release` is called. `AbortSignal.any` has no such
 * function, and Node 20 never removes its entry from a source. `release` does not keep the sources reachable.
 */
export function combineSignals(signals: OptionalSignal[]): { signal: AbortSignal; release: () => void } {
  const controller = new AbortController();
  const sources = signals.flatMap((signal) => (signal ? [new WeakRef(signal)] : []));
  const propagateAbort = (): void => {
    const aborted = sources.map((source) => source.deref()).find((signal) => signal?.aborted);
    if (aborted !== undefined) {
      controller.abort(aborted.reason);
    }
  };
  sources.forEach((source) => addAbortListener(source.deref(), propagateAbort));
  propagateAbort();
  const release = (): void => sources.forEach((source) => removeAbortListener(source.deref(), propagateAbort));
  return { signal: controller.signal, release };
}

/** Runs `operation` with a signal that follows each of `signals` until it settles. */
export async function runWithSignals<T>(
  signals: OptionalSignal[],
  operation: (signal: AbortSignal) => Promise<T>,
): Promise<T> {
  const { signal, release } = combineSignals(signals);
  try {
    return await operation(signal);
  } finally {
    release();
  }
}

/**
 * Runs `operation` with a signal that aborts after `delayMs`, or with `signal`. An `AbortSignal.timeout` that only a
 * combined signal refers to can be collected, and then never fires.
 */
export async function runWithTimeout<T>(
  operation: (signal: AbortSignal) => Promise<T>,
  delayMs: number,
  createReason: () => Error,
  signal?: AbortSignal,
): Promise<T> {
  const controller = new AbortController();
  const timer = setTimeout(() => controller.abort(createReason()), Math.max(delayMs, 0));
  try {
    return await (signal ? runWithSignals([signal, controller.signal], operation) : operation(controller.signal));
  } finally {
    clearTimeout(timer);
  }
}

/** Runs an operation that adds its own event listeners, with a signal that follows `signal` until it settles. */
export function runWithChildSignal<T>(
  operation: (signal?: AbortSignal) => Promise<T>,
  signal?: AbortSignal,
): Promise<T> {
  if (signal === undefined || signal.aborted) {
    return operation(signal);
  }
  const controller = new AbortController();
  const handleAbort = (): void => controller.abort(signal.reason);
  addAbortListener(signal, handleAbort);
  return operation(controller.signal).finally(() => removeAbortListener(signal, handleAbort));
}

/** Runs an operation that takes no signal, and throws the reason of `signal` as soon as that aborts. */
export async function runUntilAborted<T>(operation: () => T | Promise<T>, signal?: AbortSignal): Promise<T> {
  signal?.throwIfAborted();
  let handleAbort = (): void => undefined;
  const aborted = new Promise<never>((_resolve, reject) => {
    handleAbort = () => reject(signal?.reason as Error);
  });
  addAbortListener(signal, handleAbort);
  try {
    return await Promise.race([aborted, Promise.resolve().then(operation)]);
  } finally {
    removeAbortListener(signal, handleAbort);
  }
}
