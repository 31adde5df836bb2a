package sim

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger"
)

func TestEpochWithCorrectApprovalsTakesNoWrongClusterTime(t *testing.T) {
	runScript(t, func(s *scenario) {
		setClockOffsets(s.nodes, 6*time.Hour)
		s.restartAfterOutage(s.nodes)
		s.startEpoch("rrrrr")
		s.require(s.getLogTimeError() < time.Minute, "log time is ahead by %v", s.getLogTimeError())
	})
}

func TestFirstReadOfAnIdleShardFollowsItsDueExpiries(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.reserveUntilApproval()
		s.killAll()
		s.runFor(48 * time.Hour)
		s.startInOrder(s.nodes...)
		s.read(0, func(state *ledger.Ledger, _ int64) (ledger.Outcome, error) {
			s.require(len(state.ListOpenPayments()) == 0, "the read sees an expired payment as %s", api.StatusPendingApproval)
			return ledger.Outcome{}, nil
		}, func(response) {})
		s.waitForCalls(completionTimeout)
	})
}

func TestCallThatWrongClocksTakeForExpiredLocksNoShard(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.reserveUntilApproval()
		setClockOffsets(s.nodes, 48*time.Hour)
		s.restartAfterOutage(s.nodes)
		expiredAt := s.getUnixMilli() + api.MaxClockSkew.Milliseconds() + 1
		s.findLeader(0).process.set.GetShards()[0].ReadAfterExpiry("", expiredAt, func(*ledger.Ledger, error) {})
		s.runFor(time.Second)
		s.require(s.getLogTimeError() <= api.MaxClockSkew, "log time is ahead by %v", s.getLogTimeError())
	})
}
