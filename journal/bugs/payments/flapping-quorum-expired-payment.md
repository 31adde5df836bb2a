# A flapping quorum expired a payment after 2 s of availability

**Found by** a model that checked a record of requests under faults.

**How it showed.** The third operator stalled six times for 5.5 s, and the payment expired although its agent retried after each stall.

**Cause.** The wait for fresh bytes has six steps of 5 s, and each outage used one.

**Fix.** From entry version 5 a step that ends over 0.5 s late restarts all six, for 24 hours at most.

**Cost.** An abandoned payment can hold its budget longer on a shard whose entries are late. An outage that ends within 0.5 s of its step's end still counts as available time.

**Test.** `ledger.TestRepeatedOutagesDoNotEndTheWaitForFreshBytes` and `ledger.TestOutagesExtendTheWaitForADayAtMost`.
