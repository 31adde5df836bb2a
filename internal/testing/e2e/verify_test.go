package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/dev/devcluster/devclustertest"
	"github.com/cuvane/cuvane/internal/node/storage/wal"
)

// The lock of the anchor stands for a running node of that release, which answers no request.
func TestVerifyRefusesTheStoreOfAnEarlierRelease(t *testing.T) {
	f := &fixture{TB: t, directory: t.TempDir(), binary: devclustertest.BuildBinary(t)}
	node := must(devcluster.Create(t.Context(), devcluster.Options{Directory: f.directory, Binary: f.binary, ShardCount: 1})).Nodes[0]
	f.check(os.RemoveAll(node.DataDir))
	f.check(os.Remove(node.AnchorFile))
	f.extractFiles("testdata/release-4-6de847a-public-test-keys.zip")
	catalogPath := filepath.Join(node.DataDir, "store", "log", "catalog")
	expected := must(os.ReadFile(catalogPath))

	f.runCommand(1, "an earlier release", "operator", "verify", "--config", node.ConfigFile)
	lock := must(wal.LockAnchor(node.AnchorFile))
	defer lock.Close()
	f.runCommand(1, "an earlier release", "operator", "verify", "--config", node.ConfigFile)
	if !bytes.Equal(must(os.ReadFile(catalogPath)), expected) {
		t.Errorf("%s has changed", catalogPath)
	}
}
