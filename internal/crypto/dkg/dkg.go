// Package dkg generates 3-of-5 keys without a trusted dealer.
//
// The protocol is Pedersen's distributed key generation with the proofs of knowledge that FROST
// adds against rogue keys (Komlo and Goldberg, SAC 2020), made non-interactive by a shared log:
//
//  1. At least three operators call [Deal]. Each signs its dealing and appends it to the log.
//  2. Every replica calls [VerifyDealing], and then [DerivePublicKeys] on the accepted dealings.
//  3. Each operator calls [OpenShares], at once or whenever it next needs its shares.
//
// A key is the sum of the dealers' secrets, so it is unknown to any two operators. On secp256k1 a
// hash of the commitments is added, so that the last dealer cannot choose the public key. Only the
// recipient can tell whether an encrypted share is correct. It proves a wrong one with [Complain],
// which anyone can check with [VerifyComplaint]. If the keys are in use by then, it obtains its
// shares from three others with [ContributeRepair] and [OpenRepair].
//
// A batch holds up to [MaxKeys] independent keys, which share each dealer's proof and ciphertexts.
package dkg

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/cuvane/cuvane/internal/crypto/group"
	"github.com/cuvane/cuvane/internal/crypto/party"
)

// MaxKeys is the largest number of keys in a batch.
const MaxKeys = 64

// The first byte of a dealing. Deal writes version 2. Version 1 can be verified, opened and repaired,
// but admits no complaint.
const (
	DealingVersion1 = 1
	DealingVersion2 = 2
)

// contributionVersion is the first byte of a repair contribution.
const contributionVersion = 1

// Purpose says what the dealings of a batch share. Its values are part of stored formats.
type Purpose uint8

const (
	// PurposeGeneration makes new keys.
	PurposeGeneration Purpose = iota
	// PurposeResharing makes new shares of existing keys, with [DealResharing].
	PurposeResharing
	// PurposeSeeds makes the seeds of package mask, with [Deal] and [DeriveSeeds].
	PurposeSeeds
)

// Batch holds the public parameters of one key generation. All operators must use equal values.
type Batch struct {
	Purpose Purpose
	Group   group.ID
	// Context must be unique to the batch: a hash of the cluster, the shard and the commands that
	// create the keys.
	Context  [32]byte
	KeyCount int
	// Recipients holds the X25519 public key of operator i at index i-1.
	Recipients [party.OperatorCount][32]byte
}

// Dealing is the output of Deal and the operator that signed it.
type Dealing struct {
	Dealer party.Operator
	Data   []byte
}

// Causes of a DealerError.
var (
	ErrMalformed    = errors.New("malformed encoding")
	ErrInvalidProof = errors.New("proof of knowledge does not verify")
	ErrDecryption   = errors.New("shares do not decrypt")
	ErrInvalidShare = errors.New("share does not match the commitments")
)

// DealerError reports a fault in the dealing of one operator.
type DealerError struct {
	Dealer party.Operator
	Err    error
}

func (e *DealerError) Error() string {
	return fmt.Sprintf("dkg: dealing of operator %d: %v", e.Dealer, e.Err)
}

func (e *DealerError) Unwrap() error { return e.Err }

// validate checks the batch and the operators that an operation on it names.
func (b *Batch) validate(operators ...party.Operator) error {
	if err := b.Group.Validate(); err != nil {
		return fmt.Errorf("dkg: %w", err)
	}
	if b.KeyCount < 1 || b.KeyCount > MaxKeys {
		return fmt.Errorf("dkg: key count %d is not in the range 1 to %d", b.KeyCount, MaxKeys)
	}
	if b.Purpose == PurposeSeeds && b.KeyCount != SeedCount {
		return fmt.Errorf("dkg: key count %d of a seed batch is not %d", b.KeyCount, SeedCount)
	}
	for _, operator := range operators {
		if !operator.IsValid() {
			return fmt.Errorf("dkg: operator %d is not in the range 1 to %d", operator, party.OperatorCount)
		}
	}
	return nil
}

// deriveLabel hashes a purpose, every field of the batch and further values. The purpose and the
// batch determine the lengths of the values, so the encoding is unambiguous.
func (b *Batch) deriveLabel(purpose string, values ...[]byte) []byte {
	hash := sha256.New()
	hash.Write([]byte("cuvane/dkg/v1/" + purpose))
	parameters := []byte{0, byte(b.Group), byte(b.KeyCount)}
	// Otherwise a peer could present a seed dealing as a wrong one of keys, and the complaint would reveal the seeds.
	//guard:effect K5 TestSeedDealingIsNoDealingOfKeys
	parameters[0] = byte(b.Purpose)
	hash.Write(parameters)
	hash.Write(b.Context[:])
	for i := range b.Recipients {
		hash.Write(b.Recipients[i][:])
	}
	for _, value := range values {
		hash.Write(value)
	}
	return hash.Sum(nil)
}
