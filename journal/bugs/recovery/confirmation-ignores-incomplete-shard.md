# `confirm-restrictions` confirmed a shard that lacked a denial

**Found by** a model that tested access control.

**How it showed.** `deny-payees list` prints the union of all shards, so the platform answered truthfully, and the address was paid.

**Cause.** The SDKs confirmed each shard on its own.

**Fix.** Both SDKs read all shards first, and confirm none while a shard waits and the lists differ. A confirmation names the hash that was compared. A shard that does not answer is left out and reported, because a lost one would otherwise stop all others for good.

**Cost.** One more read of each shard.

**Tests.** `e2e.TestLostSuspensionLetsNoPaymentBeSigned`, for the Go SDK.
