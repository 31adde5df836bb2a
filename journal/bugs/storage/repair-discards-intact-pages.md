# A repair discarded the intact pages of a damaged segment

**Found by** a model that read the journal's open limits.

**Symptom.** An object with a damaged directory, a missing end or a bad sector gave no page to a repair. Two copies that together had every page stayed damaged.

**Cause.** A copy read each object's header and then its whole body, and dropped the object if either failed.

**Fix.** If the whole objects do not suffice, the repair takes the directory from any copy. It then reads each missing page separately from every copy, at the
offsets of each list of sizes that it has seen.

**Cost.** None for an intact object. A segment that cannot be repaired takes one more request for each missing page and node at each attempt.

A directory that no copy has intact is [recomputed](segment-directory-damaged-in-every-copy.md).

**Test.** `history.TestRepairUsesTheIntactPagesOfAnUnreadableObject`.
