package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/node/config"
)

func (f *fixture) runRecoveryStep(expectedCode int, expectedText, step string, index int, arguments ...string) {
	f.Helper()
	f.runCommand(expectedCode, expectedText, slices.Concat([]string{"operator", "recover", step, "--config", f.nodes[index-1].ConfigFile}, arguments)...)
}

// approveRecovery inspects the survivors, and returns the approval files of operators 1 to 3.
func (f *fixture) approveRecovery(expectedText string, survivors ...int) (approvals []string) {
	f.Helper()
	var reports []string
	for _, index := range survivors {
		reports = append(reports, f.getPath(fmt.Sprintf("report-%d.json", index)))
		f.runRecoveryStep(0, fmt.Sprintf("with %d logs", must(config.LoadManifest(f.Description().ManifestFile)).ShardCount), "inspect", index, "--output", reports[len(reports)-1])
	}
	for index := 1; index <= 3; index++ {
		approvals = append(approvals, f.getPath(fmt.Sprintf("approval-%d.json", index)))
		slices.Reverse(reports)
		f.runRecoveryStep(0, expectedText, "approve", index, append([]string{"--output", approvals[index-1]}, reports...)...)
	}
	return approvals
}

func (f *fixture) expectRefusal(err error, code api.ReasonCode) {
	f.Helper()
	if refusal, isRefused := errors.AsType[*client.RefusedError](err); !isRefused || refusal.Code != code {
		f.Fatalf("the payment returned %v, expected a refusal with %s", err, code)
	}
}

// writeLostPayments returns the path of a file for `cuvane business reconcile`.
func (f *fixture) writeLostPayments(lost []api.LostPayment) string {
	f.Helper()
	f.check(os.WriteFile(f.getPath("lost.json"), must(api.Encode(lost)), 0o600))
	return f.getPath("lost.json")
}

// expectLostPaymentsFailed requires requestID to have an unknown outcome in each business.
func (f *fixture) expectLostPaymentsFailed(requestID string) {
	f.Helper()
	for shard, wallet := range f.wallets {
		_, err := wallet.Pay(f.Context(), requestID, newIntent(api.Dollar), builder)
		f.expectUnknownOutcome(shard, err)
	}
}

func (f *fixture) expectReconciliationRequired(call string, err error) {
	f.Helper()
	if problem, _ := errors.AsType[*api.Problem](err); problem == nil || problem.Code != api.ProblemReconciliationRequired {
		f.Fatalf("%s returned %v, expected %s", call, err, api.ProblemReconciliationRequired)
	}
}

// reconcileBusinesses checks that no business takes a payment or an unfreeze before its admin reconciles it with lost.
func (f *fixture) reconcileBusinesses(lost ...api.LostPayment) {
	f.Helper()
	f.check(f.platform.ConfirmRestrictions(f.Context()))
	f.reconcileWithoutConfirmation(lost...)
}

func (f *fixture) reconcileWithoutConfirmation(lost ...api.LostPayment) {
	f.Helper()
	for shard, business := range f.businesses {
		_, err := f.wallets[shard].Pay(f.Context(), "lost", newIntent(api.Dollar), builder)
		f.expectReconciliationRequired("the payment", err)
		lifted := *must(f.admin.GetBusiness(f.Context(), business))
		lifted.Version, lifted.Frozen = lifted.Version+1, false
		_, err = f.admin.PutBusiness(f.Context(), business, lifted)
		f.expectReconciliationRequired("the unfreeze", err)
		f.runAdminCommand(business, "is reconciled and still frozen", "business", "reconcile", "--yes", "--allow-missing-transactions", f.writeLostPayments(lost))
		f.runAdminCommand(business, "needs no reconciliation", "business", "reconcile", "--yes")
	}
}

func (f *fixture) expectUnknownOutcome(shard int, err error) {
	f.Helper()
	failure, isFailed := errors.AsType[*client.FailedError](err)
	if !isFailed || failure.Code != api.ReasonOutcomeUnknown {
		f.Fatalf("the payment returned %v, expected a failure with %s", err, api.ReasonOutcomeUnknown)
	}
	if failure.Payment.Day == "" { // The reconciliation has just charged it.
		failure.Payment.Day = time.Now().UTC().Format(time.DateOnly)
	}
	f.unknown[shard].Store(failure.Payment.RequestID, failure.Payment)
}

// liftFreezes checks that each business is frozen, and that its wallet's key still signs after an admin lifts that.
func (f *fixture) liftFreezes() {
	f.Helper()
	for range shardCount {
		f.expectReconciliationRequired("the payment", f.pay())
	}
	f.checkPayments()
	for _, business := range f.businesses {
		f.runAdminCommand(business, "can be paid AGAIN", "unfreeze", "--all", "--yes")
	}
	must(f.admin.FreezeBusiness(f.Context(), f.businesses[0]))
	if output := f.runAdminCommand(f.businesses[0], "is in force", "unfreeze", "--all", "--yes"); strings.Contains(output, "WARNING") {
		f.Fatalf("lifting an admin's own freeze printed a warning:\n%s", output)
	}
	f.runCommand(0, "of which 1 are freezes after a recovery", f.formatAuditArguments("verify", f.exportHistory(0))...)
	f.checkWithOnly(1, 2, 3)
}

func TestRecoveryOfThreeLostVoters(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	f.payMany(12)
	f.checkPayments()
	f.runRecoveryStep(1, "another process may be using", "inspect", 4, "--output", f.getPath("unused.json"))
	// This business's unfreeze, and the payments after it, reach the three disks that are lost and no other.
	must(f.admin.FreezeBusiness(f.Context(), f.businesses[0]))
	_, err := f.wallets[0].Pay(t.Context(), "refused", newIntent(api.Dollar), builder)
	f.expectRefusal(err, api.ReasonBusinessFrozen)
	f.waitUntilApplied()
	f.check(errors.Join(f.Kill(4), f.Kill(5)))
	f.runAdminCommand(f.businesses[0], "is in force", "unfreeze", "--all", "--yes")
	for _, wallet := range f.wallets {
		must(wallet.Pay(t.Context(), "lost", newIntent(api.Dollar), builder))
	}
	for index := 1; index <= 3; index++ {
		f.wipeNode(index)
	}

	approvals := f.approveRecovery("continue from the log of node", 4, 5)
	f.runRecoveryStep(1, "approvals are from 2 operators", "apply", 4, approvals[0], approvals[1], approvals[1])
	changed := f.getPath("changed.json")
	f.check(os.WriteFile(changed, []byte(strings.Replace(string(must(os.ReadFile(approvals[2]))), `"index": `, `"index": 1`, 1)), 0o600))
	f.runRecoveryStep(1, "plan of shard 0 is invalid", "apply", 4, approvals[0], approvals[1], changed)
	f.check(os.WriteFile(changed, []byte(strings.Replace(string(must(os.ReadFile(f.getPath("report-4.json")))), `"last_index": `, `"last_index": 1`, 1)), 0o600))
	f.runRecoveryStep(1, "signature is not one by operator 4", "approve", 1, "--output", f.getPath("unused.json"), changed)
	for _, index := range []int{4, 5, 4} {
		f.runRecoveryStep(0, "0 were set aside", "apply", index, approvals...)
	}
	f.startNodes(1, 2, 3, 4, 5)
	f.reconcileBusinesses(api.LostPayment{Wallet: walletID, RequestID: "lost", Payee: payee, Amount: api.Dollar})
	f.expectLostPaymentsFailed("lost")
	f.liftFreezes()
	if markers := must(filepath.Glob(filepath.Join(f.nodes[0].DataDir, "share-cache", "recovery-*"))); len(markers) != 1 {
		t.Errorf("a node that has run no apply has dropped its cached shares for %v, expected one recovery", markers)
	}
	f.expectLostPaymentsFailed("lost")
	if payment := must(f.wallets[0].GetPayment(t.Context(), "refused", 0)); !payment.IsBeforeRecovery || payment.Status != api.StatusFailed {
		t.Errorf("the refusal reads as %+v, expected an unknown outcome", payment)
	}
}

func TestRecoveryFromOneArchivedLog(t *testing.T) {
	f := startFixture(t, devcluster.Options{EditConfig: enableArchiving})
	f.payMany(12)
	f.checkPayments()
	f.waitUntilApplied()
	f.waitUntilArchived()
	f.check(f.Kill(5))
	for index := 1; index <= 4; index++ {
		f.wipeNode(index)
	}
	approvals := f.approveRecovery("copy a survivor's data_dir", 5)
	for _, node := range f.nodes[1:4] {
		f.check(errors.Join(os.CopyFS(node.DataDir, os.DirFS(f.nodes[4].DataDir)), os.Remove(node.AnchorFile)))
	}
	f.runRecoveryStep(0, "4 continue their shard", "apply", 5, approvals...)
	for index := 2; index <= 4; index++ {
		f.runRecoveryStep(0, "4 will rejoin", "apply", index, approvals...)
	}
	f.startNodes(1, 2, 3, 4, 5)
	f.reconcileBusinesses()
	f.liftFreezes()
}

func TestRecoveryRefusesShardsWithQuorum(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	arguments := []string{"--output", f.getPath("approval.json")}
	for index := 1; index <= 3; index++ {
		f.check(f.Kill(index))
		arguments = append(arguments, f.getPath(fmt.Sprint("report-", index)))
		f.runRecoveryStep(0, "Wrote", "inspect", index, "--output", arguments[len(arguments)-1])
	}
	f.runRecoveryStep(1, "intact voters of three operators, but operators [4 5] have no report", "approve", 1, arguments...)
}

func TestRestartedRecoveryRejectsTheReportOfALostDisk(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	f.payMany(shardCount)
	f.waitUntilApplied()
	f.check(errors.Join(f.Kill(5), f.Kill(4)))
	for index := 1; index <= 3; index++ {
		f.wipeNode(index)
	}
	f.runRecoveryStep(0, "0 were set aside", "apply", 5, f.approveRecovery("continue from the log of node", 4, 5)...)
	f.wipeNode(4)
	f.runRecoveryStep(0, "with 4 logs", "inspect", 5, "--output", f.getPath("report-5.json"))
	f.runRecoveryStep(1, "the report of node 4.1 predates", "approve", 1,
		"--output", f.getPath("approval-1.json"), f.getPath("report-4.json"), f.getPath("report-5.json"))
	f.runRecoveryStep(0, "4 continue their shard", "apply", 5, f.approveRecovery("continue from the log of node 5.1", 5)...)
	f.runRecoveryStep(1, "the report of node 5.1 predates", "approve", 1, "--output", f.getPath("approval-1.json"), f.getPath("report-5.json"))
	f.startNodes(1, 2, 3, 4, 5)
	f.checkPayments()
}
