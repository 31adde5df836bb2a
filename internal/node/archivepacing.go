package node

import (
	"sync/atomic"
	"time"
)

const (
	// archiveRateFactor is how many times faster the periodic archiving reads the log than the node has written it.
	archiveRateFactor = 4
	// minArchiveRate, in bytes a second, bounds the sleep for one record to about a second.
	minArchiveRate = 1 << 20
)

// An archivePacer spreads the periodic archiving over its interval. All nodes archive at about the same time, and at the pace of a
// compaction that doubled the payments' p99 (journal/log-growth.md). It is safe for concurrent use.
type archivePacer struct {
	// bytesPerSecond is zero for no limit.
	bytesPerSecond atomic.Uint64
	// urgentCount counts the stopped replicas that wait for an archive, and so for the periodic run too.
	urgentCount atomic.Int64
}

// setRate takes the size of the log's files, which hold at least the writes of retention. A backlog thus raises the rate.
func (p *archivePacer) setRate(logSize uint64, retention time.Duration, isDiskLow bool) {
	if isDiskLow {
		p.bytesPerSecond.Store(0)
	} else {
		p.bytesPerSecond.Store(max(uint64(archiveRateFactor*float64(logSize)/retention.Seconds()), minArchiveRate))
	}
}

func (p *archivePacer) waitForBytes(byteCount int) {
	if rate := p.bytesPerSecond.Load(); rate != 0 && p.urgentCount.Load() == 0 {
		time.Sleep(time.Duration(byteCount) * time.Second / time.Duration(rate))
	}
}
