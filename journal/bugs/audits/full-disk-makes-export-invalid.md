# `audit verify --events` called an export invalid when the disk was full

**Found by** a model that tested the operator's tools.

**Cause.** `VerifyFile` prefixed "is not valid" to every error, also one from reading the export or from writing the events.

**Fix.** An error of the file system gives "cannot be verified". The command still fails.

**Cost.** None.

**Test.** `audit.TestFileErrorDoesNotMakeAnExportInvalid`, with an export that cannot be read.
