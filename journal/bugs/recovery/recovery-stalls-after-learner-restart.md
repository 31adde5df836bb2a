# A learner that restarted during a recovery never joined

**Found by** the new random test of recoveries.

**Symptom.** A node that restarted before it had applied the recovery entry stayed without a leader. With four operators running, the shard never served.

**Cause.** Under its stored ID it waited for three voters' reports, and the recovered shard had one voter.

**Fix.** A restarted learner takes a new ID, which needs no reports, when a peer shows an unfinished recovery that it has not applied. It cannot have
asked for a promotion in that recovery, so no configuration relies on the old ID.

**Cost.** None.

**Test.** `sim.TestRandomRecoveries`.
