package e2e

import (
	"errors"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

// recoveryStage says how far the admins of a stored business had got since a recovery froze it.
type recoveryStage string

const (
	stageUnreconciled recoveryStage = "unreconciled"
	stageReconciled   recoveryStage = "reconciled"
	stageUnfrozen     recoveryStage = "unfrozen"
)

// populateRecoveredBusinesses creates one business for each recoveryStage. Each wallet signs the request ID "lost"
// on three nodes, whose disks are then lost.
func (f *fixture) populateRecoveredBusinesses() (wallets []storedWallet) {
	for i, stage := range []recoveryStage{stageUnfrozen, stageReconciled, stageUnreconciled} {
		business := f.findBusinessID("public-test-"+string(stage)+"-", cluster.Shard(i%storedShardCount))
		for _, stored := range f.populateBusiness(business) {
			stored.RecoveryStage = stage
			wallets = append(wallets, stored)
		}
	}
	f.waitUntilApplied()
	f.check(errors.Join(f.Kill(1), f.Kill(2)))
	for _, stored := range wallets {
		f.check(f.payFromStoredWallet(stored, "lost"))
	}
	for index := 3; index <= 5; index++ {
		f.wipeNode(index)
	}
	approvals := f.approveRecovery("continue from the log of node", 1, 2)
	for _, index := range []int{1, 2} {
		f.runRecoveryStep(0, "", "apply", index, approvals...)
	}
	f.startNodes(1, 2, 3, 4, 5)
	f.check(f.platform.ConfirmRestrictions(f.Context()))

	for pair := range slices.Chunk(wallets, 2) {
		business, stage, requestIDs := pair[0].Business, pair[0].RecoveryStage, storedRequestIDs
		if stage != stageUnreconciled {
			f.runAdminCommand(business, "is reconciled", "business", "reconcile", "--yes", "--allow-missing-transactions", f.writeLostPayments(listStoredLosses(pair)))
			for _, stored := range pair {
				f.expectUnknownOutcome(0, f.payFromStoredWallet(stored, "lost"))
			}
			requestIDs = append(slices.Clone(requestIDs), "lost")
		}
		if stage == stageUnfrozen {
			f.runAdminCommand(business, "", "unfreeze", "--all", "--yes")
		}
		for i, stored := range pair {
			pair[i] = f.readWallet(business, stored.Wallet.ID, requestIDs)
			pair[i].RecoveryStage = stage
		}
	}
	return wallets
}

// liftStoredFreezes checks that the businesses which a stored recovery froze sign nothing, and then unfreezes them.
func (f *fixture) liftStoredFreezes(wallets []storedWallet) {
	frozenWallets := make(map[string][]storedWallet)
	for _, stored := range wallets {
		if stored.RecoveryStage != stageUnreconciled && stored.RecoveryStage != stageReconciled {
			continue
		}
		frozenWallets[stored.Business] = append(frozenWallets[stored.Business], stored)
		if !must(f.admin.GetBusiness(f.Context(), stored.Business)).Frozen {
			f.Fatalf("business %s is not frozen", stored.Business)
		}
		if err := f.payFromStoredWallet(stored, "lost"); stored.RecoveryStage == stageReconciled {
			f.expectUnknownOutcome(0, err)
		} else if problem, _ := errors.AsType[*api.Problem](err); problem == nil || problem.Code != api.ProblemReconciliationRequired {
			f.Fatalf("the lost payment of %s returned %v, expected %s", stored.Business, err, api.ProblemReconciliationRequired)
		}
	}
	for business, frozen := range frozenWallets {
		var lost []api.LostPayment
		expectedText := "is reconciled"
		if frozen[0].RecoveryStage == stageUnreconciled {
			lost = listStoredLosses(frozen)
		} else if f.isStoredAtEntryVersion4() {
			expectedText = "needs no reconciliation"
		}
		f.runAdminCommand(business, expectedText, "business", "reconcile", "--yes", "--allow-missing-transactions", f.writeLostPayments(lost))
		f.runAdminCommand(business, "is in force", "unfreeze", "--all", "--yes")
		for _, stored := range frozen {
			f.expectUnknownOutcome(0, f.payFromStoredWallet(stored, "lost"))
		}
	}
}

func listStoredLosses(wallets []storedWallet) (lost []api.LostPayment) {
	for _, stored := range wallets {
		lost = append(lost, api.LostPayment{Wallet: stored.Wallet.ID, RequestID: "lost", Payee: stored.Wallet.Policy.Payees[0], Amount: api.Dollar})
	}
	return lost
}

// payFromStoredWallet pays one dollar to the wallet's first payee.
func (f *fixture) payFromStoredWallet(stored storedWallet, requestID string) error {
	intent := api.Intent{Asset: api.AssetUSDC, Payee: stored.Wallet.Policy.Payees[0], Amount: api.Dollar}
	wallet := must(f.agent.OpenWallet(f.Context(), stored.Business, stored.Wallet.ID))
	_, err := wallet.Pay(f.Context(), requestID, intent, f.selectBuilder(stored.Wallet.Chain))
	return err
}
