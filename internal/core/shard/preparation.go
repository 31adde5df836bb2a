package shard

import (
	"bytes"
	"slices"
	"sync/atomic"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/coordinator"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/replica"
	"github.com/cuvane/cuvane/internal/core/work"
)

const (
	// maxQueuedPreparations bounds the sizes of a node's jobs. Without room for a job, its caller does the work.
	maxQueuedPreparations = 1 << 20
	// maxPreparedBytes bounds the entries of a replica that are prepared before they are committed.
	maxPreparedBytes = 4 << 20
	// paymentBytes is about what a payment adds to the log.
	paymentBytes = 256
	// maxLookupsPerJob lets several workers wait for the disk on behalf of one block.
	maxLookupsPerJob = 64
	// maxPredictedEntries bounds the unapplied entries that a signer looks through for each payment.
	maxPredictedEntries = 64
	// maxPredictedBytes bounds the entry that a signer searches for each member of a round. It is twice a coordinator's target.
	maxPredictedBytes = 256 << 10
)

// A preparationJob is work of a ledger.Preparer.
type preparationJob struct {
	// size is the number of requests or commands.
	size int
	// run returns the parts that remain to be prepared together with those of other jobs.
	run func() []ledger.Part
	// complete, unless it is nil, follows the run of all jobs in a batch. It waits for the reads that run has started.
	complete func()
	group    *jobGroup
}

// A jobGroup calls finish, on any goroutine, after its last job.
type jobGroup struct {
	remainingCount atomic.Int32
	finish         func()
}

func (g *jobGroup) finishJob() {
	if g.remainingCount.Add(-1) == 0 {
		g.finish()
	}
}

// preparationQueue holds the jobs of all shards, so that their records fill the batches of verification.
type preparationQueue struct {
	*work.FairQueue[preparationJob]
}

func newPreparationQueue(notify func()) preparationQueue {
	return preparationQueue{work.NewBlockQueue(maxQueuedPreparations, notify, func(job preparationJob) int { return job.size }, runPreparations)}
}

func runPreparations(jobs []preparationJob) {
	var parts []ledger.Part
	for _, job := range jobs {
		parts = append(parts, job.run()...)
	}
	ledger.PrepareParts(parts)
	for _, job := range jobs {
		if job.complete != nil {
			job.complete()
		}
		job.group.finishJob()
	}
}

func (q preparationQueue) addJob(group *jobGroup, size int, run func() []ledger.Part) {
	q.pushJob(preparationJob{size: size, run: run, group: group})
}

func (q preparationQueue) pushJob(job preparationJob) {
	if job.group.remainingCount.Add(1); !q.Push(0, job) {
		runPreparations([]preparationJob{job})
	}
}

// runInChunks has workers pass all items to start and later to complete, and then calls finish.
func runInChunks[T any](queue preparationQueue, items []T, start, complete func(...T), finish func()) {
	group := &jobGroup{finish: finish}
	group.remainingCount.Store(1)
	for chunk := range slices.Chunk(items, maxLookupsPerJob) {
		queue.pushJob(preparationJob{size: len(chunk), group: group, complete: func() { complete(chunk...) }, run: func() []ledger.Part {
			start(chunk...)
			return nil
		}})
	}
	group.finishJob()
}

// submitBlock prepares this shard's part of a block, and then passes it to one Run. It does not retain the slice.
func (s *Shard) submitBlock(block []*coordinator.SubmittedRequest) {
	submissions := slices.Clone(block)
	deliver := func() {
		s.mutex.Lock()
		s.inbox.submissions = append(s.inbox.submissions, submissions...)
		s.unlockAndSchedule()
	}
	preparer := s.preparer.Load()
	if preparer == nil {
		deliver()
		return
	}
	prepared := make([]*ledger.PreparedRequest, len(submissions))
	for i, submission := range submissions {
		prepared[i] = submission.GetPrepared()
	}
	runInChunks(s.set.preparations, prepared, preparer.StartRequests, preparer.ReadKeys, deliver)
}

// An entryPreparation is an entry between the start of its preparation and its application.
type entryPreparation struct {
	entry *ledger.PreparedEntry
	data  []byte
	// term is the one in which the entry was appended, or zero if it was read from the disk.
	term uint64
	jobs jobGroup
	// isAwaited says that the replica would apply or predict the entry if it were prepared.
	isAwaited atomic.Bool
	// historyLoadCount is the result of ledger.PrefetchHistory, if isHistoryPrefetched is set.
	historyLoadCount    int
	isHistoryPrefetched bool
}

// await reports whether the preparation is complete. Otherwise a pass of the event loop follows its completion.
func (p *entryPreparation) await() (isComplete bool) {
	p.isAwaited.Store(true)
	return p.jobs.remainingCount.Load() == 0
}

// entryPreparations holds a replica's entryPreparations by index.
type entryPreparations struct {
	byIndex   map[uint64]*entryPreparation
	byteCount int
	// unapplied backs the result of ListUnapplied.
	unapplied []*ledger.PreparedEntry
}

func (p *entryPreparations) remove(index uint64) *entryPreparation {
	removed := p.byIndex[index]
	if removed != nil {
		p.byteCount -= paymentBytes + len(removed.data)
		delete(p.byIndex, index)
	}
	return removed
}

// startPreparation returns the preparation of an entry, which it starts unless that has happened.
func (m *member) startPreparation(index uint64, data []byte) *entryPreparation {
	//guard:require I9 sim.TestRandomFaults only=Equal
	if p := m.preparations.byIndex[index]; p != nil && bytes.Equal(p.data, data) {
		return p
	}
	m.preparations.remove(index)
	p, queue := &entryPreparation{entry: m.ledger.NewEntry(index, data), data: data}, m.set.preparations
	m.preparations.byIndex[index], m.preparations.byteCount = p, m.preparations.byteCount+paymentBytes+len(data)
	if previous := m.preparations.byIndex[index-1]; previous != nil {
		//guard:effect I9 sim.TestEarlyShareFollowsAFallingTimestamp
		p.entry.Follow(previous.entry)
	}
	if data == nil {
		return p
	}
	p.jobs.finish = func() {
		if p.isAwaited.Load() {
			m.shard.post(func() {})
		}
	}
	queue.addJob(&p.jobs, 1+len(data)/paymentBytes, func() []ledger.Part {
		parts := p.entry.Decode()
		for i := 1; i < len(parts); i++ {
			queue.addJob(&p.jobs, parts[i].Size, func() []ledger.Part { return parts[i : i+1] })
		}
		return parts[:min(1, len(parts))]
	})
	return p
}

// prepareAppended starts to prepare entries while they are synced and replicated, unless the replica is far behind.
func (m *member) prepareAppended(entries []disk.Entry) {
	for _, entry := range entries {
		isNext := entry.Index == m.ledger.GetHead().Index+1 || m.preparations.byIndex[entry.Index-1] != nil
		if isNext && m.preparations.byteCount < maxPreparedBytes {
			p := m.startPreparation(entry.Index, replica.GetPayload(entry))
			p.term = entry.Term
			p.entry.ResetPredictions()
		} else {
			m.preparations.remove(entry.Index) // It would be that of a replaced entry.
		}
	}
}

// GetVoters implements signer.Host.
func (h host) GetVoters() [cluster.OperatorCount]cluster.NodeID { return h.status.Voters }

// ListUnapplied implements signer.Host.
func (h host) ListUnapplied(leader cluster.NodeID, index uint64) []*ledger.PreparedEntry {
	preparations, next := &h.preparations, h.ledger.GetHead().Index+1
	last := preparations.byIndex[index]
	// A leader's request can overtake its entry, while the log still has that of an earlier leader.
	//guard:reject I7 sim.TestSignerPredictsNoEntryOfAnEarlierLeader only=Leader
	//guard:reject I7 sim.TestSignerPredictsNoEntryOfAnEarlierLeader only=term
	if last == nil || leader != h.status.Leader || last.term != h.status.Term {
		return nil
	}
	if index-next >= maxPredictedEntries || len(last.data) > maxPredictedBytes {
		return nil
	}
	for preparations.unapplied = preparations.unapplied[:0]; next <= index; next++ {
		p := preparations.byIndex[next]
		if p == nil || !p.await() {
			return nil
		}
		preparations.unapplied = append(preparations.unapplied, p.entry)
	}
	return preparations.unapplied
}

// renewOutdatedPreparations starts those from index on again, so that they are prepared together and not one in each pass.
func (m *member) renewOutdatedPreparations(index uint64) {
	for ; m.preparations.byIndex[index] != nil; index++ {
		if !m.ledger.IsOutdated(m.preparations.byIndex[index].entry, m.set.config.Tuning.History.MinAge) {
			return
		}
		m.startPreparation(index, m.preparations.remove(index).data)
	}
}

func (h host) Prepare(index uint64, data []byte) (isReady bool) {
	isNext := index == h.ledger.GetHead().Index+1
	if isNext {
		h.renewOutdatedPreparations(index)
	}
	p := h.startPreparation(index, data)
	if !p.await() {
		return false
	} else if !isNext {
		return true
	}
	if assemble := h.ledger.NewAssembly(p.entry); assemble != nil {
		h.set.preparations.addJob(&p.jobs, maxLookupsPerJob, assemble)
		return false
	}
	if isReady = h.pinHistory(p.entry); !isReady {
		h.prefetchHistory(index + 1)
	}
	return isReady
}
