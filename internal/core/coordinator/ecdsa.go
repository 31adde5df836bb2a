package coordinator

import (
	"slices"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/crypto/dkls"
	"github.com/cuvane/cuvane/internal/crypto/group"
)

const (
	// The nonce data of a reply or a seal is the point R followed by the scalar u.
	ecdsaPointSize = len(dkls.Share{}.R)
	ecdsaNonceSize = ecdsaPointSize + len(dkls.Share{}.U)
)

// ecdsaScheme coordinates DKLs23 rounds. The signers precompute and exchange messages among themselves,
// so the coordinator only names them.
type ecdsaScheme struct{}

func (ecdsaScheme) prepareRound(round *round) cluster.OperatorSet {
	numbers := make([]byte, cluster.Threshold)
	for rank, node := range round.signers {
		numbers[rank], round.requests[rank].Parameters = node.Number(), numbers
	}
	return 0
}

func (ecdsaScheme) combineNonces(replies memberReplies) []byte {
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
	return slices.Concat(sum.R[:], sum.U[:])
}

func decodeNonceData(data []byte) dkls.Share {
	return dkls.Share{R: [ecdsaPointSize]byte(data), U: group.Scalar(data[ecdsaPointSize:])}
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
