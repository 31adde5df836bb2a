package logformat

import (
	"crypto/ed25519"
	"encoding/binary"
	"slices"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/crypto/group"
)

// Failure ends a sealed payment as failed. It is a no-op unless its signed mask shares prove that the seal opens
// to no valid signature.
type Failure struct {
	Payment PaymentID
	// Faulty holds the signers whose shares the leader found wrong.
	Faulty cluster.OperatorSet
	SignedMaskShares
}

// SignedMaskShares holds the plain mask shares of one seal. Operator i's share and signature are at index i-1.
type SignedMaskShares struct {
	Holders    cluster.OperatorSet
	Shares     [cluster.OperatorCount]group.Scalar
	Signatures [cluster.OperatorCount][64]byte
	// Votes holds the sum that each holder has stored for a direct seal's round, or zero. An ordinary seal ignores them.
	Votes [cluster.OperatorCount]Sum
}

// makeMaskShareStatement covers all that a mask is derived from. The digest covers the cluster ID and the shard.
func makeMaskShareStatement(seal *Seal, share group.Scalar, vote Sum) []byte {
	digest := seal.DeriveMaskDigest()
	if seal.Direct != nil {
		return vote.Append(slices.Concat([]byte("cuvane-direct-mask-share-v1\n"), digest[:], share[:]))
	}
	return slices.Concat([]byte("cuvane-mask-share-v1\n"), digest[:], share[:], seal.R)
}

// SignMaskShareAndVote returns an operator's signature on its plain mask share of seal and, for a direct seal, on its vote.
func SignMaskShareAndVote(manifest *cluster.Manifest, identity ed25519.PrivateKey, seal *Seal, share group.Scalar, vote Sum) [64]byte {
	return manifest.SignStatement(identity, makeMaskShareStatement(seal, share, vote))
}

// VerifyMaskShareAndVote reports whether signature is the result of holder's SignMaskShareAndVote.
func VerifyMaskShareAndVote(manifest *cluster.Manifest, holder cluster.Operator, seal *Seal, share group.Scalar, vote Sum, signature [64]byte) bool {
	return manifest.VerifyStatement(holder, makeMaskShareStatement(seal, share, vote), signature)
}

// AreAuthentic reports whether each holder has signed its share of seal under manifest.
func (s *SignedMaskShares) AreAuthentic(manifest *cluster.Manifest, seal *Seal) bool {
	for holder := range s.Holders.All() {
		if !VerifyMaskShareAndVote(manifest, holder, seal, s.Shares[holder-1], s.Votes[holder-1], s.Signatures[holder-1]) {
			return false
		}
	}
	return true
}

// ListVotes returns the holders' votes.
func (s *SignedMaskShares) ListVotes() (votes []Sum) {
	for holder := range s.Holders.All() {
		if vote := s.Votes[holder-1]; !vote.IsZero() {
			votes = append(votes, vote)
		}
	}
	return votes
}

// AppendFailure appends the command for failure.
func AppendFailure(commands []byte, failure *Failure) []byte {
	tag := byte(tagFailure)
	if failure.ListVotes() != nil {
		tag = tagFailureWithVotes
	}
	commands = binary.AppendUvarint(append(commands, tag), uint64(failure.Payment))
	commands = append(commands, byte(failure.Faulty), byte(failure.Holders))
	for holder := range failure.Holders.All() {
		commands = append(append(commands, failure.Shares[holder-1][:]...), failure.Signatures[holder-1][:]...)
		if tag == tagFailureWithVotes {
			commands = failure.Votes[holder-1].Append(commands)
		}
	}
	return commands
}

func readFailure(d *codec.Decoder, hasVotes bool) *Failure {
	failure := &Failure{Payment: PaymentID(d.ReadUvarint()), Faulty: cluster.OperatorSet(d.ReadUint8())}
	failure.Holders = readOperatorSet(d)
	for holder := range failure.Holders.All() {
		d.ReadFixed(failure.Shares[holder-1][:])
		if d.ReadFixed(failure.Signatures[holder-1][:]); hasVotes {
			failure.Votes[holder-1] = ReadOptionalSum(d)
		}
	}
	if hasVotes && failure.ListVotes() == nil {
		d.Fail("failure with votes has none")
	}
	return failure
}
