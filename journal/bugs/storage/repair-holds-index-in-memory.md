# The repair of a state held most of its index in memory

**Found by** a model that tested the request index.

**Symptom.** After one flipped bit, a repair of 90 million keys took 5.4 GiB.

**Cause.** A repair commits ordinary batches, which never waited for a merge. On a fast link the keys arrived several times faster than they were merged.

**Fix.** A commit to a staged state waits while 32 buffers are full. That covers a replay of archives too, which a sorted loader would not.

**Cost.** A repair runs at the speed of the merges.

**Test.** `storage.TestStagedStateWaitsForTheMergesOfItsIndex`.
