package sim

import (
	"testing"

	"github.com/cuvane/cuvane/api"
)

func TestWalletThatIsCreatedFrozenSignsAfterItsUnfreeze(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.editWallet(s.wallet, func(policy *api.WalletPolicy) { policy.Frozen = true })
		s.waitForCalls(completionTimeout)
		s.createWallets(s.wallet.business, api.ChainSolana, 1, *s.wallet.policy)
		s.waitForCalls(setupTimeout)
		created := s.wallets[len(s.wallets)-1]
		s.editWallet(created, func(policy *api.WalletPolicy) { policy.Frozen = false })
		s.waitForCalls(completionTimeout)
		mustSucceed(s.checkPaymentIsSigned(created))
	})
}
