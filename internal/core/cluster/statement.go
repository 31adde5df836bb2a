package cluster

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/crypto/zip215"
)

// ErrStaleEpoch matches the error for signatures that must be of the newest epoch, and are of an earlier one.
var ErrStaleEpoch = errors.New("stale key epoch")

// BindStatement returns the bytes that an operator signs for statement in m's epoch. A statement starts with a
// domain string of its own. After the first epoch the manifest's hash precedes it. Otherwise the signature of
// a carried key would count in two epochs, and that of a rotated key under two competing manifests (K3).
func (m *Manifest) BindStatement(statement []byte) []byte {
	return new(m.ComputeStatementKeys()).Bind(statement)
}

// StatementKeys is the part of a manifest that verifies its operators' statements.
type StatementKeys struct {
	Epoch api.KeyEpoch
	// ManifestHash is zero in epoch 0.
	ManifestHash api.Hash
	IdentityKeys [OperatorCount][32]byte
}

// ComputeStatementKeys returns those of m.
func (m *Manifest) ComputeStatementKeys() StatementKeys {
	keys := StatementKeys{Epoch: m.Epoch}
	if m.Epoch > 0 {
		keys.ManifestHash = m.ComputeHash()
	}
	for i := range m.Operators {
		keys.IdentityKeys[i] = m.Operators[i].IdentityKey
	}
	return keys
}

// Bind is [Manifest.BindStatement].
func (k *StatementKeys) Bind(statement []byte) []byte {
	if k.Epoch > 0 {
		//guard:effect K3 TestSignatureCountsUnderOneManifest
		statement = slices.Concat([]byte("cuvane-epoch-v1\n"), k.ManifestHash[:], statement)
	}
	return statement
}

// Verify is [Manifest.VerifyStatement].
func (k *StatementKeys) Verify(operator Operator, statement []byte, signature [64]byte) bool {
	return operator.IsValid() && zip215.Verify(k.IdentityKeys[operator-1], k.Bind(statement), signature)
}

// SignStatement signs statement in m's epoch.
func (m *Manifest) SignStatement(identity ed25519.PrivateKey, statement []byte) [64]byte {
	return [64]byte(ed25519.Sign(identity, m.BindStatement(statement)))
}

// VerifyStatement reports whether signature is the operator's signature of statement in m's epoch.
// [ManifestChain.GetManifest] gives the manifest for a stored signature.
func (m *Manifest) VerifyStatement(operator Operator, statement []byte, signature [64]byte) bool {
	return new(m.ComputeStatementKeys()).Verify(operator, statement, signature)
}

// FindSigners returns the operators that have a valid signature on statement among
// the first OperatorCount of signatures.
func (m *Manifest) FindSigners(statement []byte, signatures []api.OperatorSignature) OperatorSet {
	var signers OperatorSet
	for _, signed := range signatures[:min(len(signatures), OperatorCount)] {
		if signed.Operator >= 1 && signed.Operator <= OperatorCount && len(signed.Signature) == 64 &&
			m.VerifyStatement(Operator(signed.Operator), statement, [64]byte(signed.Signature)) {
			signers = signers.With(Operator(signed.Operator))
		}
	}
	return signers
}

// CheckNewestEpoch returns ErrUnknownEpoch or ErrStaleEpoch unless epoch is the newest. A receipt or an address
// proof needs that, because the keys of earlier epochs may have leaked.
func (c *ManifestChain) CheckNewestEpoch(epoch api.KeyEpoch) error {
	//guard:reject K3 TestReceiptVectors
	if newest := c.GetNewest().Epoch; epoch < newest {
		return fmt.Errorf("%w: the signatures are of epoch %d, expected %d", ErrStaleEpoch, epoch, newest)
	}
	_, err := c.GetManifest(epoch)
	return err
}

// VerifyReceipt returns an error unless receipt proves, in the newest epoch, the verdict with the given leaf.
func (c *ManifestChain) VerifyReceipt(shard Shard, leaf api.Hash, receipt *api.Receipt) error {
	if err := c.CheckNewestEpoch(receipt.Epoch); err != nil {
		return err
	}
	quorum := receipt.Level.GetQuorum()
	//guard:reject I1 receipt.TestVerifyRejectsAlteredReceipts
	if quorum == 0 {
		return fmt.Errorf("level is %.40q, expected %q or %q", receipt.Level, api.LevelApplied, api.LevelCleared)
	}
	statement := api.AppendReceiptStatement(nil, api.Hash(c.GetClusterID()), uint16(shard), api.ComputeMerkleRoot(leaf, receipt.Path), receipt.Level)
	//guard:reject I1 receipt.TestVerifyRejectsAlteredReceipts
	if count := c.GetNewest().FindSigners(statement, receipt.Signatures).Len(); count < quorum {
		return fmt.Errorf("%d operators signed the verdict at level %q, expected %d", count, receipt.Level, quorum)
	}
	return nil
}
