# The list of payments never got past a large change

**Found by** a model that tested the ledger.

**How it showed.** After a policy change whose event had more than 8 MB, the list returned an empty page with the same cursor for ever.

**Cause.** The scan charged an event's bytes before it asked whether the page was full. Such an event filled a fresh page, which ended
before it.

**Fix.** An event is charged after its visit. The other lists already consume their first item.

**Cost.** A page of events can hold one more item.

**Test.** `ledger.TestPaymentListPassesALargeChange`.
