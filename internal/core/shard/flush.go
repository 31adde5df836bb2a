package shard

import "time"

const (
	// The ledger is flushed when it has flushDirtyCount changes, or flushInterval after the last flush.
	// The log holds everything since, so the interval trades restart time for fewer writes.
	flushDirtyCount = 8192
	flushInterval   = 4 * time.Second
	// A flush also writes each payment that is being signed, which the next one deletes. So that this stays a small part of
	// the work at any rate and latency, each of up to maxFlushDelayCount such payments allows changesPerSigning more changes.
	changesPerSigning  = 16
	maxFlushDelayCount = 2048
)

// writeState is a member's state for writing its log and flushing its ledger.
type writeState struct {
	// handleAppended is the completion callback of every log write.
	handleAppended func(error)
	// writeTimes holds getIdleTime at the start of each log write that is not durable yet, oldest first.
	writeTimes   []time.Duration
	nextFlush    time.Duration
	flushedIndex uint64
}

func (m *member) flushLedger() {
	maxDirtyCount := flushDirtyCount + changesPerSigning*min(m.ledger.CountSigningPayments(), maxFlushDelayCount)
	if m.status.Applied > m.flushedIndex && (m.now >= m.nextFlush || m.ledger.GetDirtyCount() >= maxDirtyCount) && m.mayFlush() {
		m.recordError(m.ledger.Flush())
		// The jitter keeps the shards from flushing all at once.
		m.flushedIndex, m.nextFlush = m.status.Applied, m.now+flushInterval/2+time.Duration(m.random.Int64N(int64(flushInterval)))
	}
}
