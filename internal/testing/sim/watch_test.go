package sim

import (
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/testing/history"
)

func TestWatcherOfAPaymentWakesOnlyForThatPayment(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.editWallet(s.wallet, func(policy *api.WalletPolicy) { policy.Approvals = []api.ApprovalTier{{Above: 1, Required: 1}} })
		s.waitForCalls(history.MaxWait)
		watched, other := s.newValidPayment(), s.newValidPayment()
		s.pay(watched, api.StatusPendingApproval)
		leader, business := s.nodes[0].process.set.GetShards()[0], s.wallet.business.name
		watchers := [2]<-chan struct{}{
			leader.Watch(ledger.Topic{Business: business}),
			leader.Watch(ledger.Topic{Business: business, Wallet: s.wallet.name, RequestID: watched.requestID}),
		}
		s.pay(other, api.StatusPendingApproval)
		for _, p := range []*payment{other, watched} {
			s.submit(s.signRequest(s.credentials.agent, "DELETE", p.getPath(), nil), func(response) {})
			s.waitForCalls(history.MaxWait)
			var isWoken [2]bool
			for i, watcher := range watchers {
				select {
				case <-watcher:
					isWoken[i] = true
				default:
				}
			}
			expected := [2]bool{true, p == watched}
			s.require(isWoken == expected, "the watchers of the business and of the payment are woken: %v, expected %v", isWoken, expected)
		}
	})
}
