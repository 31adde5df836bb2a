# An election restarted the wait for a lost node

**Found by** a model that tested storage.

**How it showed.** A lost node's replica moved to its sibling after 523 s instead of 300 s, because the shard's leader had restarted in between.

**Cause.** Only a leader reports a shard's voters. A review without that report reset the timer, as if the node were back.

**Fix.** Such a review leaves the timer alone. It costs nothing.

**Test.** `placement.TestElectionsDoNotPostponeATakeover`.
