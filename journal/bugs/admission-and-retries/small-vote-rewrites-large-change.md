# Small votes on a large pending change stalled a shard

**Found by** a model that tested the core. One vote was padded to 8 MB, and another admin repeated its own 300 bytes from 300 connections.
Another business's payments waited 4.2 s. With 7,500 pending changes, new ones delayed them by 1.5 s.

**Cause.** A vote loads and stores all votes of its change, and a new change stores the list of all. Admission charged for the body alone.

**Fix.** From entry version 3, a repeated vote stores nothing. Admission charges a change for the size and number of the pending ones, in the queue of rotations.

**Failed attempt.** The first fix charged for the largest pending change of the same target. A model that tested it let one admin block its own removal that way.
It also used an older flaw: a call that went ahead of its key's others was charged at their cost (`admission.TestRetryIsNotChargedAsTheCallThatItPrecedes`).

**Cost.** One read of the replica for each admin change. With thousands of pending changes, a business runs only a few changes at a time.

**Tests.** `ledger.TestRepeatedVoteDoesNotStoreItsChangeAgain`, `ledger.TestVoteCostGrowsWithThePendingChanges`, `server.TestSmallVoteIsChargedForItsLargePendingChange`.
