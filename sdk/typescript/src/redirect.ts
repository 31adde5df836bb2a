// `fetch` copies a payment's header to every origin in a chain of redirects, and whoever holds a payment can redeem it.

import { findProxyOption } from "./proxy.js";

/** The limit and the lists are those of `fetch` in Node.js. */
const MAX_REDIRECT_COUNT = 20;
const REDIRECT_STATUSES = [301, 302, 303, 307, 308];
const BODY_HEADERS = ["Content-Encoding", "Content-Language", "Content-Length", "Content-Location", "Content-Type"];
const ORIGIN_HEADERS = ["Authorization", "Cookie", "Host", "Proxy-Authorization"];

/** The parts of a request that a redirect can change. */
export interface Target {
  url: URL;
  method: string;
  headers: Headers;
  body: Blob | null;
  isRedirected: boolean;
  /** Says that a redirect other than 303 has made it a GET. That is then not the request that the caller buys. */
  hasLostMethod?: boolean;
}

/**
 * Acts as `fetch(request, init)` for `first`, and also returns the target that gave the response. It adds
 * `paymentHeaders` only to requests for the origin of `first`.
 */
export async function fetchTarget(
  request: Request,
  init: RequestInit,
  first: Target,
  paymentHeaders: Record<string, string> = {},
): Promise<[Response, Target]> {
  const isFollowing = request.redirect === "follow";
  const redirect = isFollowing ? "manual" : request.redirect;
  const callerHeaders = new Headers(first.headers);
  let { url, method, body, hasLostMethod } = first;
  for (let redirectCount = 0; redirectCount <= MAX_REDIRECT_COUNT; redirectCount++) {
    const headers = new Headers(callerHeaders);
    if (url.origin === first.url.origin) {
      Object.entries(paymentHeaders).forEach(([name, value]) => headers.set(name, value));
    }
    const isRedirected = first.isRedirected || redirectCount > 0;
    const response = await fetch(isRedirected ? url : request, {
      ...(await findProxyOption(url)),
      ...init,
      method,
      body,
      headers,
      redirect,
    });
    const [status, location] = [response.status, response.headers.get("Location")];
    if (!isFollowing || location === null || !REDIRECT_STATUSES.includes(status)) {
      Object.defineProperty(response, "redirected", { value: isRedirected });
      return [response, { url, method, headers: callerHeaders, body, isRedirected, hasLostMethod }];
    }
    await response.body?.cancel();
    if (status === 303 ? method !== "HEAD" : status < 303 && method === "POST") {
      [method, body] = ["GET", null];
      hasLostMethod ||= status !== 303;
      BODY_HEADERS.forEach((name) => callerHeaders.delete(name));
    }
    const nextUrl = new URL(Buffer.from(location, "latin1").toString(), url);
    if (!["http:", "https:"].includes(nextUrl.protocol)) {
      throw new TypeError(`the seller redirects to the scheme ${nextUrl.protocol}, expected http: or https:`);
    }
    if (nextUrl.origin !== url.origin) {
      ORIGIN_HEADERS.forEach((name) => callerHeaders.delete(name));
    }
    url = nextUrl;
  }
  throw new TypeError(`the request has more than ${MAX_REDIRECT_COUNT} redirects`);
}
