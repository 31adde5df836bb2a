package e2e

import (
	"path/filepath"
	"slices"
	"testing"
)

func TestOfflineReplacementNeedsTheApproversHistorySegments(t *testing.T) {
	f := restoreCluster(t, slices.Max(must(filepath.Glob("testdata/*.zip"))))
	e := f.beginEpoch()
	e.rotateKeys(2, 3, 4)
	e.generateKey(1, e.locateFile("operator.key"))
	f.check(f.Stop(2))
	f.check(f.Stop(3))
	store, names := f.listSegments(2)
	f.check(store.Delete(f.Context(), names[0]))
	e.runApprove(0, "Manifest hash", 3, "--offline", "--replace", "1")
	e.runApprove(1, "1 history segments of shard", 2, "--offline", "--replace", "1")
	e.runApprove(0, "Manifest hash", 2, "--offline", "--replace", "1", "--abandon-unconfirmed")
}
