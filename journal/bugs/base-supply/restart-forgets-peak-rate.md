# A rolling restart shrank the Base stock

**Found by** a model that tested signing. A rolling restart in a quiet minute left 4,608 of 337,000 stocked signatures, while
`cuvane status` showed 20 minutes.

**Cause.** The stock is sized by the recent peak rate, which each process measured for itself and lost when it stopped. A move of
replicas to another node lost it too.

**Fix.** Nodes send each peer their peak for it, on connecting and every 5 s. A node adopts a report up to the third-highest operator's
total, so two operators cannot claim the capacity of the others. The peak for a drained node passes to its siblings.

**Cost.** A new supply message in peer protocol 9. A rolling restart now waits for the real refill. A restart of three operators at once
still forgets the peak.

**Tests.** `supply.TestPeakRateOutlastsARollingRestartAndStillDecays`, `supply.TestPeakRateFollowsReplicasToASibling`.
