# `verify` skipped the segments of a damaged state without a finding

**Found by** a model that read the code for known limits.

**Cause.** The check took only running replicas with an intact state, and ignored an error in reading the catalog.

**Fix.** It takes every stored shard. Damage elsewhere in the state does not matter. If the catalog cannot be read, a finding says that the segments are
unchecked, and the scrubber reads them once the state is replaced.

**Cost.** None.

**Test.** `node.TestVerifyCoversTheSegmentsOfADamagedState`.
