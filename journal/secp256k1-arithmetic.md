# secp256k1 arithmetic

## Problem

40,000 Base payments a second on 40 cores leave about 250 µs for all the cryptography of a signature. Apart from its
correlations, DKLs23 takes 18 base multiplications, 13 checks of the form a·P + b·G = Q, and 6 sums of points.
On the library that measured 2,900 µs.

## Method

One virtual core of an AMD EPYC (Zen 4) on a machine with a load of 20 to 35 on 32 cores. Figures are the lowest of
30 to 200 short runs, with the compared versions alternating. Means were up to 60% higher. To repeat them:
`go test -run '^$' -bench 'Batch' ./internal/crypto/{secp,dkls}`, with and without `-tags purego`.

## Result

| µs an item | Library | Alone | In a batch of 64 | Multiplier limit |
| --- | ---: | ---: | ---: | ---: |
| Base multiplication, to affine coordinates | 56 | 19.8 | 1.8 | 1.3 |
| Equation | 164 | 60 | 8.7 | 5.9 |
| Sum of three points, to affine coordinates | 12 | 8.2 | 0.34 | 0.18 |
| Decompression | 20 | 6.9 | 0.89 | 0.52 |

`BenchmarkBatchedSignature` covers three signers with their hashes and messages, five fast mask shares, the opening
and the final verification:

| Batch size | 1 | 2 | 4 | 16 | Library |
| --- | ---: | ---: | ---: | ---: | ---: |
| µs a signature | 402 | 256 | 213 | 198 | 2,840 |

One session fills four to six lanes by itself, so batches of two or four already get most of the gain.

On five separate machines at 1,500 payments a second, still with OT, one 7 s profile gave about 105 µs for a signer's
steps, and 22 µs for a replica's `Expand` and `Check`, three times the warm figure below.

## Roofline

An IFMA instruction issues every 0.355 ns on this core, half of Zen 5's rate. A doubling has 427 multiplier
instructions, an addition 757 and an affine addition 692. A base multiplication is 43 affine additions. An equation
adds 133 doublings, 59 additions and 26 products. That makes 103 µs for a signature, and the measured 198 is 1.9
times that. The point kernels and look-ups are 58% of the profile, and carry 0.6 further vector operations for each
multiplication. No other part exceeds 5%: scalar conversions, the scalar split, checks that points are on the
curve, the random generator, hashes and masks.

## Decisions

- **Radix 2^52.** Five limbs of 51 bits do not hold 256. A factor then has no spare bit, so carries run from limb to limb.
  The generator takes the field as a parameter, and the two curves share products, bounds, digits and the base look-up.
- **Complete formulas** (Renes, Costello and Batina). A peer chooses P and the scalar is secret, so an exceptional
  case would be an oracle. Jacobian formulas would save about a fifth of the products.
- **The endomorphism** halves the doublings, as it does in the library.
- **No random linear combination of checks.** It could share doublings, but a verdict bans an operator, and each stays exact.
  [avx2-arithmetic.md](avx2-arithmetic.md) later added one, with exact checks after a failure.
- **Nonce points are computed ahead.** `Start` is in the engine's serial part, and a lone base multiplication takes 20 µs.
  Step 7 has three idle lanes, so it computes the next session's nonce. Nothing about a nonce is sent before its message is fixed.
- **Bans before results.** A job applies all its failed checks first, so no share leaves with a failure of the same job.

## Each change's own gain

| Change | Gain |
| --- | --- |
| Kernels, one session at a time | 2,840 to 402 µs a signature |
| Batches of 16 sessions | 402 to 198 µs |
| Mask terms summed as integers | A fast share: 3.6 to 1.1 µs. A signature: 214 to 198 µs. |
| Messages copied, not encoded by reflection | About 140 µs a signature in the profile before; absent from it after |
| Final verification in batches, with one scalar inversion | 139 µs to about 13 (6.4% of the profile) |
| Standard authorizations without the JSON parser, and a stored domain separator | `Expand` and `Check`, on each of five replicas: 20.6 to 6.9 µs, and 163 to 14 allocations |

The cost: without IFMA the final verification now decompresses R and runs in constant time, an estimated 3% of a
signature. A job of 16 sessions takes about 11 ms there.

## What failed, and what was not built

- 4-bit windows halve the table that each look-up scans, but an equation took 11.6 µs against 9.7 with 5 bits.
- go-ethereum's assembly Keccak in place of `x/crypto`'s Go: 7.3 against 6.9 µs for an authorization. Its eight
  permutations are 40% of what remains, and four of them are address checksums.
- One reduction for a sum of two products would save about 3% of a signature, but needs a bound for each limb in the generator.
- An EIP-1559 call still uses the reflective RLP library. It takes 3 µs.
- A signature still allocates 107 objects, half of them in the library's check that a point is on the curve.

## Correctness

Both backends are compared with a third library on small multiples, powers of two, multiples of the endomorphism's
eigenvalue, equal and opposite points, the identity and random values, at every lane count. Each kernel of the field
and the group is compared with `math/big` at its limb bounds. A test reads the assembly and fails if a value could
reach a branch or an address. Seven planted bugs each failed a test: an identity in the shared inversion, an accepted
non-canonical encoding, two missing erasures, a reused nonce, another session's verdict, and an accepted zero key.
There was no statistical test of timing, and no run on an Intel processor.
