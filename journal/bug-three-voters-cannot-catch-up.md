# Three voters that could not catch up had no way back

**Found by** argument, in [Stalls during moves](stalls-during-moves.md).

**Symptom.** One operator lags, two are rebuilt from checkpoints, and the last two lose their disks. The shard never committed again, and `recover approve` said
that no recovery was needed.

**Cause.** `approve` counted every log that took itself for a voter.

**Fix.** It counts only voters of the most up-to-date log's membership that can catch up without a checkpoint. `apply --copy-from` now serves every plan, and
also replaces a replica that is behind the source's log.

**Cost.** The shard still needs the operators, and its businesses are frozen although no entry was lost. The lagging operator takes the state on one node's word.

**Test.** `sim.TestRecoveryOfThreeVotersThatCannotCatchUp`.
