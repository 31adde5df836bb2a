package replica

import (
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// A recovery's source may know only a lower bound of the term at its base.
func TestInexactBaseTermNeitherCommitsNorBlocksAFollower(t *testing.T) {
	for name, test := range map[string]struct {
		indexOffset, termDeficit, expectedCommitOffset uint64
		expectsRebuild                                 bool
	}{
		"equal term at the commit index":     {expectedCommitOffset: 1},
		"lower term at the commit index":     {termDeficit: 1, expectsRebuild: true},
		"equal term at an uncommitted index": {indexOffset: 1},
	} {
		c := newSettledCluster(t, 1, 2*time.Millisecond)
		c.commitEntries(3, 8)
		c.waitForConvergence()
		leader := c.findLeader()
		n := c.nodes[int(leader.id.Operator())%5]
		from, commit, term := leader.status.ID, n.status.Commit, n.status.Term
		uncommitted := message{
			kind: kindAppend, from: from, to: n.replica.id, term: term, index: commit, logTerm: term, commit: commit,
			entries: []*raftpb.Entry{new(entryBox).fill(commit+1, term, false, nil)},
		}
		n.call(func(r *Replica) { n.checkError(r.Step(c.now, leader.id, uncommitted.encode(nil))) })
		index, recoveredTerm := commit+test.indexOffset, term+recoveryTermStep
		m := message{
			kind: kindAppend, from: from, to: n.replica.id, term: recoveredTerm, index: index, logTerm: term - test.termDeficit, commit: index + 1,
			entries: []*raftpb.Entry{new(entryBox).fill(index+1, recoveredTerm, false, nil)},
		}
		for range recoveryTermStep/maxTermStep + 2 {
			n.call(func(r *Replica) { _ = r.Step(c.now, leader.id, m.encode(nil)) })
		}
		if n.status.Commit != commit+test.expectedCommitOffset || n.status.NeedsRebuild != test.expectsRebuild {
			t.Errorf("%s: status = %+v, expected Commit = %d and NeedsRebuild = %t", name, n.status, commit+test.expectedCommitOffset, test.expectsRebuild)
		}
	}
}

// The host installs only a checkpoint above Status.LastIndex.
func TestReplacedEntriesDoNotDelayARebuild(t *testing.T) {
	c := newSettledCluster(t, 1, 2*time.Millisecond)
	deposed := c.waitForLeader()
	c.partition(deposed)
	for range 50 {
		c.propose(deposed, 8)
	}
	c.runFor(100 * time.Millisecond)
	deposed.crash(true)
	clear(c.isCut)
	c.commitEntries(3, 8)
	c.runFor(100 * time.Millisecond)
	for _, peer := range c.nodes[:5] {
		if peer != deposed {
			peer.disk.FlushState()
			peer.crash(true)
			peer.baseIndex = peer.applied
			peer.start(disk.TrustProven)
		}
	}
	deposed.start(disk.TrustProven)
	c.waitUntil(5*time.Second, "the deposed leader needs a rebuild", func() bool { return deposed.status.NeedsRebuild })
	var violation error
	if commit := c.waitForLeader().status.Commit; deposed.status.LastIndex > commit {
		violation = fmt.Errorf("the checkpoint must follow index %d, but the shard's commit index is %d", deposed.status.LastIndex, commit)
	}
	knownbug.ExpectFailure(t, violation)
}
