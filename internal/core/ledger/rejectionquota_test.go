package ledger

import (
	"testing"

	"github.com/cuvane/cuvane/api"
)

func TestStrangersRequestsAffectOnlyKeysWithoutARole(t *testing.T) {
	f := newFixture(t)
	f.expect(f.submitAsLeader(f.signPayment(unauthorized, "before", "before", 1)), "forbidden")
	for i := range MaxUnauthorizedRejections / maxSingleRejections {
		f.fillRejections(api.Key{byte(i)}, maxSingleRejections)
	}
	f.expect(f.submitAsLeader(f.signPayment(unauthorized, "after", "after", 1)), "quota_exceeded")
	f.expect(f.submitAsLeader(f.signPayment(approver1, "after", "after", 1)), "forbidden")
	f.expect(f.finish(f.submitAsLeader(f.signPayment(agent1, "after", "after", 1))), "signed")
}
