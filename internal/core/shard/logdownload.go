package shard

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/fork"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

const (
	// The timeout of a peerproto.LogRequest doubles with each failure in a row, up to maxLogRequestFailures.
	logRequestTimeout     = time.Second
	maxLogRequestFailures = 8
)

var errCheckpointPossible = errors.New("three other operators can have intact states again")

// A logDownload takes the place of a replay's archives if three states are damaged, so that no checkpoint has three signers.
// The peers are not trusted: the replica's own head covers every entry up to baseIndex, and finishRebuild compares it.
type logDownload struct {
	*replay
	baseIndex uint64
	// choice selects the peer. It changes with each failure.
	choice       uint64
	failureCount int
	// source is the peer that was asked for the entries from nextIndex. It is zero while a background task applies entries.
	source    cluster.NodeID
	nextIndex uint64
	deadline  time.Duration
}

// listIntactNodes returns the peers whose replica is intact, or nil unless two other operators report damage.
func (s *Shard) listIntactNodes() []cluster.NodeID {
	view := s.set.Peers.GetView()
	var damaged cluster.OperatorSet
	intact := slices.DeleteFunc(view.ListReplicaNodes(s.id), func(node cluster.NodeID) bool {
		isDamaged := view.FindShardStatus(node, s.id).IsDamaged
		if isDamaged {
			damaged = damaged.With(node.Operator())
		}
		return isDamaged || node == s.set.config.Self
	})
	if damaged.With(s.set.config.Self.Operator()).Len() < cluster.Threshold {
		return nil
	}
	return intact
}

// findHeadAfterBase returns the later of head and that in hostState if it covers the entries up to baseIndex, or the zero Head.
func findHeadAfterBase(head record.Head, hostState []byte, baseIndex uint64) record.Head {
	if stored, err := fork.InspectHead(hostState); err == nil && stored.Index > head.Index {
		head = record.Head{Index: stored.Index, Hash: stored.Hash}
	}
	//guard:reject I8 TestPeersLogNeedsAnOwnHeadThatCoversIt
	if head.Index < baseIndex {
		return record.Head{}
	}
	return head
}

func (d *logDownload) requestEntries(now time.Duration) {
	nodes := d.shard.listIntactNodes()
	switch err := d.checkCanceled(); {
	case err != nil || d.nextIndex > d.baseIndex:
		d.finish(err)
	case len(nodes) == 0:
		d.finish(errCheckpointPossible)
	case d.failureCount == maxLogRequestFailures:
		d.finish(fmt.Errorf("no other node can read entry %d from its log or archives", d.nextIndex))
	default:
		d.source, d.deadline = nodes[d.choice%uint64(len(nodes))], now+logRequestTimeout<<d.failureCount
		d.shard.set.network.Send(d.source, d.shard.id, &peerproto.LogRequest{Index: d.nextIndex})
	}
}

func (d *logDownload) finish(err error) {
	d.download = nil
	d.continueWithLog(err)
}

func (d *logDownload) tick(now time.Duration) {
	if d.source != 0 && (now >= d.deadline || d.isCanceled.Load()) {
		d.choice, d.failureCount = d.choice+1, d.failureCount+1
		d.requestEntries(now)
	}
}

func (d *logDownload) handleReply(from cluster.NodeID, reply *peerproto.LogReply) {
	if from != d.source || reply.Index != d.nextIndex {
		return
	}
	if len(reply.Payloads) == 0 {
		d.deadline = 0
		return
	}
	payloads := reply.Payloads[:min(uint64(len(reply.Payloads)), d.baseIndex+1-d.nextIndex)]
	d.source, d.failureCount, d.nextIndex = 0, 0, d.nextIndex+uint64(len(payloads))
	d.shard.set.config.SegmentRunner.StartTask(func() {
		var err error
		for i := 0; i < len(payloads) && err == nil; i++ {
			err = cmp.Or(d.checkCanceled(), applyPayload(d.ledger, reply.Index+uint64(i), payloads[i]))
		}
		d.history.EvictBacklog()
		d.shard.post(func() {
			if err != nil {
				d.finish(fmt.Errorf("apply the entries of node %v: %w", from, err))
			} else {
				d.requestEntries(d.shard.set.config.Clock.GetMonotonicTime())
			}
		})
	})
}
