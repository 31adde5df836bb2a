# A recovery refused copies that had an earlier recovery and agent limits

**Found by** a model that tested backups, recoveries and upgrades.

**How it showed.** After a recovery under entry version 3, an admin gave an agent `agent_limits`. `recover apply --copy-from` then called every copy damaged or forged.

**Cause.** The check of a copy took each unsealed `outcome_unknown` record for a charge of a reconciliation, and expected it in its agent's total. Entry version 3 charges no agent. More generally, that check repeats the ledger's rules, and ran only on the final states of the simulation.

**Fix.** Only a reconciliation's charges count for an agent. The whole check now runs at pseudo-random indexes of every ledger test and every simulation, also after recoveries and forks, and in `operator backup --verify`. A backup that fails it is kept, because its own node can still restore it.

**Cost.** `backup --verify` verifies every stored payment, at about 10,000 a second for each business. The ledger's tests take a quarter longer.

**Tests.** `ledger.TestStateWithAgentLimitsAfterARecoveryOfVersion3IsImportable`, and `e2e.TestOnlineBackupsRestoreAllFiveDisks` for the command.
