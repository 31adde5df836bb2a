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
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/node/config"
)

func (f *fixture) stopNodes(indexes ...int) {
	f.Helper()
	for _, index := range indexes {
		f.check(f.Stop(index))
	}
}

// forkShards makes the dishonest operators run one log with firstSide, and then another with secondSide. The
// sides are down in turns, so both logs can sign. The dishonest operators then return to the first log. It
// returns once operators 2 to 5 have met and stopped.
func (f *fixture) forkShards(dishonest, firstSide, secondSide []int, useFirstSide, useSecondSide func()) {
	f.Helper()
	f.waitUntilApplied()
	for _, index := range slices.Concat(secondSide, dishonest) {
		f.check(f.Kill(index))
	}
	backups := map[string]string{}
	for _, index := range dishonest {
		node := f.nodes[index-1]
		backups[node.DataDir], backups[node.AnchorFile] = f.getPath(fmt.Sprint("backup-", index)), f.getPath(fmt.Sprint("anchor-backup-", index))
		f.check(os.CopyFS(backups[node.DataDir], os.DirFS(node.DataDir)))
		f.check(os.WriteFile(backups[node.AnchorFile], must(os.ReadFile(node.AnchorFile)), 0o600))
	}
	swapBackups := func() {
		for path, backup := range backups {
			temporary := f.getPath("swapped")
			f.check(errors.Join(os.Rename(path, temporary), os.Rename(backup, path), os.Rename(temporary, backup)))
		}
	}
	f.startNodes(dishonest...)
	useFirstSide()
	f.stopNodes(slices.Concat(dishonest, firstSide)...)

	swapBackups()
	f.startNodes(slices.Concat(dishonest, secondSide)...)
	useSecondSide()
	f.stopNodes(dishonest...)
	// A leader of the second log would tell a returning replica that it was rolled back, and that would discard the first log.
	for _, index := range secondSide {
		f.waitForStatus(index, "leads no shard", func(status *api.NodeStatus) bool {
			return !slices.ContainsFunc(status.Replicas, func(replica api.ReplicaStatus) bool { return replica.Leader == status.Node })
		})
	}

	swapBackups()
	for _, index := range slices.Concat(dishonest[1:], firstSide) {
		f.check(f.Restart(index))
	}
	f.waitUntil("each shard has a halted replica", func() bool {
		isHalted := map[int]bool{}
		for _, node := range f.nodes[1:] {
			status, err := f.admin.GetStatus(f.Context(), node.URL)
			if err != nil {
				return false
			}
			for shard, replica := range status.Replicas {
				if replica.State == api.ReplicaHalted {
					isHalted[shard] = true
				}
			}
		}
		return len(isHalted) == shardCount
	})
	f.stopNodes(2, 3, 4, 5)
}

// approveForkRecovery follows the operator guide up to the approvals, and returns their files.
func (f *fixture) approveForkRecovery(source, expectedText string) (approvals []string) {
	f.Helper()
	var heads, reports []string
	for index := 2; index <= 5; index++ {
		heads = append(heads, f.getPath(fmt.Sprintf("heads-%d.json", index)))
		f.runRecoveryStep(0, "with 4 logs", "inspect", index, "--output", heads[index-2])
	}
	f.runRecoveryStep(1, "run inspect again", "approve", 2, append([]string{"--output", f.getPath("unused.json")}, heads...)...)
	for index := 2; index <= 5; index++ {
		reports = append(reports, f.getPath(fmt.Sprintf("report-%d.json", index)))
		f.runRecoveryStep(0, "with 4 logs", "inspect", index, append([]string{"--output", reports[index-2]}, heads...)...)
	}
	f.runRecoveryStep(1, "leave out the report of node 3.1", "approve", 2, append([]string{"--ban", "3", "--output", f.getPath("unused.json")}, reports...)...)
	f.runRecoveryStep(1, "must name the copy", "approve", 2, append([]string{"--ban", "1", "--output", f.getPath("unused.json")}, reports...)...)
	for index := 2; index <= 4; index++ {
		approvals = append(approvals, f.getPath(fmt.Sprintf("approval-%d.json", index)))
		f.runRecoveryStep(0, expectedText, "approve", index, append([]string{"--ban", "1", "--source", source, "--output", approvals[index-2]}, reports...)...)
	}
	return approvals
}

func TestRecoveryOfAForkThatSignedOnBothSides(t *testing.T) {
	for name, options := range map[string]devcluster.Options{"whole log": {}, "archived log": {EditConfig: enableArchiving}} {
		t.Run(name, func(t *testing.T) {
			f, isArchived := startFixture(t, options), options.EditConfig != nil
			if f.payMany(3 * shardCount); isArchived {
				f.waitUntilArchived()
			}
			f.forkShards([]int{1}, []int{2, 3}, []int{4, 5}, func() {
				for _, wallet := range f.wallets {
					must(wallet.Pay(f.Context(), "dropped", newIntent(api.Dollar), builder))
				}
			}, func() { f.payMany(10 * shardCount) })

			approvals := f.approveForkRecovery("4.1,5.1", "includes the copies [4.1 5.1]")
			for _, index := range []int{2, 3} {
				arguments := approvals
				if copied := f.getPath(fmt.Sprint("copy-", index)); isArchived {
					f.check(os.CopyFS(copied, os.DirFS(f.nodes[4].DataDir)))
					arguments = append([]string{"--copy-from", copied}, approvals...)
				}
				f.runRecoveryStep(0, "4 were set aside", "apply", index, arguments...)
				f.runRecoveryStep(0, "0 were set aside", "apply", index, arguments...)
				f.runRecoveryStep(0, "dropped-payments-0-", "apply", index, arguments...) // The first run may be killed before its output.
			}
			for _, index := range []int{4, 5, 4, 5} {
				f.runRecoveryStep(0, "0 were set aside", "apply", index, approvals...)
			}
			for shard, business := range f.businesses {
				paths := must(filepath.Glob(filepath.Join(f.nodes[1].DataDir, fmt.Sprintf("dropped-payments-%d-*.jsonl", shard))))
				expected := fmt.Sprintf(`{"business":%q,"wallet":%q,"request_id":"dropped",`, business, walletID)
				if len(paths) != 1 || !strings.Contains(string(must(os.ReadFile(paths[0]))), expected) {
					t.Fatalf("the lists of shard %d are %q, expected one that contains %s", shard, paths, expected)
				}
			}

			f.startNodes(2, 3, 4, 5)
			f.waitForStatus(2, "has banned operator 1", func(status *api.NodeStatus) bool { return fmt.Sprint(status.BannedOperators) == "[1]" })
			f.checkPayments()
			f.reconcileBusinesses()
			for _, business := range f.businesses {
				f.runAdminCommand(business, "can be paid AGAIN", "unfreeze", "--all", "--yes")
			}
			f.expectLostPaymentsFailed("dropped")
			f.checkWithOnly(2, 3, 4)
		})
	}
}

func TestRecoveryOfAForkThatSignedOnOneSide(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	f.forkShards([]int{1, 2}, []int{3, 4}, []int{5}, func() { f.payMany(shardCount) }, func() {
		// The second log is the longer one, but a payment that waits for approvers opens nothing.
		for number := range 10 * shardCount {
			must(f.wallets[number%shardCount].StartPayment(f.Context(), fmt.Sprint("pending-", number), newIntent(200*api.Dollar), builder))
		}
	})
	stoppedAt := time.Now()
	approvals := f.approveForkRecovery("2.1,3.1,4.1", "includes the copies [2.1 3.1 4.1]")
	for index := 2; index <= 5; index++ {
		f.runRecoveryStep(0, "were set aside", "apply", index, approvals...)
	}
	f.startNodes(2, 3, 4, 5)
	f.reconcileBusinesses()
	for _, business := range f.businesses {
		f.runAdminCommand(business, "", "unfreeze", "--all", "--yes")
	}
	// A leader of the second log may have appended its last entries to the first. Those payments were open at the freeze.
	for number := range 10 * shardCount {
		if payment, err := f.wallets[number%shardCount].GetPayment(f.Context(), fmt.Sprint("pending-", number), 0); err == nil && payment.HasUnknownOutcome() {
			payment.Day = time.Now().UTC().Format(time.DateOnly)
			f.unknown[number%shardCount].Store(payment.RequestID, payment)
		}
	}
	f.checkWithOnly(3, 4, 5)
	const droppedCursor = 1_000_000
	_, _, err := f.admin.GetEvents(f.Context(), f.businesses[0], droppedCursor, 0)
	_, advice, _ := strings.Cut(fmt.Sprint(err), "continue with ")
	var cursor uint64
	if _, scanErr := fmt.Sscanf(advice, "after=%d", &cursor); scanErr != nil {
		t.Fatalf("the events after %d have error %v, expected one that names another cursor", droppedCursor, err)
	}
	events, _, err := f.admin.GetEvents(f.Context(), f.businesses[0], cursor, 0)
	if err != nil || !slices.ContainsFunc(events, func(event api.Event) bool { return event.Payment != nil && event.Time.Before(stoppedAt) }) {
		t.Errorf("the events after %d are %v with error %v, expected the payment of the kept side", cursor, events, err)
	}
}

func startArchivingFixture(t *testing.T, minFreePercent int) *fixture {
	t.Helper()
	return startFixture(t, devcluster.Options{EditConfig: func(id cluster.NodeID, settings *config.Node) {
		enableArchiving(id, settings)
		settings.MinFreePercent = minFreePercent
	}})
}

func TestThreeOperatorsCatchUpAlone(t *testing.T) {
	f := startArchivingFixture(t, 1)
	f.waitUntilArchived()
	f.check(f.Kill(5))
	f.payMany(2 * shardCount)
	time.Sleep(2 * time.Second) // twice log_retention
	f.check(f.Kill(1))
	f.check(f.Kill(2))
	f.startNodes(5)
	f.payMany(shardCount)
	f.checkPayments()
}

func TestLowDiskArchivesWithoutOneOperator(t *testing.T) {
	f := startArchivingFixture(t, 100)
	f.check(f.Kill(5))
	f.payMany(2 * shardCount)
	f.waitForLogs("cuvane_shard_archived_index", 4)
	f.startNodes(5)
	f.checkWithOnly(3, 4, 5)
}
