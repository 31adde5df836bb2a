package sim

import (
	"slices"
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

// The leader prechecks the whole burst before it applies the first rejection.
func TestUnfreezeGetsTheFreezeIDIfTheRejectionTableFillsAfterItsPrecheck(t *testing.T) {
	runScript(t, func(s *scenario) {
		const burstSize = 7
		s.editWallet(s.wallet, func(policy *api.WalletPolicy) { policy.Frozen = true })
		s.runFor(time.Second)
		policy, target := *s.wallet.policy, s.wallet.getPath()+"/policy?freeze_id="+api.Hash{}.String()
		policy.Version, policy.Frozen = policy.Version+1, false
		var problems []*api.Problem
		for len(problems) <= ledger.MaxRejectionsPerKey {
			expectedCount := len(problems) + burstSize
			for range burstSize {
				policy.DailyCap++ // Each request needs its own signature.
				s.submit(s.signRequest(s.credentials.admin, "PUT", target, &policy), func(answer response) { problems = append(problems, answer.Problem) })
			}
			s.waitUntil(5*time.Second, "the burst is answered", func() bool { return len(problems) == expectedCount })
		}
		for _, problem := range problems {
			s.require(ledger.IsFreezeConflict(problem) && problem.FreezeAgeMilliseconds > 0, "the problem is %v, expected the freeze's ID and age", problem)
		}
		isQuotaExceeded := func(problem *api.Problem) bool { return problem.Code == api.ProblemQuotaExceeded }
		s.require(slices.ContainsFunc(problems, isQuotaExceeded), "no problem is quota_exceeded")
	})
}
