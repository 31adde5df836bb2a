# Only 1,000 reservations ended in each entry

**Found by** models that tested the ledger, the history and time.

**How it showed.** After the 200 that removed an agent with 5,000 waiting payments, $8,000 was still reserved, and another agent's payment was refused for good. Listing the key again revived 3,000 of them. After a long outage, one business's overdue payments got another's refused.

**Cause.** An entry ended at most 1,000 overdue payments, to bound its time, while the caps counted the rest and an edit could move their deadlines.

**Fix.** From entry version 3, an entry ends all of them. Releasing the amounts at once and writing the events later was not built: it adds a state that every read must know, and the quotas already bound the work.

**Cost.** One entry can end as many payments as a shard holds, about 200,000, and the shard does nothing else meanwhile.

**Tests.** `ledger.TestAnyNumberOfReservationsEndsInOneEntry`. `TestExpiryIsSpreadOverEntries` asserted the old limit, and became `TestOneEntryExpiresAllOverduePayments`.
