# Review of the cryptography

This is a review by a model that wrote none of the code. **It is not an outside audit**, and its
arguments are sketches, not proofs.

It covers `internal/crypto/{dkls,dkg,mask,frost,zip215,group}` and their use in `signer` and
`coordinator`. It leaves out `crypto/curve` and its assembly, the transport, and the ceremony that makes
the mask seeds. Protocols 3.6 and 5.2 and section 5.1 of DKLs23 (ePrint 2023/765) were read in the
original. The 2026 corrections were read in another project's description. A search found no text of
SoftSpokenOT or of the base OT papers, so those layers were checked from knowledge of the papers.

## Findings

### 1. One dealer could forge one signature for each Base wallet (critical, fixed)

DKLs23 assumes a key generation in which no party can choose the public key. Here dealings are not
committed first, so the last dealer sees the sum `P` of the other constant terms. The proof of
knowledge stops it from cancelling `P`, but not from adding an `a` of its choice. That is harmless
for Ed25519, whose challenge hashes the public key. ECDSA's does not. For any hash `h`:

    R = P,  r = x(R),  s = r,  a = −h/r    gives    s·R = h·G + r·(P + a·G)

The dealing is valid, all five operators confirm their shares, and the dealer holds a signature that
nobody approved. The hash of an EIP-1559 transaction or an EIP-7702 authorization omits the sender, so
the dealer can fix it before the address exists: a transfer, an `approve`, or a delegation of the whole
account. EIP-3009 hashes `from` and was not exposed.
`TestLastDealerCannotChooseAKeyWithAKnownSignature` builds the forgery, and failed before the fix.

| Option | Cost | Verdict |
| --- | --- | --- |
| Commit to dealings, then reveal them, as the paper does | One more log round, and a dealer that commits and goes down restarts the batch | Not built. It is the option that the paper's proof covers. |
| Add `H(batch, key index, all constant terms)` to the key and to each share | `DerivePublicKeys` on secp256k1: 45 µs a key (one run), against the 11 µs in `key-generation.md` | Chosen: `dkg/tweak.go`. |

The dealer now needs `a + H(a·G, …)` to equal a value that it can sign for, a collision search of about
2^128 steps. Ed25519 keys are unchanged. Base wallets made before the fix derive other keys.

### 2. Dishonest operators could get an honest FROST signer banned (high, fixed)

After a bad seal the coordinator unmasked each share with four agreeing mask shares, and durably banned
the signers whose shares then failed. Two ways defeated that:

- Operators `a` and `b` add `δ·(x − i)(x − j)` to their mask shares, which needs no secret. They then
  agree with honest `i` and `j` on a wrong polynomial, and the third honest operator's share looks wrong.
  Waiting for the fifth mask share does not help if `a` has also spoiled the seal.
- Only the first reply's `R` was compared with the seal. One dishonest signer could echo the `R` of an
  earlier leader's seal, and the honest replies of another round were unmasked with the wrong mask.

Now each reply must carry the sealed `R`, and a ban needs the signer's own mask share among the four.
A signer that lies in both messages cannot be told from a framed one, so that coordinator only chooses
it last for an hour. `TestDiagnosisBansOnlyWithProof` failed on all three cases before the fix.

### 3. Thirteen security properties of `dkls` had no test (fixed)

I made 45 mutations, one at a time. The tests caught 32, including every consistency check. The other
13 left signatures valid. The worst were `η` without its mask, pads without the final XOR (which
reveals `Δ`), a replaceable nonce commitment, and the four channel ID comparisons that keep honest
peers from being banned. The code was right in each case. With `binding_test.go`, all 45 are caught.

## From the paper to the code

Tests are in `internal/crypto/dkls`; the prefix `Test` is left out.

| Step | Code | Test |
| --- | --- | --- |
| 3.6 steps 1 to 3: key generation | `dkg`; differs, see finding 1 | `dkg`: `VerifyDealingRejectsRogueKey`, `DealerCannotRaiseThreshold`, `LastDealerCannotChoose…` |
| Step 4: signer set, session ID | `validateSigners`, `computeHash` | `StartRejectsInvalidRequests`, `NonceIsRevealedOnlyAfterAllSignersCommit` |
| Steps 5, 6: `r_i`, `φ_i`, commitment | `newSigning`, `buildCommit`, `acceptCommit` | `NonceIsRevealedOnly…`, `SecondCommitIsIgnored` |
| Step 7: `sk_i` with `ζ_i`, `Γ`, `ψ` | `buildReveals` | `PublicKeySharesAreRerandomized`, `AnySignersSignAndAnyOpenersOpen` |
| Step 8: opening, both `Γ` checks | `verifyReveal` | `SigningChecksBanThePeer` |
| Step 8: `Σ pk_k = pk`; `u_i`, `w_i` | `computeShare` | `FailuresWithoutCulpritBanNobody` |
| Step 8: fail concurrent and future sessions | `reportFault`, `peers.Bans` | `FaultFailsConcurrentSessionWhoseJobHasRun`; `sim`: `FailedECDSACheckBansThePeerDurably` |
| Step 9: fail message | none; the share is withheld | `SigningChecksBanThePeer` |
| Step 10, with one `R` and low `s` (2026/929) | `CombineShares`, `AssembleSignature` | `CombineSharesRejectsWrongShares`, `AssembleSignature…` |
| 5.2 steps 1, 2: `b = ⟨g, β⟩`, constant `g` | `getGadget`, `multiplyAsBob` | `VOLEOutputsAreSharesOfTheProduct` |
| 5.2 step 3: `c`, `ã`, `θ`, `η`, `μ` | `multiplyAsAlice`, `proveInputs` | `EtaHidesAlicesInputs`, `VOLEChallengesAreIndependent` |
| 5.2 step 4: `μ′`, `d` | `multiplyAsBob` | `VOLECheckRejectsInconsistentInputs` |
| 512 OTs (2026/654) | `otCount` | `OTCountMeetsTheCorrectedBound` |
| `θ` binds the OT transcript (2026/976) | `loadInstance`, `deriveTheta` | `VOLEChallengeBindsTheOTTranscript`, `TranscriptBindsTheTreesAndTheResponse` |
| 5.1: SoftSpokenOT's check by Fiat-Shamir, not KOS's | `extendBatch`, `columnHasher` | `ExtensionCheckRejectsInconsistentChoices`, `DiscardedOTsHideTheChoicesInTheCheck` |
| Punctured PRF and its check | `recoverTree` | `TreeIsRecoveredExceptAtPuncturedIndex`, `PrecomputationChecksBanThePeer` |
| No OT batch or correlation is used twice | `batchCount`, `takeAliceCorrelation` | `ReplayedBatchIsIgnored`, `FailuresWithoutCulpritBanNobody` |
| Audits: choice bits for each peer | `handleOffer` | `SessionWaitsForBaseOTsAndEachChannelHasItsOwnDelta` |
| Audits: indexes in hashes | `expandRows`, `deriveBaseKey` | `EqualRowsGiveDistinctPads`, `RepeatedBaseOTPointsGiveDistinctKeys` |
| Audits: unambiguous encodings | `hashValues` | `HashEncodingIsUnambiguous` |
| CVE-2025-66017: no `R` before the message, no raw hash | `Engine.Start`; `signer.startSession` takes its replica's hash | `NonceIsRevealedOnly…` |

## The deliberate differences

| Difference | Verdict against two dishonest operators |
| --- | --- |
| VOLE on random inputs, corrected online | Sound. `a` is uniform, hidden and used once, so `x − a` hides `x`. A dishonest Alice's input is `a` plus her offset, and the `Γ` checks bind that sum as they bind a chosen input. `ψ` shows nothing of `χ`. A selective abort costs the ban and concerns only a `β` or `Δ` that is then discarded. |
| `residue.go` | Correct: I rederived every carry bound. In the amd64 build its add, subtract, multiply and reduce functions branch only for the stack check. |
| Zero sharing from seeds sent in round 1 | Sound. The seeds of two honest signers travel on their direct link. A dishonest signer may choose its own mask in the paper too. |
| No fail message; no ban if `Σ pk_k` fails | Sound. Without the share there is no signature, and that sum is public to the signers. |
| A coordinator that equivocates or repeats a session ID | Harmless. The request hash is compared before any reveal, each start draws a new nonce and correlations, and a reveal counts only for the commits that it follows. I found no way to make an honest signer fail a check. |

## The seal

Two dishonest operators lack one seed, so each `(digest, R)` has one unknown mask term `k`, and honest
signer `i` adds `λ_i·(a − i)(b − i)·k`. Those weights sum to `a·b`, which is not 0, so `k` stays in the
sum of the honest shares.

- **Unsealed rounds.** Two honest signers' shares allow one combination without `k`. In FROST the key
  cancels with it and only nonces remain. In ECDSA it is a uniform value from the VOLE between the two.
  `u` is the nonce times the uniform `φ`.
- **Reuse of a mask.** It needs the same digest and `R`. An honest signer's nonce is used once, and the
  others cannot steer `R` (binding factors in FROST, commitments in ECDSA). Even then, the digest and `R`
  determine the signature.
- **Replay, hedging, re-evaluation.** Each has a new `R`, and a re-evaluation a new digest. A leader that
  seals a wrong sum still opens only that one `R`, and the amount is counted.
- **Secrets in logs.** None of these packages logs. Scalars, seeds, nonces and tasks print a placeholder,
  and the errors that reach alarms hold public values only.

## What remains doubtful

- The tweak's security is a generic-group and random-oracle argument, outside the paper's proof. An
  audit should start there.
- 2026/976 is reported to ask for 1,792 OTs. [A bound of our own](number-of-ots.md) gives 80 bits at 512.
- SoftSpokenOT with GHASH, one `Δ` for a whole connection, and AES under a key from the transcript
  matches the papers as I know them. I did not rederive the bound, which is at most 122 bits.
- The seal has no proof, and the simulation's dishonest leader attacks it only with FROST.
- A dishonest ECDSA signer can fail payments without being identified, and keep their signatures. Two
  operators can also make a good seal read as `failed` while an honest one is unreachable.
- A mask share does not name its seal. On a forked log, an honest operator's share of another fork's
  mask could be made to agree with three others, and count against it.
- A ban is local to a node. That is safe, since OT secrets are never shared between nodes, but each
  node gives a cheater one attempt.
- Erasing secrets is best effort in Go: stack copies, AES key schedules and freed map entries remain.
