package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/node/storage/wal"
)

// removeLogFiles removes those files of a stopped node's log that match pattern.
func (f *fixture) removeLogFiles(index int, pattern string) {
	for _, path := range must(filepath.Glob(filepath.Join(f.nodes[index-1].DataDir, "store", "log", pattern))) {
		f.check(os.Remove(path))
	}
}

// damageLogEntry leaves no intact copy of the first entry with requestID in a stopped node's log.
func (f *fixture) damageLogEntry(index int, requestID string) {
	f.Helper()
	f.removeLogFiles(index, "*.mirror")
	f.damageSegment(index, requestID)
}

// damageSegment flips a bit of the first entry with requestID in a stopped node's segments. It searches with the
// ID's length prefix, because "order-5" and the byte after it can spell "order-50".
func (f *fixture) damageSegment(index int, requestID string) {
	f.Helper()
	for _, path := range must(filepath.Glob(filepath.Join(f.nodes[index-1].DataDir, "store", "log", "*.segment"))) {
		data := must(os.ReadFile(path))
		if offset := bytes.Index(data, append([]byte{byte(len(requestID))}, requestID...)); offset >= 0 {
			data[offset+1] ^= 1
			f.check(os.WriteFile(path, data, 0o600))
			return
		}
	}
	f.Fatalf("no segment of node %d has request ID %q", index, requestID)
}

// After the crash, the stored state precedes the damaged entry, unless a periodic flush came between the two.
func TestRecoveryFromADamagedLogAfterACrash(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	f.payMany(2 * shardCount)
	f.waitUntilApplied()
	damaged := must(f.wallets[0].Pay(t.Context(), "damaged", newIntent(api.Dollar), builder))
	f.waitUntilApplied()
	f.check(f.Kill(5))
	for index := 1; index <= 4; index++ {
		f.wipeNode(index)
		f.check(os.Remove(f.nodes[index-1].AnchorFile))
	}
	f.damageLogEntry(5, "damaged")
	f.runRecoveryStep(0, "may have lost its last entries", "inspect", 5, "--output", f.getPath("report-5.json"))
	approvals := f.approveRecovery("continue from the log of node 5.1", 5)
	for index := 1; index <= 4; index++ {
		f.runRecoveryStep(0, "", "apply", index, append([]string{"--copy-from", f.nodes[4].DataDir}, approvals...)...)
	}
	f.runRecoveryStep(0, "4 continue their shard", "apply", 5, approvals...)
	f.startNodes(1, 2, 3, 4, 5)
	f.reconcileBusinesses()

	if _, err := f.admin.GetPayment(t.Context(), f.businesses[0], damaged.Wallet, "damaged", 0); err == nil {
		f.unknown[0].Store("damaged", damaged)
	} else if events, _, err := f.admin.GetEvents(t.Context(), f.businesses[0], 0, 0); !slices.ContainsFunc(events, func(event api.Event) bool {
		return event.Change != nil && event.Change.LostSince.Unix() > 0 && !event.Change.LostSince.After(damaged.CreatedAt)
	}) {
		t.Fatalf("the events are %v with error %v, expected a lost_since of at most %s", events, err, damaged.CreatedAt)
	}
	f.checkPayments()
}

// The states come from before the payments, as after a crash. Node 5 lacks an earlier entry than node 4.
func TestRecoveryCombinesTwoDamagedLogs(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	locateStates := func(index int) (current, backup string) {
		return filepath.Join(f.nodes[index-1].DataDir, "store", "states"), f.getPath(fmt.Sprint("states-", index))
	}
	for index := 4; index <= 5; index++ {
		current, backup := locateStates(index)
		f.check(errors.Join(f.Stop(index), os.CopyFS(backup, os.DirFS(current))))
		f.startNodes(index)
	}
	f.payMany(8 * shardCount)
	f.waitUntilApplied()
	for index := 4; index <= 5; index++ {
		current, backup := locateStates(index)
		f.check(errors.Join(f.Stop(index), os.RemoveAll(current), os.Rename(backup, current)))
		f.damageLogEntry(index, fmt.Sprint("order-", (13-2*index)*shardCount))
		f.runRecoveryStep(0, "add another node's archives", "inspect", index, "--output", f.getPath(fmt.Sprintf("first-report-%d.json", index)))
	}
	for index := 1; index <= 3; index++ {
		f.wipeNode(index)
		f.check(os.Remove(f.nodes[index-1].AnchorFile))
	}
	f.check(os.CopyFS(filepath.Join(f.nodes[4].DataDir, "archive"), os.DirFS(f.getPath("first-report-4.json.archive"))))
	approvals := f.approveRecovery("continue from the log of node 5.1", 4, 5)
	for index := 1; index <= 4; index++ {
		f.runRecoveryStep(0, "", "apply", index, append([]string{"--copy-from", f.nodes[4].DataDir}, approvals...)...)
	}
	f.runRecoveryStep(0, "", "apply", 5, approvals...)
	f.startNodes(1, 2, 3, 4, 5)
	f.reconcileBusinesses()
	f.checkPayments()
}

// Each node restarts with a catalog that covers none of the payments. The third also loses the end of its newest segment.
func TestThreeCrashedNodesWithDamagedTailsLoseNothing(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	locateLogFile := func(index int, name string) string {
		return filepath.Join(f.nodes[index-1].DataDir, "store", "log", name)
	}
	var catalogs [3][]byte
	for i := range catalogs {
		catalogs[i] = must(os.ReadFile(locateLogFile(i+1, "catalog")))
	}
	f.payMany(8 * shardCount)
	f.waitUntilApplied()
	for index := 1; index <= 3; index++ {
		f.check(f.Kill(index))
		f.check(os.WriteFile(locateLogFile(index, "catalog"), catalogs[index-1], 0o600))
		f.damageLogEntry(index, fmt.Sprint("order-", 20+index))
	}
	newest := slices.Max(must(filepath.Glob(locateLogFile(3, "*.segment"))))
	f.check(os.Truncate(newest, int64(len(bytes.TrimRight(must(os.ReadFile(newest)), "\x00"))-100)))
	f.startNodes(1, 2, 3)
	f.waitUntilRepaired(1, 2, 3)
	f.checkVotersKeptTheirIDs(1, 2)
	f.checkWithOnly(1, 2, 3)
}

// A power loss takes the outlines and the anchor's proof. Only the three damaged nodes have the payments.
func TestThreeRebootedNodesWithDamagedTailsLoseNothing(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	locateCatalog := func(index int) string { return filepath.Join(f.nodes[index-1].DataDir, "store", "log", "catalog") }
	f.check(errors.Join(f.Stop(4), f.Stop(5)))
	var catalogs [3][]byte
	for i := range catalogs {
		catalogs[i] = must(os.ReadFile(locateCatalog(i + 1)))
	}
	f.payMany(8 * shardCount)
	f.check(errors.Join(f.Kill(1), f.Kill(2), f.Kill(3)))
	for index := 1; index <= 3; index++ {
		f.check(errors.Join(os.WriteFile(locateCatalog(index), catalogs[index-1], 0o600), os.WriteFile(f.nodes[index-1].AnchorFile, new(wal.Anchor).Encode(nil), 0o600)))
		f.removeLogFiles(index, "*.outline")
		f.damageSegment(index, "order-20")
	}
	f.startNodes(1, 2, 3, 4, 5)
	f.checkVotersKeptTheirIDs(1, 2, 3)
	f.checkPayments()
}

func TestDamagedLogIsNoVoterAndIsRebuilt(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	f.payMany(2 * shardCount)
	f.waitUntilApplied()
	f.check(f.Kill(5))
	f.payMany(shardCount)
	f.wipeNode(1)
	f.payMany(shardCount)
	f.check(f.Kill(3))
	f.check(f.Kill(4))
	f.wipeNode(2)
	f.damageLogEntry(5, fmt.Sprint("order-", shardCount))
	var reports, approvals []string
	for index := 3; index <= 5; index++ {
		reports = append(reports, f.getPath(fmt.Sprintf("report-%d.json", index)))
		f.runRecoveryStep(0, fmt.Sprintf("with %d logs", shardCount), "inspect", index, "--output", reports[index-3])
	}
	for index := 1; index <= 3; index++ {
		approvals = append(approvals, f.getPath(fmt.Sprintf("approval-%d.json", index)))
		arguments := append([]string{"--output", approvals[index-1]}, reports...)
		f.runRecoveryStep(1, "operators [1 2] and nodes [] have no report", "approve", index, arguments...)
		f.runRecoveryStep(0, "continue from the log of node", "approve", index, append(arguments, "--allow-missing-reports")...)
	}
	f.runRecoveryStep(0, "0 were set aside", "apply", 3, approvals...)
	f.runRecoveryStep(0, "0 were set aside", "apply", 4, approvals...)
	f.runRecoveryStep(0, "3 are unchanged, 1 were set aside", "apply", 5, approvals...)
	f.startNodes(2, 3, 4, 5)
	f.checkPayments()
}
