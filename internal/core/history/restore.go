package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"
)

const (
	// maxCopies bounds the segments that a node copies from peers at once. Round trips limit the rate of small ones, so up to
	// maxSmallCopies run while their total size is at most maxRangeSize.
	maxCopies, maxSmallCopies = 8, maxServedRequests / 2
	// maxCopyShare is the multiple of maxBytesPerSecond at which an idle node copies.
	maxCopyShare = 4
	// maxListings bounds the shards whose objects a node lists at once.
	maxListings = 4
	// pollsPerListing is the time between two listings of a shard's objects, in units of State.getPollInterval.
	pollsPerListing = 40
)

// restorer is the state of copying the segments that a replica's catalog has and its store lacks: after a checkpoint, or
// after a loss in the store.
type restorer struct {
	isListing, isListed     bool
	listedAt, nextListingAt time.Duration
	// missing holds the segments in waiting, and those that are being copied. The value is true once a listing has found no object.
	missing     map[Segment]bool
	missingSize int
	// missingDigest covers the keys of missing, and absentDigest those whose value is true.
	missingDigest, absentDigest SetDigest
	waiting                     []waitingCopy
	// nextCopyAt delays all copies after a failure of the store.
	nextCopyAt time.Duration
}

// A waitingCopy starts no earlier than startAt.
type waitingCopy struct {
	Segment
	startAt time.Duration
}

// A SetDigest identifies a set of segments, as the XOR of the first 64 bits of their roots. That of the empty set is zero.
type SetDigest uint64

// toggle adds segment to the set, or removes it.
func (d *SetDigest) toggle(segment Segment) {
	*d ^= SetDigest(binary.BigEndian.Uint64(segment.Root[:]))
}

func (r *restorer) isMissing(segment Segment) bool {
	_, isMissing := r.missing[segment]
	return isMissing
}

func (r *restorer) addMissing(segments []Segment, areAbsent bool) {
	if len(segments) > 0 && len(r.missing) == 0 {
		r.missing = map[Segment]bool{}
	}
	for _, segment := range segments {
		if !r.isMissing(segment) {
			r.missing[segment], r.missingSize, r.waiting = false, r.missingSize+segment.Size, append(r.waiting, waitingCopy{Segment: segment})
			r.missingDigest.toggle(segment)
		}
		if areAbsent && !r.missing[segment] {
			r.missing[segment] = true
			r.absentDigest.toggle(segment)
		}
	}
}

func (r *restorer) removeMissing(segment Segment) {
	if r.missing[segment] {
		r.absentDigest.toggle(segment)
	}
	r.missingDigest.toggle(segment)
	r.missingSize -= segment.Size
	delete(r.missing, segment)
}

// startListing requires the mutex. One lost object suggests more, so it makes a listing of every shard due.
func (s *State) startListing() {
	if slices.ContainsFunc(s.suspects, func(segment Segment) bool { return !s.isMissing(segment) }) {
		s.lastLossAt = s.now
	}
	if s.lastLossAt > s.listedAt {
		s.nextListingAt = min(s.nextListingAt, s.listedAt+s.getRetryDelay())
	}
	s.addMissing(s.suspects, false)
	s.suspects = nil
	if s.isListing || s.now < s.nextListingAt || !s.listings.tryAcquire(s.now) {
		return
	}
	s.isListing, s.listedAt, s.nextListingAt = true, s.now, s.now+pollsPerListing*s.getPollInterval()
	s.config.Runner.StartTask(func() {
		absent, err := s.listAbsentSegments()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.listings.release(0, 1)
		if s.isListing, s.isListed = false, err == nil; err != nil {
			s.nextListingAt = s.now + s.getRetryDelay()
		} else if len(absent) > len(s.missing) {
			s.config.Logger.Info("copying history segments from other nodes", "shard", s.shard, "count", len(absent))
		}
		s.addMissing(absent, true)
	})
}

// listAbsentSegments returns the newest first. It reads the catalog before the store, which an eviction writes in the other order.
func (s *State) listAbsentSegments() ([]Segment, error) {
	segments, err := ListSegments(s.State)
	if len(segments) == 0 || err != nil {
		return nil, err
	}
	isStored := make(map[string]bool, len(segments))
	err = s.config.Store.List(s.prefix, func(name string) { isStored[name] = true })
	if s.recordStoreResult(err); err != nil {
		return nil, err
	}
	slices.Reverse(segments)
	return slices.DeleteFunc(segments, func(segment Segment) bool { return isStored[segment.formatName(s.prefix)] }), nil
}

// CheckSegmentsStored lists the store, and returns an error unless it has every segment of the catalog and none is known to
// be damaged. It blocks.
func (s *State) CheckSegmentsStored() error {
	absent, err := s.listAbsentSegments()
	if err != nil {
		return fmt.Errorf("list the history segments of shard %d: %w", s.shard, err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if count := max(len(absent), len(s.missing), len(s.suspects)); count > 0 {
		return fmt.Errorf("%d history segments of shard %d are missing or damaged", count, s.shard)
	}
	return nil
}

// startCopies requires the mutex.
func (s *State) startCopies() {
	for len(s.waiting) > 0 && s.now >= max(s.nextCopyAt, s.waiting[0].startAt) {
		segment, runningCount := s.waiting[0].Segment, maxSmallCopies-s.copies.freeCount
		if runningCount >= maxCopies && s.runningCopySize+segment.Size > maxRangeSize || !s.copies.tryAcquire(s.now) {
			return
		}
		s.waiting, s.runningCopySize = s.waiting[1:], s.runningCopySize+segment.Size
		s.config.Runner.StartTask(func() {
			s.copySegment(segment, func(err error) { s.finishCopy(segment, err) })
		})
	}
}

// copySegment first reads the store, which a sibling may have filled, and which may be down. It needs no intact object,
// only an intact copy of each page.
func (s *State) copySegment(segment Segment, done func(error)) {
	collected := new(partialObject)
	err := s.verifyOwnObject(segment, collected)
	s.recordReadResult(err)
	nodes := s.listPeers(segment)
	if !isObjectError(err) || len(nodes) == 0 {
		done(err)
		return
	}
	if err := s.checkCopySpace(); err != nil {
		done(err)
		return
	}
	s.collectObject(segment, nodes, collected, func(object *partialObject, err error) {
		if err == nil {
			err = s.writeObject(segment, object.encode())
		}
		done(err)
	})
}

// checkCopySpace requires space for all running copies, because a full data_dir would stop all shards.
func (s *State) checkCopySpace() error {
	s.mutex.Lock()
	runningSize, missingSize := s.runningCopySize, s.missingSize
	s.mutex.Unlock()
	err := s.config.Store.CheckFreeSpace(runningSize, missingSize+int(s.CopiedBytes.Load()))
	if err != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.spaceErr, s.spaceErrExpiresAt = fmt.Errorf("copy %d bytes of history segments of shard %d: %w", missingSize, s.shard, err), s.now+storeRetryDelay
	}
	return err
}

// finishCopy delays only segment if the peers lack it, as they do until they have evicted it.
func (s *State) finishCopy(segment Segment, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.runningCopySize -= segment.Size
	if s.copies.release(segment.Size, maxCopyShare*s.getSpareFraction()); err != nil {
		if s.waiting = append(s.waiting, waitingCopy{segment, s.now + s.getRetryDelay()}); !errors.Is(err, errUnavailable) {
			s.nextCopyAt = s.now + s.getRetryDelay()
		}
		return
	}
	s.suspects = slices.DeleteFunc(s.suspects, func(suspect Segment) bool { return suspect == segment })
	s.removeMissing(segment)
	s.CopiedBytes.Add(uint64(segment.Size))
}

// ListSegments returns the replica's catalog.
func (s *State) ListSegments() ([]Segment, error) { return ListSegments(s.State) }

// FormatName returns the name of a segment's object in the store.
func (s *State) FormatName(segment Segment) string { return segment.formatName(s.prefix) }

// CheckListing returns an error if the store cannot list the name of segment. It blocks.
func (s *State) CheckListing(segment Segment) error {
	return s.config.Store.List(s.FormatName(segment), func(string) {})
}

// VerifySegment reads a segment's whole object from the store. If that is absent or damaged, it returns the cause as damage,
// and Maintain replaces the object. err is a failure of the store. It blocks.
func (s *State) VerifySegment(segment Segment) (damage, err error) {
	if err = s.verifyOwnObject(segment, new(partialObject)); !isObjectError(err) {
		return nil, err
	}
	s.addSuspect(segment)
	return fmt.Errorf("%s: %w", s.FormatName(segment), err), nil
}
