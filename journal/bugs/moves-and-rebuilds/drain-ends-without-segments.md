# A drain ended while only the drained node had the segments

**Found by** a model that tested history segments.

**Symptom.** The successor restarted during its copy. `operator drain` printed "can be stopped" at once, with 0 of 2 segments copied.

**Cause.** The node looked for a connected sibling that reported missing segments, so a disconnected one counted as complete.

**Fix.** For each shard that the node does not hold, a responsive sibling must report a caught-up replica and a complete history, in one status message.

**Cost.** A drain waits while any node of the operator that holds a shard is down.

**Test.** `sim.TestDrainedNodeWaitsForASuccessorThatRestartsWithoutSegments`.
