package watchdog

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/replica"
)

// idleHost is a follower whose leader appends nothing.
type idleHost struct{}

func (idleHost) IsAuthentic(*logformat.Request) bool  { return true }
func (idleHost) GetAppliedIndex() uint64              { return 1 }
func (idleHost) ListOtherFollowers() []cluster.NodeID { return nil }

func (idleHost) Precheck(*logformat.Request) (ledger.Outcome, bool, error) {
	return ledger.Outcome{}, false, nil
}

func TestPacingDelayExtendsTheTimeToAnAccusation(t *testing.T) {
	for _, delay := range []time.Duration{0, 500 * time.Millisecond} {
		var w Watchdog
		var tracker CallTracker
		var elapsed time.Duration
		for call := (&Call{PacingDelay: delay}); w.GetAccused() == 0; elapsed += replica.TickInterval {
			w.Tick(cluster.NewNodeID(1, 1), 0)
			tracker.Tick(&w, idleHost{}, call, 0)
		}
		if elapsed != appendTimeout+delay {
			t.Errorf("the leader was accused after %v, expected %v", elapsed, appendTimeout+delay)
		}
	}
}

// signingHost is an idleHost whose ledger has reserved one request.
type signingHost struct {
	idleHost
	reserved *logformat.Request
}

func (h signingHost) Precheck(request *logformat.Request) (ledger.Outcome, bool, error) {
	if request == h.reserved {
		return ledger.Outcome{Open: &ledger.Payment{Phase: record.PhaseSigning}}, true, nil
	}
	return ledger.Outcome{}, false, nil
}

func TestReservedPaymentHidesNoCallThatAwaitsItsAppend(t *testing.T) {
	const pacingDelay = 100 * time.Millisecond
	for name, test := range map[string]struct {
		// answeredIndex selects the call that is answered after the second tick, if any.
		answeredIndex int
		expected      time.Duration
	}{
		"no answer":                  {-1, replica.TickInterval + appendTimeout + pacingDelay},
		"reserved payment is signed": {0, 2*replica.TickInterval + appendTimeout + pacingDelay},
		"later call is shed":         {1, answerTimeout},
	} {
		var w Watchdog
		var tracker CallTracker
		var elapsed time.Duration
		calls := []*Call{{Request: new(logformat.Request)}, {Request: new(logformat.Request), PacingDelay: pacingDelay}, nil}
		for tick := 0; w.GetAccused() == 0 && elapsed < time.Minute; tick, elapsed = tick+1, elapsed+replica.TickInterval {
			if tick == 2 && test.answeredIndex >= 0 {
				calls[test.answeredIndex].Finish(true)
			}
			w.Tick(cluster.NewNodeID(1, 1), 0)
			tracker.Tick(&w, signingHost{reserved: calls[0].Request}, calls[min(tick, 2)], 0)
		}
		if elapsed != test.expected {
			t.Errorf("%s: the leader was accused after %v, expected %v", name, elapsed, test.expected)
		}
	}
}
