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
}

// makeMaskShareStatement covers all that a mask is derived from. The digest covers the cluster ID and the shard.
func makeMaskShareStatement(seal *Seal, share group.Scalar) []byte {
	digest := seal.DeriveMaskDigest()
	return slices.Concat([]byte("cuvane-mask-share-v1\n"), digest[:], share[:], seal.R)
}

// SignMaskShare returns an operator's signature on its plain mask share of seal.
func SignMaskShare(manifest *cluster.Manifest, identity ed25519.PrivateKey, seal *Seal, share group.Scalar) [64]byte {
	return manifest.SignStatement(identity, makeMaskShareStatement(seal, share))
}

// VerifyMaskShare reports whether signature is the result of holder's SignMaskShare.
func VerifyMaskShare(manifest *cluster.Manifest, holder cluster.Operator, seal *Seal, share group.Scalar, signature [64]byte) bool {
	return manifest.VerifyStatement(holder, makeMaskShareStatement(seal, share), signature)
}

// AreAuthentic reports whether each holder has signed its share of seal under manifest.
func (s *SignedMaskShares) AreAuthentic(manifest *cluster.Manifest, seal *Seal) bool {
	for holder := range s.Holders.All() {
		if !VerifyMaskShare(manifest, holder, seal, s.Shares[holder-1], s.Signatures[holder-1]) {
			return false
		}
	}
	return true
}

// AppendFailure appends the command for failure.
func AppendFailure(commands []byte, failure *Failure) []byte {
	commands = binary.AppendUvarint(append(commands, tagFailure), uint64(failure.Payment))
	commands = append(commands, byte(failure.Faulty), byte(failure.Holders))
	for holder := range failure.Holders.All() {
		commands = append(append(commands, failure.Shares[holder-1][:]...), failure.Signatures[holder-1][:]...)
	}
	return commands
}

func readFailure(d *codec.Decoder) *Failure {
	failure := &Failure{Payment: PaymentID(d.ReadUvarint()), Faulty: cluster.OperatorSet(d.ReadUint8())}
	if failure.Holders = cluster.OperatorSet(d.ReadUint8()); failure.Holders&^cluster.AllOperators != 0 {
		d.Fail("failure has a holder that is no operator")
		return failure
	}
	for holder := range failure.Holders.All() {
		d.ReadFixed(failure.Shares[holder-1][:])
		d.ReadFixed(failure.Signatures[holder-1][:])
	}
	return failure
}
