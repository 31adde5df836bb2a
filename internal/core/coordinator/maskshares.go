package coordinator

import (
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/crypto/group"
)

// shareSet holds a payment's mask shares of one kind. Each element of shares is written once, so a worker may read
// those of earlier holders while more arrive.
type shareSet struct {
	// triedHolders is holders as of the latest opening.
	holders, triedHolders cluster.OperatorSet
	shares                [cluster.OperatorCount]group.Scalar
}

// HandleMaskShares takes an operator's mask shares, which may arrive before this replica applies their seals.
func (c *Coordinator) HandleMaskShares(from cluster.Operator, message *peerproto.MaskShares) {
	if message.IsVote {
		c.handleVoteShares(from, message)
		return
	}
	for i := range message.Members {
		share := &message.Members[i]
		if message.IsFast {
			c.answerProbe(from, share.Payment)
		}
		switch p := c.findPayment(share.Payment); {
		case p == nil:
		case message.IsFast:
			c.addShare(p, &p.fastShares, from, &share.Share, cluster.FastThreshold)
		default:
			if p.plainShares == nil {
				p.plainShares = new(shareSet)
			}
			c.addShare(p, p.plainShares, from, &share.Share, cluster.Threshold)
			if share.Signature != nil && p.stall != nil {
				c.addSignedShare(p, from, share)
			}
		}
	}
}

// addShare keeps the first share of from in set, of which openerCount open the seal of p.
func (c *Coordinator) addShare(p *payment, set *shareSet, from cluster.Operator, share *group.Scalar, openerCount int) {
	if !set.holders.Contains(from) {
		set.shares[from-1], set.holders = *share, set.holders.With(from)
		if p.phase == phaseSealed && p.block != nil && set.holders.Len() >= openerCount {
			c.markChanged(p.block)
		}
	}
}

// requestMissingShares asks each operator for the plain shares that b's sealed members lack. Three of those
// suffice, but each replica must first pass the fork check.
func (c *Coordinator) requestMissingShares(b *block) {
	var unsigned, signed [cluster.OperatorCount]peerproto.OpenRequest
	var last *payment
	if c.sealOwnSums(b) {
		b.shareTimer.deadline = c.now + maxTimeout // followSeal restarts it.
	}
	for _, p := range b.members {
		requests, answered := &unsigned, cluster.OperatorSet(0)
		switch {
		case p.phase != phaseSealed || p.open.Seal == nil || c.failIfUnopenable(p):
			continue
		case p.stall != nil:
			requests, answered = &signed, p.stall.signedShares.Holders
		case p.plainShares != nil:
			answered = p.plainShares.holders
		}
		for operator := range (cluster.AllOperators &^ answered).All() {
			requests[operator-1] = peerproto.OpenRequest{Payments: append(requests[operator-1].Payments, p.open.ID), NeedsSignatures: p.stall != nil}
		}
		last = p
	}
	if last == nil { // All are undecided, or have just been found unopenable.
		return
	}
	for i, voter := range c.status.Voters {
		for _, request := range [...]*peerproto.OpenRequest{&unsigned[i], &signed[i]} {
			if len(request.Payments) > 0 {
				c.service.config.Network.Send(voter, c.config.Shard, request)
			}
		}
	}
	b.shareTimer.attemptCount++
	b.shareTimer.start(c.now, c.computeShareTimeout(last))
}
