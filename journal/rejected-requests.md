# Rejected requests and revoked agents

## Problem

A signature is valid for 5 minutes either side of its timestamp. An edit that got 400 for a missing payee list raised a
cap when its bytes were replayed after the list was added, and a payment that got 403 was reserved after its key was
added. Most rejections come from the leader's `Screen` and never reached the log, so remembering them in `Apply` alone
would have fixed only the rare race.

## Options

| Option | Why not |
| --- | --- |
| Require a timestamp later than the last edit | Needs no state, but a fast client clock defeats it, and a slow one is locked out for minutes after each edit. |
| Remember in the leader's memory | Lost with the leader. |
| Put each rejected request in the log | Any key could write 8 MiB at a time. |
| **A small `Rejection` command, with limits** | Chosen. It has about 130 bytes with short IDs, and costs a rejected call one commit. |

When the table is full, answering 403 without remembering would let a flood reopen the fault, and so would evicting.
The answer is 429, which already means that the outcome is unknown. Keys without a role have their own limit, so they
can turn only each other's 403 into 429. A tenant with ten businesses in one shard can do that to the shard's other
tenants' errors, but not to their valid requests.

The first sketch had one record for each request. A revoked agent that sends 300 requests a second would have got 429
after about three seconds, and its SDK would retry. After 100 records, one therefore covers 5 seconds of that key's
timestamps for one wallet. Conflicts that no later state can lift, such as another intent under a used request ID, need
no record.

The table is in memory as well as on disk, so a payment costs a look-up by key in a map that is usually empty.

At first, a 401 for a timestamp too far ahead stayed replayable when its time came, because remembering it takes unbounded time.
Only the space must be bounded, though. Such rejections now have their own quota, beyond which the answer is a 429. A stranger can
fill that quota for good, which turns other clients' 401 for a fast clock into a 429 with the same explanation.

## Revoked agents

Checking the agent at the seal would have left waiting payments holding the cap. Instead a reservation's deadline is
the earliest of its own expiry, its agent's, and its authorization's, where a removed agent expired at time zero. The
existing heap then refuses it, at most 1,000 at a time, and wakes an idle shard to do so.

Log time stands still in an idle shard, so `Screen` let an expired agent read a payment through `DELETE`. The request's
timestamp is no substitute, because the agent can backdate it. If the agent may have expired within the clock skew, the
request now goes to the log, whose entry carries the cluster's time.

## Rules and quotas

A signed request that got 400, 403, 404, 409 or 413 never takes effect, even if someone sends its bytes again after the cause is gone. It can only confirm an admin's key. To repeat it, sign it again with a new timestamp; each new SDK call does. The shard remembers the request until its timestamp is too old, and answers 429 instead if it has no room.

- Once a key without a role has 100 remembered requests, each further one also rejects that key's other requests to the same wallet, or the same business, with timestamps in the same 5 seconds.
- The 401 of a command whose timestamp is more than 5 minutes ahead is remembered until that time has passed. A shard remembers 2,000 of those, and 20 of one key. Further ones get a 429 that names the timestamp.

A key without a role gets 403 whether or not the business or wallet exists. Only a business's admins, approvers and readers get 404 for a missing wallet, and only a platform key for a missing business.

| What | Limit | Beyond it |
| --- | --- | --- |
| Payments being signed in a shard | 100,000 | `overloaded` |
| Distinct approval bodies of a payment; times that it becomes `approved` | 64 KiB; 100 | 413 for an approval |
| Bytes of the decisions on a shard's waiting payments | 256 MiB | `quota_exceeded` for an approval |
| Decisions on one payment | 1,000 | 413 for an approval |
| Remembered rejections: key; business; shard; all keys without a role in a shard | 1,000; 5,000; 50,000; 4,000 | `quota_exceeded` for a request that would be rejected |
| Copies of one signed request above 16 KiB | 4 | 429; sign it again |

`quota_exceeded` is a 429 that records nothing, so the request ID stays unused. Its `Retry-After` is the time until the quota has room, or 60 s where that depends on a person.
Businesses share a shard's limits on approvals and rejections: each may hold as many as are still free, and always 100.
