# Curve arithmetic without IFMA

## Problem

Many rented machines have AVX2 but no AVX-512, and there `curve` and `secp` looped over the libraries. With IFMA disabled, a
Solana payment took 1,440 µs of the nodes' CPU at 8,000 a second, and a Base payment 4,371 µs at 3,000. The profiles were the
libraries' field multiplications: in verification, shares and nonces on Solana, and in DKLs23's equations and base multiplications
on Base. The supply's scalar arithmetic was 2%. The goal was cryptography at a third of that cost.

## Method

A shared Zen 5 virtual machine at about 3.6 GHz, with IFMA disabled through `GODEBUG`. **Nothing was timed on Zen 3 or on Intel.**
Figures are the lowest of 10 to 120 short runs, with the versions alternating. Unchanged code still varied by 5 to 20%.
To repeat them: `GODEBUG=cpu.avx512f=off go test -run '^$' -bench . ./internal/crypto/{curve,secp,frost,dkls}`.

## Result

| µs an item, in batches of 64 | Libraries, before | AVX2 | IFMA, before | IFMA | Portable |
| --- | ---: | ---: | ---: | ---: | ---: |
| FROST nonce pair | 33.2 | 3.8 | 1.63 | 1.53 | 24.2 |
| FROST share | 79.2 | 19.9 | 7.18 | 6.93 | 68.7 |
| Ed25519 verification | 18.9 | 7.2 | 2.67 | 2.54 | 19.5 |
| **Solana payment: 3, 3 and 8 of these** | **488** | **129** | **48** | **46** | **435** |
| secp256k1 base multiplication | 26.5 | 2.7 | 0.90 | 0.80 | |
| Equation | 80.3 | 9.9 | 4.10 | 3.46 | 57.0 |
| Decompression | 10.3 | 1.2 | 0.68 | 0.37 | |
| ECDSA verification, 1,000 at once | 101 | 12.0 | 6.3 | 4.6 | 79 |
| **DKLs23 signature with its supply** | **1,477** | **202** | | **82** | **1,218** |

The cost: a kernel always computes eight lanes. A lone secp256k1 equation takes 120 µs where the library takes 80, and a lone base
multiplication 35 against 29. Two items already win. On Ed25519 a lone item is no slower than the library.

Whole payments, one run of 8 s each on 16 loaded cores with the history checked, took 458 µs at 24,300 a second on Solana, and
931 µs at 11,900 on Base. Those runs also had blocks and the stream transport, and a p99 above 200 ms.

## Roofline: which multiplier

This core issues two 256-bit `VPMULUDQ` or fused multiply-adds a cycle (0.14 ns each), and four vector additions. Sums and carries
outnumber the multiplications, so the limit is four vector instructions a cycle. The mix of one limb product reached 0.079 ns each.

| One multiplication modulo 2^255 − 19 | Limbs | Instructions | Limit, ns | Measured, ns |
| --- | ---: | --- | ---: | ---: |
| `MULX` and `ADX`, scratch assembly | 4 | About 80 | | 7.3 |
| `VPMULUDQ`, radix 2^25.5, scratch C | 10 | About 240 for four | 4.2 | 5.3 |
| **Fused multiply-add, radix 2^51** | 5 | 191 for four | 3.3 | 4.3 |
| IFMA | 5 | 56 multiplications for eight | 1.0 | 1.1 |

Two fused multiply-adds and a subtraction give both halves of a 52-bit product. That is the fastest, and sums and table look-ups
handle five limbs instead of ten. It also keeps IFMA's memory layout, so no Go code differs between the backends: the generator
emits both bodies of a kernel from one description. `MULX` serves the scalars modulo the order of secp256k1, which signers use
one at a time. An Edwards addition runs at about 80% of the limit, and a secp256k1 addition at 75%.

## Each change's own gain

| Change | AVX2 | IFMA |
| --- | --- | --- |
| The kernels, unrolled | A share: 79 to 23.5 µs. An equation: 80 to 16.3. | None |
| One weighted sum for secp256k1 equations | 16.3 to 13.7 µs for 64, and 12.4 for 256 | 4.1 to 4.0, and 3.6 |
| Scalars by `MULX` without Montgomery form; `Decode` without the library | A supply batch: 1,143 to 902 µs | A signature: 93 to 87 µs, and 80 to 7 allocations. That build's equations were 10 to 18% slower, for no reason that I found. |
| Short products split at 2^51; columns by Horner's rule | A share: 23.5 to 22.3 µs. A squaring: 9%. | |
| One fold for a sum of two products | A secp256k1 addition: 750 to 710 ns | **147 to 170 ns**, until the reordering below |
| A loop over each point operation's products | That addition: 710 to 487 ns. A share: 22.3 to 20.2 µs. | |
| The same for a secp256k1 doubling | Eight exact equations: 15.4 to 13.0 µs each | |
| Instructions reordered within a window of 128 | See below | That addition: 153 to 124 ns. Five doublings: 381 to 339. An Edwards addition: 82 to 76. |
| Two square roots at once on secp256k1 | 4% | 0.68 to 0.37 µs |
| SHA-512 as a loop over 16 rounds | Eight blocks: 817 to 700 ns | 223 to 246 ns; it began at 255 |
| Portable: one inversion for a batch of encodings | A nonce pair: 33 to 24 µs | |

The weighted sum reverses a decision of [secp256k1-arithmetic.md](secp256k1-arithmetic.md). A failed sum decides nothing: each equation
is then checked exactly, so a ban still rests on an exact check. The sum is constant-time, and its weights hash all equations.
It has a fixed cost of about one vector of exact checks, so it starts at 32 equations. From operation counts, AVX2 breaks even
near 21 and IFMA near 44.

## What failed, and wrong guesses

- **Code size mattered more than instruction count.** The unrolled secp256k1 addition had 3,688 instructions and ran at 2.7 a cycle,
  against 3.8 for smaller kernels. The loop executes more instructions and is 31% faster. I attribute that to the cache of decoded
  instructions, without having read a counter.
- The unrolled SHA-512 body was three times slower in one test binary than in a copy of the same file, with its samples at the starts
  of cache lines. Its placement in memory is the probable cause.
- Reordering AVX2 instructions within windows of 16, 24 and 40 made an addition 4, 9 and 21% slower, with only 16 registers.
- One fold for two products slowed IFMA, although it removed instructions: a column became a chain of 20 dependent ones.
- The paper's method rounds toward zero, which needs a write to `MXCSR`. With rounding to nearest, 2^104 + 3·2^51 is not a float64,
  but 2^104 − 3·2^51 is. So the low halves come out negated, and the columns subtract them.
- Karatsuba's method on limbs would save about a tenth, but its products exceed one binade by the small excess of a carried limb. Not built.
- Weights that are equal across lanes, with a variable-time sparse form, would save an estimated fifth of an equation. Not built,
  because the weights are hashes of secrets.

## Correctness and timing

The generator carries a bound with every limb, and fails if an integer could overflow or a float lose a bit. One `go test` run
compares every backend that the host has with the libraries and, at the limb bounds, with `math/big`. It does the same for the ZIP 215
verdicts and the FROST vectors. Those tests found one bug in the new register allocator, which reused a spill slot before its last read.

A test reads the assembly and rejects AVX-512 forms in the AVX2 bodies. The tests of `curve`, `secp`, `modq` and `zip215` also passed
under `qemu-x86_64 -cpu EPYC-Milan`, which has no AVX-512, before the last two loops were added.

No floating-point operand is subnormal. Welch's t for fixed against random scalars, on 100,000 to 200,000 calls, was between −1.3
and 0.9 for both base multiplications and the weighted sum, on both backends. A variable-time control gave −107 and −207 on 5,000.
A second model [reviewed](blocks-review.md) this code.
