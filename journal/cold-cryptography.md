# Cryptography on a loaded node

## Problem

In `capacity.json` a node spent 30 µs a payment on signatures, nonces, masks and token accounts.
Warm benchmarks with full lanes predicted about half of that. A pass has about 12 submissions, 24
signers' verifications, 36 shares and 12 openings, and its tables and buffers are cold. The goal was 18 µs.

## Method

`perf` on one node for 29 s, one run for each column. The host's speed varies, so the last row gives
the time of `doubleWide` within `Sign`, whose work did not change. Single calls were timed by a
scratch test on a shared Zen 5 core: warm, or after writing 40 MiB. Old and new ran alternately, three times.

## Result

| µs a payment a node | Before | Weighted sum, Jacobi symbol, scalars, text | Also table order and batches of 64 |
| --- | ---: | ---: | ---: |
| Verification, with the signed text | 11.4 | 6.4 | 7.0 |
| `Sign` | 10 | 8.4 | 9.4 |
| Token accounts | 3.7 | 0.9 | 1.0 |
| Mask | 2.6 | 1.8 | 2.1 |
| Nonces | 2.3 | 1.9 | 2.3 |
| **Total** | **30** | **19.4** | **21.8** |
| `doubleWide` within `Sign` | 2.01 | 1.67 | 2.22 |

The second run had a fast host and the third a slow one. At the first run's speed the final total is
about 20 µs, so **the goal was missed**. About 10 µs of the last column are point and field kernels,
and `Sign` has no cheaper algorithm within RFC 9591.

## Verification by one weighted sum

Each item used to take 252 doublings and 114 additions in its own lane, 43 of them from the 161 KiB
base table. Cofactored equations can be summed with random weights, and then share their doublings.
With one item in each lane that saves little: the eight lanes still double 252 times, and a partly
filled vector costs as much as a full one. So `VarTimeSum` puts the *windows* of one scalar across the
lanes. A point's eight multiples then fit one vector, and a look-up is a permutation (12 ns against 55
in one run). An item takes 12 vector additions at any batch size, and the batch ends with one chain
of 240 doublings in the narrow layout. The base table is not read.

| µs an item, lowest 5th percentile | 1 | 2 | 4 | 12 | 24 | 36 | 64 | 24, one invalid |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Own equations, warm | 17.3 | 10.3 | 6.9 | 5.6 | 4.9 | 5.1 | 4.9 | 4.9 |
| Weighted sum, warm | 17.2 | 11.3 | 6.8 | 4.1 | 3.4 | 3.2 | 3.0 | 7.5 |
| Own equations, cold | | | | 11.3 | | 6.9 | | |
| Weighted sum, cold | | | | 8.5 | | 4.7 | | |
| Own equations, portable | 52 | 53 | 52 | 52 | 53 | 53 | 53 | 52 |
| Weighted sum, portable | 51 | 43 | 33 | 26 | 25 | 25 | 25 | 70 |

The costs: two items take 10% longer, and one well-formed but wrong signature in every batch makes
verification 1.5 times as expensive as it was. The weights are hashes of the whole batch, so the core
needs no randomness and replicas agree. They have 126 bits, the most that 32 signed digits hold.
The check of the finished signature had to become cofactored to use the sum; see
[signature-scheme.md](signature-scheme.md).

## The other changes

Profile figures are from the table's runs, so they include the host's variation.

| Change | Its own gain |
| --- | --- |
| Jacobi symbol in place of a square root for token accounts | A derivation: 7.4, 10.9 and 13.0 µs before; 2.5, 2.9 and 2.8 after. |
| Mask terms summed as integers and reduced once | A share: 1.19, 1.18 and 1.39 µs before; 0.73, 0.70 and 0.77 after. A secp256k1 share went from 1.3 to 2.2 µs, because it now converts its weights at each call. |
| Digests reduced by word arithmetic | The library's scalar multiplications and conversions within `Sign` fell from 0.41 to 0.13 µs a payment, and the new code takes 0.07. With the hasher's single buffer, 2% of a warm `Sign`. |
| Signed text without allocation, its inputs prefetched | 1.7 to 0.8 µs a payment. |
| Each base window applied to all vectors in turn, the next one prefetched | About 12 µs a cold call: 12 nonces went from 6.65 to 5.52 µs each, and 36 shares from 11.1 to 10.7. With batches of 64, `lookUpBase` within `Sign` fell from 0.66 to 0.21 µs a payment. |

## What failed

- Hashing every eight messages at once, to keep the hasher's buffer in the first-level cache: no
  change with cold caches.
- A look-up in `VarTimeCombine` adds 47 ns to a 92 ns addition. Storing each lane's entry contiguously
  replaces its 160 masked loads with 24 loads and 72 permutations. `Sign` did not change.
- Summing a product's columns with fewer additions in the wide kernels, fully or for the upper
  columns only: within 2% either way.

## Not built

These are estimates from operation counts.

- Half-size scalars do not combine with the weighted sum: a weight and its product with the challenge
  can both have 190 bits, which is as many additions as 126 and 252.
- The coordinator could send R, for the other two signers to check in a weighted sum. That saves about
  a sixth of `Sign`, but delays each request until the coordinator has computed R.
- Commitments with their x coordinates would save 1 µs a payment in square roots, and add about 600
  bytes a payment to the peer links.
