# The seal

## Problem

A returned signature must be durable, a retry must return the same one, and a signed amount must
stay counted. Threshold signatures are randomized. If a coordinator computes one and dies before it
commits, its successor makes a second one, or releases a reservation for which a signature exists.
The exhaustive model written during design (11.7 million states) found both within ten steps. That
model is the source of this paragraph; it was not rerun for this entry.

## Options

| Option | Result |
| --- | --- |
| Sign, then log the signature | The failure above: the signature exists before the log knows. |
| Share the nonce among all five, so that `R` is fixed | One dishonest coordinator can bind that nonce to different messages at different nodes and solve for the key. |
| Keep nonces private and mask the output | Chosen. It adds no message round for the mask and does not change the signing protocol. |

Each signer adds its part of a mask `m` to its share. The log stores the masked sum, and a replica
releases its share of `m` only after it has applied that entry. A round that is never sealed cannot
become a signature, so retries, hedging and releasing a reservation are safe. Any three operators
can open a seal, including ones that did not sign. ECDSA uses the same code on its numerator `w`.

The mask is a pseudorandom secret sharing: ten seeds, each held by three operators. It is a function
of the group, the approval digest and `R`, so two rounds of one payment have unrelated masks.

## The derivation

The design weighted each seed by `(a−i)(b−i)/(ab)`. The code drops the division: a uniform value
divided by a constant is uniform, and the weights become small integers.

Each PRF output has 32 bytes, not the usual 48 or 64. Both group orders are so close to a power of
two that the bias is below 2^-127, and this avoids a wide reduction for each seed.

A payment derives up to eight mask shares (three signers and five openers), out of a budget of about
250 µs. The target was 1 µs each. Three alternating runs on one core of a busy AMD EPYC, Ed25519:

| PRF | µs per share |
| --- | --- |
| SHA-256 of seed and round hash (the first commit of `mask`) | 2.51, 2.51, 2.50 |
| AES-256 CBC-MAC, with a linear combination that copies no intermediate values | 1.58, 1.57, 1.49 |

The two changes were measured only together. The profile of the first version put 60% in SHA-256 and
14% in the loop that copied values. A later run with less load gave 1.33 µs, and 0.69 µs for `Open`.
Neither allocates. The target is missed. Summing the six outputs as plain integers and reducing once
should reach it, but needs limb arithmetic for both orders to save about 1% of a payment's budget.

Wrong guess: SHA-256 with hardware support looked nearly free. With padding, each seed costs two
compressions, and seven hashes took 1.5 µs.

CBC-MAC is a PRF up to the birthday bound. After 2^43 rounds (three years at 100,000 a second) the
distinguishing advantage is about 2^-40.

## When an opening fails

Any three shares lie on some polynomial, so a wrong mask share shows only as an invalid signature.
`AreConsistent` needs four: if four agree and the signature is still invalid, the seal itself is bad.
For FROST, `Remove` then recovers each signer's share, which names the faulty signer. For ECDSA
nothing does; see `threshold-ecdsa.md`.

The derivation is a stored format, since old seals must still open. A test pins it to values
computed with Python and OpenSSL.
