# A failed read returned an empty value

**Found by** a model that tested storage.

**How it showed.** One flipped bit or one EIO in a blob file halted a replica as a fork, silently changed its stored hashes, or crashed the node at every start or retry.

**Cause.** Pebble's `Get` returns an empty value if it cannot read a blob, and only its closer returns the error. The store discarded that. Package `fork` also raised its alarms for a hash that could not be read.

**Fix.** The store returns the closer's error. Every failed read now fails the store, and a comparison during which the log failed is no conflict. A value that passes its checksum but does not decode is still no corruption: a bug in a decoder would make all five operators set their data aside. The manual says how to recognize and rebuild a replica that was already damaged.

**Cost.** An I/O error in a list now ends the node instead of that call.

**Test.** `storage.TestFailedBlobReadIsAnErrorThatFailsTheStore`, `fork.TestFailedReadIsNoConflict`.
