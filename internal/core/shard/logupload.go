package shard

import (
	"bytes"
	"errors"
	"iter"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/replica"
)

// logUploadLifetime is how long an archive stays open after a request.
const logUploadLifetime = time.Minute

// A logUpload serves the log and the archives to one operator, which repairs a state or follows a checkpoint. A background task owns it while isReading is set.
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

// continueArchives reads from the open archives, and closes them at a gap, an error or their end.
func (u *logUpload) continueArchives(lastIndex uint64, maxBytes int) (entries []disk.Entry) {
	for size := 0; u.stop != nil && u.nextIndex <= lastIndex && (size < maxBytes || entries == nil); u.nextIndex++ {
		entry, err, exists := u.nextArchived()
		if !exists || err != nil || entry.Index != u.nextIndex {
			u.closeArchives()
			break
		}
		entry.Data = bytes.Clone(entry.Data)
		entries, size = append(entries, entry), size+len(entry.Data)
	}
	return entries
}

// readArchives opens archived unless the open archives have the entry at firstIndex next. They lack what was archived after their opening.
func (u *logUpload) readArchives(archived iter.Seq2[disk.Entry, error], firstIndex, lastIndex uint64, maxBytes int) []disk.Entry {
	if u.nextIndex == firstIndex {
		if entries := u.continueArchives(lastIndex, maxBytes); entries != nil {
			return entries
		}
	}
	u.closeArchives()
	u.nextArchived, u.stop = iter.Pull2(archived)
	u.nextIndex = firstIndex
	return u.continueArchives(lastIndex, maxBytes)
}

// ReadAppliedEntries implements replica.Host. It tries the log first, which keeps released entries until their archive is written.
func (h replicaNetwork) ReadAppliedEntries(requester cluster.NodeID, firstIndex, lastIndex uint64, maxBytes int, finish func([]disk.Entry)) {
	s, config := h.set.shards[h.id], &h.set.config
	u := &s.logUploads[requester.Operator()-1]
	if u.isReading {
		return
	}
	u.isReading, u.expiresAt = true, config.Clock.GetMonotonicTime()+logUploadLifetime
	postEntries := func(entries []disk.Entry) {
		s.post(func() {
			u.isReading = false
			finish(entries)
		})
	}
	if firstIndex == 0 || firstIndex > lastIndex {
		postEntries(nil)
		return
	}
	_, log := s.getReplica()
	lastIndex = min(lastIndex, firstIndex+peerproto.MaxLogReplyCount-1)
	config.SegmentRunner.StartTask(func() {
		if entries, err := log.TryEntries(firstIndex, lastIndex+1, maxBytes); !errors.Is(err, disk.ErrOutOfRange) {
			postEntries(entries) // After an error, another peer may have them.
			return
		}
		config.Storage.ReadArchives(s.id, firstIndex, func(archived iter.Seq2[disk.Entry, error]) {
			postEntries(u.readArchives(archived, firstIndex, lastIndex, maxBytes))
		})
	})
}

func (m *member) handleLogRequest(from cluster.NodeID, request *peerproto.LogRequest) {
	m.ReadAppliedEntries(from, request.Index, m.status.Applied, rebuildBatchSize, func(entries []disk.Entry) {
		reply := &peerproto.LogReply{Index: request.Index}
		for _, entry := range entries {
			reply.Payloads = append(reply.Payloads, replica.GetPayload(entry))
		}
		m.set.network.Send(from, m.shard.id, reply)
	})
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
