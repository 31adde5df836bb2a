# OFAC's list with an added column lost addresses

**Found by** a model that tested the clients and connectors.

**How it showed.** `sdn.csv` with an index column in front gave 55 of 157 addresses, and the command succeeded.

**Cause.** Only a row with exactly 12 columns was checked for truncated remarks.

**Fix.** Truncated remarks in a numbered row of any other width are an error.

**Cost.** Such a file must be passed as OFAC publishes it.

**Test.** `policyfile.TestTruncatedSDNRemarksWithOtherColumnsAreAnError`.
