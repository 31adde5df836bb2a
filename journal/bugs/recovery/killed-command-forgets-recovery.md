# A killed command forgot a recovery

**Found by** a model that tested the recovery's fixes.

**Symptom.** `cuvane mcp` paid from a recovered log and was killed. Three machines from before the recovery then signed the same request ID for its successor. They also answered the list of businesses for a client that knew the recovery.

**Cause.** The command line stored `recovery_times` only after a command returned, which `mcp`, `console`, `notify`, `events --follow` and `pay --wait` may never do. The SDKs offered only polling. The list of businesses named no recovery, because its shard is in its cursor.

**Fix.** Both SDKs pass the times to a callback before they name the recovery in any call, and every command stores them there. Processes lock the configuration directory for that update, so none overwrites another's. The list takes its shard from the cursor.

**Cost.** One write of the profile for each recovered shard, during which that call waits.

**Tests.** `e2e.TestKilledCommandHasStoredTheRecoveryTime`, `client.TestClientReportsARecoveryBeforeItUsesItsLog`, `client.TestListOfBusinessesNamesTheRecovery` and TypeScript's `recovery.test.ts`.
