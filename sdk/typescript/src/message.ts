/** One request, independent of the node that receives it. */
export interface HttpRequest {
  method: "GET" | "PUT" | "POST" | "DELETE";
  /** The path and query. */
  target: string;
  body: string;
  /** How long a healthy node may take beyond the usual, as in a long poll. */
  holdMs: number;
  /** Marks the PUT of a payment, which a payment stream can carry. */
  isMultiplexed?: boolean;
  /** Replaces the transport's limit. */
  maxResponseSize?: number;
  /** Also ends an attempt that is still connecting, which would otherwise send its request later. */
  signal?: AbortSignal;
}

export interface HttpResponse {
  status: number;
  body: string;
  leaderUrl?: string;
  /** The value of the header Cuvane-Receipt. */
  receipt?: string;
  retryAfterMs: number;
  serverTiming?: string;
}
