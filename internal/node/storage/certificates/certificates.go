// Package certificates stores a node's certified states as files.
package certificates

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/checkpoint"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
)

const (
	// DirectoryName is the name of the directory in data_dir.
	DirectoryName = "certificates"
	// A file leaves 1/reserveDivisor of its disk free, because a full data_dir would stop all shards.
	reserveDivisor = 20
)

// A Directory implements checkpoint.CertificateStore.
type Directory struct {
	fileSystem vfs.FS
	path       string
}

// Locate returns the Directory of a data_dir, or of a copy of one. It need not exist.
func Locate(fileSystem vfs.FS, dataDirectory string) Directory {
	return Directory{fileSystem, filepath.Join(dataDirectory, DirectoryName)}
}

// locateFile takes the prefix "." for an unfinished file, which no backup copies.
func (d Directory) locateFile(prefix string, shard cluster.Shard) string {
	return filepath.Join(d.path, fmt.Sprintf("%sshard-%05d", prefix, shard))
}

// Create implements checkpoint.CertificateStore.
func (d Directory) Create(shard cluster.Shard) (checkpoint.CertificateWriter, error) {
	if err := storefs.CreateDirectory(d.fileSystem, d.path); err != nil {
		return nil, err
	}
	file, err := storefs.CreateLargeFile(d.fileSystem, d.locateFile(".", shard))
	if err != nil {
		return nil, err
	}
	return writer{d, shard, file}, nil
}

// Open implements checkpoint.CertificateStore.
func (d Directory) Open(shard cluster.Shard) (checkpoint.CertificateFile, int64, error) {
	file, err := d.fileSystem.Open(d.locateFile("", shard))
	if err != nil {
		return nil, 0, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	return file, info.Size(), nil
}

// Remove implements checkpoint.CertificateStore.
func (d Directory) Remove(shard cluster.Shard) error {
	if err := d.fileSystem.Remove(d.locateFile("", shard)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

type writer struct {
	Directory
	shard cluster.Shard
	file  vfs.File
}

func (w writer) Write(data []byte) (int, error) {
	if usage, err := w.fileSystem.GetDiskUsage(w.path); err == nil && usage.AvailBytes < usage.TotalBytes/reserveDivisor+uint64(len(data)) {
		return 0, fmt.Errorf("%w: %s has %d of %d bytes free", disk.ErrNoSpace, w.path, usage.AvailBytes, usage.TotalBytes)
	}
	return w.file.Write(data)
}

func (w writer) Commit() error {
	if err := errors.Join(w.file.Sync(), w.file.Close()); err != nil {
		return err
	}
	if err := w.fileSystem.Rename(w.locateFile(".", w.shard), w.locateFile("", w.shard)); err != nil {
		return err
	}
	return storefs.SyncDirectory(w.fileSystem, w.path)
}

// Abort ignores errors, because the next Create replaces the file.
func (w writer) Abort() {
	_ = errors.Join(w.file.Close(), w.fileSystem.Remove(w.locateFile(".", w.shard)))
}
