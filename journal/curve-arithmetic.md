# Curve arithmetic

## Problem

A payment needs 3 nonces, 3 signature shares, 3 checks of the agent's signature and 1 check of the
result. On `filippo.io/edwards25519` that measured 660 µs. The budget for a whole payment is 250 µs.
Batches form from load and often hold only 1 to 6 items, so a design that is fast only with eight
full lanes would not be enough.

## Method

One core of a shared AMD EPYC (Zen 5) virtual machine at about 3.0 GHz, Go 1.26. Signed messages
have 367 bytes and agent requests 200. A scratch program timed single calls for 4 s, alternating
between operations and batch sizes, on 512 distinct inputs. The versions that a table compares ran
at the same time, three times. Tables give the lowest 2nd percentile, in µs for each item, where
`ed25519.Verify` took 51 to 55 µs. Unchanged code varied by about 3% between versions, so smaller
differences mean nothing.

These are figures for an undisturbed core. With the machine busy, the medians of the final version's
total were 249, 145, 132, 103, 106, 84, 82 and 80 µs, the worst run's were 280 to 90, and
`ed25519.Verify` took 79 to 88. Means over 20 ms differed by up to 50% between runs and were useless
for tuning. To repeat the measurement roughly:
`go test -run '^$' -bench . ./internal/crypto/{curve,frost,zip215}`, with and without `-tags purego`.

## Result

These are the figures of the first design. [cold-cryptography.md](cold-cryptography.md) has the later
changes, among them verification by one weighted sum, which was first rejected as useless for small batches.

| Batch size | 1 | 2 | 3 | 4 | 6 | 8 | 16 | 64 | Library |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `GenerateNonces` | 8.6 | 5.0 | 4.0 | 3.2 | 3.1 | 2.6 | 2.4 | 2.2 | 43 |
| `Sign` | 33.9 | 19.7 | 17.3 | 13.4 | 13.0 | 10.4 | 9.9 | 9.5 | 105 |
| `zip215.VerifyBatch` | 19.2 | 11.5 | 10.2 | 7.8 | 7.3 | 5.6 | 5.6 | 5.6 | 55 |
| `VerifySignatures` | 19.1 | 11.5 | 10.1 | 7.7 | 7.3 | 5.6 | 5.6 | 5.5 | 54 |
| **One payment** | **205** | **120** | **104** | **81** | **78** | **62** | **59** | **57** | **660** |

The vector backend wins at every size, so there is no switch to the library for small batches.

## Which library

| µs | Base multiplication | Two terms | Decode | Encode | Verify |
| --- | --- | --- | --- | --- | --- |
| `filippo.io/edwards25519` | 13.3 | 47.5 | 3.4 | 3.2 | 49 (`crypto/ed25519`) |
| `curve25519-voi` | 7.7 | 31.1 | 3.2 | 2.9 | 31.5; 22.8 in a batch of 8 |

From these parts, voi would cost about 450 µs a payment: better, but still over budget. The first
library stays as the fallback. It is maintained, key generation uses it too, and its points have the
radix (2^51) and limb bound (2^52) that IFMA needs, so they pass to the kernels with no conversion.
That relies on an unexported layout, which a size assertion and a test pin. The cost of the choice:
a machine without IFMA is about 1.5 times slower than it would be with voi. [avx2-arithmetic.md](avx2-arithmetic.md) later gave such machines kernels too.

## Roofline

Measured here: IFMA and `VPMULLQ` issue at 0.169 ns each (two a cycle) with latencies of 4 and 3
cycles; a vector addition issues four a cycle but takes 2; an IFMA paired with an addition takes
0.199 ns. The multiplier is the limit.

| Eight lanes | Multiplier instructions | Limit, ns | Measured, ns |
| --- | --- | --- | --- |
| Field multiplication | 56 | 9.5 | 11.5 |
| Squaring, two chains | 36 | 6.1 | 8.4 (one chain: 12.3) |
| Five doublings | 1,621 | 274 | 388 |
| Addition | 450 | 76 | 99 |

Counted the same way, a nonce needs 0.8 µs, a share 4.4 and a verification 3.3, so a payment needs
29 µs of multiplier time. Its 73 SHA-512 blocks add 2.8 µs. The measured 57 µs is 1.8 times that sum.
The kernels reach 70 to 80% of their limit, because each multiplier instruction comes with almost
one more for carries and sums. Table look-ups, scalar arithmetic and transposition are the rest.

A small batch is bound by latency. One verification is a chain of 252 doublings at 36 ns, 71
additions at 45 ns and one 3.1 µs exponentiation: 15.4 of the measured 19 µs.

## Each change's own gain

µs for one payment. These changes were made in sequence, each on top of the row above:

| Batch size | 1 | 2 | 3 | 4 | 6 | 8 | 16 | 64 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Library (600b041) | 666 | 662 | 659 | 659 | 660 | 662 | 664 | 668 |
| First vector backend (cd5acd3) | 250 | 133 | 112 | 87 | 82 | 66 | 63 | 60 |
| Upper columns of a product first | 249 | 132 | 111 | 87 | 81 | 64 | 61 | 59 |
| Digit extraction in a kernel | 256 | 134 | 116 | 89 | 77 | 61 | 57 | 55 |
| Base windows spread over idle lanes | 230 | 122 | 106 | 82 | 77 | 61 | 58 | 56 |
| A single result's two terms side by side | 207 | 122 | 106 | 82 | 77 | 61 | 58 | 56 |
| Final check decodes R, with no inversion | 210 | 124 | 108 | 84 | 79 | 63 | 60 | 58 |

The last row ran 3% slow on unchanged code. Its own operation went from 22.3 to 19.3 µs at size 1
and from 5.1 to 5.5 at size 64. It stays because small batches are the common case, and because both
kinds of verification now share one function.

These parts were in the first version, so each was removed from 15fa201 in turn:

| Batch size | 1 | 2 | 3 | 4 | 6 | 8 | 16 | 64 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Nothing removed | 204 | 121 | 107 | 83 | 78 | 62 | 59 | 57 |
| No narrow layout (coordinates across lanes) | 341 | 179 | 129 | 99 | 77 | 61 | 59 | 57 |
| `crypto/sha512` in place of eight lanes | 201 | 126 | 114 | 91 | 87 | 72 | 70 | 68 |
| One inversion for each vector | 203 | 121 | 114 | 88 | 84 | 69 | 69 | 68 |
| One square-root chain in place of two | 204 | 121 | 109 | 84 | 81 | 65 | 62 | 60 |
| Unaligned workspace | 201 | 119 | 105 | 81 | 80 | 63 | 61 | 59 |

## What failed, and wrong guesses

- 5-bit windows need 66 additions a term and 4-bit windows 71, but they measured the same (202 and
  205 at size 1, 56.6 and 57.2 at 64). The 4-bit tables are half the size, so those stay.
- Multiplying by 19 with shifts and additions, to relieve the multiplier: doubling 12% slower.
- Emitting the columns in round-robin order gained 10% in one run. Side by side it was within 3% of
  the simpler order, and it ran out of registers with one accumulator for each weight.
- Broadcast operands for constants: no measurable change.
- Alignment was expected to be worth a third. It is worth 2 to 5%, in the wide layout only.
- avo v0.6.0 does not know that `VPXORQ z, z, z` has no input, so register allocation failed until
  the generator marked it. A masked `VPBLENDMQ` failed the same way; a masked move replaces it.

## Not built

The gains here are estimates from the kernel times.

- Half-size scalars by lattice reduction: about 3.5 µs of a verification at size 1, and 4% at size 8.
- A cache of each key's multiples by 2^64, 2^128 and 2^192: it would halve a verification on a hit,
  but adds shared state and makes new keys slower.

## Correctness and timing

The generator carries an upper bound with every field element and fails if an IFMA input could
exceed 52 bits or a sum 64. Tests compare each kernel with `math/big` at the limb bounds, and both
backends with the library on torsion points, non-canonical encodings and every lane count. Three
planted bugs (a zero lane in the batch inversion, a negative zero accepted as canonical, a stale
addend in the last base window) each failed the tests.

Secret scalars reach only SHA-512, the library's scalar arithmetic and `MultiplyBase`, which reads
whole tables and selects by permutation. Welch's t for zero against random scalars, on 200,000 calls
of `MultiplyBase` and `Encode`, was −0.1 for one scalar and −1.7 for eight. A variable-time control
gave −27.8 on 5,000 calls. Heap buffers that held secrets are erased; registers and stack are not.

Intel processors with IFMA select the same kernels and were not measured. `VPMULLQ` is reported to
be much slower there, which would hurt the narrow layout most.

## Review

A model that wrote none of this code read the generator and the Go code, and searched the generated
assembly. It found no defect. This is not an audit, and it ran on Zen 5 only.

| Subject | Result |
| --- | --- |
| The bound arithmetic | Sound for `add`, `subtract`, `negate`, `combineLanes` and products. A carry's excess is below 2^13, so 19 times it fits one IFMA. The generator reproduces the committed assembly. |
| Bounds that the generator assumes | Elements in memory are below 2^52, and table entries are carried or canonical. Every writer keeps both. |
| Bounds toward the library | Tighter than the 2^52 that it documents: `Subtract` adds 2p, so a limb above 2^52 − 38 can underflow. Kernel results are near 2^51, but decoding x = 0 with the sign bit returns exactly 2p. That is correct with no margin, and now has a test. |
| Encoding and decoding | After a carry the value is below 2p, so one conditional subtraction is canonical. Roots are compared in canonical form, v = d·y² + 1 is never zero, and an invalid lane becomes the identity. |
| Partial batches | Only the shared inversion crosses vectors, and it fills unused lanes with 1. The digit of an unused lane is −8, inside the table. |
| Secret look-ups | `lookUpBase` has no branch, no scalar load from a table or of a digit, and no masked memory access. |
| Features | The instructions need AVX, AVX-512 F, DQ, BW and IFMA, and not VL. `x/sys/cpu` reports the last three only with F and with the system's support. |
| Stacks and preemption | The kernels are leaves with a stack check, and their aligned spill areas fit their frames. They use none of BP, R14, R15 and K0. The runtime does not preempt assembly, and the longest call is 125 squarings. |

One difference from the library was undocumented. The library panics on an uninitialized `Point`; the vector
backend computes on, and in `Encode` its Z = 0 would erase the same lane of up to 31 other vectors. No caller can
pass one, because invalid encodings decode to the identity, so the package comment now states the precondition.

New tests cover both look-ups with every digit in every lane, `convertNarrow` at the limb bounds, digit extraction,
workspaces filled with zeros and with ones, erasure of secrets, collections during stack growth, and the
assembly's instruction set and data flow. Five planted bugs each failed them: three missing erasures, the zero
lane in the inversion, and a mask moved to a general-purpose register.

The review then read the later additions: `VarTimeSum` and its two kernels, the reordered base multiplication, the
word arithmetic on scalars, the Jacobi symbol and the weighted sum in `zip215`. It found no defect in them either.
The tests of timing above were not repeated.
