# A key file that arrived just after the activation stopped Base signing

**Found by** a model that recorded fault runs with key epochs.

**How it showed.** A node loaded its new key file within 2 s of activating the epoch, so its links stayed open. Base payments that needed it got 503 while `status` was healthy, and its peers ran OT
without end: 3 to 4 cores, 350 MB/s, and 4 MiB/s of memory.

**Cause.** The node accepted its peers' proofs, and its signer sent them its inventory of correlations. They dropped that, because the node had not proved its own key. The inventory is sent once
for each connection, so they never counted the node as synchronized.

**Fix.** The signer gets a bulk link only once the node's own proof is queued on it. A peer's first message can arrive during that step, and waits for it. **Cost.** None.

The endless OT had [its own cause](../base-supply/missing-inventory-causes-endless-ot.md).

**Test.** `sim.TestKeyFileThatArrivesJustAfterTheActivationSignsOnBase`.
