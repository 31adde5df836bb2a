package coordinator

import (
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/signer"
	"github.com/cuvane/cuvane/internal/crypto/dkls"
	"github.com/cuvane/cuvane/internal/crypto/group"
)

// ecdsaScheme coordinates DKLs23 rounds. The signers precompute and exchange messages among themselves,
// so the coordinator only names them and their stored nonces.
type ecdsaScheme struct {
	getStock func() *dkls.Stock
}

// prepareRound takes stored nonces only for a direct round. Without them, the signers run one more exchange.
func (s ecdsaScheme) prepareRound(criteria *signerCriteria, round *round) cluster.OperatorSet {
	var nonceIDs []dkls.NonceID
	if stock := s.getStock(); stock != nil && criteria.mayBeDirect {
		nonceIDs = stock.Take(round.signers, criteria.keyEpoch, len(round.members))
	}
	parameters := signer.EncodeECDSAParameters(round.signers, nonceIDs)
	for rank := range round.requests {
		round.requests[rank].Parameters = parameters
	}
	round.hasFixedNonces = nonceIDs != nil
	return 0
}

// isShareInvalid is always false: a DKLs23 share has no public value to be checked against.
func (ecdsaScheme) isShareInvalid(*openingMember, int, group.Scalar) bool { return false }

func (ecdsaScheme) getPublicKey(state *ledger.Ledger, evaluation *ledger.Evaluation) ([]byte, error) {
	keys, err := state.GetKeySummary(evaluation.Key.Batch)
	if err != nil {
		return nil, err
	}
	return keys.PublicKeys[evaluation.Key.Index], nil
}
