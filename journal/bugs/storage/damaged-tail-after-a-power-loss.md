# Damage in the log's last 10 s cost a rebooted node all its replicas

**Found by** a model that collected the known bugs, which disputed the threat model's claim that it is inherent.

**How it showed.** Three machines lose power, and each has one bad record that the saved catalog does not cover. Each set all its replicas aside, or took the record for an
interrupted write and dropped all later ones. Payments that only those three held were lost.

**Cause.** Only the outlines described those records, and they are never synced.

| Option | Result |
| --- | --- |
| Sync the outlines with their records | Not built. A plain power loss could keep the outline of a torn record, which would look like damage on all five nodes. |
| Sync them after their records | Not built. It puts a second sync in series, and a damaged uncommitted entry still costs its replica. |
| Repeat each group's outlines in the next group | Not built. It leaves out the last group, which is the case that cannot be told from a torn write. |
| **Write each group to a mirror too, and sync both files at once** | A start copies each record that only the mirror has. One that neither file has was never acknowledged. |

**Cost.** The log is written twice, with twice the syncs, and takes up to 128 MiB more. `BenchmarkNode` at 20,000 payments a second on two busy cores, in two alternating pairs:

| For each payment | Before | After |
| --- | --- | --- |
| Bytes written | 1,379, 1,386 | 2,349, 2,385 |
| CPU | 12.8, 12.6 µs | 15.7, 15.1 µs |
| Median append | 0.2 ms | 0.2 to 0.3 ms |

The cluster's throughput was not measured again. The same record damaged in both files is handled as before.

**Why that rest has no fix.** A record whose every copy is gone may have been any shard's vote or acknowledgement, and the disk then equals one that never wrote it. Storing its shard once more is a third copy, and the same case
returns when that is damaged too. So each further copy makes the case rarer, and none removes it. `storage.TestRecordThatIsLostInBothCopiesCostsOnlyItsShard` is expected to fail.

**Tests.** `storage.TestDamagedTailAfterAPowerLossCostsNothing`, `TestUnreadableTailAfterAPowerLossKeepsTheStore` and `e2e.TestThreeRebootedNodesWithDamagedTailsLoseNothing`.
