package storage

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// createObserverFS calls afterCreate after each Create.
type createObserverFS struct {
	vfs.FS
	afterCreate func()
}

func (o createObserverFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	defer o.afterCreate()
	return o.FS.Create(path, category)
}

// The catalog saver opens an index file for writing while inspect reads it. A short read would count as a damaged log.
func TestOverlayFileStaysReadableWhileItsLinkIsReplaced(t *testing.T) {
	const content = "positions"
	original, link := filepath.Join(t.TempDir(), "original"), filepath.Join(t.TempDir(), "link")
	if err := errors.Join(os.WriteFile(original, []byte(content), 0o600), os.Symlink(original, link)); err != nil {
		t.Fatal(err)
	}
	expectContent := func(path, expected string) {
		t.Helper()
		if data, err := os.ReadFile(path); string(data) != expected {
			t.Errorf("%s has %q with error %v, expected %q", filepath.Base(path), data, err, expected)
		}
	}
	file, err := overlayFS{createObserverFS{vfs.Default, func() { expectContent(link, content) }}}.OpenReadWrite(link, vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := file.WriteAt([]byte("P"), 0); errors.Join(err, file.Close()) != nil {
		t.Fatalf("the write or the close failed: %v", err)
	}
	expectContent(link, "Positions")
	expectContent(original, content)
}
