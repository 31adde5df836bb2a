package main

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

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

// lateSiblingNode is a node with one replica until drainedAt. Its only sibling's status is late until responsiveAt.
type lateSiblingNode struct{ responsiveAt, drainedAt time.Time }

func (n lateSiblingNode) GetStatus(context.Context, string) (*api.NodeStatus, error) {
	status := &api.NodeStatus{Node: "1.1", IsReady: true, IsDraining: true}
	status.Peers = []api.PeerStatus{{Node: "1.2", IsResponsive: !time.Now().Before(n.responsiveAt)}}
	if time.Now().Before(n.drainedAt) {
		status.Replicas = make([]api.ReplicaStatus, 1)
	}
	return status, nil
}

func TestDrainWaitsThreeSecondsForALateSibling(t *testing.T) {
	for delay, isErrorExpected := range map[time.Duration]bool{3 * time.Second: false, 4 * time.Second: true} {
		synctest.Test(t, func(t *testing.T) {
			source := lateSiblingNode{responsiveAt: time.Now().Add(delay), drainedAt: time.Now().Add(time.Hour)}
			_, err := waitForDrainTarget(t.Context(), source, "")
			if (err != nil) != isErrorExpected || err != nil && !strings.Contains(err.Error(), "its status is late") {
				t.Errorf("delay %v: error is %v, expected an error about the late status: %t", delay, err, isErrorExpected)
			}
		})
	}
}

func TestDrainProgressNamesALateSibling(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := lateSiblingNode{responsiveAt: time.Now().Add(time.Second), drainedAt: time.Now().Add(2 * time.Second)}
		const expected = "Replicas left: 1 (node 1.2 is connected, but its status is late: if this lasts, check its load and its link)\n" +
			"Replicas left: 1\n"
		var output strings.Builder
		if err := waitUntilDrained(t.Context(), source, "", &output); err != nil || output.String() != expected {
			t.Errorf("output is %q with error %v, expected %q", output.String(), err, expected)
		}
	})
}
