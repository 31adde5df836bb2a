# Review of blocks and of the new arithmetic

A model that wrote none of it read [signing in blocks](signing-in-blocks.md) and the [AVX2 arithmetic](avx2-arithmetic.md) against I1 to I10 and
S1 to S8. It found no way to obtain a signature, a key share or a mask. It found five stalls and two weak checks. Each test below fails without its fix.

## Findings

| Problem | Fix | Test |
| --- | --- | --- |
| A round takes only the members that fit with the block's first. If that one could not be signed, members with other holders or seeds got no round. | They move to a new block. | `sim.TestUnsignableMemberDelaysNoMemberWithOtherHolders` |
| A Base probe always took the first member, with the same effect. | Probes take the members in turn. | `sim.TestUnsignableMemberDoesNotFailEveryProbe` |
| Replies that did not fit lowered no rank. A signer that let one member pass in each round made a block of 16 take 16 rounds. | All signers but the coordinator lose rank. That signer now gets one round. | `sim.TestSignerOfUnusableRepliesIsAvoided` |
| One signer named unknown correlations. The honest ones abstained and lost rank, so it was chosen again: no answer in 2 s, with five nodes up. | A failed session is `VerdictFail`, which counts as above. It replaces the approval without a share. | `sim.TestSignerThatFailsOtherSignersSessionsIsAvoided` |
| One signer sent its DKLs messages only to the leader, whose session then waited for the third signer and blamed that one. | A signer of a timed-out round ranks last once all other available operators have been blamed. | `sim.TestSignerThatSendsSessionMessagesOnlyToTheLeaderIsAvoided` |
| Early DKLs commits were bounded by sessions: 34 MB for each peer node instead of 0.5 MB, and an operator may have 64 nodes. | The bound counts members. | `dkls.TestEarlyCommitsAreBoundedByTheirMembers` |
| `FindSeeds` no longer panicked for a key batch, but had no test of that. It also returned seeds of another epoch than the one by which it checks K5. Its callers never passed such a name. | It compares the epoch. | `keygen.TestFindSeedsRejectsEveryOtherName` |

The ranking in the third to fifth rows is older than blocks. Its tests had silent signers and bad shares, but no signer that shifts the blame.

Rejected: blaming all signers for every abstention or timeout. It would discard what an honest abstention or the leader's own session shows, and
with two silent signers only one of the six pairs works.

## The weighted sum stays

| Doubt | Answer |
| --- | --- |
| Source and size of the weights | 128 bits of SHA-256 over every scalar and point of the chunk. Changing any value changes all weights, so each attempt succeeds with probability 2^-128. The group has prime order. |
| Secrecy | Soundness needs none, as for public signatures. In DKLs the weights hash secrets, so they pass only through constant-time code. |
| Exceptional points | The formulas are complete. (0 : 0 : 0) would pass as the identity, but only a point off the curve leads to it, and every `Point` is validated. Idle lanes hold the identity. |
| Range | 26 signed digits of five bits cover magnitudes up to 1.9·2^128. |
| Selective failure | A failed sum takes longer, which shows that some equation is false. The ban shows that too, and χ serves one member. |
| Blame | Only an exact check rejects, and a job applies its bans before any result. That was tested only below 32 equations, and now also with 256. |

## Kernels

The reviewer derived again the exactness of the floating-point product and the carries of the `MULX` kernel, and read the generator's bounds.
The tests' limbs were not chosen for rounding ties, so `GenerateTieLimb` adds those. One run at 25 times the usual length matched `math/big` on AVX2 and IFMA:
200,000 inputs for each secp256k1 kernel of the field and the group, 400,000 for the Edwards field, 60,000 for its wide point kernels, and 750,000 for `MULX`.
ZIP 215 was already compared on all backends at each chunk size. ECDSA now is too, at 1 to 41 signatures and around 256 and 288.

## Unopened seals of entry version 3

No stored cluster had one. 6de847a, changed only to withhold its mask shares, wrote a cluster with one on each chain. Both open. With another mask digest, both fail.

## Replaced tests

The rewritten tests keep their assertions, with these gaps, which are now closed:

- The tag test had lost the case of a later entry.
- The bound on waiting rounds was tested only with blocks of one.
- The dishonest leader sent only blocks of one. New tests name a nonce or a correlation twice, and mix forged with authentic members. They passed at once.
- The test of erased workspaces omitted the weighted sum.

The known delay of a Base failover now counts if any of eight seeds shows it, so a fix must pass all eight. `corruptDealings` now waits for the current dealing
attempt, and so injects more faults than before.

## Not covered

- Constant time was checked by reading, and by the existing test of the assembly. Kernels leave spilled values on the stack, and the portable sum leaves copies of scalars on the heap.
- Ranks belong to one block. A dishonest signer can still cost each new block a few rounds, and a Base block their stock. Two that collude were not tested.
