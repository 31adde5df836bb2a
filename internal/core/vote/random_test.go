package vote

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/replica"
)

// Each node checks rule 5 at every fast share, and that it never also signs the Void. The run then stops two nodes.
func TestRandomFaultsEndEachMemberOnce(t *testing.T) {
	outcomeCounts := map[string]int{}
	for seed := range uint64(300) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c, random := newTestCluster(t), rand.New(rand.NewPCG(seed, 0))
			replyPercent := random.IntN(30)
			for range 100 + random.IntN(500) {
				if n := c.nodes[1+random.IntN(cluster.OperatorCount)]; random.IntN(100) < replyPercent {
					signer := cluster.Operator(1 + random.IntN(cluster.Threshold))
					n.HandleSignReply(signer, makeReply(signer))
				} else {
					c.takeRandomStep(random, n)
				}
			}
			for _, n := range c.nodes[1:] {
				n.isDiskStalled, n.holdsItems = false, false
			}
			for _, i := range random.Perm(cluster.OperatorCount - 1)[:2] {
				c.stopNodes(cluster.Operator(i + 2))
			}
			c.settle()
			c.closeRound()
			c.runFor(signRetryTicks*replica.TickInterval + leaderQueryInterval)
			c.checkOutcomes(outcomeCounts)
		})
	}
	for _, outcome := range []string{"opened", "sealed", "voided by three", "voided by four"} {
		if outcomeCounts[outcome] < 10 {
			t.Errorf("the outcomes are %v, expected at least 10 members %s", outcomeCounts, outcome)
		}
	}
}

func (c *testCluster) takeRandomStep(random *rand.Rand, n *testNode) {
	switch step := random.IntN(100); {
	case step < 1:
		c.log = append(c.log, testEntry{logformat.Members(random.Uint64()) & allMembers, record.PinClosed})
	case step < 3:
		if n.restart(random.Uint64N(n.ledger.head.Index + 1)); n == c.nodes[1] {
			c.tally = nil
		}
	case step < 6:
		n.isDiskStalled, n.holdsItems = random.IntN(3) == 0, random.IntN(3) == 0
	case step < 20:
		n.applyNextEntry()
	case step < 50:
		n.advance()
	case step < 55:
		c.now += replica.TickInterval
		n.Tick()
	case step < 65 && c.tally == nil:
		c.startTally()
	case step < 65:
		c.tally.Add(c.now, roundID)
		c.tally.Process(c.now)
	case len(c.inFlight) > 0:
		i := random.IntN(len(c.inFlight))
		m := c.inFlight[i]
		if c.inFlight = slices.Delete(c.inFlight, i, i+1); step < 95 {
			c.deliver(m)
		}
	}
}

func (c *testCluster) checkOutcomes(counts map[string]int) {
	for position := range allMembers.All() {
		shareCount := 0
		for _, n := range c.nodes[1:] {
			if n.released.Contains(position) {
				shareCount++
			}
		}
		switch isOpened := shareCount >= cluster.FastThreshold; {
		case isOpened && c.listValidlySealed().Contains(position):
			counts["opened"]++
		case c.listValidlySealed().Contains(position):
			counts["sealed"]++
		case !isOpened && c.voided[3].Contains(position):
			counts["voided by three"]++
		case !isOpened && c.voided[4].Contains(position):
			counts["voided by four"]++
		default:
			c.Errorf("position %d has %d fast shares and the sealed sums %x, and the Voids are %b", position, shareCount, c.sealed[position], c.voided)
		}
	}
}
