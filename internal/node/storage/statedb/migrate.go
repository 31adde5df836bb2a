package statedb

import (
	"cmp"
	"errors"
	"path/filepath"

	"github.com/cuvane/cuvane/internal/node/storage/keyindex"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
)

// Migrate creates the state at target from source, a database of format version 1 to 3, which holds all shards.
// runDirectory holds their runs. It changes neither. A state that is older than baseIndex is damaged, as in Open.
func (e *Engine) Migrate(source Location, runDirectory string, target Location, baseIndex uint64) error {
	return e.inspectState(source, func(shared *State) error {
		if err := shared.checkBaseIndex(baseIndex); err != nil {
			return err
		}
		s, err := e.Create(target)
		if err != nil {
			return err
		}
		if err = s.copyKeys(shared); err == nil {
			err = s.linkRuns(shared, runDirectory)
		}
		if err == nil {
			err = s.moveHashedKeys()
		}
		return errors.Join(err, s.Close())
	})
}

func (s *State) copyKeys(shared *State) error {
	g, loader := s.generation, s.NewLoader()
	defer loader.Abort()
	for _, bounds := range [][2][]byte{{encodePinKey(g), encodePinKey(g + 1)}, {g.encodeKey(nil), (g + 1).encodeKey(nil)}} {
		if err := shared.copyRange(bounds[0], bounds[1], loader.addEncoded); err != nil {
			return err
		}
	}
	return loader.Finish()
}

func (s *State) copyRange(lower, upper []byte, add func(encodedKey, value []byte) error) (addErr error) {
	scanErr := s.scanEncoded(s.database, lower, upper, false, func(key, value []byte) bool {
		addErr = add(key, value)
		return addErr == nil
	})
	return cmp.Or(scanErr, addErr)
}

func (s *State) linkRuns(shared *State, runDirectory string) error {
	fileSystem := s.engine.config.FileSystem
	shared.index = keyindex.New(fileSystem, runDirectory, s.engine.indexBudget)
	err := shared.loadIndex()
	for _, path := range shared.index.ListPaths() {
		err = errors.Join(err, fileSystem.Link(path, filepath.Join(s.directory, filepath.Base(path))))
	}
	return errors.Join(err, storefs.SyncDirectory(fileSystem, s.directory))
}

// moveHashedKeys moves the hashed keys that format version 1 kept in the database's tree to a run.
// It does nothing if there are none.
func (s *State) moveHashedKeys() error {
	builder := s.index.NewBuilder()
	defer builder.Abort()
	if err := s.copyRange(s.generation.encodeKey(keyindex.StartKey), s.generation.encodeKey(keyindex.EndKey), func(key, value []byte) error {
		return builder.AddKey(key[generationSize:], value)
	}); err != nil {
		return err
	}
	return s.commitIndex(builder)
}
