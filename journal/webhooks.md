# Webhooks

## Problem

An approver learned of a waiting payment only by looking. The platform needs one process that tells 1,200 businesses within a second, loses nothing in a crash, and is not held up by a dead endpoint. The event stream existed, but at 3,000 payments a second nearly all of its events are signed payments, which nobody needs to be told about.

## Where undelivered messages wait

| Option | Verdict |
| --- | --- |
| A local durable queue, filled from one cursor for each business | Not built. It needs a database, a size limit and a rule for what to drop when an endpoint stays dead. |
| One cursor for each endpoint, with messages in strict order | Not built. One message that a receiver rejects blocks all later ones, and a 50 ms endpoint takes 20 messages a second while an agent at its cap causes 300. |
| **One cursor for each endpoint, with 64 deliveries in any order** | Chosen. The cluster keeps every event, so it is the queue. The stored cursor is that of the oldest undelivered message. Messages repeat after a crash, and 64 rejected ones stop their endpoint. |

## IDs

| Hashed | Verdict |
| --- | --- |
| The sequence number | A recovery renumbers all events, so receivers would handle a day of messages twice. |
| The content and the log time | Tried. With approvals and retractions sent back to back, 4 of 256 IDs on real processes covered two events of one log entry. Log time also stands still after the clocks step back. And a signature that a recovery records again has a new time. |
| **For a final payment its request ID and `decided_at`; otherwise the log time and the sequence number without the recoveries' offset** | Chosen. Pages of events give that offset. |

## Finding a cap at 80%

| Option | Verdict |
| --- | --- |
| Read the budget after payments | Not built. It costs up to a read for each payment, shows only the tightest cap, and cannot report yesterday's crossing after a crash at midnight. |
| Sum the events in the notifier | Not built. It repeats the ledger's arithmetic, and needs a month of history after each start. |
| **The ledger marks the payment that crosses the threshold** | Chosen. It is one comparison for each cap at the seal, and gives an ordinary event with a stable ID. Lowering a cap crosses nothing, so it gives no warning. |

## Reading the events

`go test ./internal/testing/e2e -run '^$' -bench WebhookDelay -benchtime 60000x`: five processes with four shards, 1,200 businesses, 3,000 payments a second for 20 s, of which 5% cause a webhook, and every tenth endpoint answering 503. The delay runs from the payment's scheduled arrival. The 32 cores had a load average of 60 to 70 from other work, so the figures are rough.

| Run, in order | p50, ms | p99, ms | Longest, ms | Notifier's CPU, s |
| --- | ---: | ---: | ---: | ---: |
| Nodes omit signed payments, and do not wake a poll for them | 16 | 201 | 223 | 8.5 |
| The notifier reads all events | 59 | 214 | 264 | 18.0 |
| As the first | 22 | 206 | 239 | 9.1 |

The guess that reading all events would miss the second was wrong at this rate. The filter stays because it halves the notifier's CPU, and because without it each signed payment is described, verified and sent once for each endpoint, which grows with the rate. The nodes' CPU was not measured. The tail is the 200 ms between two polls of one business.
