# Review of the digit VOLE: the bounds, derived again

A model that wrote none of [the digit VOLE](digit-vole.md) derived these bounds from its protocol and code, and only then read its lemmas. **This is no outside audit.** A search did not find the texts of DKLs23, SoftSpokenOT or Half-Tree, so nothing here rests on their theorems. The notation and the assumptions A1 to A5 are those of that entry.

## Verdict

**The argument holds under A1 to A5, with one wrong step, which costs up to 8 bits of one bound.** The review found no practical attack, and no difference between the code and the protocol.

| Quantity | This review | The argument as reviewed |
| --- | --- | --- |
| A wrong product passes the check | `Q·2^-214.4` | `Q·2^-214` |
| Bias of `b`, for one guess that passes with the probability `π` | `2^-96.5·√π` | `2^-97·√(π·(1 − π)) + 2^-160`, which is tighter and correct |
| All of Alice's guesses up to one failure | `2^-88` | `2^-93`, likewise |
| Bias of the gadget, for each instance | `2^-127.07` | `2^-126` |
| Bias of the pads and inputs, for each instance | `2^-120.24` | `2^-120` |
| Bob finds `Δ` | `(F + 1)·Q′·2^-119` | `(F + 1)·Q′·2^-127`: **too small** |

## Findings

1. **A failed guess of `Δ` does gain something.** Lemma 4 counted only the case in which Bob's guess passes. But he can first sign honestly, and guess afterwards. The ban does not take back the offsets `sk − a` that he has seen, so a failure is as useful to him as a pass. The derivation is [below](#guesses-of-δ). The bit VOLE shares the extension, and so the same loss.
2. **A1 was too weak for any such bound.** It allowed a guess of any set. With guesses that each exclude `Q′` values, Bob would gain `Q′·2^-128` from every batch. The bound needs what the extension really offers: a guess names all four bits of one tree.
3. **The range of `N` differs between the parties.** The bound against Alice stays below `2^-80` up to `N = 2^44`. The one against Bob is `2^-76.2` there, and `2^-80` only up to `N = 2^40`. That is 2.4 years at 3,560 payments a second, with four instances of each facing two dishonest signers. It is a distance of 256-bit strings from uniform residues, for which no attack is known, and the bit VOLE's is nine times larger.

None needs a change of the code. The argument now has all three corrections, and `TestExtensionCheckPassesOnlyForAllGuessedBitsOfATree` checks the second.

## A dishonest Alice

**Soundness.** Her `Δ`, `K` and message fix Bob's result `D_j(p)` for all 56·256 pairs of a digit and a value, whatever trees she sends. A known preimage of `μ` fixes one number for each digit, so the accepted digits form a product set `S`. Two accepted values of one digit have a slope `A` with `⟨A⟩ = η`. There are 1,827,840 slopes and `2^40.60` pairs of them. `θ` merges a pair of different slopes with a probability of at most `2^-255`. Otherwise all accepted values lie on lines of one slope, which is her input. This needs `θ` to hash the `t_l` as well as the `e_j`, and it does. `Δ = 0` is no special case.

**Selective failure.** After a pass, the digits are uniform on `S`, and have `448 − log₂(1/π)` bits of entropy. She can learn a whole digit with the probability `2^-8`. To leave fewer than the 256 bits that `b` needs, she must pass with a probability below `2^-192`.

**The gadget.** Two different elements of `S` give equal `b` with the probability `1/q` if their tails differ. With equal tails, their heads must differ by exactly q, and a head has at most one such partner. So `b` has a collision probability of at most `1/q + 2/|S|`, and a distance of at most `2^-96.5/√π` from uniform. She gains it with the probability `π`. Two conditions matter:

- `S` must be fixed before the seed. In the small cases below, her best gain with a gadget that she chooses is 3 to 9 times larger.
- The weights must be replaced by uniform ones first, at `24·δ` a batch. Using their largest probability `2^-255` in the collision bound would make it useless. Lemma 2 does this correctly.

**Many sessions.** Each instance has its own digits, so lost entropy does not accumulate: only distances add. A guess has `π ≤ 255/256`, so she expects at most 256 guesses before a failure. Without any ban, each instance would still give her at most `2^-98`, by Lemma 2.

## A dishonest Bob

**Trees.** At each level the node that he lacks is `Δ` XOR a value that he knows. So each correction and each block of the missing pad is `E_k(x) ⊕ x`, or that XOR `Δ`, for an `x` that is a bijection of `Δ`. Each key has one such `x`. A query to `E_k` or its inverse then excludes at most two values of `Δ`, which gives `2·Q′/2^128` for any number of instances. `Q′` includes the 100,240 blocks of each instance that involve only known nodes or position 0. Without `σ`, the output of `E_k` would not depend on `Δ` when `β_l = 1`, and one inverse query would give `Δ`. The same hash, with `σ` and a new key for each use, is the `MITCCRH` of emp-tool (`emp-tool/utils/mitccrh.h`), which has circular inputs in garbled circuits.

**Inputs.** The missing pads hide `a` in each `e_j`, `a[2]` hides it in `η`, and he can compute `μ`. He may choose `b` through the seed, which the functionality allows. Two seeds for one batch would use `a` twice, and Alice accepts one.

### Guesses of Δ

A wrong correction for one of the extension's 32 trees passes exactly if Bob names that tree's four bits of `Δ`. Let him guess one tree after another, until he fails. The outcome "guess `k + 1` fails" has the probability `(15/16)·16^-k`, and leaves that same fraction of the values of `Δ`. So with `Q′` trials afterwards, **each outcome** contributes `Q′/2^128`, until fewer than `Q′` values are left.

| `Q′` | His probability of finding `Δ`, in units of `Q′/2^128` |
| --- | --- |
| `2^40` | 23 |
| `2^64` | 17 |
| `2^80` | 13 |

One channel has at most 33 outcomes. The check of the punctured PRFs also permits guesses, but it precedes the channel's first VOLE, so its failure gives him nothing. After it, a guess whose result is uncertain passes at most half the time. So over any number of channels, 129 outcomes cover all but `2^-128` of the probability, and the term is below `(F + 1)·Q′·2^-119`.

## Base OTs, hashes and reuse

- **Base OTs.** Every hash has the offer, both node IDs, the OT's index and the choice. Each offer draws a new `Δ`. Their security is part of A1, and was not derived again.
- **The extension's check** is a polynomial of degree 66 over GF(2^128), under Fiat-Shamir. So A1 itself costs about `2^-122` for each query to `H` and each inconsistency that Bob tries, in both modes.
- **Domains.** `digit-id`, `digit-keys`, `digit-check` and `digit-gadget` are distinct, and all inputs have length prefixes. Both VOLEs share the domains of `θ`, under instance IDs from different domains.
- **Keys.** An instance uses 728 counters of the 2^32 below its batch and index. The keys do not hash the transcript, and must not: Bob could then search for two equal ones.
- **Modes.** The channel's ID hashes both message kinds, and a channel ignores the other mode's batches.
- **Key epochs.** Each has a new generator and new channels, and keeps the bans. Only finished correlations carry over.

## The code

| The argument needs | Where |
| --- | --- |
| The seed is drawn after all 16 checks, and sent after all earlier batches have passed | `bobTask.multiplyDigits`, `completeBatch` |
| A failure bans even after a disconnection or a restart of the channel | `acceptResult` |
| One seed for each batch | `handleGadget` |
| A skipped seed leaves no zero correlation, whose offset would be the key share itself | `supply.StoreAsAlice` drops whatever is out of order |
| Sums are exact, so the pad at position 0 cancels | They stay below `2^47`, and `reduceSums` keeps the carry |

**Constant time.** The assembly branches only on loop counters, and no address depends on data. In the compiled amd64 code of `buildTrees`, `recoverTrees`, `reduceSums`, `multiplyAsBob` and `sumDigits`, the conditional jumps belong to lines with loops, bounds checks, stack checks and the check's verdict. Bob stops at the first instance that fails, which reveals only digits of a discarded batch. No timing was measured.

**The default mode.** `vole.go`, `extension.go`, `pprf.go`, `base_ot.go`, `hash.go` and `portable.go` are identical to the last release. Four things around them did change, and none affects its argument:

- The channel's ID also hashes the reply's header.
- Each batch has a forked generator.
- Two batches can run at once, and are stored in order.
- Processors without AVX-512 hash the rows with a new AES-NI kernel, which a test compares with the portable code.

## Checks by program

These were temporary programs.

| Check | Cases | Result |
| --- | --- | --- |
| Lemma 1 with q = 7, two digits of radix 3 and one input | All 5,764,801 tables with `D_j(0) = 0`, every `θ` and `η` | One input explains every accepted set, unless `θ` merges slopes. This field is too small to test how often it does. |
| Lemma 2 with (radix, q, head, tail) = (4, 13, 2, 2), (2, 31, 5, 2), (3, 7, 2, 3) and (2, 7, 3, 5) | All 76,180 product sets, each with every gadget | The exact gain is at most 0.78, 0.87, 0.70 and 0.61 of the bound. |
| `σ` and `σ(x) ⊕ x` on 16 bits | All inputs | Both are bijections. |
| The real extension, after an honest batch | 31 trees, 16 guesses each | Exactly the right guess passes. 31 right guesses pass in a row on one channel. |
| The real VOLE, with one bit of a `t_l` or of a column of `e_j` changed, also with `Δ = 0` | 20 edits, all 256 values of the digit | No value passes a wrong `t_l`, and one passes a wrong `e_j`. Every accepted product is right. |
