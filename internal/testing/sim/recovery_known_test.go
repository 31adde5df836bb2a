package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/query"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

func TestLostSinceWithoutStoredApprovalsPrecedesTheLostPayments(t *testing.T) {
	runScript(t, func(s *scenario) {
		r := newRepeatedRecoveryRun(s, t.TempDir())
		r.restoreOriginalsAfterRecovery()
		r.appliedApprovals = nil
		wipeNodes(r.nodes[2:]...)
		r.recoverShard(false)
		knownbug.ExpectFailure(t, r.checkSignedPayments())
	})
}

func TestThreeVotersWithoutStoredApprovalsGetAPlan(t *testing.T) {
	runScript(t, func(s *scenario) {
		r := newRepeatedRecoveryRun(s, t.TempDir())
		r.restoreOriginalsAfterRecovery()
		wipeNodes(r.nodes[3:]...)
		r.killAll()
		_, err := r.nodes[0].newParticipant().Approve(r.inspectNodes(r.inspectNodes(nil)), 0)
		knownbug.ExpectFailure(t, err)
	})
}

// The admins lift the freeze without sending the lost payment again.
func TestRecoveryKeepsTheLatestChangesAndRequestIDs(t *testing.T) {
	runScript(t, func(s *scenario) {
		r := newRepeatedRecoveryRun(s, t.TempDir())
		countChanges := func(kind api.ChangeKind) int {
			return len(must(readList(s, func(lister *query.Lister) (api.Page[api.Change], error) {
				return lister.ListHistory("", kind, "", api.MaxPageSize)
			})).Items)
		}
		r.runFor(time.Second)
		backup, lost := r.nodes[0].storage.disks.clone(), r.newValidPayment()
		r.sendPayment(lost, api.StatusSigned)
		firstSignedAt := r.signedTimes[lost.requestID]
		r.addWallet(dailyCap)
		r.editWallet(r.wallet, func(policy *api.WalletPolicy) { policy.Payees = append(policy.Payees, r.drawAddress(api.ChainSolana)) })
		r.waitForCalls(completionTimeout)
		kinds := []api.ChangeKind{api.ChangeCreateWallets, api.ChangeWalletPolicy}
		expectedCounts := []int{countChanges(kinds[0]), countChanges(kinds[1])}

		r.recoverFromBackup(backup)
		for index, kind := range kinds {
			var violation error
			if count := countChanges(kind); count != expectedCounts[index] {
				violation = fmt.Errorf("the history has %d changes of kind %s, expected %d", count, kind, expectedCounts[index])
			}
			knownbug.ExpectFailure(t, violation)
		}
		r.reconcileBusiness()
		var violation error
		if answer := r.submitOnSide(r.nodes, r.signPayment(lost)).Payment; answer.Status == api.StatusSigned && answer.CreatedAt.After(firstSignedAt) {
			violation = errors.New("the lost request ID was signed again")
		}
		knownbug.ExpectFailure(t, violation)
	})
}
