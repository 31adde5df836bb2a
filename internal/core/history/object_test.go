package history

import (
	"errors"
	"io"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/disk"
)

// badSectorStore fails each read of one object that includes the byte at offset, until that object is replaced.
type badSectorStore struct {
	Store
	name   string
	offset int
}

func (s *badSectorStore) Put(name string, data []byte) error {
	if name == s.name {
		s.name = ""
	}
	return s.Store.Put(name, data)
}

func (s *badSectorStore) ReadRange(name string, offset, length int) ([]byte, error) {
	if name == s.name && offset <= s.offset && s.offset < offset+length {
		return nil, io.ErrUnexpectedEOF
	}
	return s.Store.ReadRange(name, offset, length)
}

func (s *badSectorStore) ReadBulkRange(name string, offset, length int) ([]byte, error) {
	return s.ReadRange(name, offset, length)
}

// The first page is intact only in the object that the test damages elsewhere.
func TestRepairUsesTheIntactPagesOfAnUnreadableObject(t *testing.T) {
	for name, damage := range map[string]func(r *testReplica, name string, segment Segment){
		"directory": func(r *testReplica, name string, _ Segment) { r.store.GetObject(name)[len(formatLine)] ^= 1 },
		"sizes": func(r *testReplica, name string, segment Segment) {
			r.store.GetObject(name)[segment.getDirectorySize()+3] ^= 1
		},
		"missing end": func(r *testReplica, name string, _ Segment) {
			object := r.store.GetObject(name)
			mustSucceed(r.store.Put(name, object[:len(object)-1]))
		},
		"bad sector": func(r *testReplica, name string, _ Segment) {
			r.config.Store = &badSectorStore{&r.store, name, len(r.store.GetObject(name)) - 1}
		},
		"bad sector in the header": func(r *testReplica, name string, _ Segment) { r.config.Store = &badSectorStore{&r.store, name, 0} },
	} {
		for repairingIndex := range 2 {
			c := newEvictedCluster(2)
			r, segment := c.replicas[repairingIndex], must(c.replicas[0].ListSegments())[0]
			object := c.replicas[1].store.GetObject(r.FormatName(segment))
			object[segment.getHeaderSize()] ^= 1
			damage(c.replicas[0], r.FormatName(segment), segment)
			if must(r.VerifySegment(segment)) == nil {
				t.Fatalf("%s: VerifySegment missed the damage", name)
			}
			if c.runTicks(10); must(r.VerifySegment(segment)) != nil {
				t.Errorf("%s: node %v has not repaired its object", name, r.id)
			}
		}
	}
}

func TestCopyWaitsForFreeSpace(t *testing.T) {
	c := newEvictedCluster(2)
	r := c.replicas[0]
	r.store.DeleteAll()
	r.store.SpaceErr = disk.ErrNoSpace
	if status := c.runTicks(20); status.MissingCount == 0 || len(r.store.ListNames()) > 0 || !errors.Is(r.GetStoreError(), disk.ErrNoSpace) {
		t.Fatalf("without space, the status is %+v with %d objects and error %v", status, len(r.store.ListNames()), r.GetStoreError())
	}
	r.store.SpaceErr = nil
	if status := c.runTicks(300); !status.IsComplete() || r.GetStoreError() != nil {
		t.Errorf("with space, the status is %+v with error %v", status, r.GetStoreError())
	}
}

func TestSegmentsThatNoPeerHasEvictedDelayNoOtherCopy(t *testing.T) {
	c := newTestCluster(1, 2)
	r, peer := c.replicas[0], c.replicas[1]
	c.applyEntries(300)
	r.evictAll()
	r.store.DeleteAll()
	must(peer.EvictSegment())
	r.config.Limits.MinAge, peer.store.WriteErr = time.Minute, errStoreDown
	count := len(must(r.ListSegments()))
	if status := c.runTicks(count/maxCopies + 3); count < 4*maxCopies || status.MissingCount != count-1 {
		t.Errorf("%d of %d segments are missing, expected a copy of the peer's only one", status.MissingCount, count)
	}
}

func TestConcurrentCopiesAreBoundedByTheirSize(t *testing.T) {
	for size, expectedCount := range map[int]int{1 << 10: 32, maxRangeSize / 16: 16, maxRangeSize: 8} {
		c := newTestCluster(1, 2)
		r := c.replicas[0]
		for number := range uint64(100) {
			r.addMissing([]Segment{{Number: number, Size: size}}, true)
		}
		if r.startCopies(); len(c.tasks) != expectedCount {
			t.Errorf("%d copies of %d bytes have started, expected %d", len(c.tasks), size, expectedCount)
		}
	}
}

func TestFinishedCopiesReleaseTheirSize(t *testing.T) {
	c := newEvictedCluster(2)
	r := c.replicas[0]
	r.store.DeleteAll()
	if status := c.runTicks(20); !status.IsComplete() || r.CopiedBytes.Load() == 0 || r.runningCopySize != 0 {
		t.Errorf("the status is %+v after %d bytes, and runningCopySize is %d, expected 0", status, r.CopiedBytes.Load(), r.runningCopySize)
	}
}

func TestCopiesRunAtTheRateOfTheSpareCapacity(t *testing.T) {
	for fraction, expected := range map[float64]time.Duration{1: 250 * time.Millisecond, 1.0 / 16: 4 * time.Second} {
		r := newTestCluster(1, 2).replicas[0]
		r.config.GetSpareFraction = func() float64 { return fraction }
		segment := Segment{Number: 1, Size: maxBytesPerSecond}
		r.addMissing([]Segment{segment}, true)
		r.startCopies()
		if r.finishCopy(segment, nil); r.copies.nextStartAt-r.now != expected {
			t.Errorf("with a spare fraction of %v, the next copy starts after %v, expected %v", fraction, r.copies.nextStartAt-r.now, expected)
		}
	}
}
