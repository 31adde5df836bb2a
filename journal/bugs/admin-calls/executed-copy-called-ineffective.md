# A replayed rotation's error contradicted itself

**Found by** a model that read the manual's limits and the journal.

**How it showed.** The detail said that an earlier copy was executed, and that the request never takes effect.

**Cause.** The server prefixed the first statement to the text of a remembered rejection.

**Fix.** It replaces that text.

**Cost.** None.

**Test.** `server.TestExecutedCopyIsNotCalledIneffective`.
