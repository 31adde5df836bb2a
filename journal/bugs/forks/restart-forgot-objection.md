# Restarts erased an objection

**Found by** a model that reviewed the protocol.

**How it showed.** All five nodes were killed before the leader's abort was replicated. Three others restarted and signed.

**Cause.** Replicas held objections only in memory.

**Fix.** A replica stores up to 64 open objections with its host state, and holds them again once it has applied their evaluations.

**What remains.** An objector can crash before its message leaves, or all receivers before their write. The survivors' disks then equal those of a run without the objection, so no fix exists. A rule at three operators always blocks.

**Cost.** A write of the replica's metadata when its objections change, and version 3 of the host state.

**Test.** `sim.TestObjectionOutlivesARestartOfAllNodes`.
