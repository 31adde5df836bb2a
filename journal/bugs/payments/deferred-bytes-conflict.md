# Fresh bytes got 202 under a freeze, and their copy 409

A model that checked recorded fault runs found it by reading, and a test reproduced it.

**How it showed.** An edit ends a payment's approval, the wallet is frozen, and the agent sends fresh bytes. It got 202. A copy of that request, and each later poll with those bytes, got `request_id_conflict`.

**Cause.** `resumePayment` must not refuse a payment that lacks approvals, so it kept the old bytes, and forgot the new ones.

**Fix.** The payment stores their hash, and treats them as its own until a PUT replaces both. Storing the bytes was no option, because no evaluation has accepted them.

**Cost.** One field tag, and 34 bytes in such a payment.

**Test.** `ledger.TestBytesThatGot202UnderAFreezeNeverConflict`.
