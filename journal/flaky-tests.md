# Tests that failed only sometimes

## Problem

A data race that showed in about one run of ten blocked a release. To find others, the tests that use real time,
processes or ports were read, and then run repeatedly on two to eight oversubscribed cores of a 32-core machine
(load average 25 to 70). The failure rates below are for that load, and mostly with the race detector.

## Found

| Test | Failures | Cause | Change |
| --- | --- | --- | --- |
| `devcluster.TestCreationKeepsForeignFilesAndRemovesItsOwn` | 2 of 19 | A child of a parallel test, between fork and exec, held a copy of the lock file's descriptor, so closing it did not unlock. | The product unlocks explicitly. A new test holds such a copy. Then 0 of 36. |
| `server.TestSizeLimits` | 4 of 9 | Parsing 8 MiB took longer than a call's 1.8 s. | In that package's tests, a wallet policy's `PUT` has 12 s. The assertions are unchanged. Then 0 of 12. |
| `client.TestHedgesPastHungNodesAndAvoidsThem` | 1 of 56 | It hung the first two copies to be answered, and expected the first two to arrive. | It hangs by arrival, and its setup is not hedged. Then 0 of 33. |
| Tests of daily budgets | Shown with the clock at 23:59:58 UTC | The budget starts again from zero. | The Go, TypeScript and browser fixtures wait if midnight is less than two minutes away. |

Wrong guess: repeating the size test's call after a 503 still failed in 1 of 5 runs, because each copy needs the same parse.

## Not fixed

`cli.TestScripts/pay` failed in 1 of 4 runs, when its first Base payment took more than 30 s. ECDSA runs at niceness 10,
so other processes starve it. On two cores, that step took 0.9 s alone, 3.9 and 4.4 s beside two busy loops, 5.7 s beside
four, and failed beside eight. The jump suggests that the 5 s timeout of a channel then restarts its setup again and
again; that was not confirmed. `go test` on two cores runs one other package beside it, which is the case of two loops.
These figures are from before ECDSA got its own workers; afterwards `cli` passed 11 of 11 runs, without busy loops.

## No failure

| Run | Count |
| --- | --- |
| `node`, `bench/loadclient`, `bench/traffic`, `ceremony`, `transport`, `storage` | 165, 143, 102, 53, 32, 6 |
| `examples/go`, `demo`, `cmd/cuvane-bench`, `e2e` (without the race detector), each on two cores | 48, 41, 11, 16 |
| `.ci/web` and `.ci/typescript`, on two cores | 4 each |
| All Go tests with the race detector, on two cores | 1 |
| All Go tests but those of `sim` and `cli`, with the clock five years ahead | 1 |

`go test -race` does not instrument the node processes that tests start. With `GOFLAGS=-race` and a `GORACE` log path it
does, and most of `e2e`, `cli`, `demo` and `cmd/cuvane-bench` then reported no race. Three tests, those with ten nodes or a
Base payment, timed out in that build, and a few tests of `e2e` were not run.

## `audit.TestVerifyRejectsReusedVotesAndApprovals`

It failed once on two cores with "was executed before". The in-memory shard of `servertest` answered three calls within one millisecond, so an
admin's second vote had the timestamp, and thus the signature, of its first. That shard now takes a millisecond for each change.

## `e2e.TestOldPaymentsSurviveArchivingAndRebuilds`

It failed once with a `replica_rebuilt` alarm on a node that it had not wiped. The machine's disk had 15% free, so the nodes archived what four
operators had applied, as documented, and the fifth lagged for longer than the test's retention of 1 s. Archiving tests now set
`min_free_percent` to 1 unless they test a low disk. No assertion changed.

## `driver.TestPowerLossKeepsOnlySyncedWrites`

It failed once with an I/O error, while other programs on the machine ran `ip netns exec`. A new mount namespace copies the test's mount, which keeps the stopped file system
alive across `umount`. Beside a loop of `unshare --mount` it fails in the same way, and alone it passed 15 of 15 runs. No test in the project creates such a namespace, so nothing changed.

## A fork's second leader outlived the swap

`TestRecoveryOfAForkThatSignedOnOneSide` began to fail once nodes started faster. Its dishonest operator returns to the first log by swapping disks. If node 5 still led the second log,
its heartbeat showed that replica its rollback, and the replica took a new ID, as an honest one must. The plan then rightly said that the dropped side may have signed.
With node 5 paused over the swap, 6 of 12 runs failed, each after "log was rolled back". The test now waits until that leader has stepped down, and asserts the same as before.
`sim.TestForkingOperatorReturnsToItsFirstLogBesideTheSecondsLeader` forces the race instead. Nothing more is signed, the shard halts, and the recovery freezes it and keeps or lists each signed payment.

## A request ID's prefix

`e2e.TestFiveOperatorsWithDamageLoseNothing` failed once, with damage in shard 1 instead of shard 2. Its fixture searched the log for `order-50`. By reading, `order-5`, which is in shard 1, matches that whenever the byte after it is `0`. The search now includes the ID's length prefix.
