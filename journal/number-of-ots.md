# Are 512 OTs enough?

**Found by** a model that collected the known issues: the number rested on a second-hand bound, and another source asks for 1,792. **Result: 512 is enough for 80 bits. Nothing changed.**

**What could not be checked.** The texts of ePrint 2026/654 and 2026/976 were not available. Only the first one's abstract was, and other projects' notes on the second. Those quote
a *sufficient* condition that takes a union bound over the adversary's choices, and so says little at 512. The bound below is derived from scratch instead.

**The question.** Bob's output is `b = ⟨g, β⟩ mod q`, for a public gadget `g` and ξ secret random bits `β`. A dishonest Alice can make the check of Protocol 5.2 pass only if a set `S` of
those bits has values that she guesses. She passes with probability `2^-|S|`, and otherwise is banned. She knows `g` when she picks `S`. Her advantage is `2^-|S|` times the statistical
distance `D(S)` of `b` from uniform, given those bits. The original proof applies the leftover hash lemma as if `S` did not depend on `g`.

**The bound.**

1. Let `c_j(t) = cos²(π t g_j / q)`. The squared Fourier coefficient of `b` at `t` is the product of `c_j(t)` over all `j` outside `S`. By Cauchy-Schwarz and Parseval, `4 D(S)²` is at most the sum of these
   products over all `t ≠ 0`.
2. Multiplying by `4^-|S|` gives each `j` in `S` the factor 1/4. So for every `S` at once, `4 · advantage²` is at most the sum over `t ≠ 0` of the product over all `j` of `max(c_j(t), 1/4)`.
3. That no longer depends on `S`. For a uniform `g` and prime `q`, the `t g_j` are independent and uniform, so its expectation is `(q − 1) · M^ξ`, where
   `M = E[max(cos², 1/4)] = 5/12 + √3/(4π) ≈ 0.5545`.
4. For ξ = 512, the expected square of the best advantage is `2^-181.6`. The gadget is one fixed output of a hash. By Markov's inequality, the advantage for one VOLE is below `2^-80` for all but a fraction
   `2^-21` of gadgets.

For ξ = 416, the original number, the same bound gives `2^-50` in expectation. That agrees in direction with both papers.

**What this does not cover.** It takes from the protocol that a passed check reveals only single bits. It says nothing about the OT extension, the summed check or the supply, which
still need an outside audit.

**Review.** A model that did not write the bound checked it, and accepts it. It too had only the abstract of 2026/654 and other projects' notes on 2026/976.

- It derived steps 1 to 4 again, with the same figures. The condition that those notes quote is sufficient, and names no attack.
- `vole.go` meets the premises. The gadget is a constant from a hash, and `θ` binds `ã` and the OT transcript. Alice sends one hash of all check values, and value `j` depends only on `β_j`, so a passed check fixes single bits.
- The extension's check hashes `β` with a block of discarded OTs, which hides it.
- The bound is for one VOLE, and the gadget is the same in all. Each attempt with a guess fails with a probability of at least 1/2, which ends the channel and its whole batch, so the attempts before one failure sum to at most twice the bound.
  A VOLE without a guess has a distance of about `2^-129`.

The level is 80 bits, as in the original paper, and not 128. A model's review does not replace an outside audit.

**Test.** `dkls.TestOTCountBoundsASelectiveFailure` evaluates step 4.
