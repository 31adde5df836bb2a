package coordinator

import (
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/scheme"
	"github.com/cuvane/cuvane/internal/crypto/group"
)

// protocol is the coordinator's side of a threshold signature scheme. It is safe for concurrent use.
type protocol interface {
	// prepare fills in the NonceID and Parameters of the round's requests. If it cannot, it returns
	// the signers that have no precomputed material now.
	prepare(round *round) (unready cluster.OperatorSet)
	// combineNonces returns the seal's R for three approving replies, or nil if they do not match.
	combineNonces(replies *[cluster.Threshold]*peerproto.SignReply) []byte
	// isShareInvalid reports whether the unmasked share of the round's signer at rank is provably wrong.
	isShareInvalid(round *round, rank int, share group.Scalar, keys *ledger.KeyBatch) bool
}

func (p *payment) getScheme() scheme.ID { return scheme.GetByChain(p.evaluation.Chain) }
