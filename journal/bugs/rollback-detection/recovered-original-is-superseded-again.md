# A crash made a replica superseded again after it had caught up

**Found by** the replica's random fault test in slow environments.

**How it showed.** A replica caught up after a rollback, and crashed 0.2 s later. Two other operators then lost their disks, and the remaining three elected no leader, even after a `vouch`.

**Cause.** The replica counted as caught up before the write that cleared its [superseded flag](original-returns-after-its-image.md) was durable. After the crash it needed three reports again.

**Fix.** It counts as caught up only after that write.

**Cost.** One more sync in the recovery of a superseded replica.

**Test.** `replica.TestOriginalThatHasCaughtUpIsTrustedAfterACrash`, of whose 40 seeds 24 failed before.
