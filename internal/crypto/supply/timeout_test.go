package supply

import (
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/crypto/party"
)

// runWithDelay keeps one run of bobID open for the given duration, and delays each selected message.
// It drops the messages that are still delayed at the end.
func (n *network) runWithDelay(duration, delay time.Duration, isSelected func(envelope) bool) {
	var now time.Duration
	delayed := map[time.Duration][]envelope{}
	n.intercept = func(e envelope) bool {
		if isSelected(e) {
			delayed[now+delay] = append(delayed[now+delay], e)
		}
		return !isSelected(e)
	}
	for ; now < duration; now += TickInterval {
		for _, e := range delayed[now] {
			if err := n.nodes[e.to].HandleMessage(e.from, e.data); err != nil {
				n.Fatal(err)
			}
		}
		if len(n.getPeer(bobID, aliceID).bob.runs) == 0 {
			n.startRun()
		}
		n.runTicks(1)
	}
}

func isContribution(e envelope) bool { return e.getKind() == kindContribution }

// A run takes four delays at Bob, two at Alice, and one at a contributor.
func TestEveryRoleAdaptsItsTimeoutToSlowLinks(t *testing.T) {
	n := newNetwork(t, 4)
	n.runWithDelay(time.Minute, 1500*time.Millisecond, func(envelope) bool { return true })
	for _, id := range n.ids {
		if slices.ContainsFunc(n.nodes[id].ListPeers(), func(status PeerStatus) bool { return status.CorrelationCount == 0 }) {
			t.Fatalf("node %v lacks correlations for a peer after a minute", id)
		}
	}
	n.takeCorrelation(aliceID, bobID)
}

func TestRunWithASilentContributorExpires(t *testing.T) {
	for name, test := range map[string]struct{ earlierDelay, idleTime, limit time.Duration }{
		"no late message":      {0, 0, 2 * time.Second},
		"recent late messages": {15 * time.Second, 0, 16 * time.Second},
		"old late messages":    {15 * time.Second, time.Minute, 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 0)
			bob := &n.getPeer(bobID, aliceID).bob
			n.runWithDelay(test.earlierDelay+time.Second, test.earlierDelay, isContribution)
			n.runTicks(uint64(test.idleTime / TickInterval))
			bob.abortRuns()
			n.intercept = func(e envelope) bool { return !isContribution(e) || e.from != getNode(5) }
			for range 10 {
				n.runTicks(retryTicks)
				if n.makeBatch(); len(bob.runs) != 1 {
					t.Fatalf("%d runs have started, expected 1", len(bob.runs))
				}
				if n.runTicks(uint64(test.limit/TickInterval) + 1); len(bob.runs) != 0 {
					t.Fatalf("the run is open after %v", test.limit)
				}
			}
			if n.runTicks(uint64(17 * time.Second / TickInterval)); len(n.nodes[bobID].timeout.failedStartTicks) != 0 {
				t.Error("failedStartTicks is not empty 17 s after the last run")
			}
		})
	}
}

func TestSlowContributorIsReplacedByItsSibling(t *testing.T) {
	n := newNetwork(t, 0, party.NewNodeID(5, 2))
	n.runWithDelay(10*time.Second, 3*time.Second, isContribution)
	p := n.getPeer(bobID, aliceID)
	p.bob.abortRuns()
	p.bob.contributors = honestContributors
	for range 8 {
		n.runWithDelay(3*time.Second+TickInterval, 3*time.Second, func(e envelope) bool { return isContribution(e) && e.from == getNode(5) })
		if p.bob.contributors[2] == party.NewNodeID(5, 2) {
			return
		}
		p.bob.abortRuns()
	}
	t.Error("eight slow runs did not choose node 5.2")
}
