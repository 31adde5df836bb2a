package wal

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/cuvane/cuvane/internal/node/storage/storefs"
)

const (
	anchorVersion = 1
	// An anchor is its version, store ID, sequence number, boot ID hash and checksum. It fits one
	// disk sector, so it is overwritten in place.
	anchorSize = 1 + 16 + 8 + sha256.Size + 4
)

// A StoreID is drawn at random when an empty store is created, and by RenewStoreID. An anchor with the zero
// ID fits any store, and has no ProvenBoot.
type StoreID [16]byte

// An Anchor is the record, kept outside the data directory, of how far a store has been written.
type Anchor struct {
	StoreID  StoreID
	Sequence uint64
	// ProvenBoot is the hash of the boot ID during which the data is known not to be rolled back.
	// It is zero while that is unknown, so that restarting the process proves nothing.
	ProvenBoot [sha256.Size]byte
}

// Encode overwrites buffer with the content of the anchor file.
func (a *Anchor) Encode(buffer []byte) []byte {
	buffer = append(buffer[:0], anchorVersion)
	buffer = append(buffer, a.StoreID[:]...)
	buffer = binary.BigEndian.AppendUint64(buffer, a.Sequence)
	buffer = append(buffer, a.ProvenBoot[:]...)
	return binary.BigEndian.AppendUint32(buffer, storefs.ComputeChecksum(buffer))
}

// ReadAnchor returns nil if the file is missing or empty, and the zero anchor if its checksum is wrong, as
// after a torn write. A file of another size or version is an error, so that a mistyped path never overwrites it.
func ReadAnchor(fileSystem vfs.FS, path string) (*Anchor, error) {
	data, err := storefs.ReadFile(fileSystem, path)
	switch {
	case errors.Is(err, fs.ErrNotExist), err == nil && len(data) == 0:
		return nil, nil
	case err != nil:
		return nil, err
	case len(data) != anchorSize:
		return nil, fmt.Errorf("anchor file %s has %d bytes, expected %d", path, len(data), anchorSize)
	case storefs.ComputeChecksum(data[:anchorSize-4]) != binary.BigEndian.Uint32(data[anchorSize-4:]):
		return &Anchor{}, nil
	case data[0] != anchorVersion:
		return nil, fmt.Errorf("anchor file %s has version %d, expected %d", path, data[0], anchorVersion)
	}
	return &Anchor{
		StoreID:    StoreID(data[1:]),
		Sequence:   binary.BigEndian.Uint64(data[17:]),
		ProvenBoot: [sha256.Size]byte(data[25:]),
	}, nil
}

// An anchorLock keeps two nodes from sharing an anchor. Each would take the other's record for proof
// that its own data was replaced, and would quarantine that data.
type anchorLock struct{ file vfs.File }

// LockAnchor locks the file itself, so the lock also holds against another path to it. It creates
// a missing file empty, which ReadAnchor treats as missing.
func LockAnchor(path string) (io.Closer, error) {
	if err := storefs.CreateDirectory(vfs.Default, vfs.Default.PathDir(path)); err != nil {
		return nil, fmt.Errorf("create the directory of anchor file %s: %w", path, err)
	}
	file, err := vfs.Default.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, fmt.Errorf("open anchor file: %w", err)
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("lock anchor file %s, which another process may be using: %w", path, err), file.Close())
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
	anchor Anchor
	buffer [anchorSize]byte
	// isWithheld keeps the file empty until setProvenBoot, so that restored data is recognized at every start.
	isWithheld bool
}

// openAnchorFile durably stores initial at path, unless isWithheld is set.
func openAnchorFile(fileSystem vfs.FS, path string, initial Anchor, isWithheld bool) (*anchorFile, error) {
	directory := fileSystem.PathDir(path)
	if err := storefs.CreateDirectory(fileSystem, directory); err != nil {
		return nil, err
	}
	file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	opened := &anchorFile{file: file, anchor: initial, isWithheld: isWithheld}
	if err := errors.Join(opened.write(), file.Sync(), storefs.SyncDirectory(fileSystem, directory)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return opened, nil
}

func (f *anchorFile) setSequence(sequence uint64) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.anchor.Sequence = sequence
	return f.write()
}

// IsAnchorWithheld reports whether the anchor file is still empty.
func (l *Store) IsAnchorWithheld() bool {
	l.anchor.mutex.Lock()
	defer l.anchor.mutex.Unlock()
	return l.anchor.isWithheld
}

// setStoreID durably stores id, and clears ProvenBoot.
func (f *anchorFile) setStoreID(id StoreID) error {
	f.mutex.Lock()
	f.anchor.StoreID, f.anchor.ProvenBoot = id, [sha256.Size]byte{}
	err := f.write()
	f.mutex.Unlock()
	return errors.Join(err, f.file.Sync())
}

// RenewStoreID durably draws a new store ID, so that the anchor rejects all copies of the data from before the call.
func (l *Store) RenewStoreID() error {
	// The catalog and the anchor cannot be written atomically.
	if err := l.anchor.setStoreID(StoreID{}); err != nil {
		return err
	}
	if err := l.SaveNewStoreID(); err != nil {
		return err
	}
	return l.anchor.setStoreID(l.CloneCatalog().StoreID)
}

// SaveNewStoreID is RenewStoreID for a store whose anchor is missing or has no store ID. It may precede Start.
func (l *Store) SaveNewStoreID() error {
	l.mutex.Lock()
	_, _ = rand.Read(l.Catalog.StoreID[:]) // it never fails
	l.mutex.Unlock()
	return l.SaveCatalog()
}

func (f *anchorFile) setProvenBoot(boot [sha256.Size]byte) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.anchor.ProvenBoot = boot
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
	_, err := f.file.WriteAt(f.anchor.Encode(f.buffer[:]), 0)
	return err
}
