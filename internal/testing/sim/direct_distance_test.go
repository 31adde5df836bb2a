package sim

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
)

func TestLeaderChoosesTheKindOfRoundByTheRoundTrip(t *testing.T) {
	requireDirectRounds(t)
	runScript(t, func(s *scenario) {
		s.wallet, s.tuning.MinDirectRoundTrip = s.addWallet(api.Dollar), 6*time.Millisecond
		s.killAll()
		s.healAll()
		for _, step := range []struct {
			delay         time.Duration
			expectedCount uint64
		}{{time.Millisecond, 0}, {15 * time.Millisecond, 1}, {time.Millisecond, 0}} {
			s.latency = step.delay
			s.runFor(3 * time.Second)
			counter := &s.findLeader(0).process.set.Coordinators.Counters.DirectRounds
			initialCount := counter.Load()
			s.pay(s.newValidPayment(), api.StatusSigned)
			count := counter.Load() - initialCount
			s.require(count == step.expectedCount, "one-way delays of %v gave %d direct rounds, expected %d", step.delay, count, step.expectedCount)
		}
	})
}

// The paused nodes still count as responsive.
func TestQuietVotersGetNoDirectRound(t *testing.T) {
	runDirect(t, func(d *directScript) {
		counter := &d.findLeader(0).process.set.Coordinators.Counters.DirectRounds
		initialCount := counter.Load()
		for _, n := range d.listNodes(cluster.AllOperators.Without(d.findLeader(0).id.Operator()))[:2] {
			n.process.pause(300 * time.Millisecond)
		}
		d.runFor(120 * time.Millisecond)
		d.pay(d.newValidPayment(), api.StatusSigned)
		d.require(counter.Load() == initialCount, "the leader opened a direct round beside two quiet voters")
	})
}

func TestEditWaitsForNoDirectRound(t *testing.T) {
	runDirect(t, func(d *directScript) {
		d.setLatency(35 * time.Millisecond)
		leader := d.findLeader(0)
		lastIndex := leader.getStatus(0).LastIndex
		d.submitPayment(d.newValidPayment())
		d.waitUntil(time.Second, "the leader appends the request", func() bool { return leader.getStatus(0).LastIndex > lastIndex })
		isApplied, business := false, *d.businesses[0].policy
		business.Version++
		edit := d.signRequest(d.credentials.admin, "PUT", d.businesses[0].getPath(), &business)
		submitCommand(leader.process.set, 0, edit, func(outcome ledger.Outcome, err error) { isApplied = err == nil && outcome.Problem == nil })
		d.runFor(3 * d.latency)
		d.require(isApplied, "the edit has not taken effect after a round trip and a half")
	})
}
