// Package cluster names the members of a cluster and holds its public manifest.
//
// The rest of this comment specifies the chain of manifests for every client. ‖ is concatenation, integers are big-endian,
// and an operator is one byte. testdata/vectors.json has the test vectors.
//
// # Successor manifests
//
// A successor has version 2, which adds cluster_id, epoch, the predecessor's hash, and optionally
// "abandons_unconfirmed":true. It may have other platform_keys. A new key must appear in no other slot and no earlier
// manifest, and no key may have small order. Each operator has a state:
//
//   - rotated: Its keys are new, and signed by the previous and the new identity key. At least three operators rotate.
//   - carried: Its keys and its name are unchanged.
//   - replaced: Its keys are new. At most one operator is replaced, counting a slot that becomes vacant.
//   - vacant: The identity key is the first valid public key among the iterated SHA-256 hashes of
//     "cuvane-vacant-v1\n" ‖ cluster ID ‖ operator. The encryption key is its hash, and the name is "vacant".
//     The slot stays vacant until it is replaced.
//
// # Certificates
//
// A certificate has these fields, in order, and the first four are a proposal. Every signature must be valid by ZIP 215.
//
//  1. The version, in 1 byte. It is 1.
//  2. The manifest: its length in 2 bytes, then its canonical JSON. It must follow its predecessor.
//  3. The rotations. Each rotated slot has a signature of 64 bytes by the previous key, and one by the new key, of
//     "cuvane-epoch-rotation-v1\n" ‖ operator ‖ previous identity key ‖ identity key ‖ encryption key ‖ name.
//  4. The approvals: their count in 1 byte, then each by ascending key. One has a key of the predecessor in 32 bytes, Unix
//     milliseconds in 8, and a signature in 64 of "cuvane-epoch-approval-v1\n" ‖ manifest hash ‖ time. Three rotating operators
//     must approve, and a platform key or a fourth operator. Approvals expire after 24 hours in a proposal, and never in a certificate.
//  5. The attestations: 1 byte with bit i−1 for operator i, then a signature of 64 bytes for each, by its key in the
//     predecessor, of "cuvane-epoch-attestation-v1\n" ‖ manifest hash. Three operators must attest.
package cluster
