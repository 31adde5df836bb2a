# OFAC's files were rejected, or gave only some addresses

**Found by** a model that tested against outside formats. `sdn.csv` failed at onion names and cut addresses. Without those words it
gave 93 of 131 addresses and no warning.

**Cause.** OFAC cuts the remarks at 1,000 characters and publishes the rest in `sdn_comments.csv`, and `--file` took one file. Words of 45
to 63 characters counted as damaged addresses. The limit of 64 MiB was below the size of OFAC's XML.

**Fix.** `--file` is repeatable. The reader joins each cut value to its continuation before it scans, and fails if one is missing or left
over. A word in one case that is longer than any address is reported and skipped. The limit is 256 MiB.

**Checked** on two editions from moov-io/watchman with their comments, which gave the same 82 and 157 addresses as an independent extraction by
their labels. Its Consolidated Screening List loads too. A synthetic XML file of 126 MB gave all of its 157 addresses in 4 s. An edition of 2021 stops at an
address that has 39 digits in OFAC's own text.

**Cost.** The file is held in memory. Two editions whose cut rows are the same entities cannot be told apart.

**Tests.** `policyfile.TestTruncatedSDNRemarksNeedTheirContinuation`, `TestOmissionsAccountForEachCandidate`.
