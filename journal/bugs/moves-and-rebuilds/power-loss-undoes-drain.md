# A power loss undid a finished drain

**Found by** a model that tested the operator's tools. The node took replicas again.

**Cause.** The marker's directory was not synced.

**Fix.** Starting and canceling a drain sync it.

**Cost.** None.

**Test.** `node.TestDrainMarkerChangesSyncTheDirectory`.
