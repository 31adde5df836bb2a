/** One copy of a call at one node. */
export interface Attempt {
  nodeUrl: string;
  method: string;
  /** The path and query. */
  target: string;
  durationMs: number;
  /** That of the HTTP response, which is not verified yet. Without a response, `error` says why. */
  status?: number | undefined;
  error?: unknown;
  /** The header Server-Timing. An answer on a payment stream has none. */
  serverTiming?: string | undefined;
  traceparent?: string | undefined;
}

export interface TraceOptions {
  /**
   * Returns a W3C traceparent header when a call begins. A node logs it with a slow call. A payment that has one is
   * sent as a call of its own and not on a stream, which costs more CPU, so return one only for sampled traces.
   */
  getTraceparent?: () => string | undefined;
  /** Is called when an attempt ends, which for a hedge can be after its call. An error that it throws is ignored. */
  onAttempt?: (attempt: Attempt) => void;
}

/** Passes the end of `response` to `onAttempt`, which cannot change the call's result. */
export function reportAttempt(
  response: Promise<{ status: number; serverTiming?: string | undefined }>,
  attempt: Omit<Attempt, "durationMs">,
  onAttempt: (attempt: Attempt) => void,
): void {
  const startedAt = performance.now();
  const report = (result: Partial<Attempt>): void =>
    onAttempt({ ...attempt, ...result, durationMs: performance.now() - startedAt });
  response
    .then(
      ({ status, serverTiming }) => report({ status, serverTiming }),
      (error: unknown) => report({ error }),
    )
    .catch(() => undefined);
}

/** Returns the four fields of a W3C traceparent at the start of `text`. Other text might be no valid header. */
export function findTraceparent(text: string | undefined): string | undefined {
  return text?.match(/^[0-9a-f]{2}-[0-9a-f]{32}-[0-9a-f]{16}-[0-9a-f]{2}/)?.[0];
}
