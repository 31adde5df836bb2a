package sim

import (
	"testing"

	"github.com/cuvane/cuvane/api"
)

func TestCreationSucceedsIfItsSenderIsRemovedDuringKeyGeneration(t *testing.T) {
	runScript(t, func(s *scenario) {
		owner, admin, sender := s.wallet.business, s.credentials.admin, s.credentials.approver
		setAdmins := func(admins ...api.Key) {
			next := *owner.policy
			next.Version, next.Admins = next.Version+1, admins
			s.history.RecordBusinessEdit(owner.id, &next, s.getTime())
			s.submitChange(admin, "PUT", owner.getPath(), &next, func(answer response) {
				owner.policy = &next
				s.history.AcknowledgeBusinessEdit(owner.id, next.Version, answer.received)
			})
		}
		setAdmins(admin.key, sender.key)
		s.waitForCalls(setupTimeout)

		creation := api.CreateWalletsRequest{Wallets: []api.NewWallet{{ID: "new", Chain: s.wallet.address.Chain, Policy: *s.wallet.policy}}}
		s.submitChange(sender, "POST", owner.getPath()+"/wallets", &creation, func(answer response) {
			s.require(len(owner.policy.Admins) == 1, "the keys were ready before the sender was removed")
			s.require(len(answer.Wallets) == 1, "the answer is %+v, expected the wallet", answer)
		})
		s.waitUntil(setupTimeout, "the creation is committed", func() bool { return s.monitor.references[0].ledger.GetWalletCount() == 2 })
		setAdmins(admin.key)
		s.waitForCalls(setupTimeout)
		s.finish()
	})
}
