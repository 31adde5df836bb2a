package coordinator

import (
	"bytes"
	"errors"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/crypto/dkg"
	"github.com/cuvane/cuvane/internal/crypto/frost"
	"github.com/cuvane/cuvane/internal/crypto/group"
)

const (
	frostPointSize      = 32
	frostCommitmentSize = len(frost.Commitment{})
)

// frostScheme coordinates FROST rounds from a pool of commitments.
type frostScheme struct{ pool *Pool }

func (s frostScheme) prepare(round *round) cluster.OperatorSet {
	taken, empty := s.pool.take(&round.signers)
	if empty != 0 {
		return empty
	}
	parameters := make([]byte, 0, cluster.Threshold*frostCommitmentSize)
	for i := range taken {
		parameters = append(parameters, taken[i].commitment[:]...)
	}
	for i := range taken {
		round.requests[i].NonceID, round.requests[i].Parameters = taken[i].nonceID, parameters
	}
	return 0
}

func (frostScheme) combineNonces(replies *[cluster.Threshold]*peerproto.SignReply) []byte {
	r := replies[0].R
	//guard:reject I3 sim.TestUnusableReplyIsNotSealed only=Equal
	if len(r) != frostPointSize || !bytes.Equal(r, replies[1].R) || !bytes.Equal(r, replies[2].R) {
		return nil
	}
	return r
}

func (frostScheme) isShareInvalid(round *round, rank int, share group.Scalar, keys *ledger.KeyBatch) bool {
	request, evaluation := &round.requests[rank], round.evaluation
	task := frost.Task{
		Signer: round.signers[rank].Operator(), Signers: request.Signers,
		PublicKey: evaluation.Address.Bytes, Message: evaluation.Payload, Share: share,
	}
	for i := range task.Commitments {
		copy(task.Commitments[i][:], request.Parameters[i*frostCommitmentSize:])
	}
	publicShare, err := dkg.DerivePublicShare(keys.Batch, keys.Dealings, evaluation.Key.Index, task.Signer)
	return err == nil && errors.Is(frost.VerifyShare(&task, [32]byte(publicShare)), frost.ErrInvalidShare)
}
