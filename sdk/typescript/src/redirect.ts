// `fetch` copies a payment's header to every origin in a chain of redirects, and whoever holds a payment can redeem it.

/** The limit and the lists are those of `fetch` in Node.js. */
const MAX_REDIRECT_COUNT = 20;
const REDIRECT_STATUSES = [301, 302, 303, 307, 308];
const BODY_HEADERS = ["Content-Encoding", "Content-Language", "Content-Length", "Content-Location", "Content-Type"];
const ORIGIN_HEADERS = ["Authorization", "Cookie", "Host", "Proxy-Authorization"];

/** A payment's headers, and the origin whose offer they answer. */
export interface PaymentHeaders {
  origin: string;
  headers: Record<string, string>;
}

/** Acts as `fetch(request, init)`, and adds `payment.headers` only to requests for `payment.origin`. */
export async function fetchWithPayment(
  request: Request,
  init: RequestInit,
  payment: PaymentHeaders,
): Promise<Response> {
  const isFollowing = request.redirect === "follow";
  const redirect = isFollowing ? "manual" : request.redirect;
  const callerHeaders = new Headers(request.headers);
  let [url, method, body] = [new URL(request.url), request.method, init.body ?? null];
  for (let redirectCount = 0; redirectCount <= MAX_REDIRECT_COUNT; redirectCount++) {
    const headers = new Headers(callerHeaders);
    if (url.origin === payment.origin) {
      Object.entries(payment.headers).forEach(([name, value]) => headers.set(name, value));
    }
    const response = await fetch(redirectCount === 0 ? request : url, { ...init, method, body, headers, redirect });
    const [status, location] = [response.status, response.headers.get("Location")];
    if (!isFollowing || location === null || !REDIRECT_STATUSES.includes(status)) {
      return Object.defineProperty(response, "redirected", { value: redirectCount > 0 });
    }
    await response.body?.cancel();
    if (status === 303 ? method !== "HEAD" : status < 303 && method === "POST") {
      [method, body] = ["GET", null];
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
  throw new TypeError(`the paid request has more than ${MAX_REDIRECT_COUNT} redirects`);
}
