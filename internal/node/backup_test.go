package node

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/internal/core/history/historytest"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/node/storage"
	"github.com/cuvane/cuvane/internal/node/storage/storagetest"
)

func TestStoppedNodeRefusesABackupUntilItsRebuildHasFinished(t *testing.T) {
	for name, beginRebuild := range map[string]func(*storage.Store) error{
		"quarantine": func(store *storage.Store) error { return store.QuarantineShard(1) },
		"replay": func(store *storage.Store) error {
			_, _, err := store.OpenShard(2)
			return err
		},
		"checkpoint": func(store *storage.Store) error {
			_, err := store.InstallShard(2)
			return err
		},
	} {
		settings := &config.Node{DataDir: t.TempDir()}
		options := storage.Options{DataDir: settings.DataDir, AnchorFile: filepath.Join(t.TempDir(), "anchor")}
		for i, step := range []struct {
			change    func(*storage.Store) error
			isRefused bool
		}{
			{func(store *storage.Store) error { return store.CreateShards(2) }, false},
			{beginRebuild, true},
			{func(store *storage.Store) error { return store.FinishRebuild(func() bool { return false }) }, true},
			{func(store *storage.Store) error { return store.FinishRebuild(func() bool { return true }) }, false},
		} {
			store, err := storage.Open(options)
			storagetest.MustSucceed(t, err)
			storagetest.MustSucceed(t, errors.Join(step.change(store), store.Close()))
			store, err = storage.Open(options)
			storagetest.MustSucceed(t, err)
			if report := cloneStore(store, settings, newHistoryGetter(store, newTestSegments(new(historytest.Store))), false); strings.Contains(report.Error, "lacks replicas") != step.isRefused {
				t.Errorf("%s, step %d: error = %q, expected isRefused = %t", name, i, report.Error, step.isRefused)
			}
			storagetest.MustSucceed(t, store.Close())
		}
	}
}
