# `epoch erase` succeeded and left old keys

A model that tested the operator's tools found it by reading.

**How it showed.** The command exited with 0 beside a numbered file that it could not decrypt, and never saw the temporary key file of a killed `init` or `keygen`.

**Cause.** It only warned of the first, and the second has a hidden name.

**Fix.** It fails until every numbered file loads or is gone, and removes the temporary files.

**Cost.** An unrelated file with such a name must be moved first.

**Tests.** `e2e.TestErasureLeavesWhatRestoresEveryDisk` and `config.TestErasureRemovesTemporaryKeyFiles`.
