package storage

import (
	"errors"
	"hash/crc32"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const directoryMode = 0o700

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

func computeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoliTable) }

func readFile(fileSystem vfs.FS, path string) ([]byte, error) {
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

// replaceFile atomically and durably replaces the file at path with what write produces.
func replaceFile(fileSystem vfs.FS, path string, write func(io.Writer) error) error {
	return publishFile(fileSystem, path+".tmp", func(file io.Writer) (string, error) { return path, write(file) })
}

// publishFile is replaceFile for a path that depends on the content, and that write returns.
func publishFile(fileSystem vfs.FS, temporaryPath string, write func(io.Writer) (path string, err error)) error {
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
	return syncDirectory(fileSystem, fileSystem.PathDir(path))
}

func syncDirectory(fileSystem vfs.FS, path string) error {
	directory, err := fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// createDirectory durably creates the directory at path and its missing parents.
func createDirectory(fileSystem vfs.FS, path string) error {
	if exists, err := checkExists(fileSystem, path); exists || err != nil {
		return err
	}
	parent := fileSystem.PathDir(path)
	if err := createDirectory(fileSystem, parent); err != nil {
		return err
	}
	if err := fileSystem.MkdirAll(path, directoryMode); err != nil {
		return err
	}
	return syncDirectory(fileSystem, parent)
}

func checkExists(fileSystem vfs.FS, path string) (bool, error) {
	_, err := fileSystem.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}
