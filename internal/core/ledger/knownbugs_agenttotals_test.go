package ledger

import (
	"testing"

	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

func TestRollbackBeforeTheUpgradeCountsNothingTwice(t *testing.T) {
	f := newFixtureOfVersion(t, logformat.EntryVersion4)
	f.limitAgent(agent1, 1000, 100)
	f.expect(f.finish(f.pay(agent1, "first", 0, 40)), "signed")
	f.rotateKey(agent1, admin2)
	f.limitAgent(agent1, 1000, 100)
	f.expect(f.finish(f.pay(agent1, "second", 0, 1)), "signed")
	f.entryVersion = 0
	f.rotateKey(agent1, admin2)
	knownbug.ExpectFailure(t, compareSummary(f.pay(admin2, "third", 0, 50), "signing"))
}

// The second rotation replaces the only record of the first.
func TestLostPaymentCountsForASuccessorThatVersion4HasForgotten(t *testing.T) {
	f := newFixtureOfVersion(t, logformat.EntryVersion4)
	f.limitAgent(agent1, 1000, 100)
	f.recoverShard(logformat.Recovery{})
	f.rotateKey(agent1, admin2)
	f.limitAgent(agent1, 1000, 100)
	f.rotateKey(agent1, admin3)
	f.entryVersion = 0
	f.listLostPayment(agent1, "lost", 60)
	f.limitAgent(admin2, 1000, 100)
	f.expect(f.unfreezeBusiness(), "ok")
	knownbug.ExpectFailure(t, compareSummary(f.pay(admin2, "order", 0, 50), "agent_total_cap_exceeded"))
}
