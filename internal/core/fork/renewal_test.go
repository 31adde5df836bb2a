package fork

import (
	"errors"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// evictHashes extends all logs, and makes the hashes of the earlier entries unloadable, as an outage of the stores does.
func (c *testCluster) evictHashes() {
	unloadedIndex := uint64(len(c.nodes[1].log))
	for _, n := range c.all {
		n.log += strings.Repeat("b", maxCertificateLag)
	}
	c.runTicks(4 * announceTicks)
	for _, n := range c.all {
		n.lastUnloadedIndex = unloadedIndex
	}
}

func TestRestartNeedsNoHashOfAnOldCertificate(t *testing.T) {
	c := newTestCluster(t)
	isReleased := c.nodes[1].addForkChecked()
	c.runTicks(saveTicks)
	c.require(*isReleased, "node 1 has no certificate")
	c.evictHashes()
	for _, n := range c.all {
		n.restart()
		c.runTicks(2)
		c.require(*n.addApplied(), "a restarted replica waits for the hashes of an old certificate")
	}
}

func TestReplicaReportsThatItWaitsForHashes(t *testing.T) {
	c := newTestCluster(t)
	c.evictHashes()
	n := c.nodes[1]
	n.receiveHead(2, n.log, c.signHead(2, "a"), c.signHead(3, "a"), c.signHead(4, "a"))
	c.runTicks(TimeoutTicks)
	c.require(!n.IsAwaitingHashes(), "a short load counts as a wait")
	c.runTicks(hashLoadTicks)
	c.require(n.IsAwaitingHashes() && !*n.addApplied(), "the replica does not report that it cannot release")
	n.lastUnloadedIndex = 0
	c.runTicks(1)
	c.require(!n.IsAwaitingHashes() && *n.addApplied(), "the replica still waits after the load")
}

func TestLaggingOperatorsCertificateStopsNoReplicaWithoutHashes(t *testing.T) {
	c := newTestCluster(t)
	lagging, n := c.nodes[5], c.nodes[1]
	isReleased := lagging.addForkChecked()
	c.runTicks(saveTicks)
	c.require(*isReleased, "node 5 has no certificate")
	c.isolate(lagging)
	c.evictHashes()
	lagging.log, c.isLost = "a", nil
	lagging.restart()
	n.restart()
	c.runTicks(4 * announceTicks)
	var violation error
	if !*n.addApplied() {
		violation = errors.New("a replica releases nothing, because it cannot load the hashes of a lagging operator's certificate")
	}
	knownbug.ExpectFailure(t, violation)
}
