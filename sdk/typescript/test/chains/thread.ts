// Runs a server on a worker thread. On the test's event loop, hundreds of SDK calls delay each of its answers by seconds
// on a loaded machine, while the relay's timeouts and the blockhashes' lifetime continue in real time.

import { once } from "node:events";
import { isMainThread, MessageChannel, parentPort, Worker, workerData, type MessagePort } from "node:worker_threads";

interface ThreadData {
  moduleUrl: string;
  functionName: string;
  parameter: unknown;
}

interface MethodCall {
  methodName: string;
  parameters: unknown[];
  replyPort: MessagePort;
}

type Method = (...parameters: unknown[]) => Promise<unknown>;

/** Calls the function `functionName` of `moduleUrl` on a new thread. All methods of its result but `stop` must be async. */
export async function startServerThread<Server extends { stop: () => void }>(
  moduleUrl: URL,
  functionName: string,
  parameter: unknown,
): Promise<Server> {
  const data: ThreadData = { moduleUrl: moduleUrl.href, functionName, parameter };
  const worker = new Worker(new URL(import.meta.url), { workerData: data });
  const [entries] = (await once(worker, "message")) as [[name: string, value?: unknown][]];
  const bindMethod =
    (methodName: string): Method =>
    async (...parameters) => {
      const { port1, port2 } = new MessageChannel();
      worker.postMessage({ methodName, parameters, replyPort: port2 } satisfies MethodCall, [port2]);
      const [reply] = (await once(port1, "message")) as [PromiseSettledResult<unknown>];
      port1.close();
      if (reply.status === "rejected") throw reply.reason;
      return reply.value;
    };
  const members = Object.fromEntries(entries.map(([name, value]) => [name, value ?? bindMethod(name)]));
  return { ...members, stop: () => void worker.terminate() } as Server;
}

async function serveMethods({ moduleUrl, functionName, parameter }: ThreadData): Promise<void> {
  const exports = (await import(moduleUrl)) as Record<string, Method>;
  const server = (await exports[functionName]?.(parameter)) as Record<string, unknown>;
  parentPort?.on("message", ({ methodName, parameters, replyPort }: MethodCall) => {
    void Promise.allSettled([(server[methodName] as Method)(...parameters)]).then(([reply]) =>
      replyPort.postMessage(reply),
    );
  });
  parentPort?.postMessage(
    Object.entries(server).map(([name, value]) => (typeof value === "function" ? [name] : [name, value])),
  );
}

if (!isMainThread) {
  void serveMethods(workerData as ThreadData);
}
