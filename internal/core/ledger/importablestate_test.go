package ledger

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
)

func (f *fixture) expectImportableState() {
	f.t.Helper()
	f.check(f.Flush())
	f.check(checkDerivedState(f.Ledger))
}

func TestStateWithAReservationOfASuspendedBusinessIsImportable(t *testing.T) {
	f := newFixture(t)
	f.expect(f.reserve("reserved", 1), "signing")
	f.expect(f.submit(f.signSuspension(platform, true)), "ok")
	f.advance(time.Second)
	f.expectImportableState()
}

func TestStateWithAgentLimitsAfterARecoveryOfVersion3IsImportable(t *testing.T) {
	f := newVersion3Fixture(t)
	f.expect(f.reserve("superseded", 1_000_000), "per_payment_limit_exceeded")
	f.expect(f.reserve("open", 300), "pending_approval")
	f.recoverWithUncommitted(f.now)
	f.advance(time.Second)
	f.expectUnknownOutcome(f.reserve("resent", 20))
	f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.Frozen = false }), "ok")
	f.entryVersion = 0
	f.limitAgent(agent1, 1000, 1000)
	f.expectImportableState()
}
