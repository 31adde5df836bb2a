package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/operator/health"
)

// runErase requires that a failure changes no key file, and that a success leaves only the new one.
func (e *epochFiles) runErase(expectedCode int, expectedText string, index int, arguments ...string) {
	e.Helper()
	configFile, keyBackup := e.nodes[index-1].ConfigFile, e.locateFile("backup-%d", index)
	readKeyFiles := func() (contents []string) {
		keyFile := must(config.Load(configFile)).KeyFile
		for _, path := range append(must(filepath.Glob(keyFile+".[0-9]")), keyFile) {
			contents = append(contents, string(must(os.ReadFile(path))))
		}
		return contents
	}
	expected := readKeyFiles()
	if expectedCode == 0 && !slices.Contains(arguments, "--verify-only") {
		expected = []string{string(must(os.ReadFile(keyBackup)))}
	}
	if !slices.Contains(arguments, "--key-backup") {
		arguments = append(arguments, "--key-backup", keyBackup)
	}
	e.runCommand(expectedCode, expectedText, append([]string{
		"operator", "epoch", "erase", "--config", configFile, "--ca-file", e.Description().CAFile, "--backup", e.getPath(fmt.Sprint("backups-", index)),
	}, arguments...)...)
	if !slices.Equal(readKeyFiles(), expected) {
		e.Fatalf("node %d has the wrong key files after exit code %d", index, expectedCode)
	}
}

func TestErasureLeavesWhatRestoresEveryDisk(t *testing.T) {
	f, all := startFixture(t, devcluster.Options{}), []int{1, 2, 3, 4, 5}
	f.payMany(2 * shardCount)
	e := f.beginEpoch()
	waitForStep := func(text string) {
		f.waitForEpochProgress("the next step is "+text, func(p *health.EpochProgress) bool { return strings.Contains(p.NextStep, text) })
	}
	e.rotateKeys(all...)
	f.check(f.Kill(5))
	e.approveAndStart()
	waitForStep("operators [5] must run")
	f.runBackup(2, 0, "Wrote")
	e.runErase(1, "still needs a key from before epoch 1", 2)

	f.startNodes(5)
	waitForStep("epoch erase")
	e.runErase(1, "cuvane operator backup", 2)
	for _, index := range all {
		f.runBackup(index, 0, "Wrote")
	}
	keyFile, lonelyBackup := must(config.Load(f.nodes[1].ConfigFile)).KeyFile, filepath.Join(t.TempDir(), "key")
	f.check(os.WriteFile(lonelyBackup, must(os.ReadFile(keyFile+".2")), 0o600))
	e.runErase(1, "expected the new key", 2, "--key-backup", keyFile)
	e.runErase(1, "is the file that the node uses", 2, "--key-backup", keyFile+".2")
	e.runErase(1, "chain.json is missing", 2, "--key-backup", lonelyBackup)
	e.runErase(1, "is inside data_dir", 2, "--backup", f.nodes[1].DataDir)
	f.check(os.WriteFile(keyFile+".9", []byte("unreadable"), 0o600))
	e.runErase(1, "may hold an old key", 2)
	f.check(os.Remove(keyFile + ".9"))
	f.check(f.Kill(5))
	e.runErase(1, "node 5.1 is unreachable", 2)
	e.runErase(1, "node 5.1 is unreachable", 2, "--verify-only")
	f.startNodes(5)
	waitForStep("epoch erase")
	e.runErase(0, "Nothing was erased. Destroy the keys in", 2, "--verify-only")

	stopLoad := f.startLoad()
	for _, index := range all {
		waitForStep("epoch erase")
		e.runErase(0, fmt.Sprintf("(count %d)", len(f.wallets)), index)
		f.wipeNode(index)
		f.startNodes(index)
	}
	stopLoad()
	waitForStep("none")
	e.runErase(0, "No file beside key_file", 1)
	f.checkPayments()

	f.waitUntilApplied()
	f.recoverAllDisks(5, slices.Max(f.runBackup(5, 0, "Wrote")))
	f.checkWithOnly(1, 3, 5)
	f.checkProofs()
}
