# Key generation

## Problem

Each wallet needs its own 3-of-5 key that never exists in one place. Creation must work with two
operators down, and an operator's key file plus the log must restore its shares. A million wallets
get created, and every replica verifies every dealing on its apply loop, so verification time per key
is the figure that matters.

## Design

Pedersen's DKG with proofs of knowledge, with the log as its broadcast channel. Three or more
operators each append one dealing for up to 64 keys: commitments, one ciphertext for each of the
five operators, and one proof. At first there was no complaint round, because a recipient may be down
for days; an operator that found a wrong share had it repaired. "Dishonest dealers" says why that failed.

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

### A late request erased a repair

A target repeats its request after 3 s. If the repair completed while that request was in flight, the
request cleared the contributions, which are the only stored form of the share. The target had
confirmed from its cache and never asked again, so it lost the share at its next restart.

The first idea was to store the last complete repair beside the current one. That is not enough: a
dishonest helper completes the second repair with a wrong value, which then is the last complete one.
Only the target knows whether a repair is right. So a request now states whether its sender saw the
current repair complete, and only such a request replaces a complete repair. Nothing more is stored.

Shares that are lost already are in one of two states. An incomplete repair is in the ledger's index of
repairs. A complete but wrong one is in no index, so after each start an operator reads the summaries
of the old batches, 80 a second in each shard, and opens its own repairs without the cache.

## Dishonest dealers

A wallet was returned after three confirmations, and the dealer's own counted. A dealer that gave two
operators bad shares and later stopped left four honest operators with two shares, and a repair needs three.

| Option | Result |
| --- | --- |
| Require five confirmations | No wallet can be created while an operator is down. |
| Publicly verifiable dealings | Not built. The shares are scalars, so each of the five ciphertexts of each key would need range proofs or class groups, on an apply loop that now spends about 20 µs a key and dealing. |
| Accusations without a proof | Two dishonest operators could exclude honest dealers until fewer than three remain. |
| Proven complaints, and a mark while an operator is missing | Built. |

**The complaint** reveals the Diffie-Hellman secret of one ciphertext, with a Chaum-Pedersen proof that
it belongs to the recipient's key. Over HPKE that would be a decryption oracle: a dealer copies the
encapsulated key of an honest dealing, or sends a known multiple of it, so rejecting repeats does not
help. The dealer must prove that it knows its ephemeral private key, bound to the batch and to itself.
`crypto/hpke` does not expose that key, so a version 2 dealing uses X25519, HKDF and AES-GCM directly,
with one ephemeral key for the five recipients. A version 1 dealing admits no complaint. The recipient
decrypts with the same Edwards point that a complaint reveals: X25519 rejects the identity, so with it
a dealer could make a dealing that its recipient cannot open but that every verifier finds correct.

**Verdicts are separate from confirmations.** My first design kept one message and only changed when
the ledger releases the address. But a confirmation is the signature that clients check. After a
complaint, a dishonest node would hold three or four valid signatures of a discarded address, and
every released SDK would accept it. Operators therefore accept first, and sign only final keys.

**The wait ends by three signed timeouts,** not by log time or by the leader's view, both of which a
dishonest leader chooses. Each operator uses its own clock and connections. A leader can still suppress
a complaint until an honest operator times out. Waiting without a limit for a connected operator would
let any halted replica stop all creation, so the wallet is returned instead, and the SDKs derive the
mark from the signatures that are missing. Sending complaints to all peers would not close this, because
the leader can as well withhold the dealings from the victim. Forwarding the dealings later closed it:
see [dishonest-operator-review.md](dishonest-operator-review.md).

**Three dealers are always required.** With one dealer excluded and two other operators cut off, a
creation waits; 4 of 300 simulation seeds reached that state. Requiring one dealer fewer for each
exclusion is sound with at most two faulty operators, but after two exclusions one process would hold
the whole key. The simulation now lets exactly that call wait until the partition heals.

**Cost.** Five nodes and one shard on one shared, heavily loaded machine, with `GOMAXPROCS=2`, through
the CLI. The builds before and after alternated three times:

| | Before | After |
| --- | --- | --- |
| 10,000 wallets, s | 4.71, 4.28, 4.96 | 4.95, 4.72, 4.94 |
| CPU time of the five nodes for those, s | 22.0, 20.7, 20.7 | 22.0, 21.0, 21.1 |
| One wallet, with the CLI's start, ms | 77, 59, 73 | 83, 75, 80 |
| `VerifyDealing` of one Ed25519 key, µs | 146, 132, 101 | 227, 246, 186 |

A creation takes one more log commit, or two with an operator down, and waits for the slowest operator
that is up. None of the 30,060 wallets was returned unconfirmed. Two other changes are in these figures
and were not timed alone: the ledger no longer loads 70 KiB of dealings for its observer at each key
message, and only dealings count against the eight batches that an operator has in flight.

## Known limits

- The last dealer sees the other commitments first and can bias the public key, as in any Pedersen
  DKG. It cannot learn the key. I took that for harmless, but on secp256k1 it allowed one forged
  signature; `cryptography-review.md` has the forgery and the tweak that prevents it, which postdates
  the figures above.
- A wallet that is created while two operators are down can still be blocked by one dishonest dealer.
  It stays marked as unconfirmed.
- A dealer is excluded from one batch only, so it can make every batch take one more epoch.
- Final keys are never dealt again, because their address may have been funded.
- `crypto/hpke` takes no random source, so repair contributions are reproducible only under
  `testing/cryptotest.SetGlobalRandom`.

## When keys are final

After the dealings, each operator accepts its shares, or proves to all replicas that one is wrong. Such a complaint discards the keys, and the batch is dealt again without that dealer. The keys are final when all five have accepted, or when three have stopped waiting for the rest: each waits 3 s for an operator whose node for that shard it hears from, and not at all for one that is down. After the first second it forwards the dealings to that operator, in case the leader withholds them. If the answer is a complaint, it waits until the log has that. Operators sign only final addresses. Clients require three such signatures, and report a wallet as unconfirmed until it has five. An operator that finds a wrong share in final keys gets it repaired by three others, none of whom learns it.
