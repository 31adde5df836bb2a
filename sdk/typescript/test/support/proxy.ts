import { readFile } from "node:fs/promises";
import { once } from "node:events";
import type { IncomingMessage } from "node:http";
import { createServer, request as sendRequest } from "node:https";
import { dirname, resolve } from "node:path";
import { buffer, text } from "node:stream/consumers";
import type { TestContext } from "node:test";

import type { ClusterDescription } from "cuvane";

import type { DevCluster } from "./cluster.js";
import { startServer } from "./server.js";

export interface Reply {
  status: number;
  body: string;
  headers?: Record<string, string>;
}

export interface ProxiedRequest {
  proxyIndex: number;
  method: string;
  /** The path and query. */
  path?: string;
  /** The header Cuvane-Timestamp. */
  timestamp: number;
  /** Sends the request on to the node. */
  forward: () => Promise<Reply>;
}

/** Returns the reply, "reset" to close the connection, or "hang" never to answer. */
export type Interceptor = (request: ProxiedRequest) => Promise<Reply | "reset" | "hang"> | Reply | "reset" | "hang";

export interface Proxies {
  urls: string[];
  /** The signed requests so far, in order of arrival. */
  requests: ProxiedRequest[];
  /** Handles the signed requests. */
  intercept: Interceptor;
}

/** Puts a proxy in front of each node. They describe a cluster of proxies whose every leader is proxy 0. */
export async function startProxies(context: TestContext, cluster: DevCluster): Promise<Proxies> {
  const proxies: Proxies = { urls: [], requests: [], intercept: ({ forward }) => forward() };
  for (const [proxyIndex, node] of cluster.nodes.entries()) {
    const host = await startServer(
      context,
      createServer(await readCertificate(node.config_file)),
      async (incoming, response) => {
        const { method = "", url: path, headers } = incoming;
        const body = await buffer(incoming);
        const forward = async (): Promise<Reply> => {
          const [answer] = (await once(
            sendRequest(node.url, { method, path, headers, servername: "", ca: cluster.config.ca }).end(body),
            "response",
          )) as [IncomingMessage];
          const receipt = answer.headers["cuvane-receipt"];
          return {
            status: answer.statusCode ?? 0,
            body: await text(answer),
            headers: typeof receipt === "string" ? { "Cuvane-Receipt": receipt } : {},
          };
        };
        if (path === "/v1/cluster") {
          response.end(replaceNodes((await forward()).body, proxies.urls));
          return;
        }
        const request = { proxyIndex, method, path, timestamp: Number(headers["cuvane-timestamp"]), forward };
        proxies.requests.push(request);
        const reply = await proxies.intercept(request);
        if (reply === "reset") {
          response.destroy();
        } else if (reply !== "hang") {
          response.writeHead(reply.status, reply.headers).end(reply.body);
        }
      },
    );
    proxies.urls.push(`https://${host}`);
  }
  return proxies;
}

function replaceNodes(body: string, urls: string[]): string {
  const description = JSON.parse(body) as ClusterDescription;
  return JSON.stringify({
    ...description,
    nodes: urls.map((url, index) => ({ url, operator: index + 1 })),
    leaders: description.leaders.map(() => 0),
  });
}

/** Reads the TLS certificate that `cuvane dev` issued to a node. */
export async function readCertificate(configFile: string): Promise<{ cert: Buffer; key: Buffer }> {
  const config = await readFile(configFile, "utf8");
  const readSetting = (name: string): Promise<Buffer> =>
    readFile(resolve(dirname(configFile), new RegExp(`^${name} = ['"](.+)['"]`, "m").exec(config)?.[1] ?? name));
  return { cert: await readSetting("tls_cert_file"), key: await readSetting("tls_key_file") };
}
