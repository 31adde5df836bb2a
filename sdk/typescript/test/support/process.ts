import { execFile } from "node:child_process";
import { promisify } from "node:util";

/** Runs a program to its end and returns its standard output. It throws if the exit code is not 0. */
export async function runProgram(
  command: string,
  parameters: string[],
  { cwd, input }: { cwd?: string; input?: string } = {},
): Promise<string> {
  const running = promisify(execFile)(command, parameters, { cwd });
  running.child.stdin?.end(input);
  return (await running).stdout;
}
