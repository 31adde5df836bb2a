# A peer without an inventory made a node run OT without end

**Found by** a model that recorded fault runs with key epochs.

**How it showed.** Beside [a late key file](../key-epochs/late-key-file-stops-base.md), nodes used 3 to 4 cores and 350 MB/s, and their memory grew by 4 MiB/s. A dishonest peer could do the same by withholding its inventory.

**Cause.** Correlations that waited for the peer's inventory did not count toward the pool's target.

**Fix.** They count.

**Cost.** None.

**Test.** `dkls.TestPeerWithoutAnInventoryCausesNoFurtherOT`.
