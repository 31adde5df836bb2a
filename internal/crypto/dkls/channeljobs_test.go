package dkls

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/crypto/party"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// Each turn stands for one wait for a core, which limited a channel to one batch in two turns when each step had its own job.
func TestChannelNeedsFewTurnsForManyBatches(t *testing.T) {
	t.Parallel()
	const batchCount = 32
	n, turnCount := newDigitPair(t, batchCount), 0
	for n.collectOutput(); n.engines[1].supplier.CountCorrelations(getNode(2)) < batchCount*batchSize; n.collectOutput() {
		if turnCount++; turnCount > batchCount {
			t.Fatalf("%d batches need more than %d turns", batchCount, batchCount)
		}
		for operator := range firstTwo.All() {
			jobs, link := n.jobs[operator], &n.links[3-operator][operator]
			if len(jobs) > 1+maxRunningBatches {
				t.Fatalf("operator %d has %d jobs, expected at most %d", operator, len(jobs), 1+maxRunningBatches)
			}
			for _, job := range jobs {
				job.Run()
				n.engines[operator].CompleteJob(job)
			}
			for _, p := range *link {
				if err := n.engines[operator].HandleMessage(getNode(3-operator), p); err != nil {
					t.Fatal(err)
				}
			}
			n.jobs[operator], *link = nil, nil
		}
	}
}

func TestOnlyAQueueLowersTheRateOfOT(t *testing.T) {
	const roundTrip, initialRate = 2 * TickInterval, 2000
	for duration, isLowered := range map[time.Duration]bool{3 * roundTrip: false, computeWindowTime(roundTrip): true} {
		p := &pool{rate: initialRate, receivedCount: batchSize, requests: []batchRequest{{outstandingCount: 1}}}
		if p.completeRequest(uint64(duration/TickInterval), roundTrip, 1); (p.rate < initialRate) != isLowered {
			t.Errorf("after a single batch in %v, the rate is %v", duration, p.rate)
		}
	}
}

func TestRefillExpectsTwoRoundTripsOfTheDigitVOLE(t *testing.T) {
	const roundTripTicks = 5
	p := &pool{receivedCount: batchSize, requests: []batchRequest{{outstandingCount: 1}}}
	if p.completeRequest(2*roundTripTicks, roundTripTicks*TickInterval, 2); p.pacer != (refillPacer{extraCount: 1}) {
		t.Errorf("the pacer is %+v, expected one more batch and no pause", p.pacer)
	}
}

// A batch takes 160 ms, in which the demand is 384 correlations.
func TestReserveCoversTheDelayOfOT(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const roundTripTicks, usesPerTick = 8, 48
	n, tick := newNetwork(t, firstTwo).skipBaseOTs(), 0
	var delayed [roundTripTicks][]packet
	n.intercept = func(from, _ party.Operator, p packet) bool {
		if from == 1 && p.getKind() == kindExtension {
			delayed[tick%roundTripTicks] = append(delayed[tick%roundTripTicks], p)
		}
		return from == 2 && p.getKind() == kindMultiply
	}
	engine, p := n.engines[1], n.engines[1].peers[getNode(2)]
	engine.RecordRoundTrip(p.node, roundTripTicks*TickInterval)
	engine.AddDemand(p.node, 100)
	p.pool.receivedCount, p.pool.rate = 2*maxPoolSize*usesPerGrowth, usesPerTick/TickInterval.Seconds()
	for ; tick < 4*roundTripTicks; tick++ {
		n.links[1][2], delayed[tick%roundTripTicks] = append(n.links[1][2], delayed[tick%roundTripTicks]...), nil
		n.runTicks(1)
		for range usesPerTick {
			if _, isPresent := p.takeBobCorrelation(0); !isPresent && tick > 2*roundTripTicks {
				t.Fatalf("the reserve is empty at tick %d", tick)
			}
		}
		engine.refillPool(p)
		n.runUntilIdle()
		if !engine.GetCorrelationPoolStatus().Peers[0].IsExhausted {
			t.Fatalf("the reserve counts as a pool at tick %d", tick)
		}
	}
}
