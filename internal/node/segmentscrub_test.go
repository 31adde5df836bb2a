package node

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/history"
	"github.com/cuvane/cuvane/internal/node/storage/storagetest"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
	"github.com/cuvane/cuvane/internal/node/storage/wal"
)

// observedStore calls beforeRead with the name of each object whose verification starts.
type observedStore struct {
	history.Store
	beforeRead func(name string) error
}

func (s observedStore) ReadBulkRange(name string, offset, length int) ([]byte, error) {
	if offset == 0 {
		if err := s.beforeRead(name); err != nil {
			return nil, err
		}
	}
	return s.Store.ReadBulkRange(name, offset, length)
}

// startScrubber returns a scrubber as after a start, and its task of the given name.
func (f *segmentFixture) startScrubber(taskName string, beforeRead func(name string) error) (*scrubber, *task) {
	started := newScrubber(f.store, f.settings, slog.New(slog.DiscardHandler), newHistoryGetter(f.store, newTestSegments(observedStore{&f.objects, beforeRead})))
	tasks := started.listTasks()
	return started, tasks[slices.IndexFunc(tasks, func(listed *task) bool { return listed.name == taskName })]
}

func (f *segmentFixture) damageSegment(index int) {
	f.objects.GetObject(f.objects.ListNames()[index])[0] ^= 1
}

func allowRead(string) error { return nil }

func TestScrubContinuesAfterAnUnreadableSegmentAndRepeatsOnlyItsStep(t *testing.T) {
	f := newSegmentFixture(t, 3*segmentsPerScrubStep)
	synctest.Test(t, func(t *testing.T) {
		unreadable, readCount := f.objects.ListNames()[1], 0
		_, scrub := f.startScrubber("scrub_history", func(name string) error {
			if readCount++; name == unreadable {
				return errStoreDown
			}
			return nil
		})
		for range 3 {
			if err := scrub.run(t.Context()); !errors.Is(err, storefs.ErrUnchecked) || readCount != 3*segmentsPerScrubStep {
				t.Fatalf("the task has read %d segments, with error %v, expected one pass over all", readCount, err)
			}
		}
		unreadable, readCount = "", 0
		time.Sleep(scrubRetryInterval)
		if err := scrub.run(t.Context()); err != nil || readCount != segmentsPerScrubStep {
			t.Errorf("the retry has read %d segments, with error %v, expected one step", readCount, err)
		}
		f.objects.ReadErr, readCount = errStoreDown, 0
		time.Sleep(f.settings.GetScrubInterval())
		if err := scrub.run(t.Context()); !errors.Is(err, errStoreDown) || readCount != 1 {
			t.Errorf("with the store down, the next full pass has read %d segments, with error %v, expected 1", readCount, err)
		}
	})
}

func TestScrubReadsTheSegmentsOfAStateThatArrivesLater(t *testing.T) {
	f, readCount := newSegmentFixture(t, 2), 0
	_, scrub := f.startScrubber("scrub_history", func(string) error {
		readCount++
		return nil
	})
	storagetest.MustSucceed(t, scrub.run(t.Context()))
	f.addSegments(t, 1, 3)
	if storagetest.MustSucceed(t, scrub.run(t.Context())); readCount != 5 {
		t.Errorf("the task has read %d segments, expected each of 5 once", readCount)
	}
}

func TestResumedScrubReadsADamagedSegmentAgain(t *testing.T) {
	for _, isFoundByVerify := range []bool{true, false} {
		f := newSegmentFixture(t, 3*segmentsPerScrubStep)
		damaged := f.objects.ListNames()[1]
		if !isFoundByVerify {
			f.damageSegment(1)
		}
		ctx, cancel := context.WithCancel(t.Context())
		_, scrub := f.startScrubber("scrub_history", func(name string) error {
			if name == f.objects.ListNames()[2*segmentsPerScrubStep] {
				cancel()
			}
			return nil
		})
		storagetest.MustSucceed(t, scrub.run(ctx))
		if cancel(); isFoundByVerify {
			f.damageSegment(1)
			if verifier, _ := f.startScrubber("scrub_history", allowRead); len(verifier.buildReport(t.Context()).Findings) != 1 {
				t.Fatal("verify missed the damage")
			}
		}
		var names []string
		_, scrub = f.startScrubber("scrub_history", func(name string) error {
			names = append(names, name)
			return nil
		})
		if storagetest.MustSucceed(t, scrub.run(t.Context())); !slices.Contains(names, damaged) || len(names) != 2*segmentsPerScrubStep {
			t.Errorf("with isFoundByVerify = %t, the resumed pass has read %d segments, expected the steps that are damaged or new", isFoundByVerify, len(names))
		}
	}
}

// damagedState has damage, which makes its scans fail if isUnreadable.
type damagedState struct {
	disk.State
	isUnreadable bool
}

func (damagedState) GetDamage() error { return disk.ErrCorrupt }

func (s damagedState) Scan(lower, upper []byte, descending bool, visit func(key, value []byte) bool) error {
	if s.isUnreadable {
		return disk.ErrCorrupt
	}
	return s.State.Scan(lower, upper, descending, visit)
}

func TestVerifyCoversTheSegmentsOfADamagedState(t *testing.T) {
	f := newSegmentFixture(t, 2)
	f.damageSegment(0)
	stored, err := f.store.GetState(0)
	storagetest.MustSucceed(t, err)
	for isUnreadable, expected := range map[bool]string{false: "1 of 2 segments are missing or damaged", true: "the segments are unchecked"} {
		report := newScrubber(f.store, f.settings, slog.New(slog.DiscardHandler), func(id cluster.Shard) *history.State {
			return newTestSegments(&f.objects).OpenBlocking(id, damagedState{stored, isUnreadable})
		}).buildReport(t.Context())
		if len(report.Findings) != 1 || !strings.Contains(report.Findings[0], expected) {
			t.Errorf("the report is %+v, expected the finding %q", report, expected)
		}
	}
}

// addArchives returns the paths of count archives.
func (f *segmentFixture) addArchives(t *testing.T, count uint64) []string {
	log, _, err := f.store.OpenShard(0)
	storagetest.MustSucceed(t, err)
	for index := uint64(1); index <= count; index++ {
		appended := make(chan error, 1)
		log.Append(disk.LogWrite{Entries: []disk.Entry{{Index: index, Term: 1, Data: make([]byte, 100)}}}, func(err error) { appended <- err })
		storagetest.MustSucceed(t, errors.Join(<-appended, f.store.ArchiveRanges(log, []wal.EntryRange{{FirstIndex: index, LastIndex: index}}, f.settings.ArchiveDir)))
	}
	return storagetest.ListMatches(t, vfs.Default, f.settings.ArchiveDir, ".archive")
}

func TestArchiveThatVerifyHasFoundDamagedIsCheckedAgainSoon(t *testing.T) {
	f := newSegmentFixture(t, 0)
	path := f.addArchives(t, 1)[0]
	synctest.Test(t, func(t *testing.T) {
		running, scrub := f.startScrubber("scrub_archives", allowRead)
		storagetest.MustSucceed(t, scrub.run(t.Context()))
		storagetest.EditFile(t, vfs.Default, path, storagetest.FlipMiddleBit)
		running.buildReport(t.Context())
		for _, expected := range []int64{1, 0} {
			time.Sleep(scrubRetryInterval)
			if err := scrub.run(t.Context()); err != nil || running.damagedArchiveCount.Load() != expected {
				t.Errorf("the count of damaged archives is %d with error %v, expected %d", running.damagedArchiveCount.Load(), err, expected)
			}
			storagetest.EditFile(t, vfs.Default, path, storagetest.FlipMiddleBit)
		}
	})
}
