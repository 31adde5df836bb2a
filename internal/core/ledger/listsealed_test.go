package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// All entries but an expiry's have the log time of the common refusal.
func TestFirstRefusalTimeExcludesOnlyEarlierEvaluations(t *testing.T) {
	var seal logformat.Seal
	for name, refusePayment := range map[string]func(*fixture){
		"evaluation":   func(f *fixture) { f.reserve("later", 1_000_000) },
		"rejection":    func(f *fixture) { f.decide(approver1, "pending", api.DecisionReject) },
		"cancellation": func(f *fixture) { f.call(agent1, "DELETE", "/wallets/w/payments/pending", nil) },
		"abort":        func(f *fixture) { f.apply(logformat.AppendAbort(nil, signAbort(seal, 2, "denied"))) },
		"second evaluation": func(f *fixture) {
			f.call(admin1, "POST", "/freeze", nil)
			f.apply(logformat.AppendSeal(nil, seal))
		},
		"expiry":    func(f *fixture) { f.advance(48 * time.Hour) },
		"open seal": func(f *fixture) { f.apply(logformat.AppendSeal(nil, seal)) },
	} {
		f := newFixture(t)
		f.reserve("pending", 300)
		seal = newSeal(f.reserve("signing", 1).Open)
		f.expect(f.reserve("common", 1_000_000), "per_payment_limit_exceeded")
		index, minTime := f.meta.Head.Index, uint64(f.meta.Head.Time)
		expectEqual(t, "time without a later refusal", f.FindFirstRefusalTime(index, minTime), minTime+1)
		refusePayment(f)
		expected := uint64(f.meta.Head.Time)
		f.advance(time.Second)
		f.reserve("last", 1_000_000)
		expectEqual(t, "time of the "+name, f.FindFirstRefusalTime(index, minTime), expected)
	}
}

// The state does not hold the index of a rejection's entry.
func TestFirstRefusalTimeExcludesAnEarlierRejection(t *testing.T) {
	var seal logformat.Seal
	for name, refusePayment := range map[string]func(*fixture){
		"rejection":    func(f *fixture) { f.expect(f.decide(approver1, "pending", api.DecisionReject), "approval_rejected") },
		"cancellation": func(f *fixture) { f.call(agent1, "DELETE", "/wallets/w/payments/pending", nil) },
		"objection":    func(f *fixture) { f.apply(logformat.AppendAbort(nil, signAbort(seal, 2, "denied"))) },
		"expiry":       func(f *fixture) { f.advance(48 * time.Hour) },
	} {
		f := newFixture(t)
		f.reserve("pending", 300)
		seal = newSeal(f.reserve("signing", 1).Open)
		f.advance(time.Second)
		refusePayment(f)
		var violation error
		if actual := f.FindFirstRefusalTime(f.meta.Head.Index, uint64(f.FindLastEvaluationTime(f.meta.Head.Index))); actual <= uint64(f.meta.Head.Time) {
			violation = fmt.Errorf("%s: FindFirstRefusalTime = %d, expected more than %d", name, actual, f.meta.Head.Time)
		}
		knownbug.ExpectFailure(t, violation)
	}
}
