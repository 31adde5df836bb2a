import { spawn, type ChildProcess } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, writeFile } from "node:fs/promises";
import { dirname, join } from "node:path";
import { createInterface } from "node:readline";

import type { Chain } from "cuvane";

import { PACKAGE_DIRECTORY, type DevCluster } from "./cluster.js";

/** A `cuvane relay` process for one chain. Its files are in the cluster's directory. */
export class RelayProcess {
  url = "http://127.0.0.1:0";
  gasAddress = "";
  #child?: ChildProcess;
  #directory?: string;

  constructor(
    private readonly cluster: DevCluster,
    private readonly chain: Chain,
    private readonly rpcUrl: string,
    private readonly dailyBudget: bigint,
  ) {}

  /** A second start keeps the address and the data directory. */
  async start(): Promise<void> {
    const { clusterId, urls } = this.cluster.config;
    this.#directory ??= await mkdtemp(join(dirname(this.cluster.devFile), "relay-"));
    const configFile = join(this.#directory, "relay.toml");
    await writeFile(
      configFile,
      `listen = "${new URL(this.url).host}"
      cluster_id = "${clusterId}"
      urls = ${JSON.stringify(urls)}
      ca_file = "../ca.pem"
      data_dir = "data"
      [${this.chain}]
      rpc_url = "${this.rpcUrl}"
      daily_budget = ${this.dailyBudget}`,
    );
    const child = spawn(join(PACKAGE_DIRECTORY, "build/cuvane"), ["relay", "--config", configFile], {
      stdio: ["ignore", "pipe", "inherit"],
    });
    this.#child = child;
    for await (const line of createInterface(child.stdout)) {
      const value = line.split(" ").at(-1) ?? "";
      if (line.startsWith("The relay listens")) {
        this.url = value;
        return;
      }
      this.gasAddress = value;
    }
    throw new Error("cuvane relay exited before it listened");
  }

  async kill(): Promise<void> {
    if (this.#child?.kill("SIGKILL")) {
      await once(this.#child, "exit");
    }
  }
}
