package coordinator

import (
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/scheme"
	"github.com/cuvane/cuvane/internal/crypto/group"
)

// protocol is the coordinator's side of a threshold signature scheme. It is safe for concurrent use.
type protocol interface {
	// prepareRound fills in the NonceIDs and Parameters of the round's requests, and hasFixedNonces. If it cannot, it returns
	// the signers that have no precomputed material now.
	prepareRound(criteria *signerCriteria, round *round) (unready cluster.OperatorSet)
	// isShareInvalid reports whether the unmasked share of the round's signer at rank is provably wrong.
	isShareInvalid(member *openingMember, rank int, share group.Scalar) bool
	// getPublicKey returns the key of the evaluated wallet. It runs on the event loop, and returns only an error of the disk.
	getPublicKey(state *ledger.Ledger, evaluation *ledger.Evaluation) ([]byte, error)
}

func (p *payment) getScheme() scheme.ID { return scheme.GetByChain(p.evaluation.Chain) }
