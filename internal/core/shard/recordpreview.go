package shard

import (
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/work"
)

// maxPreviewedRecords bounds the queued records of each operator.
const maxPreviewedRecords = 1 << 13

func newRecordPreviewQueue(notify func()) *work.FairQueue[ledger.RecordPreview] {
	countRecords := func(preview ledger.RecordPreview) int { return len(preview.Records) }
	return work.NewBlockQueue(maxPreviewedRecords, notify, countRecords, ledger.VerifyRecordPreviews)
}

// handleRecordPreview needs no pass of the shard.
func (s *Set) handleRecordPreview(from cluster.NodeID, id cluster.Shard, message *peerproto.RecordPreview) {
	if int(id) >= len(s.shards) || s.shards[id].GetStatus().Leader != from {
		return
	}
	if preparer := s.shards[id].preparer.Load(); preparer != nil {
		s.recordPreviews.Push(from.Operator(), ledger.RecordPreview{Preparer: preparer, Records: message.Records})
	}
}
