package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// The stolen key is a quorum, so a fix must also stop it from lifting the freeze and from removing the admin who froze.
func TestFreezeStopsTheWithdrawalOfAnotherAdminWithQuorumOne(t *testing.T) {
	for name, edit := range map[string]func(*api.BusinessPolicy){
		"while frozen":      nil,
		"after an unfreeze": func(p *api.BusinessPolicy) { p.Frozen = false },
		"after a removal":   func(p *api.BusinessPolicy) { p.Admins = listKeys(admin1) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			if f.expect(f.call(admin2, "POST", "/freeze", nil), "ok"); edit != nil {
				f.editBusiness(edit)
			}
			var violation error
			if summarize(f.call(admin1, "PUT", withdrawalPath+"?freeze_count=1", testWithdrawal)) == "ok" {
				violation = fmt.Errorf("key %s alone has authorized a withdrawal after another admin's freeze", admin1.key)
			}
			knownbug.ExpectFailure(t, violation)
		})
	}
}

func TestRateLimitFollowsThePaymentsTimestampWhileLogTimeLags(t *testing.T) {
	f := newFixture(t)
	f.expect(f.editWallet(func(p *api.WalletPolicy) { p.PaymentsPerMinute = new(uint32(1)) }), "ok")
	f.expect(f.finish(f.reserve("first", 1)), "signed")
	f.timestamp = f.now + (70 * time.Second).Milliseconds()
	knownbug.ExpectFailure(t, compareSummary(f.reserve("later", 1), "signing"))
}

// The charges of entry version 5 are no offsets, so no list replaces them.
func TestListLowersALineOfAnEarlierRelease(t *testing.T) {
	f := newFixtureOfVersion(t, logformat.EntryVersion5)
	f.limitAgent(agent1, 1000, 100)
	f.recoverShard(logformat.Recovery{})
	f.listLostPayment(agent1, "lost", 100)
	f.entryVersion = 0
	f.listLostPayment(agent1, "lost", 0)
	f.expect(f.unfreezeBusiness(), "ok")
	knownbug.ExpectFailure(t, compareSummary(f.reserve("order", 100), "signing"))
}
