# Signature scheme

## Problem

Solana accepts only plain Ed25519 signatures. Any three of five operators must be able to make one,
the key must never exist in one place, and a whole payment has about 250 µs of CPU.

## Options

CPU for one 3-of-5 signature with all three signers and their nonces. The libraries' figures are from
the project's preliminary research, on a Zen 5 core where `ed25519.Verify` took 56 µs. Ours are from
[curve-arithmetic.md](curve-arithmetic.md), where it took 51 to 55.

| Implementation | µs | Note |
| --- | --- | --- |
| tss-lib EdDSA | 182,000 | not constant-time |
| Taurus frost-ed25519 | 2,670 | dormant |
| bytemare/frost | 960; 1,450 with share checks | message decoding not counted |
| soatok/frost | 630 | no subgroup or share checks |
| Written here, on the library | 445 | with decoding and the subgroup guarantee |
| Written here, on AVX-512 IFMA | 128 alone; 39 in batches of 8 | the same code |

FROST (RFC 9591) fits: its first round does not depend on the message, so signing takes one round
trip. None of the Go libraries is both fast and audited, and the fastest takes 2.5 times the budget.
So the protocol is written here, once, against the batch functions of package `curve`.

## Decisions

- **Commitments are sent as P/8.** A subgroup check is a scalar multiplication for each of four peer
  points, more than the rest of a share costs. Multiplying by 8 takes three doublings. The hashes
  cover the encodings of the products, so shares equal the RFC's. A point has eight wire forms, which
  all give the same signature. Non-canonical and small-order wire forms are rejected.
- **The signer's own term is (d + ρ·e)·B.** That is 43 additions, against 71 and two decodings. For
  this, a `Nonce` keeps the encodings of its own points.
- **Nonces are hedged with a node secret, not a key share,** because one pool serves all wallets.
  That protects against a random source that an attacker can predict, not against one that repeats.
- **`Sign` erases a nonce before it validates anything else,** so no error path leaves one usable.
  Go cannot forbid copying a `Nonce`; the pool that owns them must not keep a copy.
- **Shares are not verified in the normal case.** Three share checks would cost more than the three
  shares. The final signature is verified, and `VerifyShare` names the faulty signer if that fails.
- **All verification is cofactored.** Replicas must agree on client signatures, so those follow
  ZIP 215, without small-order or non-canonical keys. The finished signature was first checked as
  `crypto/ed25519` does, with no cofactor, which rules out a weighted sum over a batch. It now follows
  RFC 9591, section 6.1, with a canonical R that is not of small order. Keys and commitments are
  multiplied by 8 on receipt, so a signature on which the two rules differ has an R that no honest
  signer computed, and is a forgery.

## Evidence

The unexported core takes any signer count from two. It reproduces the nonces, commitments, binding
factors, shares and signatures of the CFRG draft's vector and of the Zcash Foundation's two, one with
identifiers 129, 256 and 257. No published 3-of-5 vector was found, so all ten signer sets are checked
with `crypto/ed25519`, at 19 batch sizes. The code has had no outside audit.

## Wrong guess

The first version decoded key shares with its own constant-time range check, on the assumption that
the library's exits early. The source of v1.2.0 shows a constant-time subtraction, so it was removed.
