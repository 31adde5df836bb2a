# One admin's large edits blocked its own removal

**Found by** a model that tested the core. One of three admins repeated an edit of 1 MB. The vote to remove it, from a policy with 500 payees, got 429 for 120 s.

**Cause.** A large body makes its business's next one wait for longer than a call does. The queue forgot each shed call, and gave every turn to the key that always had one waiting.

**Fix.** Keys get their turns in the order in which they were first shed, as long as they retry within 5 s.

**Failed attempt.** At first that order bound every large body. A model that tested it found that eight keys' edits of 24 KB then waited for each other's
retries without end. It now binds only those with a penalty of 0.5 s or more (`admission.TestShortPenaltyDoesNotWaitForAnAbsentMember`).

**Rejected.** Breaking the queue's ties leaves the turn to chance, since a client is absent between retries. A penalty for each key lets 64 admins stall the shard 64 times as often.

**Cost.** A caller that gives up delays its business's other large changes by up to 5 s.

**Tests.** `admission.TestMembersWithLongPenaltiesDoNotStarveAnother`, `server.TestShedLargeChangePrecedesThoseOfOtherKeys`.
