package main

import (
	"strings"
	"testing"

	"github.com/cuvane/cuvane/api"
)

func TestDrainReportsWhyItHasNoTarget(t *testing.T) {
	drained := api.PeerStatus{Node: "1.3", IsResponsive: true, IsDraining: true}
	for name, test := range map[string]struct {
		siblings []api.PeerStatus
		expected string
	}{
		"responsive":       {[]api.PeerStatus{{Node: "1.2"}, drained, {Node: "1.4", IsResponsive: true}}, ""},
		"slow":             {[]api.PeerStatus{{Node: "1.2"}}, "node 1.2 is connected"},
		"slow and drained": {[]api.PeerStatus{{Node: "1.2"}, drained}, "node 1.2 is connected"},
		"drained":          {[]api.PeerStatus{drained}, "drain --cancel"},
		"disconnected":     {nil, "or cannot reach the others"},
	} {
		status := &api.NodeStatus{Node: "1.1", Replicas: make([]api.ReplicaStatus, 1), Peers: test.siblings}
		status.Peers = append(status.Peers, api.PeerStatus{Node: "1.1", IsResponsive: true}, api.PeerStatus{Node: "2.1", IsResponsive: true})
		if err := checkDrainTarget(status); (err == nil) != (test.expected == "") || err != nil && !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%s: error is %v, expected %q", name, err, test.expected)
		}
	}
}
