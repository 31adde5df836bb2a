package relay

import "time"

// finalBlockRecord is the highest block of a delivery that has ended. After a restart, it stands in for the lost
// inclusionLog: no balance from an earlier block passes a preflight while the record is recent.
type finalBlockRecord struct {
	Block  uint64    `json:"block"`
	SeenAt time.Time `json:"seen_at"`
}

func (r finalBlockRecord) isRecentAndAfter(block uint64) bool {
	return r.Block > block && time.Since(r.SeenAt) <= maxInclusionAge
}

func (q *queue) formatFinalBlockKey() string { return q.chain.String() + "/final-block" }

// recordFinalBlock requires mutex.
func (q *queue) recordFinalBlock(block uint64, changes changeSet) {
	if block != noBlock && !q.finalBlock.isRecentAndAfter(block) {
		q.finalBlock = finalBlockRecord{block, time.Now()}
		changes[q.formatFinalBlockKey()] = q.finalBlock
	}
}
