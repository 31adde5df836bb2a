package recovery

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/shard"
	"github.com/cuvane/cuvane/internal/node"
	"github.com/cuvane/cuvane/internal/node/storage"
	"github.com/cuvane/cuvane/internal/node/storage/storagetest"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// A diskFixture is the stopped node 1.1 with its files, and is the only survivor of shard 0.
type diskFixture struct {
	*testing.T
	participants []*Participant
	*Participant
	storeDirectory string
}

func newDiskFixture(t *testing.T) *diskFixture {
	participants := newParticipantsWithDirectories(t)
	return &diskFixture{t, participants, participants[0], filepath.Join(participants[0].settings.DataDir, "store")}
}

func (f *diskFixture) check(errs ...error) {
	f.Helper()
	storagetest.MustSucceed(f, errors.Join(errs...))
}

func (f *diskFixture) useStore(use func(*storage.Store) error) {
	f.Helper()
	store, err := node.OpenClusterStore(f.manifest, f.settings.GetHistoryURL(), storage.Options{DataDir: f.settings.DataDir, AnchorFile: f.settings.AnchorFile})
	f.check(err)
	f.check(use(store), store.Close())
}

func encodeTestEntry(index uint64) []byte {
	return logformat.EncodeEntry(int64(0x1122334400+index), nil)
}

// extendLog appends committed entries up to lastIndex, each in a record of its own.
func (f *diskFixture) extendLog(lastIndex uint64) {
	f.useStore(func(store *storage.Store) error {
		log, _, err := store.OpenShard(0)
		f.check(err)
		stored, err := log.Load()
		if f.check(err); stored.LastIndex == 0 {
			write := shard.Bootstrap(1)
			f.check(appendDurably(log, write))
			stored.LastIndex = write.HardState.Commit
		}
		for index := stored.LastIndex + 1; index <= lastIndex; index++ {
			entry := disk.Entry{Index: index, Term: 1, Data: encodeTestEntry(index)}
			f.check(appendDurably(log, disk.LogWrite{Entries: []disk.Entry{entry}, HardState: disk.HardState{Term: 1, Commit: index}}))
		}
		return store.FinishRebuild(func() bool { return true })
	})
}

func (f *diskFixture) quarantineShard() {
	f.useStore(func(store *storage.Store) error { return store.QuarantineShard(0) })
}

// damageEntry flips a bit of the last record with that entry, in its segment and that segment's mirror.
func (f *diskFixture) damageEntry(index uint64) {
	for _, pattern := range []string{"*.segment", "*.mirror"} {
		paths, err := filepath.Glob(filepath.Join(f.storeDirectory, "log", pattern))
		f.check(err)
		for i := len(paths) - 1; i >= 0; i-- {
			data, err := os.ReadFile(paths[i])
			f.check(err)
			if offset := bytes.LastIndex(data, encodeTestEntry(index)); offset >= 0 {
				data[offset] ^= 1
				f.check(os.WriteFile(paths[i], data, 0o600))
				break
			}
		}
	}
}

func (f *diskFixture) readFiles() map[string]string {
	contents := map[string]string{}
	f.check(fs.WalkDir(os.DirFS(filepath.Dir(f.settings.DataDir)), ".", func(path string, _ fs.DirEntry, err error) error {
		data, _ := os.ReadFile(filepath.Join(filepath.Dir(f.settings.DataDir), path)) // A directory has none.
		contents[path] = string(data)
		return err
	}))
	return contents
}

// recoverShard requires that Inspect changes no file, and that Apply leaves a voter with the entries up to expectedLastIndex.
func (f *diskFixture) recoverShard(expectedLastIndex uint64) (*Report, Plan) {
	f.Helper()
	files := f.readFiles()
	report, err := f.Inspect(nil, f.TempDir())
	if f.check(err); !maps.Equal(f.readFiles(), files) {
		f.Error("Inspect has changed the node's files")
	}
	approvals := []*SignedPlan{approve(f, f.participants[1], report), approve(f, f.participants[2], report), approve(f, f.participants[3], report)}
	plan := approvals[0].Plans[0]
	for _, expectedSourceCount := range []int{1, 0} {
		if result, err := f.Apply(approvals); err != nil || result.SourceCount != expectedSourceCount {
			f.Fatalf("Apply = %+v with error %v, expected %d sources", result, err, expectedSourceCount)
		}
	}
	f.useStore(func(store *storage.Store) error {
		log, stored, _, err := openReplica(plainStore{diskStore{Store: store}}, 0)
		if f.check(err); !stored.IsMember || uint64(stored.ID) != plan.Source || stored.RecoveryIndex != expectedLastIndex+1 || stored.LastIndex != expectedLastIndex+2 {
			return fmt.Errorf("the replica is %+v, expected the source of a recovery after index %d", stored, expectedLastIndex)
		}
		entries, err := log.Entries(expectedLastIndex, expectedLastIndex+1, 0)
		if f.check(err); !bytes.Equal(entries[0].Data, encodeTestEntry(expectedLastIndex)) {
			return fmt.Errorf("entry %d is %x, expected the original", expectedLastIndex, entries[0].Data)
		}
		return nil
	})
	return report, plan
}

// plainStore needs no history segments.
type plainStore struct{ diskStore }

func (s plainStore) OpenShard(id cluster.Shard) (disk.Log, disk.State, error) {
	return s.Store.OpenShard(id)
}

// The copy has entries up to 5. Its replacement has 6, of which a repair keeps 2.
func TestRecoveryPrefersAReplacedCopyToATruncatedLog(t *testing.T) {
	for _, isStoreQuarantined := range []bool{false, true} {
		t.Run(fmt.Sprintf("isStoreQuarantined=%t", isStoreQuarantined), func(t *testing.T) {
			f := newDiskFixture(t)
			f.extendLog(5)
			f.quarantineShard()
			f.extendLog(6)
			if f.damageEntry(3); isStoreQuarantined {
				f.check(os.Rename(f.storeDirectory, filepath.Join(f.settings.DataDir, "set-aside-store-1")), os.Remove(f.settings.AnchorFile))
			}
			if report, _ := f.recoverShard(5); len(report.Logs) != 2 {
				t.Errorf("the report has the logs %+v, expected two", report.Logs)
			}
		})
	}
}

func TestRecoveryPrefersAQuarantinedReplicaToAnOlderStore(t *testing.T) {
	for _, hasAnchor := range []bool{false, true} {
		t.Run(fmt.Sprintf("hasAnchor=%t", hasAnchor), func(t *testing.T) {
			f, backup := newDiskFixture(t), filepath.Join(t.TempDir(), "store")
			f.extendLog(2)
			anchor, err := os.ReadFile(f.settings.AnchorFile)
			f.check(err, os.CopyFS(backup, os.DirFS(f.storeDirectory)))
			f.extendLog(4)
			if f.quarantineShard(); !hasAnchor {
				anchor = nil
			}
			f.check(os.RemoveAll(f.storeDirectory), os.CopyFS(f.storeDirectory, os.DirFS(backup)), os.WriteFile(f.settings.AnchorFile, anchor, 0o600))
			f.recoverShard(4)
		})
	}
}

func TestQuarantinedCopyIsNoVoter(t *testing.T) {
	f := newDiskFixture(t)
	f.extendLog(5)
	live, err := f.Inspect(nil, "")
	f.check(err)
	f.quarantineShard()
	if report, plan := f.recoverShard(5); !live.Logs[0].IsMember || report.Logs[0].IsMember || plan.Source == live.Logs[0].Replica {
		t.Errorf("the copy of %+v is %+v, expected no voter and another ID", live.Logs[0], report.Logs[0])
	}
}

func TestRecoveryPrefersTheStoreToEqualAndUnusableCopies(t *testing.T) {
	f := newDiskFixture(t)
	f.extendLog(5)
	f.quarantineShard()
	f.extendLog(5)
	unusable := filepath.Join(f.settings.DataDir, "set-aside-store-1")
	f.check(os.CopyFS(unusable, os.DirFS(f.storeDirectory)), os.WriteFile(filepath.Join(f.settings.DataDir, "set-aside-notes"), nil, 0o600))
	catalogs, err := filepath.Glob(filepath.Join(unusable, "log", "catalog*"))
	for _, path := range catalogs {
		f.check(err, os.WriteFile(path, []byte("damaged"), 0o600))
	}
	if _, plan := f.recoverShard(5); plan.SourceQuarantine != "" {
		t.Errorf("the source is %s, expected the store", plan.GetSourceName())
	}
}

// The node has moved its log's base past the damaged entry, has obtained no state for that base, and has appended more entries.
func TestRecoveryKnowsTheEntriesAroundADiscardedOne(t *testing.T) {
	f := newDiskFixture(t)
	f.extendLog(8)
	f.damageEntry(4)
	f.useStore(func(store *storage.Store) error {
		log, _, err := store.OpenShard(0)
		if _, readErr := log.Entries(4, 5, 0); !errors.Is(readErr, disk.ErrCorrupt) {
			return fmt.Errorf("reading the damaged entry returns %w", readErr)
		}
		return errors.Join(err, store.RepairShard(0))
	})
	f.extendLog(10)
	if report, _ := f.recoverShard(3); len(report.Logs) != 1 || report.Logs[0].Truncated.LastIndex != 10 {
		t.Errorf("the report has the logs %+v, expected one with truncated entries up to index 10", report.Logs)
	}
}

func TestRecoveryContinuesTheLongestLogThatTheNodeHasHad(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range uint64(8) {
		random, f, current, longest := rand.New(rand.NewPCG(seed, 0)), newDiskFixture(t), uint64(1), uint64(0)
		for step := range 5 {
			current += 1 + random.Uint64N(5)
			f.extendLog(current)
			switch longest = max(longest, current); random.IntN(3) {
			case 0:
				f.quarantineShard()
				current = 1
			case 1:
				f.check(os.Rename(f.storeDirectory, filepath.Join(f.settings.DataDir, fmt.Sprint("set-aside-store-", step))), os.Remove(f.settings.AnchorFile))
				current = 1
			}
		}
		f.recoverShard(longest)
	}
}
