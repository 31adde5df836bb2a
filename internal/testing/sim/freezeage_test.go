package sim

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger"
)

// The SDKs lift a repeated freeze whose age exceeds the duration of their call.
func TestStepOfTheClocksDoesNotAgeAFreeze(t *testing.T) {
	runScript(t, func(s *scenario) {
		sendChange := func(method, suffix string, body any) *response {
			var answer *response
			s.submit(s.signRequest(s.credentials.admin, method, s.wallet.getPath()+suffix, body), func(received response) { answer = &received })
			s.waitUntil(5*time.Second, "the change is answered", func() bool { return answer != nil })
			s.runFor(time.Second)
			return answer
		}
		s.editWallet(s.wallet, func(policy *api.WalletPolicy) { policy.Frozen = true })
		s.runFor(time.Second)
		policy := *sendChange("POST", "/freeze", nil).WalletPolicy
		setClockOffsets(s.nodes, 4*time.Minute)
		s.runFor(2 * time.Second)
		policy.Version, policy.Frozen = policy.Version+1, false
		problem := sendChange("PUT", "/policy", &policy).Problem
		s.require(ledger.IsFreezeConflict(problem) && problem.FreezeAgeMilliseconds/1000 == 3, "the problem is %v, expected a freeze that is 3 s old", problem)
	})
}
