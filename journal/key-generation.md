# Key generation

## Problem

Each wallet needs its own 3-of-5 key that never exists in one place. Creation must work with two
operators down, and an operator's key file plus the log must restore its shares. A million wallets
get created, and every replica verifies every dealing on its apply loop, so verification time per key
is the figure that matters.

## Design

Pedersen's DKG with proofs of knowledge, with the log as its broadcast channel. Three or more
operators each append one dealing for up to 64 keys: commitments, one HPKE ciphertext for each of the
five operators, and one proof. There is no complaint round, because a recipient may be down for days.
An operator that finds a wrong share names the dealer and has its share repaired.

All figures are from one core of a shared AMD EPYC under load. Identical runs differed by up to 1.7×
with the load, so compare only figures in one table.

### Affine commitments

A dealing has three commitments for each key, and verification must decode all of them. Median of three:

| Encoding | Bytes | Ed25519, µs | secp256k1, µs |
| --- | --- | --- | --- |
| Compressed (a square root) | 32 or 33 | 4.0 | 8.5 |
| Both coordinates | 64 | 0.88 | 0.28 |

A key with three dealings is decoded twelve times on apply, so this saves about 38 µs on Ed25519 and
98 µs on secp256k1. It costs 96 more log bytes for each key and dealing (352 instead of 256): 288 MB
for a million wallets, against 38 s of apply time on each replica.

Both Ed25519 figures include three doublings. The dealer sends `P/8` and the reader multiplies by 8,
which replaces a subgroup check that costs a scalar multiplication.

### One proof for a batch

The proof is one Schnorr proof with an independent 128-bit challenge for each key, checked by one
multi-scalar multiplication. In one run, `VerifyDealing` on Ed25519 took 54 µs for a batch of one key
and 19 µs a key for 64; on secp256k1, 172 and 37. One challenge for all keys would be cheaper, but
proves knowledge only of their sum: a dealer could cancel the others' contributions to one key and
add them to another. A test builds that dealing.

### Result

µs per key, batch of 64, three dealings, median of three:

| Operation | Ed25519 | secp256k1 |
| --- | --- | --- |
| `Deal` | 91 | 145 |
| `VerifyDealing`, each dealing | 13.7 | 29.0 |
| `DerivePublicKeys` | 9.6 | 11.2 |
| `OpenShares` | 42 | 57 |

A replica applies an Ed25519 key in about 51 µs, so a million take 51 s, divided among the shards.
Small batches are much worse: a batch of one took 551 µs to deal and 384 µs to open, because the HPKE
operations are then not amortized. Not tried: the vectorized `curve` package, and one inversion for all
the public keys of a batch.

### No length fields

The batch determines a dealing's length. A dealer therefore cannot add a coefficient and raise the
threshold, a bug that an audit found in ten libraries. Shares from a cubic polynomial fail at every
recipient.

## Repair

The usual repair protocol has two rounds, in which the helpers first exchange random summands. Here
each pair of helpers derives its pads from the Diffie-Hellman secret of their encryption keys, so each
helper sends one message and receives none. The pads are bound to the batch, the dealings, the target
and the helper set: with a repeated pad, the target could subtract two contributions and solve for a
helper's share.

There are two costs. The pads hide which helper sent a wrong value, so the target tries another of
its four helper sets. And the X25519 key serves both HPKE and this static exchange, separated only by
their key derivation labels.

## Known limits

- The last dealer sees the other commitments first and can bias the public key, as in any Pedersen
  DKG. It cannot learn the key. I took that for harmless, but on secp256k1 it allowed one forged
  signature; `cryptography-review.md` has the forgery and the tweak that prevents it, which postdates
  the figures above.
- Two dishonest dealers can give all three honest operators wrong shares. That is why a wallet is
  returned only after three operators have verified theirs.
- `crypto/hpke` takes no random source. Keys are a function of the caller's reader, but ciphertexts
  are reproducible only under `testing/cryptotest.SetGlobalRandom`.
