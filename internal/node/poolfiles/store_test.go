package poolfiles

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

func newTestStore(directory string, free *uint64) *Store {
	return NewStore(Options{Directory: directory, SharePercent: 50, ReadFreeSpace: func() (uint64, uint64, error) { return *free, 10_000, nil }})
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestCapacityIsAShareOfTheSpaceAboveTheReserve(t *testing.T) {
	var free uint64
	store := newTestStore(filepath.Join(t.TempDir(), "pool"), &free)
	requireSuccess(t, store.WriteFile("a", make([]byte, 1000)))
	for _, test := range []struct {
		free     uint64
		expected int64
	}{{19_000, 5000}, {11_000, 1000}, {10_000, 500}, {9000, 0}, {0, 0}} {
		free = test.free
		if requireSuccess(t, store.Maintain(t.Context())); store.GetCapacity() != test.expected {
			t.Errorf("with %d bytes free, the capacity is %d, expected %d", free, store.GetCapacity(), test.expected)
		}
	}
}

func TestStoreWithoutFilesCreatesNoDirectory(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "pool")
	requireSuccess(t, newTestStore(directory, new(uint64)).Maintain(t.Context()))
	if _, err := os.Stat(directory); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("got %v, expected no directory", err)
	}
}

func TestNewProcessDeletesOnlyEarlierFiles(t *testing.T) {
	directory, content := t.TempDir(), []byte("new")
	requireSuccess(t, newTestStore(directory, new(uint64)).WriteFile("a", []byte("old")))
	requireSuccess(t, os.WriteFile(filepath.Join(directory, "unrelated"), nil, 0o600))
	store, read := newTestStore(directory, new(uint64)), make([]byte, len(content))
	requireSuccess(t, store.WriteFile("a", content))
	requireSuccess(t, store.Maintain(t.Context()))
	requireSuccess(t, store.ReadFile("a", read))
	store.RemoveFile("a")
	if entries, _ := os.ReadDir(directory); len(entries) != 1 || entries[0].Name() != "unrelated" || !bytes.Equal(read, content) || store.GetSize() != 0 {
		t.Errorf("read %q, and %v remain with %d bytes, expected %q and only the unrelated file", read, entries, store.GetSize(), content)
	}
}

func TestMaintainReportsFailuresUntilTheyEnd(t *testing.T) {
	directory, free := filepath.Join(t.TempDir(), "pool"), uint64(20_000)
	store := newTestStore(directory, &free)
	requireSuccess(t, store.Maintain(t.Context()))
	requireSuccess(t, os.WriteFile(directory, nil, 0o600))
	if store.WriteFile("a", []byte("a")) == nil {
		t.Fatal("a write below a regular file succeeded")
	}
	if store.RemoveFile("a"); store.Maintain(t.Context()) == nil {
		t.Error("Maintain reports no failed write")
	}
	requireSuccess(t, os.Remove(directory))
	requireSuccess(t, store.WriteFile("b", []byte("b")))
	if requireSuccess(t, store.Maintain(t.Context())); store.GetSize() != 1 {
		t.Errorf("the size is %d, expected 1", store.GetSize())
	}
	if store.ReadFile("b", make([]byte, 2)) == nil || store.Maintain(t.Context()) == nil {
		t.Error("the read of a short file succeeded, or Maintain does not report it")
	}
	requireSuccess(t, store.Maintain(t.Context()))
}
