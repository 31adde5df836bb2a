# A rate-limited receiver got mostly duplicates

**Found by** a model that tested the clients and connectors.

**How it showed.** A receiver that took 20 webhooks a second had 554 of 1,000 after 240 s. Of the 3,949 that it had accepted, 3,395 were duplicates.

**Cause.** The end of each deferral sent everything since the oldest undelivered message again.

**Fix.** The subscription remembers which messages are undelivered, and skips the others.

**Cost.** An ID in memory for each undelivered message. A restart of the process still repeats messages.

**Test.** `notify.TestEndOfADeferralRepeatsNoDeliveredMessage`.
