// Package storefs holds the file operations and the error handling that the parts of a store share.
package storefs

import (
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const directoryMode = 0o700

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// UpdateChecksum returns the CRC-32C of data, starting from seed.
func UpdateChecksum(seed uint32, data []byte) uint32 {
	return crc32.Update(seed, castagnoliTable, data)
}

// ComputeChecksum returns the CRC-32C of data.
func ComputeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoliTable) }

// ReadFile returns the content of the file at path.
func ReadFile(fileSystem vfs.FS, path string) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data := make([]byte, info.Size())
	_, err = io.ReadFull(file, data)
	return data, err
}

// ReplaceFile atomically and durably replaces the file at path with what write produces.
func ReplaceFile(fileSystem vfs.FS, path string, write func(io.Writer) error) error {
	return PublishFile(fileSystem, path+".tmp", func(file io.Writer) (string, error) { return path, write(file) })
}

// PublishFile is ReplaceFile for a path that depends on the content, and that write returns.
func PublishFile(fileSystem vfs.FS, temporaryPath string, write func(io.Writer) (path string, err error)) error {
	file, err := fileSystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	path, err := write(file)
	if err == nil {
		err = file.Sync()
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, fileSystem.Remove(temporaryPath))
	}
	if err := fileSystem.Rename(temporaryPath, path); err != nil {
		return err
	}
	return SyncDirectory(fileSystem, fileSystem.PathDir(path))
}

// SyncDirectory makes the names in the directory at path durable.
func SyncDirectory(fileSystem vfs.FS, path string) error {
	directory, err := fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// CreateDirectory durably creates the directory at path and its missing parents.
func CreateDirectory(fileSystem vfs.FS, path string) error {
	if exists, err := CheckExists(fileSystem, path); exists || err != nil {
		return err
	}
	parent := fileSystem.PathDir(path)
	if err := CreateDirectory(fileSystem, parent); err != nil {
		return err
	}
	if err := fileSystem.MkdirAll(path, directoryMode); err != nil {
		return err
	}
	return SyncDirectory(fileSystem, parent)
}

// CheckExists reports whether path exists.
func CheckExists(fileSystem vfs.FS, path string) (bool, error) {
	_, err := fileSystem.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// CreateLargeFile returns a file that syncs in steps, which keeps a burst of dirty pages from delaying the log's syncs.
func CreateLargeFile(fileSystem vfs.FS, path string) (vfs.File, error) {
	const bytesPerSync = 512 << 10
	file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: bytesPerSync}), nil
}

// WriteFile is ReplaceFile for content in memory.
func WriteFile(fileSystem vfs.FS, path string, data []byte) error {
	return ReplaceFile(fileSystem, path, func(file io.Writer) error {
		_, err := file.Write(slices.Clone(data)) // A vfs.File may modify the argument of Write.
		return err
	})
}

// ListDirectory returns the sorted names in the directory at path, or none if it is missing.
func ListDirectory(fileSystem vfs.FS, path string) ([]string, error) {
	names, err := fileSystem.List(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	slices.Sort(names)
	return names, err
}

// LinkTree makes target a durable copy of source out of hard links. It does nothing if source is missing.
func LinkTree(fileSystem vfs.FS, source, target string) error {
	switch info, err := fileSystem.Stat(source); {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case !info.IsDir():
		return fileSystem.Link(source, target)
	}
	names, err := fileSystem.List(source)
	if err := errors.Join(err, CreateDirectory(fileSystem, target)); err != nil {
		return err
	}
	for _, name := range names {
		if err := LinkTree(fileSystem, filepath.Join(source, name), filepath.Join(target, name)); err != nil {
			return err
		}
	}
	return SyncDirectory(fileSystem, target)
}
