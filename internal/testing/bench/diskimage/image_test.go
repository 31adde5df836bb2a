package diskimage

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/testing/bench/subprocess"
	"github.com/cuvane/cuvane/internal/testing/prerequisite"
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func mountTestDisk(t *testing.T, mode Mode) *Image {
	image := &Image{directory: t.TempDir()}
	t.Cleanup(func() { requireSuccess(t, image.Close()) })
	prerequisite.Require(t, "a loop device", image.attachDevice(mode))
	requireSuccess(t, image.mount())
	return image
}

func writeSyncedFile(t *testing.T, path string) {
	file, err := os.Create(path)
	requireSuccess(t, err)
	_, err = file.WriteString("synced")
	requireSuccess(t, errors.Join(err, file.Sync(), file.Close()))
}

func TestPowerLossKeepsOnlySyncedWrites(t *testing.T) {
	image := mountTestDisk(t, ModeWriteCache)
	syncedPath, unsyncedPath := filepath.Join(image.getMountPoint(), "synced"), filepath.Join(image.getMountPoint(), "unsynced")
	writeSyncedFile(t, syncedPath)
	requireSuccess(t, errors.Join(os.WriteFile(unsyncedPath, []byte("unsynced"), 0o600), image.DropUnsyncedWrites()))
	if data, err := os.ReadFile(syncedPath); string(data) != "synced" {
		t.Errorf("the synced file has %q, with error %v", data, err)
	}
	if data, err := os.ReadFile(unsyncedPath); len(data) > 0 || err != nil && !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the unsynced file has %q, with error %v", data, err)
	}
}

func TestPowerLossDropsWritesThatWereNotFlushed(t *testing.T) {
	const blockCount = 64
	image := mountTestDisk(t, ModeWriteCache)
	path := filepath.Join(image.getMountPoint(), "file")
	requireSuccess(t, errors.Join(os.WriteFile(path, bytes.Repeat([]byte{1}, blockCount*blockSize), 0o600), image.Sync()))
	requireSuccess(t, subprocess.Run("dd", "if=/dev/zero", "of="+path, "oflag=direct", "conv=notrunc", "count=1", fmt.Sprint("bs=", blockCount*blockSize)))
	requireSuccess(t, image.DropUnsyncedWrites())
	data, err := os.ReadFile(path)
	if restoredCount := bytes.Count(data, []byte{1}) / blockSize; restoredCount == 0 || restoredCount == blockCount {
		t.Errorf("%d of %d blocks were restored, with error %v, expected some", restoredCount, blockCount, err)
	}
}

func TestDiskLimitDelaysSyncs(t *testing.T) {
	image := mountTestDisk(t, ModeWriteCache)
	image.SetLimit(10)
	start := time.Now()
	writeSyncedFile(t, filepath.Join(image.getMountPoint(), "file"))
	// The data, the journal and the flush are three operations at least.
	if duration := time.Since(start); duration < 200*time.Millisecond {
		t.Errorf("a sync took %v at 10 operations a second, expected at least 200 ms", duration)
	}
	image.SetLimit(0)
}

func TestSyncDelayCoversDirectDurableWrites(t *testing.T) {
	const delay = 40 * time.Millisecond
	image := mountTestDisk(t, ModeSyncDelay)
	writeBlocks := func() {
		path := filepath.Join(image.getMountPoint(), "file")
		requireSuccess(t, subprocess.Run("dd", "if=/dev/zero", "of="+path, "oflag=direct,dsync", "conv=notrunc", "count=5", "bs=4096"))
	}
	writeBlocks() // An overwrite needs no commit of the journal.
	_, err := image.SetSyncDelay(delay)
	requireSuccess(t, err)
	start := time.Now()
	if writeBlocks(); time.Since(start) < 5*delay {
		t.Errorf("five durable writes took %s, expected at least %s each", time.Since(start), delay)
	}
}
