package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/disk"
)

// Nothing shows the first recovery, so lost_since follows its payments.
func TestRecoveryWithoutStoredApprovalsFreezesWithALateLostSince(t *testing.T) {
	runScript(t, func(s *scenario) {
		r := newRepeatedRecoveryRun(s, t.TempDir())
		r.restoreOriginalsAfterRecovery()
		r.appliedApprovals = nil
		wipeNodes(r.nodes[2:]...)
		r.recoverShard(false)
		err := r.checkSignedPayments()
		r.require(err != nil && strings.Contains(err.Error(), "but lost_since is"), "checkSignedPayments = %v, expected only a late lost_since", err)
		r.require(r.spend(r.nodes) == 0, "the recovered shard signs before an unfreeze")
	})
}

func TestThreeVotersWithoutStoredApprovalsGetAPlanWithoutTheirAnchors(t *testing.T) {
	runScript(t, func(s *scenario) {
		r := newRepeatedRecoveryRun(s, t.TempDir())
		r.restoreOriginalsAfterRecovery()
		r.appliedApprovals = nil
		wipeNodes(r.nodes[3:]...)
		r.killAll()
		_, err := r.nodes[0].newParticipant().Approve(r.inspectNodes(r.inspectNodes(nil)), 0)
		r.require(err != nil && strings.Contains(err.Error(), "intact"), "Approve = %v, expected no plan for three intact voters", err)
		for _, n := range r.nodes[:3] {
			n.storage.trust = disk.TrustRestored
		}
		r.recoverShard(false)
		r.require(r.spend(r.nodes) == 0, "the recovered shard signs before an unfreeze")
	})
}

func TestLostRequestIDIsSignedAgainOnlyIfTheAdminsOmitIt(t *testing.T) {
	runScript(t, func(s *scenario) {
		r := newRepeatedRecoveryRun(s, t.TempDir())
		r.runFor(time.Second)
		backup, listed, omitted := r.nodes[0].storage.disks.clone(), r.newValidPayment(), r.newValidPayment()
		r.sendPayment(listed, api.StatusSigned)
		r.sendPayment(omitted, api.StatusSigned)
		r.recoverFromBackup(backup)
		mustSucceed(r.checkSignedPayments())
		r.reconcileBusiness(api.LostPayment{Wallet: r.wallet.name, RequestID: listed.requestID, Payee: listed.transfer.Payee, Amount: paymentAmount})
		r.sendPayment(listed, api.StatusFailed)
		r.sendPayment(omitted, api.StatusSigned)
	})
}
