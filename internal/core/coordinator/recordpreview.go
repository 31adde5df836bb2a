package coordinator

import (
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

// Entries are applied in order, so every later payment waits while the followers verify an entry's records, which takes a tenth of
// their CPU. On busy nodes the leader therefore sends records ahead of the log, and the followers verify them when they have
// nothing else to do (journal/cpu-in-small-steps.md).
const (
	// MaxDeferral is how long a node may leave such work for other tasks.
	MaxDeferral = 50 * time.Millisecond
	// previewDuration is how long the records then stay out of the log, unless something waits for them.
	previewDuration = MaxDeferral + 20*time.Millisecond
	// minPreviewUtilization is the fraction of busy workers from which tasks queue.
	minPreviewUtilization = 0.7
)

type previewedRecords struct {
	records  logformat.RecordBlock
	deadline time.Duration
}

// queueRecords takes the records of one opening.
func (c *Coordinator) queueRecords(records logformat.RecordBlock) {
	config := &c.service.config
	if config.Peers.GetView().ComputeWorkerUtilization() < minPreviewUtilization || c.barriers.awaitsRecords() || c.now < c.proposer.hasteEnd {
		c.proposer.addRecords(c.now, records)
		return
	}
	c.proposer.previewed = append(c.proposer.previewed, previewedRecords{records, c.now + previewDuration})
	message := &peerproto.RecordPreview{Records: records}
	for _, voter := range c.status.Voters {
		if voter != config.Self {
			config.Network.Send(voter, c.config.Shard, message)
		}
	}
}

func (c *Coordinator) releasePreviewedRecords(timestamp int64) {
	p, count := &c.proposer, 0
	for isAwaited := len(p.previewed) > 0 && c.areRecordsAwaited(timestamp); count < len(p.previewed) && (isAwaited || c.now >= p.previewed[count].deadline); count++ {
		p.addRecords(c.now, p.previewed[count].records)
	}
	p.previewed = slices.Delete(p.previewed, 0, count)
}
