# Leading direct rounds

[Direct rounds](direct-rounds.md) has the design. This entry has the leader's and the signers' choices, and what each step gained.

## Results

One quiet 32-core EPYC virtual machine, with five cores for each node. The builds alternated, and every history was checked. Each cell has three runs, in ms.

```sh
cuvane-bench run workloads/sustained.json --transport stream --clients 32 --node-cores 5 --round-trip 30ms --rate R --seconds S --node-binary BUILD/cuvane
```

| | c8d825a9: half | 99% | 34fc722a: half | 99% | The protocol's limit |
| --- | --- | --- | --- | --- | --- |
| Solana, 10,000 a second for 10 s | 114, 111, 111 | 241†, 134, 144 | 54, 54, 54 | 71, 69, 68 | 45 and two syncs |
| Base, 5,000 a second for 20 s | 143, 143, 143 | 181†, 176, 183 | 72, 72, 71 | 100, 100, 100 | 60 and two syncs |
| `wide-area.json` for 20 s, at 70 ms | 226, 226, 226 | 293†, 294, 295 | 110, 110, 110 | 183, 183, 182 | 105 and two syncs |

† The cores waited 141 s for the host, against 3 to 14 s in the other runs.

| Solana's stages, mean | `verify` | `reserve` | `sign` | `seal` | `unmask` | `open` |
| --- | --- | --- | --- | --- | --- | --- |
| c8d825a9 | 6.0 | 33.3 | 18.0 | 33.0 | 17.4 | 0.7 |
| 34fc722a | 1.8 | 32.4 | 0.6 | 0.1 | 16.8 | 0.4 |

The median is within 20% of the limit, so payments wait for the network. A payment takes 1,650 µs of CPU at this load, as it did with [early shares](time-after-early-shares.md) alone.

| Step | Its own gain at 30 ms |
| --- | --- |
| Direct rounds on Solana | From 86 and 110 with early shares, on another machine of this type, to 56 and 73 to 78. A third run had 68 and 105, with 532 s of waits for the host. |
| With [the first exchange ahead of time](first-exchange-ahead.md), on Base | From about 120 and 150 to 72 and 121 to 123, over 10 s. The two were not measured apart. |

The later gain at the p99, from about 75 to 69, has several changes in it, and was not attributed.

With two operators killed at the start, 3,000 payments a second at 30 ms had a median of 111 against c8d825a9's 134, and a p99 of 380 against 392. That is one pair of runs, on 16 cores of a busy machine.

## What stands in the way

- **Base's first second has a p99 of 200 ms, and the others 78 to 99.** A leader orders first exchanges only once payments ask for them, so those of the first 90 ms take ordinary rounds. That is the p99 of a 10 s run, and puts that of 20 s on the target. The stock then stays until a connection closes. Ordering it for an idle node would use correlations of a new key epoch before any payment does, and so discard the old pool (K5).
- **`wide-area.json` starts without distance.** Its first second has ordinary rounds, because the measured round trip lags and all voters seem quiet at once. Later seconds have a p99 of 115 to 149, against about 250. Over 20 s the ratio is 0.62. Over the whole 60 s, in one pair of runs on 16 cores of a busy machine, the median was 118 against 233, and the p99 190 against 372.
- **About 1% of those payments wait for the apply,** which costs one delay. Most follow an unapplied edit of their own wallet.
- **An approved payment takes an ordinary round,** which is probably the 99.9th percentile.
- **A forwarded call still costs a round trip more.** Opening at the node that holds the call would save half of it, for a second set of fast shares and a second verification. The SDKs call the leader, so that was not built. Refusals already take three delays.

## One city

33,000 Solana payments a second for 12 s, without distance.

| | Half | 99% | CPU a payment, µs |
| --- | --- | --- | --- |
| Direct | 284‡, 41, 32 | 1,586‡, 194, 202 | 676‡, 634, 640 |
| Ordinary | 72‡, 33, 31 | 409‡, 115, 124 | 606‡, 627, 634 |

‡ With 532 s of waits for the host. The direct run shed 78,925 payments, and had 20 violations of a promise, whose kind was not recorded. Its longest wait was 2.3 s.

Ordinary rounds win. `sign` has a p99 of 71 to 82 ms against 20 to 24, probably because a hedge of an ordinary round is cheap and that of a direct one needs a Void. So a leader uses direct rounds from a round trip of 6 ms to its quorum (`direct_rounds_from`). The simulation and the end-to-end tests set zero.

## Choices

| Problem | Choice | Instead of |
| --- | --- | --- |
| A node counts as responsive for 400 ms after it has failed, and each round with it needs a Void. | A voter is *quiet* after 80 ms without a message in that shard. It signs no direct round, and two quiet voters pause them. | A shorter timeout for all purposes |
| The Seal after a Void | The ordinary round starts with the Close, and its Seal shares the Void's entry. | Two more delays |
| An edit waited for unapplied requests, and new payments for the edit. | It does not wait for the members of a direct round. The payments behind it get a round of their own. | |
| A repeated request put its whole round in doubt. | The signer skips it, because it can get no pin. | |
| Votes stay missing, for a cause that the leader cannot see. | Direct rounds pause for 1 to 32 s, until late votes arrive. | Blaming a signer |

`TestLeaderWithABadLinkDelaysNoPaymentBeyondTheLimit` drove the first row. One operator is down there, and the leader's link turns bad.

| After | Late seeds |
| --- | --- |
| Direct rounds | 96 of 150 |
| Quiet voters | 1 of 48 |
| [The query beside the fork check](votes.md) | 8 of 150, with a changed failover |
| A Close as soon as a signer is quiet | 15 of 600, and 9 after a faster failover |
| No such Close while three voters are quiet, the pause, and a timeout that grows with the entry's own commit | 0 of 600 |

## Failures and wrong guesses

- A new block's timers had expired, so a round whose replies preceded its apply was sealed at once. A third of the payments took ordinary rounds, and no test failed.
- The rules let a signer give its direct share after an outage, so expired bytes were signed. It now abstains, and no Seal is proposed while log time is held back.
- A Void could overtake the Seal of the leader's own sum, and the payment then waited for the next leader.
- Replies to all voters carried the requester's round number, so a follower could answer the leader's round through honest signers. A review found that.
- A seal that plain shares had not opened left the read barrier, although a signed vote could still open it.
- An early Close looked free. Behind a bad link it arrives with the entry, and leaves one voter, which is the slowest case.
- Base rounds that preferred signers with stored nonces kept choosing one that spoils them. e09d75c2 has that version, and so has 34fc722a above. Without it, a run at 3,000 a second lacked nonces only in its first 2 s. Another of 20 s on a busy machine had a median of 73 and a p99 of 108.
- Sealing a signer's single report at once would shorten the slowest case. But a dishonest signer could then fail payments without being identified.

## Not done

The watchdog gives a leader no extra time while it holds log time for an undecided round. If rule 9's timeout of 1.2 s falls on midnight, three followers may depose it once. No test has shown that.

## Shares that arrive after the Close

`TestLeaderWithABadLinkDelaysNoPaymentBeyondTheLimit` passed its 600 seeds partly by chance: 3 of 1,500 were late, by up to 0.4 s. In those, the
slow leader closed a round whose last share was still on its way. Only that signer had a vote. A single report is not sealed, so the new leader needed a Void with
the slow operator's cleared signature, and then a fork check for the ordinary Seal, although every replica held all three shares by then.

| Change | Late seeds | Longest wait |
| --- | --- | ---: |
| None | 3 of 1,500 | 2,401 ms |
| A replica votes if it applies a round together with its Close (a wrong guess: the share arrives later still) | at least 3 of 1,200 | 2,376 ms |
| A replica reports the sum of late shares, without a vote | 0 of 1,200 | 1,945 ms |

Such a report is as good as a vote for rule 9, which only needs an honest operator's sum. It releases nothing and blocks no signature, and the log orders the Seal against any Void.
