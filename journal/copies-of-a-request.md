# Who knows whether another copy took effect

## Problem

SDKs hedge, nodes relay, and proxies resend, so a rejection may answer a copy of a request that took effect. The ledger's `executed` was incomplete: it searched a payment's
trimmed record, and 4-byte fingerprints of recent decisions. So forwarding nodes and both SDKs also counted copies, and made every rejection unknown once a second existed.

With round trips of 400 ms and no fault, a follower turned 4 of 4 rejections into 503. A trimmed decision got 403 without `executed`. And a 401 hid an effect after a clock
step of more than 305 s.

## Fix

The ledger stores a 17-byte key for each executed decision, cancellation and withdrawal transaction, as it did for admin changes. The leader looks it up after the
rejection has committed, when no copy can be executed any more. A rejection without `executed` therefore holds for all copies, and nodes and SDKs pass it on: the follower
now returns all 4. An expired timestamp is always an unknown outcome, because the ledger does not record that 401.

`unsubmitted` existed only to keep a later rejection definite, so it is gone, with two sets of recent signatures and a read barrier for each missed deadline.

## Options

| Option | Result |
| --- | --- |
| Wait for every copy's reply | A lost copy still turns a right rejection into 503. |
| Expire the hashes with their timestamps | Needs a sweep, a quota and a rule for a look-up that races the sweep. A [limit of decisions](compare-and-swap.md) bounds them at about 17 KB a payment. |
| Count no copies in the node | Tried. In a run with lost answers, 5 of 5 edits that were sent once got a 409 and were in force. It was right only for a client that reads `executed`, which the manual requires only behind a proxy. And `quota_exceeded` is not recorded. For these two, the node waits for the other copies, and answers 503 without them. |
| Trust a payment's rejection in the SDKs too | Tried. `client.TestUnknownOutcomeIsNoFailure` then reported a signed payment as rejected, on one node's word. A rejection has no receipt, so the SDKs still count a payment's attempts. |

## Cost

A `quota_exceeded`, or a payment's rejection, that follows a 408 or a 429 is now always an unknown outcome. So is any command from a clock that is over 5 minutes slow; its text names the clock.
The switch to entry version 4 derives hashes only from the decisions that open payments still store.

## Exhausted retries

`AttestHistory` had its own loop, which returned the last attempt's error. `audit export` therefore exited with 1 or 9, depending on whether an attempt was running at the timeout. All
exhausted retries now match `client.ErrUnavailable`, and 40 of 40 such exports exit with 9.
