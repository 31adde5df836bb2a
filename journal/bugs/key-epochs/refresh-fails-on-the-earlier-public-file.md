# Step 1 of the refresh failed on the earlier public file

**Found by** a model that followed the manual.

**Cause.** `keygen` never replaces a file, and `operator-N.json` from the creation was still there.

**Fix.** With `--previous` it replaces that key's own public file, which the manifest holds too, and still no other. `approve` keeps rejecting a stale public file, because taking it as "carried" could
keep a leaked key in force. **Cost.** None.

**Test.** `TestKeygenReplacesOnlyThePublicFileOfThePreviousKey` in `cmd/cuvane`.
