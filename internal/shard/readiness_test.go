package shard

import (
	"testing"

	"github.com/cuvane/cuvane/internal/cluster"
	"github.com/cuvane/cuvane/internal/replica"
)

func TestReplicaConditions(t *testing.T) {
	voter := replica.Status{IsCaughtUp: true, Leader: cluster.NewNodeID(2, 1)}
	for name, test := range map[string]struct {
		status                           Status
		isOnSibling, isReady, isCaughtUp bool
	}{
		"voter":                   {Status{Status: voter, IsHosted: true}, false, true, true},
		"held by a sibling":       {Status{}, true, true, true},
		"arriving from a sibling": {Status{IsHosted: true}, true, true, false},
		"halted while arriving":   {Status{Status: voter, IsHosted: true, IsHalted: true}, true, false, false},
		"rebuilding":              {Status{IsHosted: true}, false, false, false},
		"held by no node":         {Status{}, false, false, false},
	} {
		isReady, isCaughtUp := isReplicaReady(&test.status, test.isOnSibling), isReplicaCaughtUp(&test.status, test.isOnSibling)
		if isReady != test.isReady || isCaughtUp != test.isCaughtUp {
			t.Errorf("%s: ready = %t, caught up = %t, expected %t and %t", name, isReady, isCaughtUp, test.isReady, test.isCaughtUp)
		}
	}
}
