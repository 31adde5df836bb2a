package storage

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/node/storage/storagetest"
)

func TestRetainedSpoolOutlastsARestartButNoLackOfSpace(t *testing.T) {
	const reservedSize = 1 << 30
	var store *Store
	freeSize := uint64(1 << 40)
	options := Options{DataDir: t.TempDir(), AnchorFile: filepath.Join(t.TempDir(), "anchor"), ReadFreeSpace: func() (uint64, uint64, error) {
		if store != nil && store.OpenRetainedSpool(3).ReadRecordAt(0) != nil {
			return freeSize, reservedSize, nil
		}
		return 1 << 40, reservedSize, nil
	}}
	store, err := Open(options)
	storagetest.MustSucceed(t, err)
	retainRecords := func(records ...string) {
		spool := store.OpenSpool(3)
		for _, record := range records {
			spool.AppendRecord([]byte(record))
		}
		spool.Retain()
	}
	expectRecords := func(expected ...string) {
		t.Helper()
		for index, record := range expected {
			if actual := store.OpenRetainedSpool(3).ReadRecordAt(index); string(actual) != record || len(store.ListSpools()) > 0 {
				t.Errorf("record %d is %q beside the spools %v, expected %q", index, actual, store.ListSpools(), record)
			}
		}
	}
	retainRecords("1", "2", "3", "4")
	retainRecords("a", "b", "c")
	storagetest.MustSucceed(t, store.Close())
	store, err = Open(options)
	storagetest.MustSucceed(t, err)
	store.LimitRetainedSpools()
	expectRecords("a", "b", "c", "")
	storagetest.MustSucceed(t, os.WriteFile(filepath.Join(store.locateRetainedSpool(3), "2"), make([]byte, 5), 0o600))
	expectRecords("a", "b", "")

	freeSize = reservedSize
	store.LimitRetainedSpools()
	expectRecords("")
	retainRecords("a")
	storagetest.MustSucceed(t, store.checkFreeSpace(2*reservedSize, 0))
	expectRecords("")
	storagetest.MustSucceed(t, store.Close())
}

func TestRetainedSpoolOutlastsAPowerLoss(t *testing.T) {
	fileSystem, records := vfs.NewCrashableMem(), []string{"a", "b", "c"}
	store := mustOpen(t, fileSystem, "boot")
	spool := store.OpenSpool(3)
	for _, record := range records {
		spool.AppendRecord([]byte(record))
	}
	spool.Retain()
	retained := mustOpen(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}), "next boot").OpenRetainedSpool(3)
	for index, expected := range records {
		if actual := retained.ReadRecordAt(index); string(actual) != expected {
			t.Errorf("record %d is %q, expected %q", index, actual, expected)
		}
	}
}
