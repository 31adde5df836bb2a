import type { ClientHttp2Stream } from "node:http2";

import { AnswerDecoder, encodeRequestFrame, STATUS_CLOSING, STATUS_KEEP_ALIVE, type AnswerFrame } from "./frames.js";
import { SILENCE_TIMEOUT_MS, type Http2Connection, type Http2Pool } from "./http2.js";
import type { HttpRequest, HttpResponse } from "./message.js";
import { ATTEMPT_TIMEOUT_MS } from "./retry/call.js";

const CONTENT_TYPE = "application/vnd.cuvane.stream";
/** Ends a stream without payments. It is below the timeouts of proxies. */
const STREAM_IDLE_TIMEOUT_MS = 5000;
const CHECK_INTERVAL_MS = 250;
/** These bound the time between two streams that delivered no answer. */
const MIN_REOPEN_DELAY_MS = 1000;
const MAX_REOPEN_DELAY_MS = 60_000;

/**
 * Sends payments to one node on a stream. It opens the stream in the background once payments follow each other,
 * so no payment waits for a stream that a proxy, the node or the runtime does not support.
 */
export class Multiplexer {
  #current?: PaymentStream;
  #usedAt = -Infinity;
  #reopenAt = 0;
  #reopenDelayMs = 0;

  /** `reportActivity` is called whenever frames show that the node completes payments. */
  constructor(
    private readonly pool: Http2Pool,
    private readonly reportActivity: () => void,
  ) {}

  /** Returns undefined unless a stream is open. The caller must then make a single call. */
  trySend(request: HttpRequest, headers: Record<string, string>): Promise<HttpResponse> | undefined {
    const now = performance.now();
    if (this.#current === undefined && now - this.#usedAt < STREAM_IDLE_TIMEOUT_MS && now >= this.#reopenAt) {
      const connection = this.pool.findConnection();
      this.#current = connection && new PaymentStream(connection, this.reportActivity, this.#handleEnd);
    }
    this.#usedAt = now;
    return this.#current?.trySend(request, headers);
  }

  readonly #handleEnd = (hasAnswer: boolean): void => {
    const delayMs = Math.min(Math.max(2 * this.#reopenDelayMs, MIN_REOPEN_DELAY_MS), MAX_REOPEN_DELAY_MS);
    this.#reopenDelayMs = hasAnswer ? 0 : delayMs;
    this.#reopenAt = performance.now() + this.#reopenDelayMs;
    this.#current = undefined;
  };
}

interface Item {
  sentAt: number;
  resolve: (response: HttpResponse) => void;
  reject: (error: Error) => void;
}

class PaymentStream {
  readonly #stream: ClientHttp2Stream;
  /** Is ordered by age. */
  readonly #items = new Map<number, Item>();
  #lastId = 0;
  /** Is "open" from the node's first frame until the request's body ends. */
  #state: "opening" | "open" | "ended" = "opening";
  #hasAnswer = false;
  #usedAt = performance.now();

  /** `reportEnd` is called once, when the stream stops taking items. */
  constructor(
    private readonly connection: Http2Connection,
    private readonly reportActivity: () => void,
    private readonly reportEnd: (hasAnswer: boolean) => void,
  ) {
    const headers = {
      ":method": "POST",
      ":path": "/v1/payments/stream",
      "Content-Type": CONTENT_TYPE,
      "Cuvane-Recovery-Time": "0",
    };
    const stream = (this.#stream = connection.openStream(headers, Infinity));
    const decoder = new AnswerDecoder();
    const timer = setInterval(() => this.#checkTimeouts(), CHECK_INTERVAL_MS).unref();
    let failure = new Error("the payment stream ended without an answer");
    stream.once("response", (fields) => {
      if (fields[":status"] !== 200 || fields["content-type"] !== CONTENT_TYPE) {
        stream.destroy();
      }
    });
    stream.on("data", (chunk: Buffer) => {
      try {
        this.#handleAnswers(decoder.decodeChunk(chunk));
      } catch (error) {
        stream.destroy(error as RangeError);
      }
    });
    stream.on("error", (error: Error) => (failure = error));
    stream.once("end", () => stream.destroy());
    stream.once("close", () => {
      clearInterval(timer);
      this.#endRequest();
      this.#items.forEach(({ reject }) => reject(failure));
    });
  }

  trySend(request: HttpRequest, headers: Record<string, string>): Promise<HttpResponse> | undefined {
    if (this.#state !== "open") {
      return undefined;
    }
    this.#usedAt = performance.now();
    this.#stream.write(encodeRequestFrame(++this.#lastId, request, headers));
    this.connection.expectInput(SILENCE_TIMEOUT_MS);
    return new Promise((resolve, reject) => this.#items.set(this.#lastId, { sentAt: this.#usedAt, resolve, reject }));
  }

  #handleAnswers(answers: AnswerFrame[]): void {
    this.connection.recordInput();
    for (const answer of answers) {
      if (this.#state === "opening") {
        this.#state = "open";
      }
      if (answer.status === STATUS_CLOSING) {
        this.#endRequest();
      } else if (answer.status !== STATUS_KEEP_ALIVE) {
        this.#hasAnswer = true;
        this.#items.get(answer.id)?.resolve(answer);
        this.#items.delete(answer.id);
      }
    }
    if (answers.some(({ id, status }) => id !== 0 && status < 500)) {
      this.reportActivity();
    }
  }

  #endRequest(): void {
    if (this.#state !== "ended") {
      this.#state = "ended";
      this.#stream.end();
      this.reportEnd(this.#hasAnswer);
    }
  }

  #checkTimeouts(): void {
    const now = performance.now();
    const [oldest] = this.#items.values();
    if (oldest !== undefined) {
      if (now - oldest.sentAt > ATTEMPT_TIMEOUT_MS) {
        this.#stream.destroy(new Error(`an item of the payment stream got no answer within ${ATTEMPT_TIMEOUT_MS} ms`));
      }
    } else if (this.#state === "ended" || (this.#state === "opening" && now - this.#usedAt > SILENCE_TIMEOUT_MS)) {
      this.#stream.destroy();
    } else if (now - this.#usedAt > STREAM_IDLE_TIMEOUT_MS) {
      this.#endRequest();
    }
  }
}
