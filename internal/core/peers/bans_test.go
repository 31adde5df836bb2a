package peers

import (
	"testing"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/cluster/clustertest"
)

func TestBanFollowsTheOperatorAndNotItsSlot(t *testing.T) {
	var stored []Ban
	bans, second := NewBans(nil, func(list []Ban) { stored = list }), clustertest.NewFirstEpoch().DraftSuccessor("rrrcn")
	expectBanned := func(event string, expected ...cluster.Operator) {
		t.Helper()
		if actual := bans.Get(); actual != cluster.NewOperatorSet(expected...) {
			t.Errorf("after %s, operators %v are banned, expected %v", event, actual.ListNumbers(), expected)
		}
	}
	bans.AddAll(cluster.NewOperatorSet(3, 4, 5), 0)
	bans.SetManifests(second.BuildChain())
	bans.Add(5, 0)
	expectBanned("a replacement, and a late report about the departed operator", 3, 4)
	bans.Add(5, 1)
	bans = NewBans(stored, nil)
	bans.SetManifests(second.DraftSuccessor("rrrnr").BuildChain())
	expectBanned("a ban of the newcomer, a restart and another replacement", 3, 5)
}
