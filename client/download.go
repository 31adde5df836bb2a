package client

import (
	"errors"
	"sync"
	"time"
)

const (
	// comparisonInterval is how long downloads run side by side before the slower ones are canceled.
	comparisonInterval = 800 * time.Millisecond
	// projectedIntervalCount weighs a download's rate against the bytes that it has already received.
	projectedIntervalCount = 4
)

var errDownloadCanceled = errors.New("another node's response was faster")

// download is the progress of one large response. comparedSize is its size at the start of the interval.
type download struct {
	size, comparedSize int
	progressAt         time.Time
	isCanceled         bool
}

func (d *download) isActive(now time.Time) bool {
	return !d.isCanceled && now.Sub(d.progressAt) < stallTimeout
}

func (d *download) projectSize() int { return d.size + projectedIntervalCount*(d.size-d.comparedSize) }

// downloadSet keeps the fastest of one call's large responses. A single rate does not show whether the client's
// link is slow or the node's, or whether the bytes are padding, so a slow download is hedged like any attempt.
type downloadSet struct {
	mutex sync.Mutex
	// downloads has a key for each node that has begun a large response. The value is nil once its attempt ends.
	downloads  map[*node]*download
	comparedAt time.Time
	isClosed   bool
}

// recordProgress notes that size bytes have arrived from source. It returns errDownloadCanceled if the attempt must end.
func (s *downloadSet) recordProgress(source *node, size int, now time.Time) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := s.downloads[source]
	if current == nil {
		if s.downloads == nil {
			s.downloads = make(map[*node]*download)
		}
		current = &download{size: size}
		s.downloads[source] = current
		s.startIntervalLocked(now)
	}
	current.size, current.progressAt = size, now
	if !current.isCanceled && now.Sub(s.comparedAt) >= comparisonInterval {
		s.cancelSlowerLocked(current, now)
		s.startIntervalLocked(now)
	}
	if current.isCanceled || s.isClosed {
		return errDownloadCanceled
	}
	return nil
}

func (s *downloadSet) startIntervalLocked(now time.Time) {
	s.comparedAt = now
	for _, d := range s.downloads {
		if d != nil {
			d.comparedSize = d.size
		}
	}
}

// cancelSlowerLocked leaves one active download. A stalled one uses no bandwidth, and may still resume.
func (s *downloadSet) cancelSlowerLocked(fastest *download, now time.Time) {
	for _, other := range s.downloads {
		if other == nil || other == fastest || !other.isActive(now) {
			continue
		}
		if other.projectSize() > fastest.projectSize() {
			fastest, other = other, fastest
		}
		other.isCanceled = true
	}
}

// getState reports whether source's attempt has begun a large response, and whether that is selected: it keeps
// arriving, and so many nodes have begun one that a healthy node is among them.
func (s *downloadSet) getState(source *node, now time.Time) (hasBegun, isSelected bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	d := s.downloads[source]
	return d != nil, d != nil && d.isActive(now) && len(s.downloads) >= maxConcurrentAttempts
}

func (s *downloadSet) recordEnd(source *node) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.downloads[source] != nil {
		s.downloads[source] = nil
	}
}

// cancelAll also cancels the downloads that begin later, which would slow the next call.
func (s *downloadSet) cancelAll() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
}
