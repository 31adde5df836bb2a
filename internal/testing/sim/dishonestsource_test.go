package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// The source replaces the entry with the recovery's freeze by an empty one before it starts.
func TestSourceOfARecoveryCannotOmitTheFreeze(t *testing.T) {
	runScript(t, func(s *scenario) {
		source, lost := s.nodes[4], s.newValidPayment()
		source.kill()
		s.pay(lost, api.StatusSigned)
		s.killAll()
		wipeNodes(s.nodes[:4]...)
		s.monitor.references, source.isDishonest = nil, true
		(&repeatedRecoveryRun{scenario: s, dataDirectory: t.TempDir()}).applyPlan()
		stored := source.storage.disks[0]
		state := must(stored.Log().Load())
		empty := disk.Entry{Index: state.LastIndex, Term: state.HardState.Term, Data: logformat.EncodeEntry(0, nil)}
		synchronousLog{stored.Log(), stored}.Append(disk.LogWrite{Entries: []disk.Entry{empty}, HardState: state.HardState}, mustSucceed)
		s.startInOrder(s.nodes...)
		s.runFor(2 * recoveryTimeout)
		var violation error
		if amount := s.spendWithin(s.nodes, 3*time.Second); amount > 0 {
			violation = fmt.Errorf("the recovered shard has signed %v without a freeze", amount)
		}
		knownbug.ExpectFailure(t, violation)
	})
}
