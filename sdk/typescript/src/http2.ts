import { once } from "node:events";
import { connect as startSession, type ClientHttp2Session, type ClientHttp2Stream } from "node:http2";
import { getDefaultAutoSelectFamilyAttemptTimeout, isIP } from "node:net";
import { connect as connectTls, type SecureContext, type TLSSocket } from "node:tls";
import { urlToHttpOptions } from "node:url";

import { findProxy, openTunnel } from "./proxy.js";

/** Is short because the kernel repeats a lost SYN after 1 s, and then only after 3 s. */
const CONNECT_TIMEOUT_MS = 2000;
/** Node abandons each address of a name but the last after this time. Its default of 250 ms excludes distant nodes. */
export const ADDRESS_TIMEOUT_MS = Math.max(750, getDefaultAutoSelectFamilyAttemptTimeout());
const HANDSHAKE_TIMEOUT_MS = 3000;
/** Is below the server's, so the client does not send on a connection that is closing. */
export const IDLE_TIMEOUT_MS = 90_000;
/** Ends a connection that has delivered nothing at all since a call was sent. */
export const SILENCE_TIMEOUT_MS = 2500;
/** Node's defaults would slow large responses, and fail calls beside a large request. */
const WINDOW_SIZE = 16 << 20;
const MAX_SESSION_MEMORY_MB = 1024;
/** Stream IDs end at 2^31, and Node keeps such a session open although each new stream fails. */
const MAX_STREAM_ID = 2 ** 30;

/** TLS forbids an IP address or a final dot in the name that a client sends. */
export function getServerName(host: string): string {
  return isIP(host) === 0 ? host.replace(/\.$/, "") : "";
}

/** Keeps the HTTP/2 connections to one node. It opens one at a time, and only when all others are full. */
export class Http2Pool {
  /** Is false once the node has declined HTTP/2. */
  isSupported = true;
  readonly #connections = new Set<Http2Connection>();
  #opening?: Promise<void>;
  #closing = new AbortController();
  #tlsSession?: Buffer;

  constructor(
    readonly nodeUrl: string,
    private readonly secureContext: SecureContext,
  ) {}

  /** Returns a connection that has room for a call. The caller must use it before it awaits anything. */
  findConnection(): Http2Connection | undefined {
    return [...this.#connections].find((connection) => connection.hasRoom());
  }

  /** Opens a connection, or waits for the one that is being opened. */
  addConnection(): Promise<void> {
    return (this.#opening ??= this.#openConnection().finally(() => (this.#opening = undefined)));
  }

  close(): void {
    this.#closing.abort();
    this.#closing = new AbortController();
    this.#connections.forEach((connection) => connection.destroy("the client was closed"));
  }

  closeIdle(): void {
    this.#connections.forEach((connection) => connection.closeIfIdle());
  }

  async #openConnection(): Promise<void> {
    const { signal } = this.#closing;
    const url = new URL(this.nodeUrl);
    const proxy = findProxy(url);
    const tunnel = proxy && (await openTunnel(proxy, url, signal));
    const { hostname, port } = urlToHttpOptions(url);
    const host = hostname ?? "";
    // The timers of the waiting calls keep the process alive, so no socket has to.
    const socket = connectTls({
      socket: tunnel,
      host,
      port: Number(port ?? 443),
      servername: getServerName(host),
      ...{ autoSelectFamilyAttemptTimeout: ADDRESS_TIMEOUT_MS }, // The type lacks the options of `socket.connect`.
      secureContext: this.secureContext,
      session: this.#tlsSession,
      ALPNProtocols: ["h2", "http/1.1"],
    }).unref();
    const failAfter = (timeoutMs: number, step: string): NodeJS.Timeout =>
      setTimeout(() => socket.destroy(new Error(`no ${step} within ${timeoutMs} ms`)), timeoutMs).unref();
    let timer = tunnel ? failAfter(HANDSHAKE_TIMEOUT_MS, "handshake") : failAfter(CONNECT_TIMEOUT_MS, "connection");
    socket.on("session", (session: Buffer) => (this.#tlsSession = session));
    socket.once("connect", () => {
      clearTimeout(timer);
      timer = failAfter(HANDSHAKE_TIMEOUT_MS, "handshake");
    });
    try {
      await once(socket, "secureConnect", { signal });
      this.isSupported = socket.alpnProtocol === "h2";
      if (!this.isSupported) {
        socket.destroy();
        return;
      }
      const session = startSession(this.nodeUrl, {
        createConnection: () => socket,
        settings: { enablePush: false, initialWindowSize: WINDOW_SIZE },
        maxSessionMemory: MAX_SESSION_MEMORY_MB,
      });
      const connection = new Http2Connection(session, socket);
      session.setLocalWindowSize(WINDOW_SIZE);
      const closed = new Promise<never>((_resolve, reject) => {
        session.once("close", () => {
          this.#connections.delete(connection);
          reject(new Error("the node closed the connection"));
        });
      });
      // The node's settings say how many calls the connection can carry.
      await Promise.race([once(session, "remoteSettings", { signal }), closed]);
      this.#connections.add(connection);
    } catch (error) {
      socket.destroy();
      throw error;
    } finally {
      clearTimeout(timer);
    }
  }
}

/** One connection, which ends when it goes silent. TCP would take minutes to give up, and seconds to retransmit. */
export class Http2Connection {
  #streamCount = 0;
  #lastStreamId = 0;
  #usedAt = performance.now();
  #inputDeadline = Infinity;
  #silenceTimer?: NodeJS.Timeout;

  constructor(
    private readonly session: ClientHttp2Session,
    private readonly socket: TLSSocket,
  ) {
    session.on("error", () => undefined); // Each stream reports it.
  }

  hasRoom(): boolean {
    const { session } = this;
    if (performance.now() - this.#usedAt > IDLE_TIMEOUT_MS) {
      this.closeIfIdle();
    }
    const isOpen = !session.closed && !session.destroyed && !this.socket.destroyed;
    return (
      isOpen &&
      this.#lastStreamId < MAX_STREAM_ID &&
      this.#streamCount < Math.max(session.remoteSettings.maxConcurrentStreams ?? 1, 1)
    );
  }

  closeIfIdle(): void {
    if (this.#streamCount === 0) {
      this.destroy("the connection was idle");
    }
  }

  /** Starts a call. If the connection then delivers nothing for `silenceTimeoutMs`, all its calls fail. */
  openStream(headers: Record<string, string>, silenceTimeoutMs: number, signal?: AbortSignal): ClientHttp2Stream {
    const stream = this.session.request(headers, { endStream: false, signal });
    this.#streamCount++;
    this.#lastStreamId = stream.id ?? this.#lastStreamId;
    this.expectInput(silenceTimeoutMs);
    let isAnswered = false;
    stream.once("response", () => {
      isAnswered = true;
      this.recordInput();
    });
    return stream.once("close", () => {
      this.#streamCount--;
      if (!isAnswered && !this.session.destroyed) {
        // A canceled call gets no response that would show that the connection works.
        this.session.ping((error) => error ?? this.recordInput());
      }
    });
  }

  /** Fails all calls unless `recordInput` is called within `silenceTimeoutMs`. */
  expectInput(silenceTimeoutMs: number): void {
    this.#usedAt = performance.now();
    if (this.#usedAt + silenceTimeoutMs < this.#inputDeadline) {
      this.#inputDeadline = this.#usedAt + silenceTimeoutMs;
      clearTimeout(this.#silenceTimer);
      const fail = (): void => this.destroy(`the connection was silent for ${silenceTimeoutMs} ms`);
      this.#silenceTimer = setTimeout(fail, silenceTimeoutMs).unref();
    }
  }

  /** Destroys the socket, because the session would wait for a silent peer to accept its last frame. */
  destroy(reason: string): void {
    this.socket.destroy(new Error(reason));
  }

  /** Ends the connection if `stream` is its only call. A reset does not discard the data in the buffers on the way. */
  discardResponse(stream: ClientHttp2Stream): void {
    if (this.#streamCount === 1 && !stream.closed) {
      this.destroy("the response was canceled");
    }
  }

  recordInput(): void {
    this.#inputDeadline = Infinity;
    clearTimeout(this.#silenceTimer);
  }
}
