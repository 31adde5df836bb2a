package sim

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/alarm"
	"github.com/cuvane/cuvane/internal/core/ledger"
)

func TestRuntimeErrorOutsideTheLedgerStopsOnlyItsReplica(t *testing.T) {
	runScript(t, func(s *scenario) {
		failing, laterErr := s.findLeader(0), error(nil)
		failing.expectsDefect = true
		shard := failing.process.set.GetShards()[0]
		shard.ReadReplica(func(*ledger.Ledger, error) { _ = s.nodes[len(s.nodes)] })
		shard.ReadReplica(func(_ *ledger.Ledger, err error) { laterErr = err })
		s.runFor(time.Second)
		s.require(failing.process != nil && s.hasAlarm(alarm.ReplicaFailed, failing), "expected a running node with an alarm")
		s.require(laterErr != nil, "the read after the runtime error has not failed")
		s.pay(s.newValidPayment(), api.StatusSigned)

		failing.kill()
		s.healAll()
	})
}
