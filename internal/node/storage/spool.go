package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
)

// spoolsDirectoryName is in the store directory, and has a directory for each shard that is being downloaded.
const spoolsDirectoryName = "downloads"

// A spool implements disk.Spool with one unsynced file for each record. A file ends with a checksum of its record and all
// earlier ones, so a file that a crash has left of an earlier download is invalid.
type spool struct {
	store       *Store
	shard       cluster.Shard
	directory   string
	recordCount int
	checksum    uint32
	hasFailed   bool
}

// OpenSpool returns the shard's spool, positioned at its first record.
func (s *Store) OpenSpool(shard cluster.Shard) disk.Spool {
	return &spool{store: s, shard: shard, directory: s.locateSpool(shard)}
}

func (s *Store) locateSpool(shard cluster.Shard) string {
	return filepath.Join(s.directory, spoolsDirectoryName, fmt.Sprint(shard))
}

// ListSpools returns the shards whose spool may have records.
func (s *Store) ListSpools() (shards []cluster.Shard) {
	names, _ := s.fileSystem.List(filepath.Join(s.directory, spoolsDirectoryName)) // The downloads then start anew.
	for _, name := range names {
		if shard, err := strconv.ParseUint(name, 10, 16); err == nil {
			shards = append(shards, cluster.Shard(shard))
		}
	}
	return shards
}

// RemoveSpools removes the spools that have got no record since cutoff.
func (s *Store) RemoveSpools(cutoff time.Time) {
	for _, shard := range s.ListSpools() {
		if info, err := s.fileSystem.Stat(s.locateSpool(shard)); err == nil && info.ModTime().Before(cutoff) {
			s.OpenSpool(shard).Clear()
		}
	}
}

func (s *spool) getNextPath() string { return filepath.Join(s.directory, strconv.Itoa(s.recordCount)) }

func (s *spool) ReadRecord() []byte {
	data, err := storefs.ReadFile(s.store.fileSystem, s.getNextPath())
	size := len(data) - crc32.Size
	if err != nil || size <= 0 {
		return nil
	}
	checksum := storefs.UpdateChecksum(s.checksum, data[:size])
	if checksum != binary.BigEndian.Uint32(data[size:]) {
		return nil
	}
	s.recordCount, s.checksum = s.recordCount+1, checksum
	return data[:size]
}

// AppendRecord frees the spool's space well before an Installation would lack it.
func (s *spool) AppendRecord(record []byte) {
	if s.hasFailed {
		return
	}
	err := s.store.checkFreeSpace(2*maxUnflushedSize, math.MaxUint64)
	if err == nil {
		err = s.writeRecord(record)
	}
	if err != nil {
		s.store.options.Logger.Warn("a restart would repeat the download of a checkpoint", "directory", s.directory, "reason", err)
		s.Clear()
		s.hasFailed = true
	}
}

func (s *spool) writeRecord(record []byte) error {
	if err := s.store.fileSystem.MkdirAll(s.directory, 0o700); err != nil {
		return err
	}
	file, err := s.store.fileSystem.Create(s.getNextPath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	s.recordCount, s.checksum = s.recordCount+1, storefs.UpdateChecksum(s.checksum, record)
	_, err = file.Write(slices.Concat(record, binary.BigEndian.AppendUint32(nil, s.checksum)))
	return errors.Join(err, file.Close())
}

func (s *spool) Clear() {
	_ = s.store.fileSystem.RemoveAll(s.directory) // RemoveSpools tries again.
	*s = spool{store: s.store, shard: s.shard, directory: s.directory}
}
