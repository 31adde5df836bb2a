# A lagging node attested the history for a removed admin

**Found in** the project's own records, as a documented limit.

**Cause.** Each operator must check the head against its own replica, and the node checked the role there too, without a read barrier.

**Fix.** The node first forwards the call to the leader, which checks only the role, behind a barrier. It then checks the role and the head
on its own replica.

**Cost.** One more round trip, and no attestation while the shard has no leader. An export needs one for its records anyway.

**Test.** `server.TestLaggingReplicaAttestsNothingForARemovedAdmin`.
