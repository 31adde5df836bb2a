# A damaged segment in one `--copy-from` hid the intact one in another

**Found by** a model that tested the operator's tools.

**How it showed.** `recover apply` failed at the damaged segment, although another copy had it intact.

**Cause.** The fallback between copies covered only an absent object.

**Fix.** A damaged page is read from each other copy, with that copy's own offsets.

**Cost.** None.

**Test.** `sim.TestDamagedSegmentOfOneCopyIsReadFromAnother`.
