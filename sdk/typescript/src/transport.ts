import type { ClientRequest, IncomingHttpHeaders, IncomingMessage } from "node:http";
import type { ClientHttp2Stream } from "node:http2";
import { Agent, request as sendRequest, type RequestOptions } from "node:https";
import { isIPv6 } from "node:net";
import type { Duplex } from "node:stream";
import { createSecureContext, type SecureContext } from "node:tls";

import { isSafeNumber, parse } from "lossless-json";

import { runWithChildSignal } from "./abort.js";
import { formatValue, getErrorMessage, ProblemError, QuotaError } from "./errors.js";
import { ADDRESS_TIMEOUT_MS, getServerName, Http2Pool, IDLE_TIMEOUT_MS, SILENCE_TIMEOUT_MS } from "./http2.js";
import type { HttpRequest, HttpResponse } from "./message.js";
import { Multiplexer } from "./multiplexer.js";
import { findProxy, openTunnel } from "./proxy.js";
import { ATTEMPT_TIMEOUT_MS } from "./retry/call.js";
import type { Problem } from "./types.js";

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

/** Opens HTTP/1.1 connections, through the environment's proxy if there is one. */
class TunnelingAgent extends Agent {
  override createConnection(
    options: RequestOptions,
    done?: (error: Error | null, socket: Duplex) => void,
  ): Duplex | null | undefined {
    const host = options.host ?? "";
    const url = new URL(`https://${isIPv6(host) ? `[${host}]` : host}:${options.port}`);
    const proxy = findProxy(url);
    options.servername = getServerName(host);
    if (proxy === undefined) {
      return super.createConnection(options, done);
    }
    openTunnel(proxy, url)
      .then((socket) => done?.(null, super.createConnection({ ...options, socket } as RequestOptions) as Duplex))
      .catch((cause: unknown) => done?.(new ConnectError(getErrorMessage(cause), { cause }), undefined as never));
    return undefined;
  }
}

/** Makes single attempts, over HTTP/2 unless a node or its proxy declines that. */
export class Transport {
  readonly #secureContext: SecureContext;
  readonly #pools = new Map<string, Http2Pool>();
  readonly #multiplexers = new Map<string, Multiplexer>();
  readonly #agent: Agent;
  /** The time of each node's latest signed call. */
  readonly #calledAt = new Map<string, number>();
  /** Describes the latest request. */
  usesHttp1 = false;
  /** Is called whenever a payment stream shows that its node completes payments. */
  onActivity?: (nodeUrl: string) => void;
  #pollCount = 0;

  constructor(ca: string | Buffer | undefined) {
    this.#secureContext = createSecureContext({ ca });
    this.#agent = new TunnelingAgent({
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
    if ("Cuvane-Key" in headers) {
      this.#calledAt.set(nodeUrl, performance.now());
    }
    const mayMultiplex = request.isMultiplexed && !hasLargeBody(request) && !request.signal?.aborted;
    const multiplexer = mayMultiplex ? this.#getMultiplexer(nodeUrl) : undefined;
    return (
      multiplexer?.trySend(request, headers) ??
      runWithChildSignal(
        (signal) => this.#sendAttempt(nodeUrl, { ...request, signal }, headers, onProgress),
        request.signal,
      )
    );
  }

  #getMultiplexer(nodeUrl: string): Multiplexer {
    const multiplexer =
      this.#multiplexers.get(nodeUrl) ??
      new Multiplexer(this.#getPool(nodeUrl, false), () => this.onActivity?.(nodeUrl));
    this.#multiplexers.set(nodeUrl, multiplexer);
    return multiplexer;
  }

  /** Large bodies have their own connections, so that no small call queues behind an upload. */
  #getPool(nodeUrl: string, isUpload: boolean): Http2Pool {
    const key = `${nodeUrl} ${isUpload}`;
    const pool = this.#pools.get(key) ?? new Http2Pool(nodeUrl, this.#secureContext);
    this.#pools.set(key, pool);
    return pool;
  }

  async #sendAttempt(
    nodeUrl: string,
    request: HttpRequest,
    headers: Record<string, string>,
    onProgress?: ProgressListener,
  ): Promise<HttpResponse> {
    const { method, target, signal } = request;
    const pool = this.#getPool(nodeUrl, hasLargeBody(request));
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

  /** Closes the idle HTTP/2 connections to each node that has had no signed call for `ageMs`. */
  closeUnused(ageMs: number): void {
    for (const pool of this.#pools.values()) {
      if (performance.now() - (this.#calledAt.get(pool.nodeUrl) ?? -Infinity) > ageMs) {
        pool.closeIdle();
      }
    }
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
    serverTiming: headers["server-timing"]?.toString(),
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

/** JSON.parse is faster, but would round a `max_fee_wei` above 2^53, and a policy edit would then store that value. */
function parseObject(text: string): object | undefined {
  try {
    const value: unknown = /[:,[]\s*-?[0-9]{16}/.test(text)
      ? parse(text, null, (digits) => (isSafeNumber(digits) ? Number(digits) : BigInt(digits)))
      : JSON.parse(text);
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
