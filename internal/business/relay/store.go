package relay

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/go-json-experiment/json"
)

// store keeps JSON values under these keys. DAY counts UTC days since 1970.
//
//	cluster                    api.Cluster
//	keys                       gasKeys
//	CHAIN/delivery/ID          deliveryRecord
//	CHAIN/final-block          finalBlockRecord
//	CHAIN/hold/WALLET/REQUEST  holdRecord
//	CHAIN/day/DAY/result/ID    resultRecord
//	CHAIN/day/DAY/fee/BUSINESS the fees that the business has spent
//	base/batch/NONCE           batchRecord
type store struct{ database *pebble.DB }

// storeLogger drops Pebble's progress messages.
type storeLogger struct{ pebble.Logger }

func (storeLogger) Infof(format string, arguments ...any) {
	slog.Debug(fmt.Sprintf(format, arguments...))
}

func openStore(fileSystem vfs.FS, dataDirectory string) (*store, error) {
	directory := fileSystem.PathJoin(dataDirectory, "state")
	if err := createDirectory(fileSystem, directory); err != nil {
		return nil, err
	}
	database, err := pebble.Open(directory, &pebble.Options{FS: fileSystem, Logger: storeLogger{pebble.DefaultLogger}})
	if err != nil {
		return nil, fmt.Errorf("open %s, which only one relay can use at a time: %w", directory, err)
	}
	return &store{database}, nil
}

// createDirectory creates directory and its missing parents durably, for their owner only.
func createDirectory(fileSystem vfs.FS, directory string) error {
	if _, err := fileSystem.Stat(directory); !errors.Is(err, fs.ErrNotExist) || fileSystem.PathDir(directory) == directory {
		return err
	}
	if err := createDirectory(fileSystem, fileSystem.PathDir(directory)); err != nil {
		return err
	}
	parent, err := fileSystem.OpenDir(fileSystem.PathDir(directory))
	if err != nil {
		return err
	}
	return errors.Join(fileSystem.MkdirAll(directory, 0o700), parent.Sync(), parent.Close())
}

// changeSet maps keys to their new values. A nil value deletes its key.
type changeSet map[string]any

// applyChanges is atomic, and a crash keeps a prefix of the calls. It panics on an error, as Pebble does after a failed
// write, because the state in memory would otherwise differ from the stored one.
func (s *store) applyChanges(changes changeSet) {
	if len(changes) == 0 {
		return
	}
	batch := s.database.NewBatch()
	var err error
	for key, value := range changes {
		if value == nil {
			err = errors.Join(err, batch.Delete([]byte(key), nil))
			continue
		}
		encoded, encodeError := json.Marshal(value)
		err = errors.Join(err, encodeError, batch.Set([]byte(key), encoded, nil))
	}
	if err == nil {
		err = errors.Join(batch.Commit(pebble.NoSync), batch.Close())
	}
	if err != nil {
		panic(fmt.Errorf("write the relay's state: %w", err))
	}
}

// syncChanges makes all earlier changes durable.
func (s *store) syncChanges() error { return s.database.LogData(nil, pebble.Sync) }

func (s *store) readValue(key string, value any) (isFound bool, _ error) {
	encoded, closer, err := s.database.Get([]byte(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer closer.Close()
	return true, json.Unmarshal(encoded, value)
}

// readValues returns the values whose keys start with prefix.
func readValues[T any](s *store, prefix string) ([]T, error) {
	iterator, err := s.database.NewIter(&pebble.IterOptions{LowerBound: []byte(prefix), UpperBound: []byte(prefix + "\xff")})
	if err != nil {
		return nil, err
	}
	var values []T
	for iterator.First(); iterator.Valid() && err == nil; iterator.Next() {
		var value T
		err = json.Unmarshal(iterator.Value(), &value)
		values = append(values, value)
	}
	return values, errors.Join(err, iterator.Close())
}

func (s *store) deleteRange(start, end string) error {
	return s.database.DeleteRange([]byte(start), []byte(end), pebble.NoSync)
}
