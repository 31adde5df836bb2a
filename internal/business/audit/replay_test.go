package audit

import (
	"testing"

	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

func TestReplayVerifiesTheRequestOfEachChargedPaymentOnce(t *testing.T) {
	type report struct {
		phase              record.Phase
		hasSeal, isCharged bool
	}
	for name, c := range map[string]struct {
		reports    []report
		isVerified bool
	}{
		"ordinary round": {[]report{{record.PhaseSigning, false, false}, {record.PhaseSealed, true, true}, {record.PhaseFinal, true, true}}, true},
		"direct round":   {[]report{{record.PhaseSigning, false, false}, {record.PhaseFinal, false, true}}, true},
		"refusal":        {[]report{{record.PhaseSigning, false, false}, {record.PhaseFinal, false, false}}, false},
	} {
		r, p := new(replayer), &ledger.Payment{Evaluation: &ledger.Evaluation{Request: &logformat.Request{Kind: logformat.PutPayment}}}
		for _, report := range c.reports {
			if p.Phase = report.phase; report.hasSeal {
				p.Seal = new(logformat.Seal)
			}
			if report.isCharged {
				p.Record.Signers = 0b111
			}
			r.HandlePayment(p)
		}
		if count, err := len(r.sealed), r.verifySealed(); count > 1 || (err != nil) != c.isVerified {
			t.Errorf("%s: %d requests without a signature gave error %v, expected one with an error: %t", name, count, err, c.isVerified)
		}
	}
}
