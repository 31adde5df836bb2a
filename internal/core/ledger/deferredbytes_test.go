package ledger

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
)

// An agent that saw the payment approved sends fresh bytes, which a freeze keeps from being evaluated.
func TestBytesThatGot202UnderAFreezeNeverConflict(t *testing.T) {
	for _, decision := range []api.Decision{api.DecisionApprove, api.DecisionReject} {
		f := newFixture(t)
		f.reserve("a", 300)
		f.expect(f.decide(approver1, "a", api.DecisionApprove), "approved")
		f.call(admin1, "POST", "/wallets/w/freeze", nil)
		f.requireApprovals(2)
		fresh := f.newPayment("w", "fresh", 0, 300)
		first := f.sign(agent1, "PUT", "/wallets/w/payments/a", fresh)
		for range 2 {
			f.expect(f.submit(first), "pending_approval")
		}
		f.advance(time.Second)
		f.expect(f.put(agent1, "a", fresh), "pending_approval")
		f.expect(f.put(agent1, "a", f.newPayment("w", "third", 0, 300)), "request_id_conflict")
		f.expect(f.submit(f.signUnfreeze(admin1, "/wallets/w/freeze")), "ok")
		if f.decide(approver2, "a", decision); decision == api.DecisionReject {
			f.expect(f.submit(first), "approval_rejected")
			continue
		}
		f.expect(f.submit(first), "approved")
		f.advance(time.Second)
		f.expect(f.finish(f.put(agent1, "a", f.newPayment("w", "last", 0, 300))), "signed")
		f.expect(f.submit(first), "request_id_conflict")
	}
}
