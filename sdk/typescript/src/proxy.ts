// The proxy that HTTPS_PROXY, HTTP_PROXY and NO_PROXY select, which Node.js itself does not use.

import { once } from "node:events";
import { request as requestOverTcp, type IncomingMessage } from "node:http";
import { request as requestOverTls } from "node:https";
import { BlockList, isIP, type Socket } from "node:net";
import { urlToHttpOptions } from "node:url";

import { BoundedCache } from "./cache.js";

const LOOPBACK_HOST = /^(localhost|127(\.[0-9]+){3}|\[::1\])$/;
const TUNNEL_TIMEOUT_MS = 5000;

const dispatchers = new BoundedCache<Promise<object>>(16);

function readVariable(name: string): string {
  return process.env[name] || process.env[name.toLowerCase()] || "";
}

/** `entry` is `*`, an address, a range, or a domain with an optional port. A leading dot leaves out the domain itself. */
function matchesExclusion({ hostname, port, protocol }: URL, entry: string): boolean {
  const [address, [network = "", prefix]] = [hostname.replace(/^\[|\]$/g, ""), entry.split("/")];
  if (isIP(network) !== 0) {
    const [family, maxPrefix] = isIP(network) === 4 ? (["ipv4", 32] as const) : (["ipv6", 128] as const);
    const range = new BlockList();
    range.addSubnet(network, Math.min(/^[0-9]+$/.test(prefix ?? "") ? Number(prefix) : maxPrefix, maxPrefix), family);
    return range.check(address, family);
  }
  const [, domain = "", entryPort] = /^\*?(.*?)(?::([0-9]+))?$/.exec(entry) ?? [];
  const matchesHost = hostname === domain || hostname.endsWith(domain.startsWith(".") ? domain : `.${domain}`);
  const matchesPort = entryPort === undefined || entryPort === (port || (protocol === "https:" ? "443" : "80"));
  return entry === "*" || (domain !== "" && matchesHost && matchesPort);
}

/** It follows Go's rules, so that both SDKs take the same route: a loopback address has no proxy. */
export function findProxy(target: URL): URL | undefined {
  const name = target.protocol === "https:" ? "HTTPS_PROXY" : "HTTP_PROXY";
  const value = readVariable(name);
  const isExcluded = (entry: string): boolean => matchesExclusion(target, entry.trim().toLowerCase());
  if (value === "" || LOOPBACK_HOST.test(target.hostname) || readVariable("NO_PROXY").split(",").some(isExcluded)) {
    return undefined;
  }
  const text = value.includes("://") ? value : `http://${value}`;
  if (!/^https?:/i.test(text) || !URL.canParse(text)) {
    throw new TypeError(`${name} must be an http or https URL`); // Its value may hold a password.
  }
  return new URL(text);
}

/** Returns the option with which `fetch` uses the proxy for `url`, if there is one. */
export async function findProxyOption(url: string | URL): Promise<{ dispatcher?: object }> {
  const proxy = findProxy(new URL(url));
  if (proxy === undefined) {
    return {};
  }
  const createDispatcher = async (): Promise<object> => new (await import("undici")).ProxyAgent(proxy.href);
  return { dispatcher: await dispatchers.getOrCompute(proxy.href, createDispatcher) };
}

/** Returns a connection to the host and port of `target`, an https URL, through `proxy`. */
export async function openTunnel(proxy: URL, target: URL, signal?: AbortSignal): Promise<Socket> {
  const { auth, hostname, port } = urlToHttpOptions(proxy);
  const path = `${target.hostname}:${target.port || "443"}`;
  const headers = {
    host: path,
    ...(auth && { "proxy-authorization": `Basic ${Buffer.from(auth).toString("base64")}` }),
  };
  const sendRequest = proxy.protocol === "https:" ? requestOverTls : requestOverTcp;
  const servername = hostname && isIP(hostname) === 0 ? hostname : "";
  const request = sendRequest({ hostname, port, servername, method: "CONNECT", path, headers, agent: false, signal });
  // The timers of the waiting calls keep the process alive, so no socket has to.
  request.once("socket", (socket) => socket.unref());
  const fail = (): unknown => request.destroy(new Error(`no answer from the proxy within ${TUNNEL_TIMEOUT_MS} ms`));
  const timer = setTimeout(fail, TUNNEL_TIMEOUT_MS).unref();
  try {
    const [{ statusCode }, socket] = (await once(request.end(), "connect")) as [IncomingMessage, Socket];
    if (statusCode !== 200) {
      socket.destroy();
      throw new Error(`the proxy ${proxy.host} answered CONNECT ${path} with HTTP status ${statusCode}`);
    }
    return socket.setNoDelay();
  } finally {
    clearTimeout(timer);
  }
}
