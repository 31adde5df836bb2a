package retry

import "time"

const (
	// comparisonInterval is how long downloads run side by side before the slower ones are canceled.
	comparisonInterval = 800 * time.Millisecond
	// projectedIntervalCount weighs a download's rate against the bytes that it has already received.
	projectedIntervalCount = 4
)

// download is the progress of one large response. comparedSize is its size at the start of the interval.
type download struct {
	size, comparedSize int
	progressAt         Time
	isCanceled         bool
}

func (d *download) isActive(now Time) bool {
	return !d.isCanceled && now-d.progressAt < stallTimeout
}

func (d *download) projectSize() int { return d.size + projectedIntervalCount*(d.size-d.comparedSize) }

// downloadSet keeps the fastest of one call's large responses. A single rate does not show whether the client's
// link is slow or the node's, or whether the bytes are padding, so a slow download is hedged like any attempt.
type downloadSet struct {
	// downloads has a key for each node that has begun a large response. The value is nil once its attempt ends.
	downloads  map[int]*download
	comparedAt Time
}

// RecordProgress notes that size bytes of a large response to call have arrived from node. It returns false if the
// attempt must end, because another one is faster or because it would slow the next call.
func (s *Scheduler) RecordProgress(call *Call, node, size int, now Time) bool {
	s.nodes[node].aliveAt = now
	return call.outcome == "" && call.downloads.recordProgress(node, size, now)
}

func (s *downloadSet) recordProgress(source, size int, now Time) bool {
	current := s.downloads[source]
	if current == nil {
		if s.downloads == nil {
			s.downloads = make(map[int]*download)
		}
		current = &download{size: size}
		s.downloads[source] = current
		s.startInterval(now)
	}
	current.size, current.progressAt = size, now
	if !current.isCanceled && now-s.comparedAt >= comparisonInterval {
		s.cancelSlower(current, now)
		s.startInterval(now)
	}
	return !current.isCanceled
}

func (s *downloadSet) startInterval(now Time) {
	s.comparedAt = now
	for _, d := range s.downloads {
		if d != nil {
			d.comparedSize = d.size
		}
	}
}

// cancelSlower leaves one active download. A stalled one uses no bandwidth, and may still resume.
func (s *downloadSet) cancelSlower(fastest *download, now Time) {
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
func (s *downloadSet) getState(source int, now Time) (hasBegun, isSelected bool) {
	d := s.downloads[source]
	return d != nil, d != nil && d.isActive(now) && len(s.downloads) >= MaxConcurrentAttempts
}

func (s *downloadSet) recordEnd(source int) {
	if s.downloads[source] != nil {
		s.downloads[source] = nil
	}
}
