package signer

import (
	"slices"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
	"github.com/cuvane/cuvane/internal/crypto/group"
	"github.com/cuvane/cuvane/internal/crypto/mask"
	"github.com/cuvane/cuvane/internal/lib/prefetch"
)

// Round is this operator's part in one signing round. Each member has its own verdict, nonce, share and mask.
type Round struct {
	// Link is the connection to the round's coordinator.
	Link    peers.Link
	Shard   cluster.Shard
	Request *peerproto.SignRequest

	// manifest is the one in force in the shard.
	manifest *cluster.Manifest
	seeds    *mask.Seeds
	// wallTime and confirmedTime are this node's at the checks.
	wallTime, confirmedTime int64
	// id and voters are zero unless the round is direct.
	id     logformat.RoundID
	voters [cluster.OperatorCount]cluster.NodeID
	// isEarly says that the evaluations are predictions.
	isEarly bool
	// approved holds the members that have passed all checks so far, in order.
	approved []approvedMember
	// replies is parallel to Request.Members.
	replies []peerproto.MemberReply
	// nonceData backs the R of all replies.
	nonceData []byte
}

// approvedMember is a payment that this operator's replica has reserved, or predicts that it will.
type approvedMember struct {
	// position is the index in Request.Members.
	position   int
	evaluation *ledger.Evaluation
	// keys is the batch that the request names, and holds its dealings only if shares is nil.
	keys     *ledger.KeyBatch
	keyIndex int
	// shares are this operator's shares of keys.
	shares []group.Scalar
	// isVerified says that this node has verified the agent's signature.
	isVerified bool
}

func newRound(link peers.Link, shard cluster.Shard, request *peerproto.SignRequest) *Round {
	return &Round{Link: link, Shard: shard, Request: request, replies: make([]peerproto.MemberReply, len(request.Members))}
}

func (r *Round) prefetchMembers() {
	for _, member := range r.approved {
		if prefetch.Value(member.evaluation); member.shares != nil {
			prefetch.Value(&member.shares[member.keyIndex])
		}
	}
	for _, member := range r.approved {
		prefetch.Value(member.evaluation.Request)
		prefetch.Slice(member.evaluation.Payload)
	}
}

func (m *approvedMember) getKeyShare() group.Scalar { return m.shares[m.keyIndex] }

func (r *Round) deriveMaskDigest(member *approvedMember) [32]byte {
	keys := r.Request.GetKeys(member.position)
	if r.Request.IsDirect {
		return keys.DeriveDirectMaskDigest(&member.evaluation.Digest, &r.id.Hash, logformat.Position(member.position))
	}
	return keys.DeriveMaskDigest(member.evaluation.Digest)
}

// selectMaskNonce is that of logformat.Seal.
func (r *Round) selectMaskNonce(noncePoint []byte) []byte {
	if r.Request.IsDirect {
		return nil
	}
	return noncePoint
}

// setShare answers for member with the digest that this replica computed, a copy of nonceData, and masked.
func (r *Round) setShare(member *approvedMember, nonceData []byte, masked group.Scalar) {
	if r.nonceData == nil {
		r.nonceData = make([]byte, 0, len(r.approved)*len(nonceData))
	}
	start := len(r.nonceData)
	r.nonceData = append(r.nonceData, nonceData...)
	r.replies[member.position] = peerproto.MemberReply{
		Verdict: peerproto.VerdictApprove, Digest: member.evaluation.Digest, R: slices.Clip(r.nonceData[start:]), Masked: masked,
	}
}
