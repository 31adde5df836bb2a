package node

import (
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/node/storage"
	"github.com/cuvane/cuvane/internal/node/storage/storagetest"
)

func TestDiscardedReplicaStaysAvailableToARecovery(t *testing.T) {
	settings := &config.Node{DataDir: t.TempDir(), AnchorFile: filepath.Join(t.TempDir(), "anchor")}
	manifest, logger := &cluster.Manifest{ShardCount: 1}, slog.New(slog.DiscardHandler)
	store, err := openStore(settings, manifest, logger, nil)
	storagetest.MustSucceed(t, err)
	installation, err := store.InstallShard(0)
	storagetest.MustSucceed(t, err)
	storagetest.MustSucceed(t, installation.AppendEntry(disk.Entry{Index: 1, Term: 1, Data: logformat.EncodeEntry(1, nil)}))
	storagetest.MustSucceed(t, installation.Commit(disk.LogState{HardState: disk.HardState{Term: 1, Commit: 1}, IsIncomplete: true}))
	storagetest.MustSucceed(t, store.Close())

	storagetest.MustSucceed(t, discardIncompleteShards(settings, manifest, logger))

	names, err := storage.ListQuarantinedCopies(settings.DataDir)
	if err != nil || len(names) != 1 {
		t.Fatalf("the quarantined copies are %v with error %v, expected one", names, err)
	}
	store, err = OpenClusterStore(manifest, settings.GetHistoryURL(), storage.Options{
		DataDir: t.TempDir(), AnchorFile: filepath.Join(t.TempDir(), "anchor"), Mode: storage.OpenAndRepair,
		Overlay: &storage.Overlay{DataDir: settings.DataDir, QuarantineName: names[0]},
	})
	storagetest.MustSucceed(t, err)
	if len(store.ListShards()) == 0 {
		t.Error("the quarantined copy lacks shard 0")
	}
	storagetest.MustSucceed(t, store.Close())
}
