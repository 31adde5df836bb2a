package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// pacedLog is the library's view of the log. It paces a leader's disk reads for a follower that is behind.
//
// The library would read as fast as the follower can store, which is much faster than it can apply. With
// all shards doing so at once, the leader's own payments would wait for the reads.
type pacedLog struct {
	*logStore
	replica *Replica
}

// Entries implements raft.Storage. If it returns none, the library sends an empty append at most, and
// tries again at the follower's next acknowledgement.
func (l pacedLog) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	r := l.replica
	// The library reads the entries after its applied index in order to apply them too.
	if low <= l.baseIndex || low >= l.getCacheStart() || low > r.node.BasicStatus().Applied {
		return l.logStore.Entries(low, high, maxBytes)
	}
	if !slices.ContainsFunc(r.followers, func(f follower) bool { return r.isInCatchUpWindow(&f, low) }) {
		return nil, nil
	}
	return l.logStore.Entries(low, min(high, low+maxCatchUpEntries), maxBytes)
}

// isInCatchUpWindow reports whether an append to f may start at index. A near follower gets one append
// at a time, and a distant one another for each tick of its round trip.
func (r *Replica) isInCatchUpWindow(f *follower, index uint64) bool {
	return index > f.match && index-f.match-1 <= maxCatchUpEntries*uint64(r.host.GetRoundTrip(f.id.Node())/TickInterval)
}

// trimRepeatedProbe removes the entries from f's outgoing append if that repeats a probe. The library repeats one
// after each heartbeat response until it is acknowledged, so the copies would fill a slow link. If the first copy
// was lost, the acknowledgement of an empty one makes the library send the entries again.
func (r *Replica) trimRepeatedProbe(f *follower) {
	m := &f.outgoing
	if !f.needsAck || len(m.entries) == 0 {
		return
	}
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if ID(id) != f.id || progress.State != tracker.StateProbe {
			return
		}
		if f.probeIndex == m.index+1 {
			clear(m.entries)
			m.entries, f.outgoingBytes = m.entries[:0], 0
		}
		f.probeIndex = m.index + 1
	})
}
