# Replaceable bytes and outages no longer use up a request ID

## Problem

- A 32 s outage at 3,000 payments a second refused 340 to 440 valid payments for good. A leader appends until it notices the lost quorum. Those entries commit afterwards with their old stamps, and the next entry expired them.
- Invalid bytes were a final refusal, so both SDKs predicted the verdict with a cached policy and dry runs. Each prediction raced with edits. Three reproductions on real processes showed a wrong rejection, a refusal after a passed dry run, and a read that outlived `Close`.
- `validBefore` and `Cuvane-Deadline` came from the local clock. A slow one shortened authorizations, and a fast one let a paused node sign abandoned bytes.

## Design

1. **A signed `valid_until`** says that the caller can replace its bytes, and when it will. Invalid or late bytes get a rejection. The time joins the authorization's expiry in the payment's deadline, so the ledger seals nothing after it.
2. **A signing timeout makes the payment `approved`,** for all callers and for withdrawals. The coordinator runs the waiting requests again, and a copy of the interrupted request restarts the signing.
3. **The SDKs read the cluster's time** from `GET /v1/cluster` and from problems, and keep it within 5 minutes of their own. A lying node can now cost a round trip, but no refusal.

## Options

| Option | Result |
| --- | --- |
| Pause the 30 s during an outage | Signs a dead blockhash, and spends the cap. |
| A flag as the query, with only the unsigned `Cuvane-Deadline` | Bytes may be 33 s old when reserved and be sealed 30 s later. A blockhash has about 47 s. A pause between the header's check and the proposal has no bound at all. The signed time costs 3 bytes in the log, and replaces both SDKs' expiry timers. |
| `approved` for 30 s from that entry, once | That entry can itself be stamped just before an outage, and two outages in a row refuse again. So the 30 s are six steps, each counted from the entry that ends the last. An outage of any length takes one. |
| Answer the waiting request with 202 | The manual told clients to repeat one request until they get 200 or 422, and the reproduction's generator stops at a 202. |
| Let a copy always restart the signing | After 70 s it signs a dead blockhash that the old rule refused. So Solana bytes get a 400 from 45 s after their first signing began. |
| Let a copy restart after a lowered limit too | Without `valid_until` it would be refused at once, before its client could react. |
| Check the bytes in the leader's precheck | Parses each transaction twice on the hot path. Rejections count as refusals instead, and only a wallet beyond that quota is prechecked. |
| Remember every rejection | An outage's backlog exceeds the 1,000 of a key. Late, malformed and mismatched bytes can never pass, provided that they are checked before the policy, so they need no memory. |
| No hint of `max_authorization_seconds` | Under a limit below 600 s each payment needs a remembered rejection: a key could make about 3 a second. |
| A hint that expires | Wallets that pay rarely get a rejection each time, and a business has room for 14 a second. |
| Drop the hint at each new policy version | At 300 payments a second and 50 ms, each edit causes 15 rejections. So one payment probes, and the others keep the hint. |

These rows are by argument or arithmetic.

## Measured

| Run, on five processes | Before | After |
| --- | --- | --- |
| Three nodes pause for 32 s at 3,000 payments a second, and clients repeat one request | 362 of 12,521 refused | 0 of 12,471, and 0 of 12,413 |
| A pause of 70 s during 600 payments of the TypeScript SDK, twice | Not run | All signed within 1.2 s of its end. 1,199 had a fresh blockhash, and one was sealed before the pause. |

## Cost

- An abandoned payment holds its amount for 30 s longer.
- After an outage of more than 35 s, each waiting call takes two round trips.
- After a raised limit, payments that start before the next answer keep the shorter validity.
- More than 1,000 `fee_limit_exceeded` or `duplicate_transaction` rejections of one key in about 5 minutes become 429. Dry runs had no such quota.

## What failed

The simulation's first client hung in 2 of about 30 seeds. A hedged copy was rejected as late after an approval, the payment then expired with its old bytes, and the replacement got 409 for ever. The SDKs read the payment after a 409, and now the simulation and the load generator do too.

The black-box checker first allowed a 400 only for late bytes. In a backlog, reused bytes can overtake their own payment, which is then rightly rejected as a duplicate.

A copy was first recognized by its timestamp alone. If two processes of an agent sent different bytes in one millisecond, the second got 409, and its delayed copy then replaced the bytes after an interruption. This was found by reading: 28,000 delayed and repeated `PUT`s on real processes missed it. A copy now needs the same signature.

The copy of a remembered rejection first had no reason and no limits. After a lost answer the SDKs therefore built the same validity again, and could use up their three builds. Behind a proxy that lost and repeated calls while the limit changed, 4 of about 16,000 valid calls failed. Copies now get the whole rejection, and none of about 35,000 failed.

## Inherent

A seal that was appended before an outage may have been opened, so its bytes cannot be replaced.
