package watchdog

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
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
