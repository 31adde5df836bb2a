# The verifier named no line for some changes

**Found by** a model that tested the admin's command line.

**How it showed.** A changed description or a dropped last event gave an error about the whole file.

**Cause.** The export had only the chain's final hash.

**Fix.** Each record's line has the start of the hash after it, and a missing end names its line. Only the final hash is signed, so an
edit that also recomputes the checksums, or one in an older export, is reported at the end.

**Cost.** The export's format is `cuvane-audit-v2`, with 22 more bytes an event. Earlier verifiers reject it.

**Test.** `audit.TestVerifyNamesTheChangedOrMissingLine`.
