# A newcomer raised `missing_key_file` in a short outage

**Found by** seed 13 of `sim.TestRandomFaultsAcrossEpochs`, after [another fix](../rollback-detection/one-witness-voids-a-vote.md) had changed its timing.

**How it showed.** Two operators were down for a second during a resharing. The newcomer raised an alarm that asked for a key file that it had never had.

**Cause.** With only three responsive operators, the leader also asks a newcomer to deal, because it may have its predecessor's file. The newcomer treated that file like a missing one of its own.

**Fix.** It abstains without an alarm if the source was dealt to its predecessor and that file is absent. A missing file of its own still raises the alarm.

**Test.** `keygen.TestNewcomerThatIsAskedToReshareRaisesNoAlarm`.
