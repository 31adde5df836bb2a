# `apply` dropped a damaged survivor's log before anything had replaced it

**Found by** a model that tested the [restoration of quarantined data](restart-before-inspect-loses-log.md).

**How it showed.** One of two survivors has an incomplete log. All run `apply`, and the source's disk is lost. The next `approve` found no log of the shard, although the survivor's quarantined copy had nearly all of it.

**Cause.** `apply` quarantined such a log as obsolete, like the dropped side of a fork.

**Fix.** A log that is only incomplete, or that an import replaces, counts until the node has finished its rebuild.

**Cost.** None.

**Test.** `sim.TestApplyKeepsAReplacedReplicaForALaterRecovery` covers the import. The incomplete log was checked on real processes.
