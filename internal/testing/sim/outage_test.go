package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/testing/history"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// Three followers pause just before the leader appends the payment, so it commits with an old timestamp.
// The client repeats one signed request until it has an answer.
func TestOutageRefusesNoPayment(t *testing.T) {
	for _, c := range []struct {
		outage                    time.Duration
		hasValidUntil, isReplaced bool
	}{
		{28 * time.Second, false, false},
		{32 * time.Second, false, true}, // A blockhash lasts 30 s.
		{32 * time.Second, true, false},
		{40 * time.Second, true, true},
		{70 * time.Second, false, true},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			runScript(t, func(s *scenario) {
				start, p := s.getTime(), s.newValidPayment()
				if c.hasValidUntil {
					p.validUntil = s.getUnixMilli() + transactionLifetime.Milliseconds()
				}
				s.putPayment(p, nil)
				for _, n := range s.nodes[2:] {
					n.process.pause(c.outage)
				}
				s.runFor(c.outage)
				s.endOutage(cluster.AllOperators, start)
				s.finish()
				isInterrupted := len(s.monitor.references[0].evaluations) == 2
				s.require(isInterrupted || c.outage < ledger.SigningTimeout*time.Millisecond, "the outage did not interrupt the signing")
				s.require(p.answer.Status == api.StatusSigned && p.replacementCount > 0 == c.isReplaced,
					"the payment is %s after %d replacements", p.answer.Status, p.replacementCount)
			})
		})
	}
}

// A seal is final, and its signature needs a quorum once more to open.
func TestSealBeforeAnOutageGivesNoExpiredSignature(t *testing.T) {
	runScript(t, func(s *scenario) {
		const outage = 35 * time.Second
		for _, n := range s.nodes {
			n.rewrite = dropMessages[*peerproto.MaskShares]
		}
		start, p := s.getTime(), s.newValidPayment()
		p.validUntil = s.getUnixMilli() + 10_000
		s.putPayment(p, nil)
		s.runFor(100 * time.Millisecond)
		for _, n := range s.nodes[2:] {
			n.process.pause(outage)
		}
		s.runFor(outage)
		s.require(p.answer == nil, "the payment has an answer during the outage")
		for _, n := range s.nodes {
			n.rewrite = nil
		}
		s.endOutage(cluster.AllOperators, start)
		s.finish()
		var violation error
		if p.answer.Status == api.StatusSigned && p.replacementCount == 0 {
			violation = fmt.Errorf("bytes that are over %v old are signed and counted", outage)
		}
		knownbug.ExpectFailure(t, violation)
	})
}

// The backlog is many times the window that a new leader starts with.
func TestBacklogOfAnOutageIsQueuedAndNotShed(t *testing.T) {
	runScript(t, func(s *scenario) {
		const count = 1000
		s.wallet = s.addWallet(count * paymentAmount)
		signedCount := 0
		for range count {
			submitCommand(s.nodes[0].process.set, 0, s.signPayment(s.newValidPayment()), func(outcome ledger.Outcome, err error) {
				s.require(err == nil && outcome.Payment.Status == api.StatusSigned, "a payment got %+v and error %v", outcome, err)
				signedCount++
			})
		}
		s.waitUntil(history.MaxWait, "payments wait in the intake", func() bool { return s.nodes[0].process.set.Intake.GetStatus().WaitingCount > 0 })
		s.waitUntil(history.MaxWait, "the backlog is signed", func() bool { return signedCount == count })
	})
}
