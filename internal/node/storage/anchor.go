package storage

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

const (
	anchorVersion = 1
	// An anchor is its version, store ID, sequence number, boot ID hash and checksum. It fits one
	// disk sector, so it is overwritten in place.
	anchorSize = 1 + 16 + 8 + sha256.Size + 4
)

// A storeID is drawn at random when an empty store is created.
type storeID [16]byte

// An anchor is the record, kept outside the data directory, of how far a store has been written.
type anchor struct {
	storeID  storeID
	sequence uint64
	// provenBoot is the hash of the boot ID during which the data is known not to be rolled back.
	// It is zero while that is unknown, so that restarting the process proves nothing.
	provenBoot [sha256.Size]byte
}

func (a *anchor) encode(buffer []byte) []byte {
	buffer = append(buffer[:0], anchorVersion)
	buffer = append(buffer, a.storeID[:]...)
	buffer = binary.BigEndian.AppendUint64(buffer, a.sequence)
	buffer = append(buffer, a.provenBoot[:]...)
	return binary.BigEndian.AppendUint32(buffer, computeChecksum(buffer))
}

// readAnchor returns nil if the file is missing or empty, and the zero anchor if its checksum is wrong, as
// after a torn write. A file of another size or version is an error, so that a mistyped path never overwrites it.
func readAnchor(fileSystem vfs.FS, path string) (*anchor, error) {
	data, err := readFile(fileSystem, path)
	switch {
	case errors.Is(err, fs.ErrNotExist), err == nil && len(data) == 0:
		return nil, nil
	case err != nil:
		return nil, err
	case len(data) != anchorSize:
		return nil, fmt.Errorf("anchor file %s has %d bytes, expected %d", path, len(data), anchorSize)
	case computeChecksum(data[:anchorSize-4]) != binary.BigEndian.Uint32(data[anchorSize-4:]):
		return &anchor{}, nil
	case data[0] != anchorVersion:
		return nil, fmt.Errorf("anchor file %s has version %d, expected %d", path, data[0], anchorVersion)
	}
	return &anchor{
		storeID:    storeID(data[1:]),
		sequence:   binary.BigEndian.Uint64(data[17:]),
		provenBoot: [sha256.Size]byte(data[25:]),
	}, nil
}

// An anchorLock keeps two nodes from sharing an anchor. Each would take the other's record for proof
// that its own data was replaced, and would set that data aside.
type anchorLock struct{ file vfs.File }

// lockAnchor locks the file itself, so the lock also holds against another path to it. It creates
// a missing file empty, which readAnchor treats as missing.
func lockAnchor(path string) (anchorLock, error) {
	if err := createDirectory(vfs.Default, vfs.Default.PathDir(path)); err != nil {
		return anchorLock{}, fmt.Errorf("create the directory of anchor file %s: %w", path, err)
	}
	file, err := vfs.Default.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return anchorLock{}, fmt.Errorf("open anchor file: %w", err)
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return anchorLock{}, errors.Join(fmt.Errorf("lock anchor file %s, which another process may be using: %w", path, err), file.Close())
	}
	return anchorLock{file}, nil
}

// Close unlocks explicitly, because a child process that is starting may hold a copy of the descriptor.
func (l anchorLock) Close() error {
	return errors.Join(unix.Flock(int(l.file.Fd()), unix.LOCK_UN), l.file.Close())
}

// An anchorFile updates the anchor after each group commit. Updates are not synced: the page cache
// keeps them until a reboot. Only the first write is, so that no power loss leaves data without an anchor.
type anchorFile struct {
	mutex  sync.Mutex
	file   vfs.File
	anchor anchor
	buffer [anchorSize]byte
	// isWithheld keeps the file empty until setProvenBoot, so that restored data is recognized at every start.
	isWithheld bool
}

// openAnchorFile durably stores initial at path, unless isWithheld is set.
func openAnchorFile(fileSystem vfs.FS, path string, initial anchor, isWithheld bool) (*anchorFile, error) {
	directory := fileSystem.PathDir(path)
	if err := createDirectory(fileSystem, directory); err != nil {
		return nil, err
	}
	file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	opened := &anchorFile{file: file, anchor: initial, isWithheld: isWithheld}
	if err := errors.Join(opened.write(), file.Sync(), syncDirectory(fileSystem, directory)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return opened, nil
}

func (f *anchorFile) setSequence(sequence uint64) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.anchor.sequence = sequence
	return f.write()
}

func (f *anchorFile) setProvenBoot(boot [sha256.Size]byte) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.anchor.provenBoot = boot
	if !f.isWithheld {
		return f.write()
	}
	f.isWithheld = false
	return errors.Join(f.write(), f.file.Sync())
}

func (f *anchorFile) write() error {
	if f.isWithheld {
		return nil
	}
	_, err := f.file.WriteAt(f.anchor.encode(f.buffer[:]), 0)
	return err
}
