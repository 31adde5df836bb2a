package shard

import (
	"iter"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/replica"
)

// logUploadLifetime is how long an archive stays open after a request.
const logUploadLifetime = time.Minute

// A logUpload serves the log and the archives to one operator's logDownload. A background task owns it while isReading is set.
type logUpload struct {
	isReading bool
	expiresAt time.Duration
	// nextArchived and stop are nil, or continue the archives at nextIndex, because an archive file has no random access.
	nextArchived func() (disk.Entry, error, bool)
	stop         func()
	nextIndex    uint64
}

func (u *logUpload) closeArchives() {
	if u.stop != nil {
		u.stop()
		u.nextArchived, u.stop = nil, nil
	}
}

// addPayloads stops at a gap, an error or the size of a batch.
func addPayloads(reply *peerproto.LogReply, next func() (disk.Entry, error, bool)) (isFull bool) {
	for size := 0; size < rebuildBatchSize && len(reply.Payloads) < peerproto.MaxLogReplyCount; {
		entry, err, exists := next()
		if !exists || err != nil || entry.Index != reply.Index+uint64(len(reply.Payloads)) {
			return false
		}
		reply.Payloads, size = append(reply.Payloads, append([]byte(nil), replica.GetPayload(entry)...)), size+len(entry.Data)
	}
	return true
}

func (m *member) handleLogRequest(from cluster.NodeID, request *peerproto.LogRequest) {
	s, log, appliedIndex := m.shard, m.log, m.status.Applied
	u, reply := &s.logUploads[from.Operator()-1], &peerproto.LogReply{Index: request.Index}
	if u.isReading {
		return
	}
	u.isReading, u.expiresAt = true, m.now+logUploadLifetime
	sendReply := func() {
		s.post(func() {
			u.isReading = false
			s.set.network.Send(from, s.id, reply)
		})
	}
	switch {
	case request.Index == 0 || request.Index > appliedIndex:
		sendReply()
	case request.Index > m.status.BaseIndex:
		s.set.config.SegmentRunner.StartTask(func() {
			entries, _ := log.TryEntries(request.Index, min(appliedIndex+1, request.Index+peerproto.MaxLogReplyCount), rebuildBatchSize) // Another peer may have them.
			for _, entry := range entries {
				reply.Payloads = append(reply.Payloads, replica.GetPayload(entry))
			}
			sendReply()
		})
	default:
		s.set.config.Storage.ReadArchives(s.id, request.Index, func(entries iter.Seq2[disk.Entry, error]) {
			if u.stop == nil || u.nextIndex != request.Index {
				u.closeArchives()
				u.nextArchived, u.stop = iter.Pull2(entries)
			}
			if !addPayloads(reply, u.nextArchived) {
				u.closeArchives()
			}
			u.nextIndex = reply.Index + uint64(len(reply.Payloads))
			sendReply()
		})
	}
}

// expireLogUploads closes archives in the background, because their directory may hang.
func (s *Shard) expireLogUploads(now time.Duration) {
	for i := range s.logUploads {
		if u := &s.logUploads[i]; !u.isReading && u.stop != nil && now >= u.expiresAt {
			s.set.config.SegmentRunner.StartTask(u.stop)
			*u = logUpload{}
		}
	}
}
