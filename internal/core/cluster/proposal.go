package cluster

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/crypto/zip215"
)

const (
	// ApprovalLifetime is how long an approval can select a successor. A certificate never expires.
	ApprovalLifetime = 24 * time.Hour
	// maxApprovalCount allows for every operator and one platform key.
	maxApprovalCount = OperatorCount + 1
)

// Rotation holds the signatures of an operator's previous and new identity keys on its new public keys.
// Without it, the approvers could put a key of their own in an absent operator's slot.
type Rotation struct{ PreviousSignature, NewSignature [64]byte }

// makeRotationStatement names no manifest, so that the two key files suffice to sign it. It fits one key rotation
// at most, because previousKey never returns to a chain.
func makeRotationStatement(operator Operator, previousKey [32]byte, keys OperatorKeys) []byte {
	return slices.Concat([]byte("cuvane-epoch-rotation-v1\n"), []byte{byte(operator)}, previousKey[:], keys.IdentityKey[:], keys.EncryptionKey[:], []byte(keys.Name))
}

func getPublicKey(key ed25519.PrivateKey) [32]byte { return [32]byte(key.Public().(ed25519.PublicKey)) }

// SignRotation signs keys, whose identity key is that of newIdentity.
func SignRotation(operator Operator, keys OperatorKeys, previousIdentity, newIdentity ed25519.PrivateKey) Rotation {
	statement := makeRotationStatement(operator, getPublicKey(previousIdentity), keys)
	return Rotation{[64]byte(ed25519.Sign(previousIdentity, statement)), [64]byte(ed25519.Sign(newIdentity, statement))}
}

// Verify returns an error unless both previousKey and the identity key in keys have signed keys for operator.
func (r *Rotation) Verify(operator Operator, previousKey [32]byte, keys OperatorKeys) error {
	statement := makeRotationStatement(operator, previousKey, keys)
	//guard:reject K2 TestChainVectors
	if !zip215.Verify(previousKey, statement, r.PreviousSignature) {
		return fmt.Errorf("the rotation of operator %d is not signed by its previous key %x", operator, previousKey)
	}
	//guard:reject K2 TestChainVectors
	if !zip215.Verify(keys.IdentityKey, statement, r.NewSignature) {
		return fmt.Errorf("the rotation of operator %d is not signed by its new key %x", operator, keys.IdentityKey)
	}
	return nil
}

// EpochApproval is the consent of an operator or of the platform to one successor manifest.
type EpochApproval struct {
	// Key is an identity key or a platform key of the predecessor.
	Key [32]byte
	// Time is the Unix time of signing, in milliseconds.
	Time      int64
	Signature [64]byte
}

func (a *EpochApproval) makeStatement(successorHash api.Hash) []byte {
	return binary.BigEndian.AppendUint64(append([]byte("cuvane-epoch-approval-v1\n"), successorHash[:]...), uint64(a.Time))
}

// SignApproval approves successor with a key of its predecessor, at the Unix time now in milliseconds.
func SignApproval(successor *Manifest, key ed25519.PrivateKey, now int64) EpochApproval {
	approval := EpochApproval{Key: getPublicKey(key), Time: now}
	approval.Signature = [64]byte(ed25519.Sign(key, approval.makeStatement(successor.ComputeHash())))
	return approval
}

// CheckTime returns an error unless a is valid at the Unix time now, in milliseconds.
func (a *EpochApproval) CheckTime(now int64) error {
	earliest, latest := now-ApprovalLifetime.Milliseconds(), now+api.MaxClockSkew.Milliseconds()
	//guard:reject K2 TestApprovalsExpire
	if a.Time < earliest || a.Time > latest {
		return fmt.Errorf("the approval by key %x has expired or is postdated: its time is %d, expected %d to %d", a.Key, a.Time, earliest, latest)
	}
	return nil
}

// IsSignatureOf reports whether a.Key has approved the manifest with the given hash.
func (a *EpochApproval) IsSignatureOf(successorHash api.Hash) bool {
	return zip215.Verify(a.Key, a.makeStatement(successorHash), a.Signature)
}

// Proposal is a successor manifest with the signatures that authorize it. Several proposals for one
// predecessor can be valid, and only a [Certificate] says which was selected.
type Proposal struct {
	Manifest *Manifest
	// Rotations holds that of operator i at index i-1. Only those of rotated slots are encoded and verified.
	Rotations [OperatorCount]Rotation
	Approvals []EpochApproval
}

// VerifyProposal returns an error unless proposal may be selected as the newest manifest's successor at
// logTime, in Unix milliseconds.
func (c *ManifestChain) VerifyProposal(proposal *Proposal, logTime int64) error {
	if err := c.verifyAuthorization(proposal); err != nil {
		return err
	}
	for _, approval := range proposal.Approvals {
		if err := approval.CheckTime(logTime); err != nil {
			return err
		}
	}
	return nil
}

// verifyAuthorization is the part of VerifyProposal that does not depend on the time.
func (c *ManifestChain) verifyAuthorization(proposal *Proposal) error {
	current, successor := c.GetNewest(), proposal.Manifest
	if err := c.CheckSuccessor(successor); err != nil {
		return err
	}
	for operator := range successor.SelectSlots(SlotRotated).All() {
		i := operator - 1
		if err := proposal.Rotations[i].Verify(operator, current.Operators[i].IdentityKey, successor.Operators[i]); err != nil {
			return err
		}
	}
	return proposal.verifyApprovals(current)
}

// verifyApprovals requires three rotating operators, and a platform key or a fourth operator.
func (p *Proposal) verifyApprovals(predecessor *Manifest) error {
	if len(p.Approvals) > maxApprovalCount {
		return fmt.Errorf("the proposal has %d approvals: expected at most %d", len(p.Approvals), maxApprovalCount)
	}
	var approvers OperatorSet
	hash, hasPlatformApproval := p.Manifest.ComputeHash(), false
	for i, approval := range p.Approvals {
		operator, isOperator := predecessor.FindOperator(approval.Key)
		isPlatform := slices.Contains(predecessor.PlatformKeys, approval.Key)
		switch {
		case !isOperator && !isPlatform:
			return fmt.Errorf("the approval by key %x is not by an operator or a platform key of epoch %d", approval.Key, predecessor.Epoch)
		case slices.ContainsFunc(p.Approvals[:i], func(other EpochApproval) bool { return other.Key == approval.Key }):
			return fmt.Errorf("the approval by key %x appears twice", approval.Key)
		//guard:reject K2 TestChainVectors
		case !approval.IsSignatureOf(hash):
			return fmt.Errorf("the approval by key %x is not a signature of manifest %s", approval.Key, hash)
		case isOperator:
			approvers = approvers.With(operator)
		}
		hasPlatformApproval = hasPlatformApproval || isPlatform
	}
	//guard:reject K2 TestChainVectors
	if count := (approvers & p.Manifest.SelectSlots(SlotRotated)).Len(); count < Threshold {
		return fmt.Errorf("%d rotating operators approved: expected at least %d", count, Threshold)
	}
	//guard:reject K2 TestChainVectors
	if !hasPlatformApproval && approvers.Len() <= Threshold {
		return fmt.Errorf("neither a platform key of epoch %d nor a fourth operator approved", predecessor.Epoch)
	}
	return nil
}
