package e2e

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// The source would lead the recovery's term a second time, beside the shard that it has started.
func TestSourceRefusesToApplyAPlanToItsBackupAgain(t *testing.T) {
	f, all := startFixture(t, devcluster.Options{}), []int{1, 2, 3, 4, 5}
	f.waitUntilApplied()
	source := f.nodes[0]
	f.check(errors.Join(f.Stop(1), os.CopyFS(f.getPath("backup"), os.DirFS(source.DataDir))))
	for _, index := range all {
		f.wipeNode(index)
		f.check(os.RemoveAll(f.nodes[index-1].AnchorFile))
	}
	restoreBackup := func() {
		f.check(errors.Join(os.RemoveAll(source.DataDir), os.RemoveAll(source.AnchorFile), os.CopyFS(source.DataDir, os.DirFS(f.getPath("backup")))))
	}
	restoreBackup()
	approvals := f.approveRecovery("continue from the log of node", 1)
	for range 2 {
		f.runRecoveryStep(0, "0 were set aside", "apply", 1, approvals...)
	}
	restoreBackup()
	f.runRecoveryStep(1, "has already applied the plan", "apply", 1, approvals...)

	// An earlier release writes no marker, and a lost key directory has none.
	markers := must(filepath.Glob(must(config.Load(source.ConfigFile)).KeyFile + ".source-*"))
	if len(markers) != 1 {
		t.Fatalf("the source has the markers %q, expected one", markers)
	}
	f.check(os.Remove(markers[0]))
	output, err := exec.CommandContext(t.Context(), f.binary, append([]string{"operator", "recover", "apply", "--config", source.ConfigFile}, approvals...)...).CombinedOutput()
	var violation error
	if err == nil {
		violation = errors.New("without its marker, the source applies the plan to its backup again")
	} else if !strings.Contains(string(output), "has already applied the plan") {
		t.Fatalf("apply failed with %v:\n%s", err, output)
	}
	knownbug.ExpectFailure(t, violation)
}
