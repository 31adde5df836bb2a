# Upgrading a cluster of 3908c69 under load

The peer protocol changes, so the quorum passes from the old release to the new one at the third restart. The aim was that
nothing is lost and no call takes over 2 s.

## Method

Six nodes, two of them one operator's, ran with four threads each on a 32-core machine that other jobs kept at a load average
of 30 to 95. `log_retention` was 2 s, so that the last operator needed checkpoints. The old release's Go SDK sent, each second,
about 200 payments on each chain, 50 retries, 20 duplicates, 40 payments against limits and caps, 10 approvals, 10 edits and
30 creations of wallets. Its TypeScript SDK sent 100 calls a second. Approvals and admin proposals were left open before the upgrade.

Afterwards every request was sent again, under its own ID and under a new one. Budgets, lists and old events were compared with
the clients' record, old and new exports were verified and replayed, and the wallets signed with operators 3 to 5 alone.

**No run that reached these checks lost or changed an answer.** All faults were delays.

## What was slow

| Seen | Cause | Change | After it |
| --- | --- | --- | --- |
| One shard was down for 25 s. | The old release moved a replica between the third operator's nodes while the first two were away. Its log then began at a checkpoint, which they can install only with three other operators' signatures. | The third operator drains to one node first. | Not seen again |
| Calls took up to 3.4 s. | Three old nodes without a quorum held all three attempts of a call for 1.8 s. | Drained nodes upgrade before the switch. | 2.4 s |
| The election took 0.8 s. | A restarted replica lets others campaign first, but only it had the log. | It campaigns at once if no reporter can win. | 0.3 s |
| Creations took over 3 s while one of two sibling nodes was old. | Key generation waited for an operator whose only responsive node had no replica of the shard. Any failed sibling had this effect. | It waits only for a shard's own nodes. | Simulated: 3.16 s before, under 1 s after |
| Creations took up to 2.5 s when the last operator returned. | Its verdicts on new keys were queued behind the confirmations that it owed. | New keys go first. | One run: a single call of 2.05 s, against 14 slow calls before |

Rejected: stopping replica moves while an operator is away. The moves are the old release's, and an operator that is gone for
good would keep the others from adding nodes.

## What remains

With the new procedure and election, the longest payment of each run took 0.9, 1.0, 1.1, 1.2, 1.3, 1.4, 1.5, 2.3 and 2.9 s.
In the two slow runs the first two operators took 0.8 and 1.0 s to catch up.

- **One more run collapsed,** with the machine at a load average of 95. Round trips on loopback reached 120 ms, and the shards
  kept electing for the 40 s until the load generator gave up. Four other runs with 32 shards, two of them with the same settings,
  did not. The cause was not traced beyond the lack of CPU.
- **A creation of wallets often takes 2.0 to 3.4 s at the switch.** The old SDKs do not hedge it, and an old node without a
  quorum holds it for 1.8 s. New nodes answer at once in that state.
- The pause grows with the log that the first two operators missed. Only intervals of up to 30 s were measured.

## At the peak rate

On an idle machine, the load above had a longest call of 1.85 s. The upgrade to 75d6351 was then repeated on five nodes under 3,300 Solana and 240 Base payments a second,
from the old release's `cuvane-bench` instead of its SDKs. Its checker found no violation in four runs, but **the longest call took 2.3, 2.5 and 2.6 s** with 0.5 s between restarts, and 3.0 s with 2 s.
One run shed 1,133 calls. No three operators of one release were ready for 1.2 to 2.2 s. A change of the peer protocol cannot avoid that outage unless a node speaks both protocols.

## Defaults

The caveats of the manual and of `--help` were read again. Two described a wrong result or a loss.

| Fault | Change |
| --- | --- |
| Lists and events showed an invalid recorded signature as `signed`, and `settlement` derived a transaction ID from it. | The node verifies each page in one batch per scheme. ECDSA costs 15 µs a signature. Verifying at apply time was rejected, because all five replicas would pay for every payment. |
| `withdraw --to` accepted a token account, and with SOL or `--create-payee-account` nothing else would stop the transfer. | The command asks for the account's owner before it votes. |

The `status` filter still treats an invalid record as `signed`, because the index of unsigned payments lacks it, and
`audit verify` rejects every export that holds one.

## From 6de847a

That release's black-box recorder and two of its `cuvane-bench` processes, through its Go SDK, ran across each upgrade of five nodes, and its checkers judged the
records. Approvals waited 20 s, so some spanned the switch. Other jobs kept the 16 cores at a load average of 80 to 170, so the waits say little about idle machines.

| Run | Shards | Signed | The recorder's longest wait | `cuvane-bench`'s |
| --- | --- | --- | --- | --- |
| The documented order | 2 | Over 100,000 | 46 s, before the upgrade began | 34 s or more |
| The documented order | 32 | 28,700 | 2.4 s | 3.8 s |
| Each node killed 6 or 7 times during its migration | 4 | 115,000 | 3.8 s | 4.1 s |
| The same kills, with runs of the earlier request index | 1 | 143,000 | 8.2 s | 13.8 s |
| One operator gone, and back 45 s after the switch | 2 | 115,000 | 3.6 s | 5.9 s |

**No run violated P1 to P4, and each missed the 2 s.** `operator verify` found no damage. After two killed migrations, the earlier release still started on the store.
The earlier checker also reported the documented new field `freeze_id`.

The earlier release's own tests of its command line and TypeScript SDK then ran against new nodes. Four failures were steps of the changelog: a retraction, twice, and
two cases of lifting a freeze. One was [a bug](bugs/admin-calls/earlier-sdk-lifts-a-later-freeze.md). In the last, `withdraw` exits with 1 instead of 3 under a deny rule, which a dry run now applies.
