package replica

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
)

func TestEntryCosts24MessagesAndNoSyncForCommit(t *testing.T) {
	c := newSettledCluster(t, 1, 2*time.Millisecond)
	counts := map[messageKind]int{}
	c.intercept = func(_, _ cluster.NodeID, data []byte) []byte {
		// Without heartbeats, followers can learn the commit index only from acknowledgements.
		if kind := messageKind(data[1]); kind != kindHeartbeat {
			counts[kind]++
			return data
		}
		return nil
	}
	c.runFor(10 * time.Millisecond)
	clear(counts)
	c.commitEntries(1, 8)
	c.runFor(10 * time.Millisecond)
	if !c.isConverged() || len(counts) != 3 || counts[kindAppend] != 4 || counts[kindAppendResponse] != 4 || counts[kindPeerAck] != 16 {
		c.fail("message counts by kind are %v, expected 4 appends, 4 responses and 16 copies of acknowledgements", counts)
	}
	for _, n := range c.nodes[:5] {
		if state, _ := n.disk.Log().Load(); state.HardState.Commit >= n.status.Commit {
			c.fail("node %v synced commit index %d for its own sake", n.id, state.HardState.Commit)
		}
	}
}

func TestProposeRefusals(t *testing.T) {
	c := newSettledCluster(t, 1, 2*time.Millisecond)
	leader := c.nodes[0].replica
	if err := c.nodes[1].replica.Propose([]byte{1}); !errors.Is(err, ErrNotLeader) {
		t.Errorf("follower returned %v, expected ErrNotLeader", err)
	}
	if leader.Propose(nil) == nil || leader.Propose(make([]byte, MaxEntryBytes+1)) == nil {
		t.Error("an empty or oversized entry was accepted")
	}
	c.commitEntries(1, MaxEntryBytes/16)
	leader.TransferLeadership(2)
	if err := leader.Propose([]byte{1}); !errors.Is(err, ErrProposalDropped) {
		t.Errorf("leader in a transfer returned %v, expected ErrProposalDropped", err)
	}
}

func TestCheckEntryDropsAppend(t *testing.T) {
	c := newSettledCluster(t, 1, 2*time.Millisecond)
	n := c.nodes[1]
	n.refusesEntries = true
	lastIndex := n.status.LastIndex
	c.commitEntries(1, 8)
	if c.runFor(time.Second); n.status.LastIndex != lastIndex {
		c.fail("node 1 appended an entry that its host refused")
	}
	n.refusesEntries = false
	c.waitForConvergence()
}

func TestReadIndexNeedsQuorum(t *testing.T) {
	c := newSettledCluster(t, 1, 2*time.Millisecond)
	for _, n := range c.nodes[:5] {
		n.requestRead()
	}
	c.waitUntil(20*time.Millisecond, "all reads are answered", func() bool { return c.readCount == 5 })
	c.partition(c.nodes[0], c.nodes[1])
	c.nodes[0].requestRead()
	c.nodes[1].requestRead()
	if c.runFor(time.Second); c.readCount != 5 {
		c.fail("a minority answered a read")
	}
}

func TestGetStatusDoesNotAllocate(t *testing.T) {
	leader := newSettledCluster(t, 1, 2*time.Millisecond).nodes[0].replica
	var status Status
	if count := testing.AllocsPerRun(10, func() { status = leader.GetStatus() }); count != 0 {
		t.Errorf("GetStatus allocates %v times", count)
	}
	if status.Voters != genesisNodes {
		t.Errorf("status is %+v", status)
	}
}

// countingLog counts the entries read, and fails reads once err is set.
type countingLog struct {
	disk.Log
	entryCount int
	err        error
}

func (l *countingLog) Entries(low, high uint64, maxBytes int) ([]disk.Entry, error) {
	entries, err := l.Log.Entries(low, high, maxBytes)
	l.entryCount += len(entries)
	return entries, errors.Join(err, l.err)
}

func TestMemoryRestartAndAdvanceAreBounded(t *testing.T) {
	c := newSettledCluster(t, 1, 2*time.Millisecond)
	for i := range 2 * maxTermRuns {
		c.commitEntries(10, 1000)
		leader := c.findLeader()
		leader.call(func(r *Replica) { r.TransferLeadership(cluster.Operator((i+1)%5 + 1)) })
		c.waitForOtherLeader(leader)
	}
	c.waitForConvergence()
	n := c.nodes[0]
	if store := n.replica.log; store.cacheBytes > appliedCacheBytes || len(store.termRuns) > maxTermRuns {
		t.Errorf("log holds %d bytes and %d term runs in memory", store.cacheBytes, len(store.termRuns))
	}
	n.crash(true)
	log := &countingLog{Log: n.disk.Log()}
	config := Config{Self: n.id, FindIdentity: makeIdentityFinder(getTestKeys().identities[0]), Log: log, Applied: 5, Random: bytes.NewReader(make([]byte, 32)), Host: n}
	n.applied = config.Applied
	r, err := New(config, c.now)
	if err != nil || log.entryCount > 2 {
		t.Fatalf("New read %d entries and returned %v", log.entryCount, err)
	}
	if more, err := r.Advance(); !more || err != nil || n.applied < 200 || n.applied > 320 {
		t.Fatalf("Advance applied up to index %d and returned %t, %v; expected about 256 KiB and more", n.applied, more, err)
	}
	log.err = errors.New("injected read error")
	for range 2 {
		if _, err := r.Advance(); !errors.Is(err, log.err) {
			t.Fatalf("Advance returned %v, expected the read error", err)
		}
	}
}

func TestNewRefusesInconsistentConfig(t *testing.T) {
	n := newSettledCluster(t, 1, 2*time.Millisecond).nodes[0]
	for name, edit := range map[string]func(*Config){
		"another node's log":   func(c *Config) { c.Self++ },
		"applied past the log": func(c *Config) { c.Applied = 1000 },
		"no key":               func(c *Config) { c.FindIdentity = nil },
		"no randomness":        func(c *Config) { c.Random = bytes.NewReader(nil) },
	} {
		config := n.replica.config
		config.Random = bytes.NewReader(make([]byte, 32))
		edit(&config)
		if _, err := New(config, 0); err == nil {
			t.Errorf("%s was accepted", name)
		}
	}
}

func TestInvalidMessagesAreRefused(t *testing.T) {
	c := newSettledCluster(t, 1, 2*time.Millisecond)
	leader, follower := c.nodes[0], c.nodes[1]
	term, last := leader.status.Term, leader.status.LastIndex
	for name, test := range map[string]struct {
		from, to *testNode
		m        message
	}{
		"commit past the log":       {leader, follower, message{kind: kindHeartbeat, term: term, index: last + 9, logTerm: term, commit: last + 9}},
		"rewrite of applied":        {leader, follower, message{kind: kindAppend, term: term + 1, index: last, logTerm: 1}},
		"entry of a future term":    {leader, follower, message{kind: kindAppend, term: term, index: last, logTerm: term, entries: []*raftpb.Entry{{Term: new(term + 1)}}}},
		"local message":             {leader, follower, message{kind: kindVote}},
		"overflowing term":          {leader, follower, message{kind: kindVote, term: 1<<64 - 1}},
		"acknowledgement past log":  {follower, leader, message{kind: kindAppendResponse, term: term, index: last + 1}},
		"unrequested read position": {follower, leader, message{kind: kindHeartbeatResponse, term: term, token: 9}},
	} {
		test.m.from, test.m.to = test.from.status.ID, test.to.status.ID
		before := test.to.status
		test.to.call(func(r *Replica) {
			if r.Step(c.now, test.from.id, test.m.encode(nil)) == nil {
				t.Errorf("%s was accepted", name)
			}
		})
		if test.to.status != before {
			t.Errorf("%s changed the status from %+v to %+v", name, before, test.to.status)
		}
	}
	c.commitEntries(1, 8)
}

func TestSenderCannotClaimAnotherNodesID(t *testing.T) {
	c := newSettledCluster(t, 1, 2*time.Millisecond)
	leader := c.nodes[0]
	c.partition(leader)
	c.propose(leader, 8)
	c.runFor(10 * time.Millisecond)
	for _, claimed := range c.nodes[1:5] {
		ack := message{kind: kindAppendResponse, from: claimed.status.ID, to: leader.status.ID, term: leader.status.Term, index: leader.status.LastIndex}
		leader.call(func(r *Replica) { leader.checkError(r.Step(c.now, c.nodes[1].id, ack.encode(nil))) })
	}
	if status := leader.status; status.Commit == status.LastIndex || leader.replica.findFollower(c.nodes[1].status.ID).match != status.LastIndex {
		c.fail("acknowledgements from one node did not count exactly once")
	}
}

func FuzzDecodeMessage(f *testing.F) {
	entries := []*raftpb.Entry{new(entryBox).fill(0, 2, false, []byte("data")), new(entryBox).fill(0, 3, true, nil)}
	for kind := range kindCount {
		m := message{kind: kind, from: 1, to: 2, term: 3, index: 300, logTerm: 2, entries: entries}
		f.Add(m.encode(nil))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var m message
		if m.decode(data, genesisNodes[0], genesisNodes[1]) == nil && !bytes.Equal(m.encode(nil), data) {
			t.Fatalf("message %x is accepted, but encodes as %x", data, m.encode(nil))
		}
	})
}
