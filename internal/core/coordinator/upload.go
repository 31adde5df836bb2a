package coordinator

import (
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/replica"
)

// The log is ordered, so a payment waits for every byte before it. A large admin change therefore enters the log in
// chunks, only as fast as they commit. journal/bounded-entries.md has the alternatives.

const (
	// chunkQueueingDelay, or a quarter of the base latency if that is more, is what chunks may add to a commit.
	chunkQueueingDelay = 20 * time.Millisecond
	// maxChunkWindow leaves payments a part of the bytes that Raft keeps in flight to a follower.
	maxChunkWindow = 96
	// The running uploads of one key, and of one business, leave room for the largest change of another.
	keyStagingShare, businessStagingShare = ledger.MaxStagingCost * 3 / 8, ledger.MaxStagingCost * 5 / 8
)

// An upload is a large change between its precheck and its outcome. Once it has started it outlasts its caller, so that
// its business is charged for the bytes, and a retry joins it.
type upload struct {
	submission *SubmittedRequest
	command    *logformat.SplitCommand
	isStarted  bool
	// nextChunk is the index of the first chunk that has not been proposed.
	nextChunk int
	// lastIndex is that of the latest entry with one of its commands.
	lastIndex uint64
	// isStaged says that the ledger has all chunks, and hasProposedHash that the logformat.ChunkedChange has followed.
	isStaged, hasProposedHash bool
}

// A chunkEntry is a proposed entry of chunks that is not applied yet.
type chunkEntry struct {
	index      uint64
	proposedAt time.Duration
	// inFlightCount includes chunkCount, and the chunks of the earlier entries that were not applied at proposedAt.
	chunkCount, inFlightCount int
}

// chunkWindow is the number of chunks that may be in flight. By Little's law it is their measured rate times the latency
// that it aims for. The zero value allows one chunk.
type chunkWindow struct {
	size, inFlightCount int
	// baseLatency is the lowest latency since a chunk was last alone in flight.
	baseLatency time.Duration
	entries     []chunkEntry
	nextChunkAt time.Duration
}

func (w *chunkWindow) update(now time.Duration, appliedIndex uint64) {
	for ; len(w.entries) > 0 && w.entries[0].index <= appliedIndex; w.entries = w.entries[1:] {
		entry := w.entries[0]
		latency := max(now-entry.proposedAt, 1)
		if entry.inFlightCount == 1 || latency < w.baseLatency {
			w.baseLatency = latency
		}
		targetLatency := w.baseLatency + max(w.baseLatency/4, chunkQueueingDelay)
		// The rounding lets a window of one grow.
		w.size = min(int((time.Duration(entry.inFlightCount)*targetLatency+latency*4/5)/latency), maxChunkWindow)
		w.inFlightCount -= entry.chunkCount
	}
}

func (w *chunkWindow) getChunkInterval() time.Duration {
	return w.baseLatency/time.Duration(max(w.size, 1)) + 1
}

// countDueChunks spreads the window over a round trip. Sent at once, it would fill the link and then leave it idle.
func (w *chunkWindow) countDueChunks(now time.Duration) int {
	w.nextChunkAt = max(w.nextChunkAt, now-replica.TickInterval) // An otherwise idle shard runs only once in a tick.
	return min(max(w.size, 1)-w.inFlightCount, int((now+w.getChunkInterval()-w.nextChunkAt)/w.getChunkInterval()))
}

func (w *chunkWindow) addEntry(now time.Duration, index uint64, chunkCount int) {
	w.inFlightCount, w.nextChunkAt = w.inFlightCount+chunkCount, w.nextChunkAt+time.Duration(chunkCount)*w.getChunkInterval()
	w.entries = append(w.entries, chunkEntry{index, now, chunkCount, w.inFlightCount})
}

// uploadQueue holds the uploads in the order of their turns.
type uploadQueue struct {
	uploads []*upload
	window  chunkWindow
}

// queueUpload reports whether submission is large, and must wait for its chunks.
func (c *Coordinator) queueUpload(submission *SubmittedRequest) bool {
	command := ledger.SplitPrepared(submission.GetPrepared())
	if command == nil {
		return false
	}
	submission.upload = &upload{submission: submission, command: command}
	c.intake.proposed.insert(submission)
	c.uploadQueue.uploads = append(c.uploadQueue.uploads, submission.upload)
	return true
}

// isUploading reports whether submission or its original has started to append chunks.
func (c *Coordinator) isUploading(submission *SubmittedRequest) bool {
	original := c.intake.proposed.get(&submission.Request.Signature)
	return original != nil && original.upload != nil && original.upload.isStarted
}

// hasRoom reports whether the ledger can stage u without displacing a running upload, within the shares of u's sender.
func (q *uploadQueue) hasRoom(u *upload) bool {
	request, keyCost, businessCost, totalCost := u.submission.Request, 0, 0, 0
	for _, other := range q.uploads {
		if !other.isStarted && other != u {
			continue
		}
		cost := ledger.GetStagingCost(other.command.CountChunks())
		if totalCost += cost; other.submission.Request.Business == request.Business {
			if businessCost += cost; other.submission.Request.Key == request.Key {
				keyCost += cost
			}
		}
	}
	return keyCost <= keyStagingShare && businessCost <= businessStagingShare && totalCost <= ledger.MaxStagingCost
}

// advanceUploads starts the uploads that have room, and passes on those whose entries are all applied.
func (c *Coordinator) advanceUploads() {
	q := &c.uploadQueue
	q.window.update(c.now, c.status.Applied)
	q.uploads = slices.DeleteFunc(q.uploads, func(u *upload) bool { return u.submission.upload != u })
	if len(q.uploads) == 0 {
		q.window = chunkWindow{}
	}
	for _, u := range q.uploads {
		switch {
		case u.lastIndex > c.status.Applied:
		case u.hasProposedHash || !u.isStarted && u.submission.isFinished.Load():
			// The hash had no outcome, as after an earlier leader's wrong chunks. The ledger has deleted those.
			problem := api.NewProblem(api.ProblemUnavailable, "shard %d could not stage the change: retry", c.config.Shard)
			c.HandleOutcome(&u.submission.Request.Signature, ledger.Outcome{Problem: problem})
		case !u.isStaged && (u.isStarted || q.hasRoom(u)):
			u.isStarted, u.nextChunk = true, c.config.Ledger.CountStagedChunks(u.command.Hash, u.command.CountChunks())
			if u.isStaged = u.nextChunk == u.command.CountChunks(); u.isStaged {
				c.passGate(u.submission)
			}
		}
	}
}

// proposeChunks fills the window. The uploads take turns, with one entry each.
func (c *Coordinator) proposeChunks(timestamp int64) {
	for q := &c.uploadQueue; len(q.uploads) > 0 && q.window.countDueChunks(c.now) > 0; {
		position := slices.IndexFunc(q.uploads, func(u *upload) bool { return u.isStarted && u.nextChunk < u.command.CountChunks() })
		if position < 0 {
			return
		}
		u, entry := q.uploads[position], pendingEntry{}
		count := min(q.window.countDueChunks(c.now), u.command.CountChunks()-u.nextChunk, entrySizeTarget/logformat.ChunkSize)
		for i := range count {
			entry.commands = logformat.AppendChangeChunk(entry.commands, u.command.GetChunk(u.nextChunk+i))
		}
		if !c.proposeEntry(timestamp, &entry) {
			return
		}
		c.config.Replica.MarkProposalsAsBulk()
		u.nextChunk, u.lastIndex = u.nextChunk+count, c.status.LastIndex
		q.window.addEntry(c.now, u.lastIndex, count)
		c.service.chunkDelayEnd.Store(int64(c.now + time.Second))
		q.uploads = append(slices.Delete(q.uploads, position, position+1), u)
	}
}

// GetChunkDelay returns what this node's own chunks may have added to its recent round trips. They would add as much
// to those of any successor.
func (s *Service) GetChunkDelay(now time.Duration) time.Duration {
	if now >= time.Duration(s.chunkDelayEnd.Load()) {
		return 0
	}
	return 3 * chunkQueueingDelay // Two chunks to four followers take 52 ms at 10 Mbit/s.
}

// addChunkedChange starts an entry with the command that executes u.
func (p *proposer) addChunkedChange(u *upload) {
	if len(p.commands) > 0 {
		p.full, p.pendingEntry = append(p.full, p.pendingEntry), pendingEntry{}
	}
	p.upload = u
	p.add(logformat.AppendChunkedChange(p.commands, logformat.ChunkedChange{Hash: u.command.Hash}))
}
