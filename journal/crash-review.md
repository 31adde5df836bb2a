# A review of direct rounds under crashes and recoveries

The reviewer wrote none of [direct rounds](direct-rounds.md). The question was whether honest operators' crashes, outages and recoveries can give a second signature, lose a returned one, fail a payment, count one twice, or stop a shard.

## Findings

| Fault | Fix | Test |
| --- | --- | --- |
| `lost_since` was the time of the source's last committed entry. A signature is returned up to 250 ms before its `Record`, so it could precede that time and still open only if listed. An admin who compared from `lost_since` on would fail it. | The `Recovery` lowers the time to the oldest round that is undecided or held until listed. | `ledger.TestLossStartsAtTheOldestRoundThatMayHaveOpened` |
| A key epoch's switch waited for every pinned payment. After an outage of over 5 minutes, the signers of one that is void by three abstain until a client confirms log time. A shard without calls never switched. | Rule 11 waits only for undecided rounds, as it does for a promotion. The model has the new rule. | `sim.TestKeyEpochPassesAVoidedPaymentOfAnIdleShard` |
| Such a payment is sealed long after its evaluation, but `transaction_expired` was not computed in the first second after a seal. | That shortcut counts from the request. | `server.TestFirstAnswerAfterAnOutageShowsAnEndedAuthorization` |

For the first, a plan could have named the time. The ledger was chosen, because only it knows which seals it holds. For the second, the epoch could have confirmed log time, but only shard 0 sees the approvers' timestamps.

On Solana, `transaction_expired` counts 3 minutes from the seal, as the API states. So it is late for a payment that was voided by three and sealed after an outage.

## What held

These ran on real processes with round trips of 30 ms, on both chains at once. The metrics showed direct rounds before and after the faults. The machine was overloaded, so the waits mean little.

| Run | Result |
| --- | --- |
| Kills of one, two and all five nodes, with calls that need receipts | Each retry has the same signature, and each budget is exact. `backup --verify` under load, `audit verify` and `audit replay --export` pass. |
| All five killed under load, three wiped, and a recovery with and without `--copy-from` | In each of five runs, 2 to 8 returned payments showed `signing`. The list opened each with its signature, counted once. |
| A recovery from five backups that were taken under load | In two runs, 13 and 16 showed `signing` and opened. The other lost ones count once. |
| All five killed and three wiped, with 2 kB damaged in both copies of both survivors' logs | `inspect` reports the votes beside the damage. In three runs, each payment counts once, and the exports verify. |
| A rolling upgrade from the sixth release under load, and then a kill of all | Direct rounds start at the fourth node. The archive replays from index 1, and that release refuses the store. |
| Four kills of all, with the end of one log copy damaged on every node. In two of them both copies were damaged on two nodes, and in one two nodes were wiped. | No call failed, and 3,342 retries agree. |
| `cuvane-bench` at 400 payments a second: two drains beside a killed operator, and a replacement followed by two kills | No violation |
| The same with power losses of two and of five nodes, and a kill of all for 36 s | No violation of P1 to P4, and no wrong refusal. The backlog of the last outage caused 6,812 waits beyond 2 s. |

The first three are in `e2e/directrounds_test.go`. They do not require that a payment shows `signing`, which depends on the moment of the kill.

In the simulation, six payments fill a cap and a rate exactly, and outages interrupt their rounds:

| Faults | Seeds | Result |
| --- | --- | --- |
| `TestRandomLongOutagesOfDirectRounds`: up to three outages of 1 s to 25 h, half of the runs near midnight, each ended by three to five nodes | 300, and 200 with caps for the agent | All are signed, and count once. |
| One outage of up to 330 s by pauses, a partition, kills, or kills with up to two wipes, 30% during a key epoch. This test was not kept. | 620 | The same |

A first version of the former sent Base bytes without `valid_until`. One of 150 seeds then got the documented 400 for an ended authorization, which the history's checker accepts only on Solana. Its Base payments now have that parameter.

A vote from a backup also opens after its key epoch is retired, and a Void by three ends at round trips of up to 900 ms.

Only read, without a finding: the votes in the log's catalog, outlines and offline repair; their way through checkpoints and handovers; and the plan of a fork without a freeze. The same holds for the query that runs beside the fork check. The model has it, and finds a second signature if the query precedes the certificate.
