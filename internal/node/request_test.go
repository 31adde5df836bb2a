package node

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvane/cuvane/internal/core/history/historytest"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/node/storage"
	"github.com/cuvane/cuvane/internal/node/storage/storagetest"
	"github.com/cuvane/cuvane/internal/node/storage/wal"
)

func TestWaitingCommandLeavesTheStoreToARestartingNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		settings := &config.Node{DataDir: t.TempDir(), AnchorFile: filepath.Join(t.TempDir(), "anchor")}
		go func() {
			for range 3 {
				lock, err := wal.LockAnchor(settings.AnchorFile)
				if err != nil {
					t.Error(err)
					return
				}
				time.Sleep(time.Minute + time.Millisecond)
				_ = lock.Close()
				time.Sleep(5 * time.Second)
			}
		}()
		synctest.Wait()
		startedAt := time.Now()
		_, err := verifyRequest.submit(t.Context(), settings, func() (*requestReport, error) {
			if storage.IsLocked(settings.AnchorFile) {
				return nil, storage.ErrLocked
			}
			return new(requestReport), nil
		})
		if waited := time.Since(startedAt); err != nil || waited < 3*time.Minute+restartTimeout {
			t.Errorf("the command opened the store after %v with error %v, expected that only after the node's last stop", waited, err)
		}
		time.Sleep(time.Hour)
	})
}

func TestRestoredStoreGivesNoBackupUntilItIsTrusted(t *testing.T) {
	settings := &config.Node{DataDir: t.TempDir()}
	store, err := storage.Open(storage.Options{DataDir: settings.DataDir, AnchorFile: filepath.Join(t.TempDir(), "anchor")})
	storagetest.MustSucceed(t, err)
	storagetest.MustSucceed(t, errors.Join(store.CreateShards(1), store.Close()))
	store, err = storage.Open(storage.Options{DataDir: settings.DataDir, AnchorFile: filepath.Join(t.TempDir(), "anchor")})
	storagetest.MustSucceed(t, err)
	getHistory := newHistoryGetter(store, newTestSegments(new(historytest.Store)))
	if report := cloneStore(store, settings, getHistory, false); !strings.Contains(report.Error, "counts as a restored backup") {
		t.Errorf("error = %q, expected a refusal", report.Error)
	}
	storagetest.MustSucceed(t, store.ConfirmTrust())
	if report := cloneStore(store, settings, getHistory, false); report.Error != "" {
		t.Errorf("after ConfirmTrust, error = %q", report.Error)
	}
	storagetest.MustSucceed(t, store.Close())
}
