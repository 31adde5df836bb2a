# A damaged leader answered 503 to lists until its repair

**Found by** a model that read the journal's open limits.

**Cause.** Lists and exports read the leader's state, and placement did not know that it was damaged.

**Fix.** A node reports each replica's damage to its peers. A damaged leader hands its shard to an intact voter, and balancing gives none to a damaged one. If all are
damaged, the leader stays.

**Cost.** One byte for each replica in a status of peer protocol 11, and one transfer of leadership for each damage.

**Test.** `sim.TestDamagedLeaderHandsItsShardToAnIntactVoter`.
