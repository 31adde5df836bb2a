# Pinning entry version 3

## Problem

No stored file held an entry of version 3, and version 4 was about to rewrite the ledger's version checks. The golden log and both
stored clusters were older. Both generators had also gone stale without a failing test: `-update` stopped at `fee_cap_exceeded`, and a
generated cluster had three empty anchors, so it never became ready.

## Options for the logs

The measure is 78 mutants: each of the 39 comparisons with version 3, moved to version 2 and to version 4.

| Option | Size | Result |
| --- | --- | --- |
| The tests' logs as they are | | Unusable. Their signatures are fake, and version 3 verifies each record, so a replay needs an unexported hook. The generator instead rebuilt each wallet's key from three operators' shares and signed. |
| Small logs, and then each log that adds a covered block | 1.58 MB, 114 MB unpacked | Four logs for size limits took half of the file and most of its content. They were left out. |
| Without those, and with one upgrade from version 2 in the middle of each test | 1.13 MB | 18 mutants survived. Block coverage misses a condition that is never true, and no log reaches the change quota of 512 MiB. |
| The same, with the smallest log that kills each survivor, and the quota's total written into the state (chosen) | 1.22 MB, 502 logs, 1.4 s | 7 survived. |

Of the seven, two are in a read path and one is the constant that new entries carry. The other four would apply a rule of version 3
to version 2, and none of the recorded logs tells the difference.

One zstd stream replaces a zip file, because most logs share their first 9 KB. A log has up to 51 state hashes, not one: keys such as
a remembered rejection are gone by its end, and a failure then names the entry. Each log is replayed twice, once with a restart
after each hash, which covers the decoders of the state.

The logs do not pin what a read returns, nor the limits on the size of a creation, a rotation and a pending change's bodies.
`e2e.TestStoredClusters` covers the reads.

## Entry version 4

Block coverage had missed conditions, so this time every boolean operand in the ledger and the packages that it calls was instrumented. The
1,332 candidates came from the ledger's tests, the simulation, and logs that switch from version 3 at a random index. They reach 4,678 of 6,860 outcomes, a total that includes the reads.
A mutant forces one operand to one value, and is killed if a state hash changes or the replay fails.

| Selection | Logs | Size | Result |
| --- | --- | --- | --- |
| Most new outcomes for each byte | 210 | | 4,603 outcomes |
| Plus a log for each surviving mutant of the 39 uses of a version 4 rule | 212 | 481 KB | Disabling a use fails in 38 cases. Enabling it in version 3 fails in 29. |
| The same for each reached outcome in the ledger, policy, log format, key batch and passkey packages (chosen) | 265 | 512 KB | 3,031 of 3,900 killed. The survivors were not sorted into equivalent ones and gaps. |

The use that survives both ways, of `HistorySegments`, skips a read. Only 50 logs have real signatures. The others replay with the fixture's verifier, which avoids rebuilding their keys.

| Stored cluster | Result |
| --- | --- |
| A segment filled by 870 edits of a payee list | 5.1 MB |
| A segment filled by one request's white space (chosen) | 2.2 MB |
| The default key buffer | No run of the request index. No earlier stored cluster has one either, so the generator now uses a buffer of 768 bytes. |

No stored cluster has a segment of entry hashes, a replaced operator or erased key files.
