# Freezes of a large policy stall their shard

**Found by** a model that tested the node's front and its flow control.

**How it showed.** One business with 50,000 listed payees sent 1,000 withdrawals and 1,000 freezes a second. Another business's payments waited up to 3.7 s.

**Cause.** A freeze may store its whole policy again, but counted as one small command, so one key could put 512 of them ahead of all others.

**Fix.** A freeze of a policy with 512 addresses or more takes a turn of `intake.LargeFreezes`, by its size. Keys take turns, and a business's freeze precedes its sender's freezes of wallets.

**Result.** The other business waits at most 0.3 s.

**Cost.** Each freeze first reads its policy's size on the leader. Of several hundred concurrent freezes of large wallets, some get 429 and must be retried.

**Test.** `server.TestFreezesOfALargePolicyTakeTurns`.
