package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
	"github.com/cuvane/cuvane/internal/node/storage/wal"
)

// The values of Damage.Part.
const (
	PartLog     = "log"
	PartState   = "state"
	PartArchive = "archive"
	PartHistory = "history"
	// PartCatalog and PartSegment belong to no shard, and have a second copy.
	PartCatalog = "catalog"
	PartSegment = "log segment"
)

// Damage describes a damaged part of one shard's data.
type Damage struct {
	Shard cluster.Shard
	Part  string
	Cause error
}

func (d Damage) String() string {
	if d.Part == PartCatalog || d.Part == PartSegment {
		return fmt.Sprintf("%s, now replaced: %v", d.Part, d.Cause)
	}
	return fmt.Sprintf("shard %d, %s: %v", d.Shard, d.Part, d.Cause)
}

// LoadProgress is storefs.LoadProgress with a file of the given name in the store.
func (s *Store) LoadProgress(name string) *storefs.Progress {
	return storefs.LoadProgress(s.fileSystem, filepath.Join(s.directory, name+".progress"))
}

// VerifyShards checks every checksum of the logs and states, and rewrites the catalog. It returns their damage, which
// their GetDamage methods then report too. An error means that the check did not finish.
func (s *Store) VerifyShards(pass storefs.Pass) (found []Damage, err error) {
	var logs []*wal.Log
	var shards []cluster.Shard
	for _, shard := range s.ListShards() {
		opened, err := s.getShard(shard)
		if err == nil {
			err = pass.VerifyOnce(locateState(s.directory, shard, opened.log.Generation).Directory, func() error { return opened.state.Verify(pass) })
		}
		if errors.Is(err, disk.ErrClosed) { // The shard has left, or has new files.
			continue
		} else if err != nil {
			return found, err
		}
		if cause := opened.state.GetDamage(); cause != nil {
			found = append(found, Damage{shard, PartState, cause})
		}
		logs, shards = append(logs, opened.log), append(shards, shard)
	}
	err = s.logs.VerifyLogs(logs, pass)
	for i, log := range logs {
		if cause := log.GetDamage(); cause != nil {
			found = append(found, Damage{shards[i], PartLog, cause})
		}
	}
	causes, repairErr := s.logs.RepairMirroredDamage(func(size uint64) error { return s.checkFreeSpace(size, size) })
	for _, cause := range causes {
		s.options.Logger.Error("replacing a damaged log segment from its mirror; check the disk", "error", cause)
		found = append(found, Damage{Part: PartSegment, Cause: cause})
	}
	if cause := s.logs.VerifyCatalog(); cause != nil {
		s.options.Logger.Error("replacing a damaged catalog; check the disk", "error", cause)
		found = append(found, Damage{Part: PartCatalog, Cause: cause})
	}
	return found, cmp.Or(err, repairErr, s.runExclusive(s.logs.SaveCatalog))
}

// VerifyArchives is VerifyShards for the archives in Options.ArchiveDirectories. It continues after one that cannot be read.
func (s *Store) VerifyArchives(pass storefs.Pass) (found []Damage, err error) {
	for _, directory := range s.options.ArchiveDirectories {
		damaged, directoryErr := s.verifyArchiveDirectory(directory, pass)
		found, err = append(found, damaged...), errors.Join(err, directoryErr)
	}
	return found, err
}

func (s *Store) verifyArchiveDirectory(directory string, pass storefs.Pass) (found []Damage, err error) {
	location, err := s.OpenArchives(directory)
	if err != nil {
		return nil, err
	}
	files, err := location.ListFiles("")
	failures := storefs.ReadFailures{Subject: "archives"}
	for _, file := range files {
		if !pass.IsSelected(file.GetPath()) {
			continue
		}
		var shard cluster.Shard
		switch err := pass.VerifyOnce(file.GetPath(), func() (err error) {
			shard, err = file.Verify(pass.Pace)
			return err
		}); {
		case errors.Is(err, fs.ErrNotExist): // The operator may move archives elsewhere at any time.
		case errors.Is(err, disk.ErrCorrupt):
			found = append(found, Damage{shard, PartArchive, err})
		case err != nil:
			if !failures.Add(err, func() error { return cmp.Or(pass.Pace(0), file.CheckListing()) }) {
				return found, errors.Join(failures.GetError(), pass.Pace(0))
			}
		}
	}
	return found, errors.Join(err, failures.GetError())
}
