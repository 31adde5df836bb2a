# Threshold ECDSA

## Problem

Base needs secp256k1 ECDSA from any three of five nodes, under the same seal as Solana. The budget
was 9 ms of CPU a signature, summed over the signers, with as few bytes and online rounds as is safe.

The survey made during design left one protocol. Honest-majority protocols need five or seven nodes
to presign. Go libraries based on Paillier measured 2.4 to 5.0 s a signature, and the one Go DKLs23
measured 1.2 s and 879 KB, because it repeats the base OTs. So DKLs23 is written here.

## Result

`go test -bench . ./internal/crypto/dkls`, one core of a shared AMD EPYC, every signature recovered
with an independent library:

| | |
| --- | --- |
| CPU a signature, three signers, precomputation included | 4.2 ms on the idle machine (one run); 4.8 to 7.5 ms with all 32 cores busy (11 runs) |
| Bytes a signature | 311,864, of which 3,672 online |
| Online path | coordinator to signers, two exchanges among signers, signers to coordinator |
| Opening and verifying at the coordinator | 0.12 ms idle, 0.18 ms busy |
| A new connection, both nodes | 130 ms idle, 175 ms busy; 1.7 MB |

Bytes will bind first. At 3,000 signatures a second, five nodes each send 187 MB/s and use about 2.5
cores. The matrix `ã` of the six VOLEs is 95% of the bytes.

## What is precomputed

| Option | Online bytes | Pool entry | Verdict |
| --- | --- | --- | --- |
| Only the OT extension (the paper's pipelining) | about 299 KB | 8 KB of OT rows | The VOLE stays on the latency path. |
| The whole VOLE on random inputs, corrected online with two scalars | 3.7 KB | 160 bytes or less | Chosen. |
| Presignatures | about 0.2 KB | tied to three signers | `R` is known before the message. |

Only the second was built; the other sizes are calculated. The correction is the standard reduction
from chosen-input to random VOLE. It mirrors the one that the paper gives for Bob's input after
Protocol 5.2, but the paper does not state it for Alice, so a reviewer should check it.

## Why two exchanges

Each signer must commit to its nonce point before it sees the others', and both ends of a VOLE must
agree on a pool entry although many coordinators draw from that pool at once. The first exchange does
both. I tried on paper to make the nonce the sum of two pairwise, precommitted parts. That fails: the
parts between two dishonest signers are not committed to the honest one, so they can bias `R`. One
exchange would need the coordinator to hold commitments and assign pool entries, as it does for FROST.

Bob picks the entry, because he completes the VOLE last, so Alice is sure to have it. Alice keeps a
bounded window instead of tracking abandoned sessions.

## Each optimization's gain

End-to-end runs on the busy machine varied more than the effects. These figures time one layer in a
copy of the package with one change, as ms per signature. Each is the best of 15 alternating runs,
with the worst run in parentheses.

| SoftSpokenOT `k` | OT extension, ms | Bytes a signature |
| --- | --- | --- |
| 1 (IKNP) | 0.14 (0.26) | 349,304 |
| 2 | 0.11 (0.24) | 324,344 |
| **4** | 0.14 (0.33) | 311,864 |
| 8 | 0.91 (1.98) | 305,624 |

`k = 8` saves 2% of the bytes for 18% more CPU. The constant is `treeDepth`.

| VOLE variant | VOLE, ms | Gain of the optimization |
| --- | --- | --- |
| As committed | 2.07 (4.06) | |
| Rows hashed with SHA-256 instead of fixed-key AES | 4.36 (5.59) | 2.3 ms |
| A reduction after every product | 2.38 (4.16) | 0.3 ms |
| Transposition bit by bit instead of by 64×64 tiles | 2.40 (4.76) | 0.3 ms |

The arithmetic of one of Bob's rows took 727 to 733 ns with the curve library's scalars and 136 to
220 ns with `residue`; the load changed during that run. A signature has 6,144 rows, so the gain is
about 3 ms. That is the reason for the only modular arithmetic written here. Points, and all scalars
outside the VOLE, use the library.

The extension's check is GHASH from the standard library's GCM.

Before the vector kernels below, the idle profile had: curve arithmetic about 38%, SHA-256 of the transcripts 14%, AES
calls 10%. Not done: merging the two `Γ` checks into one departs from the paper.
456 OTs would meet the 454 reported for ePrint 2026/654
and save 11% of the bytes, but that figure is second-hand, so the count stays at 512.

Wrong guess: I expected OT extension to be a main cost, as the design's estimate put 79% in it and the
VOLE together. In batches of 16 it is 3%.

## Vector kernels

On a loaded cluster, the row hash, the transposition and the row arithmetic took about 3.7 of a signature's 14.4 ms. They now
work on whole vectors, behind an interface with a portable and an AVX-512 backend. Microseconds for one VOLE instance, the range of three
runs on a shared machine; a signature has twelve such sides:

| | Portable | AVX-512 |
| --- | --- | --- |
| Hashing 512 rows, once for Bob and twice for Alice | 51 to 54 | 3.3 to 3.6 |
| Transposition | 7.1 to 8.9 | 2.2 to 2.3 |
| Bob's arithmetic | 79 to 131 | 25 to 28 |

`BenchmarkSignature` went from 6.1 to 4.0 ms (one run each, on busy cores). The AVX-512 backend has one arithmetic kernel,
`x·y + z mod q`, and uses it for additions too. Fused kernels could save at most 0.4 ms, for more assembly to audit.

What remains is the curve library, about half of this package's time, and SHA-256. BLAKE3 hashed `ã` in 17 to 20 µs against 37 to 40 µs.
That would save about 0.3 ms, or 3% of a payment, and was not worth a second hash function. Curve arithmetic stays in the library.

## A library in place of `residue`

The same arithmetic of Bob's 512 rows, with the two constant-time scalar types that are already dependencies:

| | µs, three runs | Added to a signature, at twelve sides |
| --- | --- | --- |
| `residue`, portable | 79 to 131 | |
| `secp256k1-voi` (fiat-crypto) | 293 to 321 | 2.6 ms, or 3.3 ms against the kernel |
| `dcrd/secp256k1` `ModNScalar` | 605 to 716 | 6.3 ms |

That is a third of a payment's CPU, so `residue` stays. Tests compare it and both backends with `math/big` on limb edges, on long runs
of equal bits, on unreduced inputs, and on results next to a multiple of `q`.

## Bans must be right

A failed check bans an operator for good, so an honest one must never fail a check. Three cases
needed care:

- A message from an old connection can arrive on a new one. Channel messages carry the hash of their
  base OTs and a batch index, and others are ignored before any check.
- A coordinator can repeat a session ID, so that an honest reveal meets the wrong correlation. Each
  reveal carries the hash of the two commits that it follows.
- A coordinator can give signers different requests. The commits carry a request hash, and a
  difference ends the session without a ban.

None of these comparisons depends on a secret, so they give a cheater no free attempt. A fault counts
even if its session was canceled or its connection closed while the check ran, and it fails every
concurrent session with that operator. One goroutine makes all those decisions and workers only
compute, which is why the engine returns jobs instead of taking locks.

## Tests

Each check has a test that trips it. To test the tests, 22 checks and bindings were removed one at a
time. One removal went unnoticed: the extension's challenge without the corrections. It now has a test.

## Limits

- No outside audit.
- DKLs23 was read in the original. SoftSpokenOT, the base OT, the row hash and the three 2026
  corrections were not: they follow my knowledge of those papers and other projects' descriptions.
- Bounds on the number of OTs differ. ePrint 2026/976 is reported to ask for 1,792 at 80 bits of
  statistical security. 512 relies on the tighter analysis of 2026/654.
- GHASH on 65 blocks collides with probability 2^-122, not 2^-128.
- A signer that passes the checks and then sends a wrong `ψ`, `u` or `w` spoils the signature, and
  cannot be identified. Neither can one that uses a wrong key share, though that fails before the seal.
