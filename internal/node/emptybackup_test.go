package node

import (
	"path/filepath"
	"testing"

	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/node/storage"
	"github.com/cuvane/cuvane/internal/node/storage/storagetest"
)

func TestBackupWithoutReplicasSucceedsIfSiblingsHoldThem(t *testing.T) {
	settings := &config.Node{DataDir: t.TempDir(), AnchorFile: filepath.Join(t.TempDir(), "anchor")}
	store, err := storage.Open(storage.Options{DataDir: settings.DataDir, AnchorFile: settings.AnchorFile})
	storagetest.MustSucceed(t, err)
	for _, hasAllReplicas := range []bool{false, true} {
		if report := cloneStore(store, settings, nil, hasAllReplicas); (report.Error == "") != hasAllReplicas {
			t.Errorf("with hasAllReplicas = %t, the error is %q", hasAllReplicas, report.Error)
		}
	}
	storagetest.MustSucceed(t, store.Close())
}
