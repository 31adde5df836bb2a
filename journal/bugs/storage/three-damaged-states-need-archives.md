# Three damaged states waited for a manual copy of archives

**Found by** a model that read the journal's open limits.

**How it showed.** Three operators' states of a shard were damaged, and none of them had archives from the first entry. The shard stayed down, although two operators had the whole log.

**Cause.** A repair had two sources: a checkpoint with three signers, and the node's own archives.

**Fix.** While three operators report damage, each second replay takes the entries before the log's base from an intact peer, which reads its log or its archives. The peer is not trusted: the
new state must contain the replica's own latest signed head, which is stored beside the log and covers all earlier entries. After a failure the replica asks another peer.

**Cost.** Two messages in peer protocol 11, and one small write for each run of the archiving, which keeps the stored head after the base. The replay copies and applies the whole history.

**Limit.** If the replica has no head at or after its base, as when an earlier release archived its log, it still needs copied archives. No safe fix exists: nothing of its own then covers the entries before the base, and the two intact operators may both be dishonest. The first archiving of this release ends the case. `sim.TestThreeDamagedStatesWithoutAHeadAfterTheirBaseAreRepaired` is expected to fail.

**Tests.** `sim.TestThreeDamagedStatesWithoutArchivesAreRepairedFromTheOthers`, `sim.TestThreeRestartedNodesReplayTheArchivesOfAnHonestPeer`, `shard.TestPeersLogNeedsAnOwnHeadThatCoversIt`,
`e2e.TestThreeDamagedStatesAreReplayedFromAnotherOperatorsArchives`.
