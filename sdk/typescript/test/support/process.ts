import { execFile } from "node:child_process";
import { promisify } from "node:util";

/** Runs a program to its end and returns its standard output. It throws if the exit code is not 0. */
export async function runProgram(
  command: string,
  parameters: string[],
  { cwd, env, input }: { cwd?: string; env?: NodeJS.ProcessEnv; input?: string } = {},
): Promise<string> {
  const running = promisify(execFile)(command, parameters, { cwd, env });
  running.child.stdin?.end(input);
  return (await running).stdout;
}
