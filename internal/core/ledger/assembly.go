package ledger

import (
	"slices"

	"github.com/cuvane/cuvane/internal/core/scheme"
	"github.com/cuvane/cuvane/internal/crypto/dkls"
	"github.com/cuvane/cuvane/internal/crypto/frost"
	"github.com/cuvane/cuvane/internal/crypto/group"
	"github.com/cuvane/cuvane/internal/crypto/zip215"
)

// OpenedSeal is a seal opened with one choice of mask shares.
type OpenedSeal struct {
	Evaluation *Evaluation
	PublicKey  []byte
	// R is that of the seal, and Opened is its sum without the mask.
	R         []byte
	Opened    group.Scalar
	Signature []byte
}

var assemblers = [scheme.Count]func([]*OpenedSeal){scheme.FROST: assembleEd25519Signatures, scheme.ECDSA: assembleECDSASignatures}

// AssembleSignatures sets the Signature of each of candidates that gives a valid one in the scheme id.
// Its record then needs no verification on this node.
func AssembleSignatures(id scheme.ID, candidates []*OpenedSeal) {
	assemblers[id](candidates)
	for _, candidate := range candidates {
		if candidate.Signature != nil {
			candidate.Evaluation.ValidSignature.Store(new(string(candidate.Signature)))
		}
	}
}

func assembleEd25519Signatures(candidates []*OpenedSeal) {
	const pointSize = 32
	items := make([]zip215.Item, len(candidates))
	for i, candidate := range candidates {
		items[i] = zip215.Item{PublicKey: [32]byte(candidate.PublicKey), Message: candidate.Evaluation.Payload}
		copy(items[i].Signature[:pointSize], candidate.R)
		copy(items[i].Signature[pointSize:], candidate.Opened[:])
	}
	isValid := make([]bool, len(candidates))
	frost.VerifySignatures(items, isValid)
	for i, candidate := range candidates {
		//guard:require I3 sim.TestBadMaskShareDoesNotStopPayments
		if isValid[i] {
			candidate.Signature = slices.Clone(items[i].Signature[:])
		}
	}
}

func assembleECDSASignatures(candidates []*OpenedSeal) {
	assemblies := make([]dkls.Assembly, len(candidates))
	for i, candidate := range candidates {
		// A leader may have sealed anything. A zero assembly fails.
		if a := &assemblies[i]; len(candidate.R) == len(a.R)+len(a.U) {
			a.PublicKey, a.Hash = [33]byte(candidate.PublicKey), [32]byte(candidate.Evaluation.Payload)
			a.R, a.U, a.W = [33]byte(candidate.R), group.Scalar(candidate.R[len(a.R):]), candidate.Opened
		}
	}
	dkls.AssembleSignatures(assemblies)
	for i, candidate := range candidates {
		if assemblies[i].Err == nil {
			candidate.Signature = slices.Clone(assemblies[i].Signature[:])
		}
	}
}
