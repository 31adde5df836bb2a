package dkls

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/crypto/party"
	"github.com/cuvane/cuvane/internal/crypto/supply"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// limitedNetwork gives each direction of each bulk connection a quarter of a node's uplink.
type limitedNetwork struct {
	*network
	bytesPerTick int
	queues       [party.OperatorCount + 1][party.OperatorCount + 1]struct {
		packets   []packet
		sentBytes int
	}
}

func newLimitedNetwork(t testing.TB, operators party.OperatorSet, uplinkMbit int) *limitedNetwork {
	n := &limitedNetwork{
		network:      newNetworkWithPool(t, operators, 32*supply.BatchBytes).skipBaseOTs(),
		bytesPerTick: uplinkMbit * 1_000_000 / 8 / (party.OperatorCount - 1) / int(time.Second/TickInterval),
	}
	n.intercept, n.interceptSupply = n.enqueuePacket, n.enqueuePacket
	return n
}

func (n *limitedNetwork) enqueuePacket(from, to party.Operator, p packet) (isDelivered bool) {
	if !(Message{Data: p}).IsPrecomputation() {
		return true
	}
	n.queues[from][to].packets = append(n.queues[from][to].packets, p)
	return false
}

func (n *limitedNetwork) advanceTick() {
	for from := range n.queues {
		for to := range n.queues[from] {
			queue := &n.queues[from][to]
			for queue.sentBytes += n.bytesPerTick; len(queue.packets) > 0 && queue.sentBytes >= len(queue.packets[0]); {
				queue.sentBytes -= len(queue.packets[0])
				n.links[from][to], queue.packets = append(n.links[from][to], queue.packets[0]), queue.packets[1:]
			}
			if len(queue.packets) == 0 {
				queue.sentBytes = 0
			}
		}
	}
	n.runTicks(1)
}

// startBacklog starts enough sessions to fill the largest window of OT.
func (n *limitedNetwork) startBacklog(signers party.OperatorSet) {
	for range baseWindowSize * batchSize {
		n.startRound(signers)
	}
}

func (n *limitedNetwork) countDepletedPairs() (count int) {
	for _, engine := range n.engines[1:] {
		for node := range engine.peers {
			if engine.supplier.CountCorrelations(node) == 0 {
				count++
			}
		}
	}
	return count
}

func TestOTDoesNotStarveTheSupply(t *testing.T) {
	slowtest.SkipIfShort(t)
	for uplinkMbit, limit := range map[int]time.Duration{20: 5 * time.Second, 100: 1500 * time.Millisecond} {
		t.Run(fmt.Sprint(uplinkMbit, " Mbit"), func(t *testing.T) {
			t.Parallel()
			n := newLimitedNetwork(t, party.AllOperators, uplinkMbit)
			for _, signers := range []party.OperatorSet{0b00111, 0b11001, 0b11010, 0b11100} { // These include every pair.
				n.startBacklog(signers)
			}
			for range limit / TickInterval {
				if n.advanceTick(); n.countDepletedPairs() == 0 {
					return
				}
			}
			t.Errorf("%d ordered pairs have no pooled correlations after %v, expected 0", n.countDepletedPairs(), limit)
		})
	}
}

func TestOTReachesItsLargestWindowWithoutTheSupply(t *testing.T) {
	for name, test := range map[string]struct {
		connected  party.OperatorSet
		uplinkMbit int
	}{
		"silent contributors":       {party.AllOperators, 1000},
		"disconnected contributors": {firstThree, 100},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newLimitedNetwork(t, test.connected, test.uplinkMbit)
			n.interceptSupply = func(_, _ party.Operator, _ packet) bool { return false }
			n.startBacklog(firstThree)
			n.startBacklog(firstThree)
			pool := n.engines[1].peers[getNode(2)].pool
			for tick := uint64(0); tick < timeoutTicks && pool.receivedCount < 4*batchSize; tick++ {
				n.advanceTick()
			}
			if len(pool.requests) != baseWindowSize {
				t.Errorf("%d batches are outstanding, expected %d", len(pool.requests), baseWindowSize)
			}
		})
	}
}

// The channels deliver at different ticks, so each serves other sessions if the oldest ones keep timing out.
func TestOverloadedOTStillFinishesSessions(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const correlationsPerSecond = 24
	n := newLimitedNetwork(t, firstThree, 40)
	n.advanceTick()
	n.queues[1][2].sentBytes = -15 * n.bytesPerTick
	var open []*round
	signedCount := 0
	for tick := range 4 * timeoutTicks {
		open = append(open, n.startRound(firstThree), n.startRound(firstThree))
		n.advanceTick()
		open = slices.DeleteFunc(open, func(r *round) bool {
			results := slices.Concat(r.results[:]...)
			if slices.ContainsFunc(results, func(result MemberResult) bool { return result.Err != nil }) {
				for signer := range firstThree.All() {
					n.engines[signer].Cancel(r.requests[signer].SessionID)
				}
				return true
			}
			if len(results) == party.Threshold && tick >= 2*timeoutTicks {
				signedCount++
			}
			return len(results) == party.Threshold
		})
	}
	if expected := correlationsPerSecond * int(2*Timeout/time.Second) * 3 / 4; signedCount < expected {
		t.Errorf("%d sessions finished in the last %v, expected at least %d", signedCount, 2*Timeout, expected)
	}
}

// With baseWindowSize, a round trip of 160 ms would limit a channel to 800 correlations a second.
func TestRoundTripDoesNotLimitOT(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const roundTripTicks, sessionCount = 8, 4 * maxWindowSize * batchSize
	n := newNetwork(t, firstThree).skipBaseOTs()
	n.runUntilIdle()
	var delayed [roundTripTicks][]packet
	tick := 0
	n.intercept = func(from, to party.Operator, p packet) bool {
		if from == 1 && to == 2 && p.getKind() == kindExtension {
			delayed[tick%roundTripTicks] = append(delayed[tick%roundTripTicks], p)
		}
		return from == 2 && p.getKind() == kindMultiply
	}
	engine := n.engines[1]
	engine.RecordRoundTrip(getNode(2), roundTripTicks*TickInterval)
	for range sessionCount {
		n.startSigners(n.newRound(firstThree), party.NewOperatorSet(1))
	}
	for n.runUntilIdle(); len(engine.peers[getNode(2)].waiting) > 0; n.runTicks(1) {
		if tick++; tick > sessionCount/(baseWindowSize*batchSize)*roundTripTicks/2 {
			t.Fatalf("%d sessions wait after %d ticks, expected twice the rate of the base window", len(engine.peers[getNode(2)].waiting), tick)
		}
		n.links[1][2], delayed[tick%roundTripTicks] = delayed[tick%roundTripTicks], nil
	}
}
