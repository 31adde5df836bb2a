package coordinator

import (
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/scheme"
	"github.com/cuvane/cuvane/internal/core/signer"
	"github.com/cuvane/cuvane/internal/crypto/dkls"
	"github.com/cuvane/cuvane/internal/crypto/group"
)

const (
	reserveInterval = 100 * time.Millisecond
	// Below minReserveRoundTrip, an ordinary round is only a few milliseconds slower.
	minReserveRoundTrip = 5 * time.Millisecond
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

// reserveNonces lets the first Base payments after a pause, a restart or an election take direct rounds. Repeated calls cover all the
// signers that the ranking chooses. While an earlier key epoch is in use, an order would discard its correlations (K5).
func (c *Coordinator) reserveNonces() {
	stock := c.service.config.GetStock()
	if stock == nil || c.now < c.nextReserveAt || c.service.config.Peers.GetView().QuorumDistance < max(minReserveRoundTrip, c.service.config.MinDirectRoundTrip) {
		return
	}
	c.nextReserveAt = c.now + reserveInterval
	if !c.config.Ledger.AllowsDirectRounds() || c.epoch > 0 && !c.config.Ledger.IsRetired(c.epoch-1) {
		return
	}
	criteria := signerCriteria{scheme: scheme.ECDSA, confirmed: cluster.AllOperators}
	if signers, penalty := c.chooseSigners(&criteria, cluster.AllOperators&^c.service.config.Bans.Get()); signers.IsQuorum() && penalty == 0 {
		stock.Reserve(c.listSignerNodes(signers), c.epoch)
	}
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
