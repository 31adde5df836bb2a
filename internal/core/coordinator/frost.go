package coordinator

import (
	"errors"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/crypto/dkg"
	"github.com/cuvane/cuvane/internal/crypto/frost"
	"github.com/cuvane/cuvane/internal/crypto/group"
)

const frostCommitmentSize = len(frost.Commitment{})

// frostScheme coordinates FROST rounds from a pool of commitments.
type frostScheme struct{ pool *Pool }

func (s frostScheme) prepareRound(_ *signerCriteria, round *round) cluster.OperatorSet {
	round.hasFixedNonces = true
	var parameters []byte
	return s.pool.take(&round.signers, len(round.members), func(rank int, taken []pooledCommitment) {
		if rank == 0 {
			parameters = make([]byte, len(taken)*cluster.Threshold*frostCommitmentSize)
		}
		request := &round.requests[rank]
		request.NonceIDs, request.Parameters = make([]uint64, len(taken)), parameters
		for position := range taken {
			request.NonceIDs[position], *locateCommitment(parameters, position, rank) = taken[position].nonceID, taken[position].commitment
		}
	})
}

// locateCommitment returns the commitment in parameters of the signer at rank for the member at position.
func locateCommitment(parameters []byte, position, rank int) *frost.Commitment {
	return (*frost.Commitment)(parameters[(position*cluster.Threshold+rank)*frostCommitmentSize:])
}

func (frostScheme) isShareInvalid(member *openingMember, rank int, share group.Scalar) bool {
	round, evaluation, keys := member.sealed.round, member.candidate.Evaluation, member.diagnosis.keys
	request := &round.requests[rank]
	task := frost.Task{
		Signer: round.signers[rank].Operator(), Signers: request.Signers,
		PublicKey: evaluation.Address.Bytes, Message: evaluation.Payload, Share: share,
	}
	for i := range task.Commitments {
		task.Commitments[i] = *locateCommitment(request.Parameters, member.sealed.position, i)
	}
	publicShare, err := dkg.DerivePublicShare(keys.Batch, keys.Dealings, member.diagnosis.keyIndex, task.Signer)
	return err == nil && errors.Is(frost.VerifyShare(&task, [32]byte(publicShare)), frost.ErrInvalidShare)
}

func (frostScheme) getPublicKey(_ *ledger.Ledger, evaluation *ledger.Evaluation) ([]byte, error) {
	return evaluation.Address.Bytes[:], nil
}
