import { once } from "node:events";
import type { IncomingMessage, Server, ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import type { TestContext } from "node:test";

export type Handler = (request: IncomingMessage, response: ServerResponse) => Promise<void>;

/** Serves on a free loopback port until the test ends, and returns the host and port. */
export async function startServer(context: TestContext, server: Server, handler: Handler): Promise<string> {
  server.on("request", (request, response) => void handler(request, response));
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => {
    server.close();
    server.closeAllConnections();
  });
  return `127.0.0.1:${(server.address() as AddressInfo).port}`;
}
