package coordinator

import (
	"slices"
	"sync"
	"time"

	"github.com/cuvane/cuvane/internal/cluster"
	"github.com/cuvane/cuvane/internal/crypto/dkls"
	"github.com/cuvane/cuvane/internal/crypto/group"
	"github.com/cuvane/cuvane/internal/ledger"
	"github.com/cuvane/cuvane/internal/wire"
)

const (
	// The nonce data of a reply or a seal is the point R followed by the scalar u.
	ecdsaPointSize = len(dkls.Share{}.R)
	ecdsaNonceSize = ecdsaPointSize + len(dkls.Share{}.U)

	// A node earns one hedge for each roundsPerHedge finished rounds and one each hedgeInterval, and
	// saves up to maxSavedHedges.
	roundsPerHedge = 10
	hedgeInterval  = 500 * time.Millisecond
	maxSavedHedges = 64
)

// ecdsaScheme coordinates DKLs23 rounds. The signers precompute and exchange messages among themselves,
// so the coordinator only names them.
//
// A round costs milliseconds of CPU, and rounds that are slow although their signers are connected are
// slow for lack of CPU. Hedges of those therefore have a budget, which bounds the extra load at about a tenth.
type ecdsaScheme struct {
	mutex sync.Mutex
	// repaidAt is the time at which the budget is full again.
	repaidAt time.Duration
}

func (*ecdsaScheme) prepare(round *round) cluster.OperatorSet {
	numbers := make([]byte, cluster.Threshold)
	for rank, node := range round.signers {
		numbers[rank], round.requests[rank].Parameters = node.Number(), numbers
	}
	return 0
}

func (*ecdsaScheme) isInteractive() bool { return true }

func (s *ecdsaScheme) reserveHedge(now time.Duration) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	repaidAt := max(s.repaidAt, now) + hedgeInterval
	if repaidAt-now > maxSavedHedges*hedgeInterval {
		return false
	}
	s.repaidAt = repaidAt
	return true
}

func (s *ecdsaScheme) combineNonces(replies *[cluster.Threshold]*wire.SignReply) []byte {
	var shares [cluster.Threshold]dkls.Share
	for rank, reply := range replies {
		if len(reply.R) != ecdsaNonceSize {
			return nil
		}
		shares[rank] = decodeNonceData(reply.R)
	}
	sum, err := dkls.CombineShares(shares)
	if err != nil {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.repaidAt -= hedgeInterval / roundsPerHedge
	return slices.Concat(sum.R[:], sum.U[:])
}

func decodeNonceData(data []byte) dkls.Share {
	return dkls.Share{R: [ecdsaPointSize]byte(data), U: group.Scalar(data[ecdsaPointSize:])}
}

func (*ecdsaScheme) assemble(candidates []*candidate) {
	for _, candidate := range candidates {
		if len(candidate.r) != ecdsaNonceSize { // an earlier leader may have sealed anything
			continue
		}
		sealed := decodeNonceData(candidate.r)
		signature, err := dkls.AssembleSignature(
			[ecdsaPointSize]byte(candidate.publicKey), [32]byte(candidate.evaluation.Payload), sealed.R, sealed.U, candidate.opened)
		if err == nil {
			candidate.signature = signature[:]
		}
	}
}

// isShareInvalid is always false: a DKLs23 share has no public value to be checked against.
func (*ecdsaScheme) isShareInvalid(*round, int, group.Scalar, *ledger.KeyBatch) bool { return false }
