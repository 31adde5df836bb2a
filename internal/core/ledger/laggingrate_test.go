package ledger

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
)

func TestRateLimitRefusesNothingForGoodWhileLogTimeLags(t *testing.T) {
	compareVersions(t, "rate_limit_exceeded", "quota_exceeded", func(f *fixture, expected string) {
		f.editScopedCaps(func(p *api.WalletPolicy) { p.PaymentsPerMinute = new(uint32(1)) })
		f.expect(f.reserve("large", 300), "pending_approval")
		f.expect(f.decide(approver1, "large", api.DecisionApprove), "approved")
		f.expect(f.finish(f.reserve("first", 1)), "signed")
		f.timestamp = f.now + (50 * time.Second).Milliseconds()
		f.expect(f.reserve("early", 1), "rate_limit_exceeded")
		f.timestamp = f.now + (70 * time.Second).Milliseconds()
		f.expect(f.reserve("large", 300), expected)
		if f.expect(f.reserve("later", 1), expected).Problem != nil {
			f.advance(61 * time.Second)
			f.expect(f.reserve("later", 1), "signing")
		}
	})
}
