package ledger

import (
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

func TestKeyWithoutARoleGetsForbiddenAfterAStrangersRequests(t *testing.T) {
	f := newFixture(t)
	f.expect(f.submitAsLeader(f.signPayment(roleless, "before", "before", 1)), "forbidden")
	for i := range MaxRolelessRejections / maxSingleRejections {
		f.fillRejections(api.Key{byte(i)}, maxSingleRejections)
	}
	var violation error
	if problem := f.submitAsLeader(f.signPayment(roleless, "after", "after", 1)).Problem; problem.Code != api.ProblemForbidden {
		violation = problem
	}
	knownbug.ExpectFailure(t, violation)
}
