# A segment whose directory was damaged in every copy stayed unreadable

**Found by** a model that read the limit of [the repair from pages](repair-discards-intact-pages.md).

**Symptom.** One flipped bit in the directory of each copy made all old payments of a segment unreadable, although every page was intact.

**Cause.** A repair needed a directory to locate and verify the pages.

**Fix.** If no copy has an intact directory, the repair reads every readable sector of each copy, finds the Zstandard frames by their magic number, and computes
the directory from them. Frames have no checksum, so it searches for the set of pages that gives the root. It first omits those that the fewest copies and damaged directories confirm.

**Cost.** None while any directory is intact. Otherwise each attempt reads all copies, and holds them in memory.

**Limits.** Each page must be intact in one copy. The search ends after 4,096 sets, which matters only if no copy has all pages and many damaged ones still decompress.
A tool that reads a stopped node's store repairs nothing.

**Tests.** `history.TestRepairComputesADirectoryThatNoCopyHas`, `TestScanReadsThePagesAfterAnUnreadableSector`, `TestRandomlyDamagedCopiesGiveTheObject`, `FuzzCombineCopies`.
