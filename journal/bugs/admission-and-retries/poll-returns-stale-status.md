# A read with a wait returned the status from before the wait

**Found by** a model that read [the limit on HTTP/1.1 polls](http1-polls-starve-payments.md).

**How it showed.** With 896 polls open, `GetPayment` returned `pending_approval` for a payment that was decided up to 10 s earlier. It also returned after 10 s of a longer wait. TypeScript's `getPayment` did both too.

**Cause.** A call without room for a poll read the payment, slept, and returned what it had read.

**Fix.** It reads again after each sleep, until the status changes or the wait ends, and takes a poll once there is room.

**Cost.** One more read for each such call.

**Tests.** `client.TestPollWithoutAConnectionReturnsTheStatusAfterItsWait`, and TypeScript's `retry.test.ts`.
