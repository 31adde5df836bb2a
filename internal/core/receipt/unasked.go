package receipt

import (
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/crypto/merkle"
)

const (
	// joinTimeout is how long after its entry a verdict can join an unasked batch. A later one starts a request.
	joinTimeout = 250 * time.Millisecond
	// maxUnmatchedReplies bounds each operator's replies that are kept for an entry that the leader has not applied yet.
	maxUnmatchedReplies = 16
)

// unaskedBatches is a Collector's state for the replies of Witness.ConfirmUnasked.
type unaskedBatches struct {
	// byLeaf holds the verdicts that no waiter has asked for yet, and joinable their batches, oldest first.
	byLeaf   map[api.Hash]expectedVerdict
	joinable []*batch
	// unmatched holds each operator's latest replies without a batch, oldest first.
	unmatched [cluster.OperatorCount][]unmatchedReply
}

type expectedVerdict struct {
	batch *batch
	path  []api.Hash
}

type unmatchedReply struct {
	from cluster.NodeID
	*peerproto.ReceiptReply
}

func (u *unaskedBatches) keepReply(from cluster.NodeID, reply *peerproto.ReceiptReply) {
	replies := &u.unmatched[from.Operator()-1]
	if len(*replies) == maxUnmatchedReplies {
		*replies = slices.Delete(*replies, 0, 1)
	}
	*replies = append(*replies, unmatchedReply{from, reply})
}

func (u *unaskedBatches) expire(now time.Duration) {
	for ; len(u.joinable) > 0 && now >= u.joinable[0].startedAt+joinTimeout; u.joinable[0], u.joinable = nil, u.joinable[1:] {
		for _, leaf := range u.joinable[0].expectedLeaves {
			delete(u.byLeaf, leaf)
		}
	}
}

// ExpectReplies starts a batch for the leaves that each replica passes to Witness.ConfirmUnasked. It does nothing unless this node
// leads with a fast quorum, because three operators must be asked for the fork check. It retains its arguments.
func (c *Collector) ExpectReplies(now time.Duration, keys []peerproto.VerdictKey, leaves []api.Hash) {
	//guard:reject I7 sim.TestRefusalWaitsForNoUnaskedReplyOfThreeOperators only=HasFastQuorum
	if !c.host.HasFastQuorum() || len(c.unasked.byLeaf) >= maxWaitingVerdicts {
		return
	}
	tree := merkle.NewTree(leaves)
	b := c.addBatch(now, tree.GetRoot(), keys)
	b.expectedLeaves, c.unasked.joinable = leaves, append(c.unasked.joinable, b)
	for i, leaf := range leaves {
		c.unasked.byLeaf[leaf] = expectedVerdict{b, tree.MakePath(i)}
	}
	c.startTimeout(now, b)
	for _, replies := range c.unasked.unmatched {
		for _, reply := range replies {
			if reply.Root == b.root {
				c.HandleReply(now, reply.from, reply.ReceiptReply)
			}
		}
	}
}

// joinUnaskedBatch reports false unless w is the first waiter for a verdict of a recent unasked batch.
func (c *Collector) joinUnaskedBatch(w *waiter) bool {
	expected, found := c.unasked.byLeaf[w.Leaf]
	if !found {
		return false
	}
	delete(c.unasked.byLeaf, w.Leaf)
	w.path = expected.path
	if b := expected.batch; b.isEnded {
		finishWaiters([]*waiter{w}, b.signed)
	} else {
		c.waiterCount, b.waiters = c.waiterCount+1, append(b.waiters, w)
	}
	return true
}
