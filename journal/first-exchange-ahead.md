# Base's first exchange ahead of time

## Problem

DKLs23 has two exchanges among the signers before their shares, so a direct round on Base would take five one-way delays. It would also be unsafe: the mask of a direct round does not
depend on R, so something in the round must determine each honest signer's nonce ([flaw 2](direct-rounds.md#flaws)).

## Options

| Option | Result |
| --- | --- |
| Pool each signer's nonce commitments at the leader, as for FROST | It serves every set of signers. But Alice's offsets and Bob's ψ leave at the same time, so both must know the correlation beforehand, and the seeds of the sharing of zero are private. That needs leases of correlations to leaders, and another sharing of zero. Not built. |
| Presignatures | Each belongs to one wallet, and R would precede the message. |
| **Round 1 for a set of signers, ordered by the leader** | Chosen. It is the session's own first step, with members that have no wallet yet. The only new check compares the request in round 2. |

The plan named an exchange by a hash of all three signers' randomness. That needs a further field in round 1, and a comparison at the leader. Each signer now draws a token of its own, and looks only for that, as a FROST signer
looks for its commitment.

## Details

- **Each member names its nonce.** With one exchange for each round, blocks of 30 would leave a part of most exchanges of 64 unused.
- **The stock follows the demand,** at 400 ms of it plus three standard deviations. A fixed stock of 64 for each of six sets of signers would take 2,304 correlations for a leader's first payment, or 118 MB by OT. A miss costs only an ordinary round.
- **A position that a signer omits still has its nonce.** The others reveal that member before they know of the omission, and their sum of Γ includes it. Without the nonce's correlations, one refused payment would fail its whole block.
- **A reveal can precede the receiver's session,** since nothing makes the sender wait. It shares the bounded store of early commits.
- **Any node can order, and so consume correlations.** A signer holds 8,192 nonces for each operator, and replaces only orders that were unused for 5 s. Orders do not count against the open sessions, and are refused while a session waits for correlations.
