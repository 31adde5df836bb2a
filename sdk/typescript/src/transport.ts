import type { ClientRequest, IncomingHttpHeaders, IncomingMessage } from "node:http";
import type { ClientHttp2Stream } from "node:http2";
import { Agent, request as sendRequest } from "node:https";
import { createSecureContext, type SecureContext } from "node:tls";

import { isSafeNumber, parse } from "lossless-json";

import { runWithChildSignal } from "./abort.js";
import { formatValue, getErrorMessage, ProblemError, QuotaError } from "./errors.js";
import { ADDRESS_TIMEOUT_MS, Http2Pool, IDLE_TIMEOUT_MS } from "./http2.js";
import type { Problem } from "./types.js";

/** Leaves a margin over the 2 s within which a node answers or says 503. */
export const ATTEMPT_TIMEOUT_MS = 5000;
/** Ends a connection that has delivered nothing at all since a call was sent. */
const SILENCE_TIMEOUT_MS = 2500;
const MAX_SMALL_BODY_SIZE = 16 << 10;
/**
 * A sender cannot see how much of its body has left the buffers on the way. So an upload has the time that it needs
 * at this rate, up to the node's own limit.
 */
const MIN_UPLOAD_BYTES_PER_SECOND = 16 << 10;
const MAX_UPLOAD_MS = 20_000;
/** The least part of a response that counts as progress. */
const PROGRESS_SIZE = 4 << 10;
const MAX_HTTP1_CONNECTIONS = 1024;
/** Leaves an eighth of those to other calls. */
const MAX_HTTP1_POLL_COUNT = 896;
const MAX_RESPONSE_SIZE = 256 << 20;

/** One request, independent of the node that receives it. */
export interface HttpRequest {
  method: "GET" | "PUT" | "POST" | "DELETE";
  /** The path and query. */
  target: string;
  body: string;
  /** How long a healthy node may take beyond the usual, as in a long poll. */
  holdMs: number;
  /** Replaces MAX_RESPONSE_SIZE. */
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
}

/** Is called for each PROGRESS_SIZE bytes of a response, with the total. An error that it throws ends the attempt. */
export type ProgressListener = (size: number) => void;

export function hasLargeBody({ body }: HttpRequest): boolean {
  return body.length > MAX_SMALL_BODY_SIZE;
}

/** Returns how long a healthy node's response may take to begin, beyond the usual. */
export function getAllowanceMs(request: HttpRequest): number {
  const uploadMs = Math.min(Math.ceil((1000 * request.body.length) / MIN_UPLOAD_BYTES_PER_SECOND), MAX_UPLOAD_MS);
  return request.holdMs + (hasLargeBody(request) ? uploadMs : 0);
}

/** An attempt failed before any byte of its request was sent. */
class ConnectError extends Error {}

/** Makes single attempts, over HTTP/2 unless a node or its proxy declines that. */
export class Transport {
  readonly #secureContext: SecureContext;
  readonly #pools = new Map<string, Http2Pool>();
  readonly #agent: Agent;
  /** Describes the latest request. */
  usesHttp1 = false;
  #pollCount = 0;

  constructor(ca: string | Buffer | undefined) {
    this.#secureContext = createSecureContext({ ca });
    this.#agent = new Agent({
      secureContext: this.#secureContext,
      autoSelectFamilyAttemptTimeout: ADDRESS_TIMEOUT_MS,
      keepAlive: true,
      timeout: IDLE_TIMEOUT_MS,
      maxSockets: MAX_HTTP1_CONNECTIONS,
    });
  }

  /** With `onProgress`, the attempt's timeout restarts whenever the response makes progress. */
  send(
    nodeUrl: string,
    request: HttpRequest,
    headers: Record<string, string>,
    onProgress?: ProgressListener,
  ): Promise<HttpResponse> {
    return runWithChildSignal(
      (signal) => this.#sendAttempt(nodeUrl, { ...request, signal }, headers, onProgress),
      request.signal,
    );
  }

  async #sendAttempt(
    nodeUrl: string,
    request: HttpRequest,
    headers: Record<string, string>,
    onProgress?: ProgressListener,
  ): Promise<HttpResponse> {
    const { method, target, signal } = request;
    // Large bodies have their own connections, so that no small call queues behind an upload.
    const poolKey = `${nodeUrl} ${hasLargeBody(request)}`;
    const pool = this.#pools.get(poolKey) ?? new Http2Pool(nodeUrl, this.#secureContext);
    this.#pools.set(poolKey, pool);
    for (const deadline = performance.now() + ATTEMPT_TIMEOUT_MS; pool.isSupported; signal?.throwIfAborted()) {
      const connection = pool.findConnection();
      if (connection !== undefined) {
        this.usesHttp1 = false;
        const silenceTimeoutMs = SILENCE_TIMEOUT_MS + getAllowanceMs(request);
        const stream = connection.openStream(
          { ":method": method, ":path": target, ...headers },
          silenceTimeoutMs,
          signal,
        );
        return exchange(stream, request, onProgress, (fields: IncomingHttpHeaders, reportProgress) =>
          readResponse(request, Number(fields[":status"]), fields, stream, (size) => {
            connection.recordInput();
            try {
              reportProgress(size);
            } catch (error) {
              connection.discardResponse(stream);
              throw error;
            }
          }),
        );
      }
      if (performance.now() > deadline) {
        throw new ConnectError(`no connection within ${ATTEMPT_TIMEOUT_MS} ms`);
      }
      await pool.addConnection().catch((cause: unknown) => {
        throw new ConnectError(getErrorMessage(cause), { cause });
      });
    }
    this.usesHttp1 = true;
    const outgoing = sendRequest(nodeUrl, { agent: this.#agent, method, path: target, headers, signal });
    try {
      return await exchange(outgoing, request, onProgress, (response: IncomingMessage, reportProgress) =>
        readResponse(request, response.statusCode ?? 0, response.headers, response, reportProgress),
      );
    } catch (error) {
      pool.isSupported = true; // The node may have restarted with a newer version.
      throw error;
    }
  }

  /** Reports whether there is room for a long poll of a payment. If so, the caller must call `releasePoll`. */
  tryAcquirePoll(): boolean {
    if (this.usesHttp1 && this.#pollCount >= MAX_HTTP1_POLL_COUNT) {
      return false;
    }
    this.#pollCount++;
    return true;
  }

  releasePoll(): void {
    this.#pollCount--;
  }

  close(): void {
    this.#pools.forEach((pool) => pool.close());
    this.#agent.destroy();
  }
}

/** Sends the body, and passes the argument of the "response" event to `read`. */
async function exchange(
  outgoing: ClientRequest | ClientHttp2Stream,
  request: HttpRequest,
  onProgress: ProgressListener | undefined,
  read: (response: never, reportProgress: ProgressListener) => Promise<HttpResponse>,
): Promise<HttpResponse> {
  // The call's own timer keeps the process alive, and an attempt that outlasts its call must not.
  const startTimer = (timeoutMs: number): NodeJS.Timeout =>
    setTimeout(() => outgoing.destroy(new Error(`no response within ${timeoutMs} ms`)), timeoutMs).unref();
  let timer = startTimer(ATTEMPT_TIMEOUT_MS + getAllowanceMs(request));
  const reportProgress = (size: number): void => {
    if (onProgress !== undefined) {
      clearTimeout(timer);
      timer = startTimer(ATTEMPT_TIMEOUT_MS);
      onProgress(size);
    }
  };
  try {
    return await new Promise((resolve, reject) => {
      // After the response has begun, an error reaches `read` instead.
      outgoing.once("response", (response: unknown) => resolve(read(response as never, reportProgress)));
      outgoing.on("error", reject);
      outgoing.once("close", () => reject(new Error("the request ended without a response")));
      outgoing.end(request.body);
    });
  } finally {
    clearTimeout(timer);
  }
}

async function readResponse(
  { maxResponseSize = MAX_RESPONSE_SIZE }: HttpRequest,
  status: number,
  headers: IncomingHttpHeaders,
  body: AsyncIterable<Buffer>,
  reportProgress: ProgressListener,
): Promise<HttpResponse> {
  const { "retry-after": retryAfter = "", "cuvane-leader": leaderUrl, "cuvane-receipt": receipt } = headers;
  return {
    status,
    body: await readBody(body, maxResponseSize, reportProgress),
    leaderUrl: typeof leaderUrl === "string" ? leaderUrl : undefined,
    receipt: typeof receipt === "string" ? receipt : undefined,
    retryAfterMs: /^[0-9]{1,6}$/.test(retryAfter) ? Number(retryAfter) * 1000 : 0,
  };
}

/** Returns the response's JSON object, or throws its problem. */
export function decodeResponse({ status, body, retryAfterMs }: HttpResponse): object {
  const document = parseObject(body);
  if (document !== undefined && [200, 202, 422].includes(status)) {
    return document;
  }
  const problem = document as Partial<Problem> | undefined;
  if (problem?.code !== undefined && problem.status === status) {
    throw problem.code === "quota_exceeded"
      ? new QuotaError(problem as Problem, retryAfterMs)
      : new ProblemError(problem as Problem);
  }
  throw new Error(`HTTP status ${status} with body ${formatValue(body)}`);
}

/** Reports whether an attempt failed before any byte of its request was sent. */
export function isConnectError(error: unknown): boolean {
  const syscall = (error as NodeJS.ErrnoException).syscall;
  return error instanceof ConnectError || syscall === "connect" || syscall === "getaddrinfo";
}

/** JSON.parse would round a `max_fee_wei` above 2^53, and a policy edit would then store that value. */
function parseObject(text: string): object | undefined {
  try {
    const value = parse(text, null, (digits) => (isSafeNumber(digits) ? Number(digits) : BigInt(digits)));
    return typeof value === "object" && value !== null ? value : undefined;
  } catch {
    return undefined;
  }
}

async function readBody(
  response: AsyncIterable<Buffer>,
  maxSize: number,
  reportProgress: ProgressListener,
): Promise<string> {
  const chunks: Buffer[] = [];
  let size = 0;
  let reportedSize = 0;
  for await (const chunk of response) {
    size += chunk.length;
    if (size > maxSize) {
      throw new Error(`the response exceeds ${maxSize} bytes`);
    }
    chunks.push(chunk);
    if (size - reportedSize >= PROGRESS_SIZE) {
      reportedSize = size;
      reportProgress(size);
    }
  }
  return Buffer.concat(chunks).toString();
}
