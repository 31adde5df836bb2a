# With one shard down, `deny-payees set` changed no shard

**Found by** a model that tested roles and the platform. Without `--yes` the command exited with 9, and a running shard paid the address.

**Cause.** The question about removals needed every shard's list.

**Fix.** It asks about the shards that answered, and then sends the additions and the confirmed removals, not a replacement. So a shard that
returns meanwhile loses no denial that nobody confirmed. The exit code is 5.

**Cost.** The command waits for the missing shard twice. Go's `GetDeniedPayees` returns the partial list with its error.

**Test.** `cli.TestDenialCommandsStateTheirEffect`.
