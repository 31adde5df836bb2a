package e2e

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/node/config"
)

func TestNodeStartsAndSignsWithoutItsArchiveDirectory(t *testing.T) {
	f := startFixture(t, devcluster.Options{EditConfig: enableArchiving})
	directory := f.nodes[0].DataDir + "-archive"
	f.check(errors.Join(f.Stop(1), os.RemoveAll(directory), os.Symlink(directory, directory)))
	f.startNodes(1)
	f.payMany(8)
	f.waitForStatus(1, "the failure is reported", func(status *api.NodeStatus) bool { return slices.Contains(status.FailingTasks, "archive_dir") })
	f.check(os.Remove(directory))
	f.waitForStatus(1, "no task fails", func(status *api.NodeStatus) bool { return len(status.FailingTasks) == 0 })
	f.waitUntilArchived()
}

// Without archive_dir, a backup must still hold the whole log.
func TestOldLogIsCompressedAndBackedUpByDefault(t *testing.T) {
	f := startFixture(t, devcluster.Options{EditConfig: func(_ cluster.NodeID, settings *config.Node) { settings.LogRetention = "1s" }})
	f.payMany(3 * shardCount)
	f.waitUntilArchived()
	backUp := func(expectedCode int, expectedText, directory string) {
		f.runCommand(expectedCode, expectedText, "operator", "backup", "--config", f.nodes[0].ConfigFile, "--verify", f.getPath(directory))
	}
	backUp(0, "", "backups")
	copies := must(filepath.Glob(f.getPath("backups/*/archive")))
	if len(copies) != 1 {
		t.Fatalf("the backup's archive directories are %v, expected one", copies)
	}
	f.runCommand(0, `"sealed_payments":3`, f.formatAuditArguments("replay", "--json", copies[0])...)

	paths, zstdMagic := must(filepath.Glob(filepath.Join(f.nodes[0].DataDir, "archive", "*.archive"))), []byte{0x28, 0xb5, 0x2f, 0xfd}
	index := slices.IndexFunc(paths, func(path string) bool { return bytes.Contains(must(os.ReadFile(path)), zstdMagic) })
	if index < 0 {
		t.Fatalf("none of %v is compressed", paths)
	}
	f.check(os.WriteFile(paths[index], bytes.Replace(must(os.ReadFile(paths[index])), zstdMagic, []byte("else"), 1), 0o600))
	backUp(1, filepath.Base(paths[index]), "other-backups")
}
