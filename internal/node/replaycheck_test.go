package node

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger/inspect"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/node/storage"
)

func encodeVersion2Entry(timestamp int64, commands []byte) []byte {
	data := logformat.EncodeEntry(timestamp, commands)
	data[0] = byte(logformat.EntryVersion2)
	return data
}

// The third entry is uncommitted and behind log time. The state has applied it, or an entry that a lost record has replaced it with.
func TestUncommittedStateOfEntryVersion2MatchesItsLogBehindLogTime(t *testing.T) {
	storedData := encodeVersion2Entry(500, nil)
	for name, test := range map[string]struct {
		appliedData                          []byte
		isArchived, hasArchive, isIncomplete bool
	}{
		"intact":          {appliedData: storedData},
		"archived":        {appliedData: storedData, isArchived: true, hasArchive: true},
		"lost archive":    {appliedData: storedData, isArchived: true, isIncomplete: true},
		"later timestamp": {appliedData: encodeVersion2Entry(950, nil), isIncomplete: true},
		"other commands":  {appliedData: encodeVersion2Entry(500, logformat.AppendFreezeAll(nil, logformat.FreezeAll{Operator: 1})), isIncomplete: true},
	} {
		t.Run(name, func(t *testing.T) {
			check := func(errs ...error) {
				if t.Helper(); errors.Join(errs...) != nil {
					t.Fatal(errors.Join(errs...))
				}
			}
			manifest, historyURL, archiveDirectory := &cluster.Manifest{ShardCount: 1}, t.TempDir(), t.TempDir()
			options := storage.Options{DataDir: t.TempDir(), AnchorFile: filepath.Join(t.TempDir(), "anchor"), ArchiveDirectories: []string{archiveDirectory}}
			store, err := OpenClusterStore(manifest, historyURL, options)
			check(err)
			log, state, err := store.OpenShard(0)
			check(err)
			entries := []disk.Entry{
				{Index: 1, Term: 1, Data: encodeVersion2Entry(800, nil)}, {Index: 2, Term: 1, Data: encodeVersion2Entry(900, nil)}, {Index: 3, Term: 1, Data: storedData},
			}
			appended := make(chan error, 1)
			log.Append(disk.LogWrite{Entries: entries, HardState: disk.HardState{Term: 1, Commit: 2}}, func(err error) { appended <- err })
			applied, err := openOfflineLedger(manifest, 0, state)
			check(<-appended, err)
			check(applied.Apply(1, entries[0].Data), applied.Apply(2, entries[1].Data), applied.Apply(3, test.appliedData), applied.Flush())
			if test.isArchived {
				_, err = store.ArchiveLog(log, 1, archiveDirectory, inspect.ReadAppliedIndex)
				stored, loadErr := log.Load()
				if check(err, loadErr); stored.BaseIndex != 1 {
					t.Fatalf("the base index is %d, expected 1", stored.BaseIndex)
				}
			}
			if check(store.Close(), os.Remove(options.AnchorFile)); !test.hasArchive {
				check(os.RemoveAll(archiveDirectory))
			}
			options.Mode = storage.OpenAndRepair
			store, err = OpenClusterStore(manifest, historyURL, options)
			if check(err); len(store.ListIncompleteShards()) > 0 != test.isIncomplete {
				t.Errorf("the incomplete shards are %v, expected isIncomplete = %t", store.ListIncompleteShards(), test.isIncomplete)
			}
			check(store.Close())
		})
	}
}
