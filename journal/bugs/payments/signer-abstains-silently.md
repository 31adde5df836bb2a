# A signer whose shares did not load abstained silently

**Found by** a model that reviewed dropped errors.

**How it showed.** Only by reading: once an operator had confirmed its shares, a later failure to decrypt them left no trace.

**Cause.** The signer dropped the error.

**Fix.** It raises `bad_key_share` with the key batch and the error.

**Cost.** None.

**Test.** `signer.TestSharesThatDoNotLoadRaiseAnAlarm`.
