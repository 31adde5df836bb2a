/** @import { ChildProcessByStdio } from "node:child_process" */
/** @import { Readable } from "node:stream" */
import { execFileSync, spawn, spawnSync } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";

export const PAYEE = "9xQeWvG816bUx9EPjHmaT23yvVM2ZWbrrpZb9PusVFin";
export const UNLISTED_PAYEE = "4Nd1mBQtrMJVYVfKf2PJy9NZUZdTAsp7D4xWLs4gDB4T";
export const EXIT_REFUSED = 3;
export const EXIT_PENDING = 4;
export const EXIT_FORBIDDEN = 7;

/** Fixture is a development cluster in a temporary directory, driven through the CLI. */
export class Fixture {
  directory = mkdtempSync(join(tmpdir(), "cuvane-console-"));
  #binary = join(this.directory, "cuvane");
  #options = { cwd: this.directory, env: { ...process.env, CUVANE_CONFIG_DIR: join(this.directory, "config") } };
  /** @type {ChildProcessByStdio<null, Readable, null>[]} */
  #processes = [];

  /** Builds the binary, starts the cluster and creates the business "acme". */
  async start() {
    execFileSync("go", ["build", "-o", this.#binary, "./cmd/cuvane"], { cwd: join(import.meta.dirname, "../.."), stdio: "inherit" });
    await this.#startProcess("dev --dir dev --shards 2", /^Ready/);
    const untilMidnightMs = 86_400_000 - (Date.now() % 86_400_000);
    if (untilMidnightMs < 120_000) await sleep(untilMidnightMs); // Daily budgets start again from zero then.
    this.run("key generate admin second-admin approver agent reader");
    this.run("profile set dev --dev dev/dev.json --key admin --business acme");
    this.run("business create acme --admin admin --admin second-admin --approver admin --approver approver --reader reader --daily-cap 12000");
  }

  /**
   * @param {string} key
   * @returns {Promise<{ url: string, token: string }>}
   */
  async startConsole(key, port = "0") {
    return JSON.parse(await this.#startProcess(`console --json --key ${key} --port ${port}`, /^{/));
  }

  /** @returns {Promise<string>} The origin of a hosted console with a self-signed certificate. */
  async startHost() {
    const goRoot = execFileSync("go", ["env", "GOROOT"], { encoding: "utf8" }).trim();
    execFileSync("go", ["run", join(goRoot, "src/crypto/tls/generate_cert.go"), "--host", "localhost", "--ecdsa-curve", "P256"], { ...this.#options, stdio: "pipe" });
    const reservation = createServer().listen(0, "127.0.0.1");
    await once(reservation, "listening");
    const { port } = /** @type {import("node:net").AddressInfo} */ (reservation.address());
    await once(reservation.close(), "close");
    const command = `console host --json --origin https://localhost:${port} --listen 127.0.0.1:${port} --tls-cert cert.pem --tls-key key.pem`;
    return JSON.parse(await this.#startProcess(command, /^{/)).url;
  }

  /**
   * @param {string} endpointUrl
   * @param {string} consoleUrl
   */
  startNotifier(endpointUrl, consoleUrl) {
    const endpoint = `business = "acme"\nurl = "${endpointUrl}"\nprivate = true\nsecret = "whsec_${randomBytes(32).toString("base64")}"`;
    writeFileSync(join(this.directory, "notify.toml"), `console_url = "${consoleUrl}"\n[[endpoint]]\n${endpoint}\n`);
    this.#spawnProcess("notify --key reader --config notify.toml");
  }

  /**
   * Replaces the console that was started last.
   * @param {string} key
   * @param {string} port
   * @returns {Promise<{ url: string, token: string }>}
   */
  async restartConsole(key, port) {
    const previous = this.#processes.pop();
    if (previous?.kill()) await once(previous, "exit");
    return this.startConsole(key, port);
  }

  /**
   * Runs cuvane, answers any prompt with yes, and returns its standard output.
   * @param {string | string[]} command A string is split at spaces.
   * @returns {string}
   */
  run(command, expectedExitCode = 0) {
    const result = spawnSync(this.#binary, Array.isArray(command) ? command : command.split(" "), { ...this.#options, encoding: "utf8", input: "y\n" });
    if (result.status !== expectedExitCode) throw new Error(`cuvane ${command} exited with ${result.status}: ${result.stderr}`);
    return result.stdout;
  }

  /**
   * @param {NodeJS.Signals} signal
   * @param {number[]} indexes Indexes in the nodes of dev.json.
   */
  signalNodes(signal, ...indexes) {
    const { nodes } = JSON.parse(readFileSync(join(this.directory, "dev/dev.json"), "utf8"));
    for (const index of indexes) process.kill(nodes[index].pid, signal);
  }

  /** @param {NodeJS.Signals} signal Goes to the console that was started last. */
  signalConsole(signal) {
    this.#processes.at(-1)?.kill(signal);
  }

  async stop() {
    await Promise.all(this.#processes.map((child) => child.kill() && once(child, "exit")));
    rmSync(this.directory, { recursive: true });
  }

  /**
   * @param {string} command
   * @returns {Readable} The standard output of a process that runs until stop.
   */
  #spawnProcess(command) {
    const child = spawn(this.#binary, command.split(" "), { ...this.#options, stdio: ["ignore", "pipe", "inherit"] });
    this.#processes.push(child);
    return child.stdout;
  }

  /**
   * @param {string} command
   * @param {RegExp} pattern
   * @returns {Promise<string>} The first line of output that matches pattern.
   */
  async #startProcess(command, pattern) {
    for await (const line of createInterface(this.#spawnProcess(command))) {
      if (pattern.test(line)) return line;
    }
    throw new Error(`cuvane ${command} ended before it printed ${pattern}`);
  }
}
