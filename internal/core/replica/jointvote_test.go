package replica

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// The outgoing voter is the fourth of the current ones, and the next ones have only three votes, one of them marked.
func TestMarkedVoteOfTheNextVotersCountsOnlyBeforeTheirChange(t *testing.T) {
	c := newSettledCluster(t, 1, 2*time.Millisecond)
	c.waitForJointMembership()
	r := c.nodes[0].replica
	if r.isChangePending {
		t.Fatal("the leader has already proposed to leave the joint configuration")
	}
	var grants []grant
	for _, voter := range r.membership.voters[:4] {
		grants = append(grants, grant{message: message{from: voter}})
	}
	grants[0].setFlag(flagMarked, true)
	appendEntry := func(entryType raftpb.EntryType) {
		r.log.appendEntries([]*raftpb.Entry{{Index: new(r.log.lastIndex + 1), Term: new(r.term), Type: entryType.Enum()}})
	}
	if appendEntry(raftpb.EntryNormal); !r.hasNextQuorum(grants) || r.hasNextQuorum(grants[:3]) {
		t.Error("expected three votes of the next voters to suffice, and two not to")
	}
	if appendEntry(raftpb.EntryConfChangeV2); r.hasNextQuorum(grants) {
		t.Error("a marked vote counts although the next voters may have acted alone")
	}
}
