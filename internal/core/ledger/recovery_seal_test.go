package ledger

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/wire"
)

func TestUncommittedSealIsNeverOpened(t *testing.T) {
	for downtime, expectedTotal := range map[time.Duration]api.Amount{time.Second: 11, 72 * time.Hour: 10} {
		f := newFixture(t)
		sealPayment := func(requestID string, amount api.Amount) wire.Seal {
			seal := newSeal(f.reserve(requestID, amount).Open)
			f.now++
			f.apply(wire.AppendSeal(nil, seal))
			return seal
		}
		seals := []wire.Seal{sealPayment("committed", 1), sealPayment("uncommitted", 10)}
		startTime := f.now
		for _, delay := range []time.Duration{downtime, time.Second} { // The second recovery charges nothing again.
			f.recoverWithUncommitted(startTime)
			f.advance(delay)
			for _, seal := range seals {
				f.apply(wire.AppendRecord(nil, newRecord(seal)))
			}
			f.expect(f.getPayment("committed"), "signed")
			f.expectUnknownOutcome(f.getPayment("uncommitted"))
			f.expectBudget(expectedTotal, 0)
			f.expectBusinessTotal(expectedTotal)
		}
	}
}

func TestRestartedRecoveryChargesTheCurrentDay(t *testing.T) {
	f := newFixture(t)
	f.reserve("pending", 300)
	f.recoverWithUncommitted(f.now + 1)
	f.recoverWithUncommitted(f.now + 1)
	f.advance(72 * time.Hour)
	f.expectUnknownOutcome(f.getPayment("pending"))
	f.expectBudget(300, 0)
}

func TestRecoveryFreezeOfEntryVersion2SignsNoLostPayment(t *testing.T) {
	// Each list has the values of Frozen in the policies that follow the recovery's.
	for name, c := range map[string]struct {
		frozenValues []bool
		expected     string
	}{
		"unreconciled": {nil, "outcome_unknown"},
		"reconciled":   {[]bool{true, true}, "outcome_unknown"},
		"frozen again": {[]bool{true, false, true}, "business_frozen"},
	} {
		t.Run(name, func(t *testing.T) {
			f, upgraded := newFixture(t), newEmptyFixture(t, 1)
			f.reserve("pending", 300)
			f.recoverAfter(time.Second)
			for _, isFrozen := range c.frozenValues {
				f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.Frozen = isFrozen }), "ok")
			}
			for _, entry := range f.entries {
				upgraded.applyEntry(append([]byte{byte(wire.EntryVersion2)}, entry[1:]...))
			}
			upgraded.now = f.now
			upgraded.expect(upgraded.getPayment("pending"), "pending_approval")
			upgraded.expect(upgraded.reserve("lost", 1), c.expected)
			expectEqual(t, "the open payment has ended", upgraded.getPayment("pending").Payment.Status == api.StatusFailed, c.expected == "outcome_unknown")
		})
	}
}
