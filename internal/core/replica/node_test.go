package replica

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/disk/memorydisk"
)

// testNode is the Host of one replica. Its disk is nil if it does not hold the shard, and its
// replica is nil while it is down.
type testNode struct {
	cluster *testCluster
	id      cluster.NodeID
	disk    *memorydisk.Disk
	// baseIndex hides the entries up to it, as if they had been archived.
	baseIndex uint64
	trust     disk.Trust
	replica   *Replica
	status    Status
	applied   uint64

	pausedUntil, stalledUntil time.Duration
	isSyncScheduled           bool
	isAdvanceScheduled        bool
	isReadingInBackground     bool
	refusesEntries            bool
	holdsPromotions           bool
	// syncDuration, if set, replaces testCluster.syncLatency. A write then also waits for the sync in progress.
	syncDuration time.Duration
}

var appliedKey = []byte("applied")

func (n *testNode) write(write disk.LogWrite) {
	n.disk.Log().Append(write, n.checkError)
	n.disk.Sync()
}

func (n *testNode) checkError(err error) {
	if err != nil {
		n.cluster.fail("node %v: %v", n.id, err)
	}
}

func (n *testNode) start(trust disk.Trust) {
	c := n.cluster
	if n.disk == nil {
		n.disk = memorydisk.New()
	}
	n.applied, n.trust, n.pausedUntil, n.isSyncScheduled, n.isAdvanceScheduled = 0, trust, 0, false, false
	if value, found, _ := n.disk.State().Get(appliedKey); found {
		n.applied = binary.BigEndian.Uint64(value)
	}
	seed := appendWords(nil, c.random.Uint64(), 0, 0, 0)
	r, err := New(Config{
		Cluster: c.scope.Cluster, Shard: c.scope.Shard, Self: n.id, Manifest: c.scope.Manifest,
		FindIdentity: makeIdentityFinder(getTestKeys().identities[n.id.Operator()-1]), Log: archivedLog{n.disk.Log(), n.baseIndex},
		Trust: trust, Applied: n.applied, Random: bytes.NewReader(seed), Host: n,
	}, c.now)
	n.checkError(err)
	n.replica = r
	var tick func()
	tick = func() {
		n.call(func(current *Replica) {
			if current == r {
				r.SetPeakRoundTrip(2 * c.latency)
				r.Tick(c.now)
				c.schedule(TickInterval, tick)
			}
		})
	}
	c.schedule(c.drawDuration(TickInterval), tick)
}

// crash loses some unsynced writes. If closesLinks is false the peers notice only by timeouts.
func (n *testNode) crash(closesLinks bool) {
	n.replica, n.status = nil, Status{}
	n.disk.Crash(n.cluster.random)
	for _, peer := range n.cluster.nodes {
		if closesLinks && peer != n {
			n.cluster.schedule(n.cluster.latency, func() { peer.call(func(r *Replica) { r.HandleDisconnect(n.id) }) })
		}
	}
}

func (n *testNode) wipe() {
	n.crash(true)
	n.disk, n.baseIndex = nil, 0
}

// call gives the replica one input, once the node is not paused, and then advances it.
func (n *testNode) call(input func(*Replica)) {
	c, r := n.cluster, n.replica
	switch {
	case r == nil:
	case c.now < n.pausedUntil:
		c.schedule(n.pausedUntil-c.now, func() { n.call(input) })
	default:
		input(r)
		// With reordering on, inputs are also batched as a busy host would batch them.
		if !c.canReorder || c.random.IntN(4) != 0 {
			n.advance()
		} else if !n.isAdvanceScheduled {
			n.isAdvanceScheduled = true
			c.schedule(c.drawDuration(3*time.Millisecond), func() {
				n.isAdvanceScheduled = false
				n.call(func(*Replica) {})
			})
		}
	}
}

func (n *testNode) advance() {
	c := n.cluster
	for more, err := true, error(nil); more; n.checkError(err) {
		more, err = n.replica.Advance()
	}
	n.status = n.replica.GetStatus()
	if n.replica != nil && n.replica.role == raft.StateLeader && !c.hasDishonestPeers {
		if other, found := c.leaders[n.status.Term]; found && other != n.status.ID {
			c.fail("replicas %v and %v both lead term %d", other, n.status.ID, n.status.Term)
		}
		c.leaders[n.status.Term] = n.status.ID
		// A leader with a slow disk tells its followers of a commit before it applies the entry itself.
		c.readFloor = max(c.readFloor, n.status.Commit)
	}
	if n.status.IsRemoved {
		n.wipe()
	}
}

func (n *testNode) Send(to cluster.NodeID, data []byte, bulk bool) {
	if bulk {
		n.cluster.bulkCount++
	}
	if kind := messageKind(data[1]); kind == kindAppendResponse || kind == kindPeerAck || kind == kindVoteResponse {
		n.checkDurability(to, data)
	}
	n.cluster.transmit(link{n.id, to, bulk}, bytes.Clone(data))
}

// checkDurability checks that an acknowledgement or a vote is on disk before it is sent.
func (n *testNode) checkDurability(to cluster.NodeID, data []byte) {
	var m message
	n.checkError(m.decode(data, n.id, to))
	state, err := n.disk.Log().Load()
	n.checkError(err)
	if m.hasFlag(flagReject) || n.cluster.hasDishonestPeers || state.HardState.Term > m.term {
		return
	}
	if state.HardState.Term < m.term || m.index > state.LastIndex || m.kind == kindVoteResponse && ID(state.HardState.Vote) != m.to {
		n.cluster.fail("node %v sent %+v while its disk holds %+v", n.id, m, state.HardState)
	}
}

func (n *testNode) Persist(write disk.LogWrite) {
	c, r := n.cluster, n.replica
	n.disk.Log().Append(write, n.checkError)
	if n.isSyncScheduled {
		return
	}
	if n.syncDuration != 0 {
		n.startGroupCommit()
		return
	}
	n.isSyncScheduled = true
	c.schedule(max(0, n.stalledUntil-c.now)+c.syncLatency/2+c.drawDuration(c.syncLatency), func() {
		n.call(func(current *Replica) {
			if current == r {
				n.isSyncScheduled = false
				count := n.disk.PendingCount()
				n.disk.Sync()
				r.HandlePersisted(count)
			}
		})
	})
}

// startGroupCommit reports only the writes that are pending now as durable, although the disk stores later ones too.
func (n *testNode) startGroupCommit() {
	c, r := n.cluster, n.replica
	count := len(r.writes)
	if n.isSyncScheduled = count > 0; count == 0 {
		return
	}
	c.schedule(max(0, n.stalledUntil-c.now)+n.syncDuration-c.drawDuration(n.syncDuration/16), func() {
		n.call(func(current *Replica) {
			if current == r {
				n.disk.Sync()
				r.HandlePersisted(count)
				n.startGroupCommit()
			}
		})
	})
}

func (n *testNode) StartRead(read, finish func()) {
	r := n.replica
	n.cluster.schedule(time.Millisecond, func() {
		n.call(func(current *Replica) {
			if current == r {
				n.isReadingInBackground = true
				read()
				n.isReadingInBackground = false
				finish()
			}
		})
	})
}

func (n *testNode) ReadAppliedEntries(_ cluster.NodeID, firstIndex, lastIndex uint64, maxBytes int, finish func([]disk.Entry)) {
	var entries []disk.Entry
	n.StartRead(func() { entries, _ = n.disk.Log().TryEntries(firstIndex, lastIndex+1, maxBytes) }, func() { finish(entries) })
}

func (n *testNode) ListReplicaNodes() []cluster.NodeID {
	var nodes []cluster.NodeID
	for _, peer := range n.cluster.nodes {
		if peer.disk != nil {
			nodes = append(nodes, peer.id)
		}
	}
	return nodes
}

func (n *testNode) GetRoundTrip(cluster.NodeID) time.Duration { return 2 * n.cluster.latency }

func (n *testNode) CheckEntry([]byte) bool { return !n.refusesEntries }

func (n *testNode) Prepare(uint64, []byte) bool { return true }

func (n *testNode) Apply(index uint64, data []byte) error {
	c := n.cluster
	if n.applied++; index != n.applied {
		return fmt.Errorf("applied index %d, expected %d", index, n.applied)
	}
	stored, err := n.disk.Log().Entries(index, index+1, 1)
	if err != nil || data != nil && !bytes.Equal(stored[0].Data, data) {
		return fmt.Errorf("applied index %d before it was durable: %w", index, err)
	}
	if int(index) > len(c.committed) {
		c.committed = append(c.committed, string(data))
	} else if c.committed[index-1] != string(data) && !c.hasDishonestPeers {
		return fmt.Errorf("applied %.40q, but %.40q was committed", data, c.committed[index-1])
	}
	// With broadcast acknowledgements a follower can be ahead of every leader, and answers no client.
	if n.replica != nil && n.replica.role == raft.StateLeader {
		c.readFloor = max(c.readFloor, index)
	}
	batch := n.disk.State().NewBatch()
	batch.Set(appliedKey, appendWords(nil, index))
	return batch.Commit()
}

func (n *testNode) requestRead() {
	c := n.cluster
	n.call(func(r *Replica) {
		c.readFloors = append(c.readFloors, c.readFloor)
		r.RequestReadIndex(uint64(len(c.readFloors) - 1))
	})
}

func (n *testNode) AllowsPromotion() bool { return !n.holdsPromotions }

func (n *testNode) HandleReadIndex(id, index uint64) {
	c := n.cluster
	if c.readCount++; !c.hasDishonestPeers && index < c.readFloors[id] {
		c.fail("node %v got read index %d after a leader had committed index %d", n.id, index, c.readFloors[id])
	}
}

// archivedLog hides the entries up to baseIndex.
type archivedLog struct {
	disk.Log
	baseIndex uint64
}

func (l archivedLog) Load() (disk.LogState, error) {
	state, err := l.Log.Load()
	if err != nil || l.baseIndex == 0 {
		return state, err
	}
	base, err := l.Log.Entries(l.baseIndex, l.baseIndex+1, 1)
	if err != nil {
		return state, err
	}
	state.BaseIndex, state.BaseTerm = l.baseIndex, base[0].Term
	return state, nil
}

func (l archivedLog) Entries(low, high uint64, maxBytes int) ([]disk.Entry, error) {
	if low <= l.baseIndex {
		return nil, disk.ErrOutOfRange
	}
	return l.Log.Entries(low, high, maxBytes)
}
