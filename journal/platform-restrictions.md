# Suspension and denied payees

## Problem

A platform could stop a payee only in each operator's configuration: with the rule at one operator 61 of 200 payments were
signed, and with two, 12. Its freeze of a business was lifted by that business's admins.

## Binding without a policy version

A new policy version would invalidate running rounds for free. But it also voids pending votes and authorized withdrawals, so a
platform that suspends repeatedly could lock a business out of its funds. For the same reason a suspension is not charged to
the business's quota of changes. Instead a seal checks the restrictions again if its evaluation is not later than the platform's
latest change. Other rounds are unaffected, so a change needs no edit gate.

## Ordering

| Option | Verdict |
| --- | --- |
| Timestamps | Two platform servers' clocks may differ by 10 minutes. |
| Consecutive versions | The client reads the version from one node. That node can report a future one, keep the signed removal, and submit it after a later denial. Versions also repeat after a recovery. |
| The hash of the previous request's signature (chosen) | Nobody can predict it. A request that changes nothing advances it too, which voids a delayed opposite. |

A read has no receipt, so the SDKs never skip a change because a read says that it is in effect. The last request of a
replacement carries the hash of the resulting list, and its receipt therefore proves the whole list.

## The list

| Option | Cost |
| --- | --- |
| The whole list in each request | 4.7 MB to each of 32 shards for one new address (computed; not built) |
| A stored key for each address | 3.2 million keys on each node, and a read of the store for each payment (not built) |
| Differences of up to 2,000 addresses, in 256 interned pages (chosen) | Below |

Pages are interned with package `unique`, so shards share them without a registry, also while their lists differ. After a full
list, a node's whole live heap was 49 MB; 32 separate copies would be 114 MB. A replacement is not atomic, but it never touches an address of both lists.

| Measurement | Result |
| --- | --- |
| A look-up that misses a full list | 40 to 60 ns |
| Applying one address; 2,000 that touch every page | 0.04 ms; 8 ms |
| `BenchmarkPayments`, ns of preparation and application, three alternating runs without a list | 9,040, 10,549, 12,126 |
| The same with `-denied-payees 100000` | 8,609, 11,018, 12,222 |

The machine was busy, so those differences are within its noise. The worst, 0.5 µs, is 0.4% of the 123 µs that a node spends on a payment at 35,000 a second.
Five nodes and a generator on eight cores, with 4,000 concurrent payments, signed 20,616, 21,056 and 19,337 a second without a list, and 21,005, 21,630 and 20,573
with a full one, in alternating runs of 6 s. The cluster started in 0.6 s without it, and in 1.4 s with it.

Five nodes and the generator on eight shared cores, with 32 shards and 2,000 payments a second; one run for each pacing:

| Change | Duration | Payments' p99 in each second |
| --- | --- | --- |
| None | | 24 to 41 ms |
| One more address | 0.1 s | 31 to 74 ms |
| `set` of 100,000 with one difference | 2 s, of which the file takes 1.1 | 39 to 66 ms |
| 100,000 new addresses at the businesses' 16 MiB/s for each leader | 11 s | up to 161 ms |
| The same at 2 MiB/s (chosen) | 17 s | up to 145 ms |

A first list thus still delays payments on this machine. It takes half a core of each node, a third of that in decoding JSON, and raised a node's
resident memory from 390 to 1,100 MB.

That memory is garbage, which the heap's tuning lets grow for 4 s. One run each, with 1,200 businesses and half of the addresses on Solana:

| Variant | Allocated by a node | Resident memory of the five, before and after |
| --- | --- | --- |
| Each shard applies each step | 2,360 MB | 380; 930 to 1,020 MB |
| Shards share each step's result, with its token accounts (chosen) | 1,770 MB | 270; 790 to 920 MB |
| The same with `GOGC=100` | | 170; 440 MB |

So sharing did not clearly reduce the growth. The rest is spread over a dozen copies of each shard's own 4.7 MB of requests, none above 9%.

The largest single cause was decoding the same addresses for each shard: 27% of a node's CPU time, half of it in EIP-55 checksums, and 18% of its allocations. The shards
now share each decoded body, and a page is built with one copy less. Three alternating runs of an otherwise idle cluster, on a busy machine:

| Each node | CPU seconds (idle: 2.0) | Allocated | Peak resident memory, from 115 MB |
| --- | --- | --- | --- |
| Before | 9.6, 8.1, 10.1 | 1,635 MB | 675 to 819 MB |
| With both changes | 7.2, 8.6, 7.2 | 1,185 MB | 545 to 642 MB |

The pacing keeps the duration at 15 s. What remains is that 32 logs each replicate, stage and store the list. Only a new format, such as one log for the list, would remove that.

## Addresses and files

A Solana payment is checked under its payee and under the token account that its preparation has derived anyway. The reverse, a payee
that is a denied owner's token account, was first left out because it gains an attacker nothing over a new address. But pasting a token account is a common honest
mistake, and the money does arrive: it goes to a nested account, which the associated token program's `RecoverNested` empties for the owner.

| Option | Verdict |
| --- | --- |
| Clients add each owner's account | It halves the capacity, and each SDK must do it (not built). |
| Store the accounts in each shard | They fall into all 256 pages, so each step would write up to 3 MB for each shard (not built). |
| Derive them in memory, once for all shards of a process (chosen) | One more look-up for each payment, and no stored state. The cache holds weak pointers, so it keeps no old list. |

The first reader of files reused the rules for allowed payees. Those guard against an extra address, so they reject Bitcoin rows, and titles between rows. Here a
missing address is the dangerous mistake. The reader now takes every address, and uses the table code only for `--column` and `--where`.

It took any 33 to 35 base58 characters for a Bitcoin address. A Solana address that was split at 6 of 41 indexes was therefore skipped with only a note.
Those now need their checksum. It also rejected a whole export for a long XML name, JSON key or email address; their context now identifies most of them.

## Recoveries

A recovery can lose a restriction that only the three lost disks held. The first version relied on the platform to repeat its changes
in time. But the suspended business's own admins decide when it is unfrozen, and nothing showed the loss.

| Option | Verdict |
| --- | --- |
| Acknowledge once four operators have the change | No restriction with two operators down, and a recovery from backups still loses it. |
| The unfreeze waits for the platform | Withdrawals need the unfreeze, so the platform could lock funds. |
| Any change of the list ends the wait | A scheduled `set` would end it before anyone has repeated the suspensions. |
| Payments wait after every recovery | Complete, but a platform that restricts nothing would need its key for a recovery, and its procedure would stop working. |
| Payments wait for an explicit confirmation, if the surviving state has any restriction or confirmation, even a lifted one (chosen) | It gives the platform no new power, and delays nobody if the platform confirms before the admins have reconciled. |

A confirmation names its recovery by the sequence offset, so one from a lost log does not count. The wait is a 409 and no refusal, because it
must use up no request ID.

The remaining bound: if the lost entries held the platform's first request to a shard, the survivors equal those of a platform that has never sent
one. A confirmation at setup, which every shard stores, removes that case. `TestFirstRestrictionMustBeRepeatedBeforeTheUnfreeze` has the bound.

`list` names the shards that differ. Nobody runs `list` unprompted, so each replica also reports its list's hash, and `status` compares those on which three operators agree. It
does not copy a list: revisions have no order between shards. The hash is public, so whoever guesses the whole list can confirm that guess.
