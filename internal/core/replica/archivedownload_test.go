package replica

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
)

func TestArchivedEntriesNeedTheLeaderOrTwoOperators(t *testing.T) {
	first := new(entryBox).fill(1, 1, false, []byte("a"))
	newSource := func(operator cluster.Operator, number uint8, term uint64, isMembership bool, data string) *archiveSource {
		return &archiveSource{node: cluster.NewNodeID(operator, number), entries: []*raftpb.Entry{first, new(entryBox).fill(2, term, isMembership, []byte(data))}}
	}
	emptyLeader, honest := &archiveSource{node: cluster.NewNodeID(1, 1)}, newSource(2, 1, 1, false, "b")
	for name, test := range map[string]struct {
		sources       []*archiveSource
		expectedCount int
	}{
		"the leader":                {[]*archiveSource{honest}, 2},
		"one follower":              {[]*archiveSource{emptyLeader, honest}, 0},
		"two nodes of one operator": {[]*archiveSource{emptyLeader, honest, newSource(2, 2, 1, false, "b")}, 0},
		"another term":              {[]*archiveSource{emptyLeader, honest, newSource(3, 1, 2, false, "b")}, 1},
		"another type":              {[]*archiveSource{emptyLeader, honest, newSource(3, 1, 1, true, "b")}, 1},
		"other data":                {[]*archiveSource{emptyLeader, honest, newSource(3, 1, 1, false, "c")}, 1},
		"two of three followers":    {[]*archiveSource{emptyLeader, newSource(3, 1, 1, false, "c"), honest, newSource(4, 1, 1, false, "b")}, 2},
	} {
		trusted := selectTrustedEntries(test.sources)
		if len(trusted) != test.expectedCount || len(trusted) == 2 && string(trusted[1].Data) != "b" {
			t.Errorf("%s: trusted entries are %v, expected the first %d of the honest source", name, trusted, test.expectedCount)
		}
	}
}

// startLaggingVoter returns node 4, which lacks entryCount archived entries and cannot obtain a checkpoint.
func startLaggingVoter(c *testCluster, entryCount, entrySize int) (lagging *testNode, baseIndex uint64) {
	lagging = c.nodes[4]
	lagging.crash(true)
	c.commitEntries(entryCount, entrySize)
	c.runFor(100 * time.Millisecond)
	baseIndex = c.nodes[0].applied
	c.commitEntries(5, 8)
	c.runFor(100 * time.Millisecond)
	for _, n := range c.nodes[:4] {
		n.call(func(r *Replica) { r.ReleaseLog(baseIndex) })
	}
	lagging.start(disk.TrustProven)
	lagging.replica.SetLacksSigners(true)
	return lagging, baseIndex
}

// interceptArchiveResponses lets edit change each one.
func (c *testCluster) interceptArchiveResponses(edit func(m *message)) {
	c.intercept = func(from, to cluster.NodeID, data []byte) []byte {
		var m message
		if m.decode(data, from, to) != nil || m.kind != kindArchiveResponse {
			return data
		}
		edit(&m)
		return m.encode(nil)
	}
}

func TestArchivedEntriesEndAtTheLeadersBase(t *testing.T) {
	c := newSettledCluster(t, 1, 2*time.Millisecond)
	lagging, baseIndex := startLaggingVoter(c, 20, 8)
	c.interceptArchiveResponses(func(m *message) {
		m.entries = append(m.entries, new(entryBox).fill(baseIndex+1, m.term, false, []byte("of another leader")))
	})
	c.waitForConvergence()
	if entries, _ := lagging.disk.Log().Entries(baseIndex+1, baseIndex+2, 0); string(entries[0].Data) != c.committed[baseIndex] {
		c.fail("entry %d is %q, expected %q", baseIndex+1, entries[0].Data, c.committed[baseIndex])
	}
}

// The leader has no archives. The cluster compares each applied entry with the committed one.
func TestDishonestFollowerNeitherForksNorStallsADownload(t *testing.T) {
	for name, edit := range map[string]func(*message){
		"forged entries": func(m *message) {
			m.entries = []*raftpb.Entry{new(entryBox).fill(m.index+1, m.entries[0].GetTerm(), false, []byte("forged"))}
		},
		"one entry at a time": func(m *message) { m.entries = m.entries[:1] },
	} {
		t.Run(name, func(t *testing.T) {
			c := newSettledCluster(t, 1, 20*time.Millisecond)
			startLaggingVoter(c, 2000, 1000)
			c.interceptArchiveResponses(func(m *message) {
				if operator := m.from.Node().Operator(); operator == 1 {
					m.entries = nil
				} else if operator == 2 && len(m.entries) > 0 {
					edit(m)
				}
			})
			c.waitForConvergence()
		})
	}
}

// Batches of the initial size would take 30 s.
func TestDownloadFromADistantLeaderUsesLargeBatches(t *testing.T) {
	c := newSettledCluster(t, 1, 35*time.Millisecond)
	startLaggingVoter(c, 1400, 10_000)
	c.waitForConvergence()
}

func TestMetadataKeepsThatAReplicaIsANewCopy(t *testing.T) {
	for _, stored := range []metadata{{isNewCopy: true}, {isNewCopy: true, incarnations: incarnations{own: incarnation{1, 2}}}, {}} {
		if decoded, err := decodeMetadata(stored.encodeMetadata()); err != nil || decoded != stored {
			t.Errorf("decoded %+v, %v, expected %+v", decoded, err, stored)
		}
	}
}
