package node

import (
	"path/filepath"
	"testing"

	"github.com/cuvane/cuvane/internal/core/replica"
	"github.com/cuvane/cuvane/internal/core/shard"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/node/storage"
	"github.com/cuvane/cuvane/internal/node/storage/storagetest"
)

func TestPartlyRebuiltNodeRefusesABackup(t *testing.T) {
	settings := &config.Node{DataDir: t.TempDir()}
	store, err := storage.Open(storage.Options{DataDir: settings.DataDir, AnchorFile: filepath.Join(t.TempDir(), "anchor")})
	storagetest.MustSucceed(t, err)
	storagetest.MustSucceed(t, store.CreateShards(1))
	voter := shard.Status{IsHosted: true, Status: replica.Status{IsVoter: true}}
	for _, isHosted := range []bool{true, false} {
		if report := cloneStore(store, settings, []shard.Status{voter, {IsHosted: isHosted}}); (report.Error != "") != isHosted {
			t.Errorf("shard 1 has IsHosted = %t: error = %q", isHosted, report.Error)
		}
	}
	storagetest.MustSucceed(t, store.Close())
}
