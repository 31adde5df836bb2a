# A node that was added after a refresh did not start

**Found by** a model that followed the manual.

**How it showed.** The node had the files that the manual listed, and did not start.

**Cause.** That list predated key epochs.

**Fix.** The manual names `chain.json` and the numbered key files.

**Cost.** None.

**Test.** None; only the manual changed.
