package e2e

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cuvane/cuvane/internal/business/audit"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger/inspect"
	"github.com/cuvane/cuvane/internal/node"
	"github.com/cuvane/cuvane/internal/node/storage"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// Such a store can be the last copy of a shard.
func TestRecoveryAcceptsTheStatesOfStoredClusters(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, path := range must(filepath.Glob("testdata/*.zip")) {
		f, indexSum := &fixture{TB: t, directory: t.TempDir()}, uint64(0)
		f.extractFiles(path)
		manifest := must(cluster.ParseManifest(must(os.ReadFile(f.getPath("manifest.json")))))
		for _, directory := range must(filepath.Glob(f.getPath("*/*/store"))) {
			store := must(node.OpenClusterStore(manifest, t.TempDir(), storage.Options{
				DataDir: filepath.Dir(directory), AnchorFile: filepath.Join(t.TempDir(), "anchor"), Mode: storage.OpenExisting, Logger: slog.New(slog.DiscardHandler),
			}))
			segments := must(node.OpenOfflineHistory(manifest, filepath.Join(filepath.Dir(directory), "history")))
			for _, shard := range store.ListShards() {
				_, state, err := store.OpenShard(shard)
				indexSum += must(inspect.ReadAppliedIndex(must(state, err)))
				if err := audit.VerifyState(manifest, shard, segments.OpenBlocking(shard, state)); err != nil {
					t.Errorf("%s: shard %d in %s: %v", path, shard, directory, err)
				}
			}
			f.check(store.Close())
		}
		if indexSum == 0 {
			t.Errorf("%s has no state", path)
		}
	}
}
