# One damaged byte in a recent record stopped a shard, although its mirror was intact

A model that checked recorded fault runs found it.

**How it showed.** A payment is signed, the nodes crash 3 s later, and one byte of its record is changed in the segments of three of them. They discarded their logs up to that entry, and the shard answered 503.

**Cause.** Only the replay after the saved catalog read the mirror, and the next save removed it. An idle second saves the catalog, but a state is flushed up to 30 s later, so a start still needed the record.

**Fix.**

| Case | Now |
| --- | --- |
| A read, the scrubber, an archive or a rebuild of the index meets a damaged record | It reads the mirror. The scrubber logs the damage. |
| A segment is missing | A start links its mirror to its name. |
| A record after the catalog's end is in only one file | A start copies it to the other, also after a gap. |
| A mirror is removed | Only after the catalog and the durable state of each log cover its entries, and after a read of the whole segment. A damaged segment keeps its mirror. |
| A backup or a quarantined copy | It links the mirrors too. |

Repairing old segments in place was not built. Backups share them by hard links, and a write would race with the appends to the newest one. A scrub [replaces them](mirrored-damage-is-not-reported.md) instead.

**Cost.** Each segment is read once more. Mirrors hold about the last 40 s of the log, and one more segment of 64 MiB for each shard with older unapplied entries. A backup grows by as much. The throughput was not measured again.

**Tests.** `storage.TestDamageInOneCopyAtAnyMomentCostsNothing`, `TestMirrorsRemainUntilTheStateIsDurable`, `TestCloneReadsADamagedRecordFromTheMirror` and `wal.FuzzMirroredSegment`.
