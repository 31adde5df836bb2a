package e2e

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/dev/devcluster"
)

func TestReconciliationEndsAWithdrawalFromAnEmptyWallet(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	business, keyFile := f.businesses[0], f.getPath("withdrawing-admin.pem")
	f.check(f.adminKey.Save(keyFile))
	must(f.admin.CreateWallets(t.Context(), business, []api.NewWallet{{ID: "empty", Chain: api.ChainSolana, Policy: f.newWalletPolicy(1)}}))
	f.waitUntilApplied()
	f.check(errors.Join(f.Kill(4), f.Kill(5)))
	for index := 1; index <= 3; index++ {
		f.wipeNode(index)
	}
	approvals := f.approveRecovery("continue from the log of node", 4, 5)
	for _, index := range []int{4, 5} {
		f.runRecoveryStep(0, "", "apply", index, approvals...)
	}
	f.startNodes(1, 2, 3, 4, 5)
	lost := []api.LostPayment{{Wallet: "empty", RequestID: "lost", Payee: payee}}
	for number := range api.MaxLostPayments { // The withdrawal is then in the list's second part.
		lost = append(lost, api.LostPayment{Wallet: "absent", RequestID: fmt.Sprint("order-", number), Payee: payee, Amount: 1})
	}
	f.reconcileBusinesses()
	reconcileArguments := []string{"business", "reconcile", "--yes", "--allow-missing-transactions", f.writeLostPayments(lost)}
	f.runCommand(1, `has no wallet "absent"`, append(reconcileArguments, "--profile", "test", "--key", keyFile, "--business", business)...)
	must(f.admin.CreateWallets(t.Context(), business, []api.NewWallet{{ID: "absent", Chain: api.ChainSolana, Policy: f.newWalletPolicy(1)}}))
	f.runAdminCommand(business, "is reconciled", reconcileArguments...)
	f.runAdminCommand(business, ",absent,order-1999,failed,", "export")
	f.runAdminCommand(business, "needs no reconciliation", "business", "reconcile", "--yes", "--count-only-listed")

	expectFailedWithdrawal := func() {
		const exitFailed = 10
		f.runCommand(exitFailed, string(api.ReasonOutcomeUnknown), "withdraw", "empty", "lost", "--all", "--to", payee.String(), "--yes",
			"--profile", "test", "--key", keyFile, "--business", business)
	}
	expectFailedWithdrawal()
	f.runAdminCommand(business, "is in force", "unfreeze", "--all", "--yes")
	expectFailedWithdrawal()
	f.runCommand(0, "of which 1 are freezes after a recovery", f.formatAuditArguments("verify", f.exportHistory(0))...)
}
