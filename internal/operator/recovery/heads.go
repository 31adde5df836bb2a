package recovery

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/fork"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/replica"
	"github.com/cuvane/cuvane/internal/core/vote"
	"github.com/cuvane/cuvane/internal/node"
)

const (
	ledgerCacheSize = 64 << 20
	// earliestLogTime precedes all events.
	earliestLogTime = 1
	// headSpacingDivisor divides a reported head's distance from the nearer end of the log to give the gap to the next.
	headSpacingDivisor = 8
)

// Head is an applied index with the stored hash of the log up to it. Index zero is on every log.
type Head struct {
	Index uint64 `json:"index"`
	Hash  []byte `json:"hash,omitempty"`
	// Term is zero if the entry is archived. The hash covers neither terms nor membership changes.
	Term uint64 `json:"term,omitempty"`
}

// ComparedHead is a head from another report.
type ComparedHead struct {
	Head
	IsOnLog bool `json:"on_log"`
	// IsIncomparable says that the log has no hash of that index: it is shorter, or the entry is of logformat.EntryVersion1.
	IsIncomparable bool `json:"incomparable,omitempty"`
}

// getHead returns the last applied head.
func (l *Log) getHead() Head {
	if len(l.Heads) == 0 {
		return Head{}
	}
	return l.Heads[0]
}

// findComparison returns nil if the log's node has not compared it with head.
func (l *Log) findComparison(head Head) *ComparedHead {
	if head.Index == 0 {
		return &ComparedHead{IsOnLog: true}
	}
	for i, compared := range l.Compared {
		if compared.Index == head.Index && compared.Term == head.Term && bytes.Equal(compared.Hash, head.Hash) {
			return &l.Compared[i]
		}
	}
	return nil
}

// mayConflictWith reports whether other has applied an entry at an index at which the log has another. Without a
// comparison, that must be assumed of data that can hold entries which one of the log's recoveries dropped.
func (l *Log) mayConflictWith(other Log) bool {
	if compared := l.findComparison(other.getHead()); compared != nil {
		return !compared.IsOnLog && !compared.IsIncomparable
	}
	return other.convert().LacksRecoveryOf(l.convert()) && (other.isRestored || other.CommitIndex >= l.RecoveryIndex)
}

// detectFork reports whether a shard needs a ForkPlan, or the comparisons that would show that.
func detectFork(logs []Log) bool {
	//guard:reject I10 only=ContainsFunc sim.TestApproveDetectsDataFromBeforeARecovery
	return slices.ContainsFunc(logs, func(log Log) bool { return log.IsBlocked || slices.ContainsFunc(logs, log.mayConflictWith) })
}

// appliedLog is a stopped replica's ledger with its log. err is the first error of reading the log.
type appliedLog struct {
	*ledger.Ledger
	log    disk.Log
	stored disk.LogState
	votes  []logformat.Vote
	err    error
	// firstReadableIndex follows the latest index whose hash is in a history segment that cannot be read. A report must not
	// need one, so the earlier hashes count as absent, and a fork's plan then assumes a loss.
	firstReadableIndex uint64
}

// loadHash returns nil if the ledger has no readable hash of index.
func (a *appliedLog) loadHash(index uint64) []byte {
	if index >= a.firstReadableIndex && !a.LoadHash(index) {
		a.firstReadableIndex = index + 1
	}
	if index < a.firstReadableIndex {
		return nil
	}
	return a.GetStoredHash(index)
}

// readHead returns the zero Head if the ledger has no hash of index.
func (a *appliedLog) readHead(index uint64) Head {
	head := Head{Index: index, Hash: bytes.Clone(a.loadHash(index))}
	// Under logformat.EntryVersion1 only the last hash is stored. A ledger without a time has applied no command.
	if last := a.GetHead(); head.Hash == nil && index == last.Index && last.Time != 0 {
		head.Hash = last.Hash[:]
	}
	switch {
	case head.Hash == nil:
		return Head{}
	case index == a.stored.BaseIndex:
		head.Term = a.stored.BaseTerm
	case index > a.stored.BaseIndex:
		entries, err := a.log.Entries(index, index+1, replica.MaxEntryBytes)
		if a.err = cmp.Or(a.err, err); err == nil {
			head.Term = entries[0].Term
		}
	}
	return head
}

func (a *appliedLog) compareHead(head Head) ComparedHead {
	own := a.readHead(head.Index)
	hasSameTerm := own.Term == head.Term || own.Term == 0 || head.Term == 0
	return ComparedHead{
		Head: head, IsOnLog: own.Index != 0 && bytes.Equal(own.Hash, head.Hash) && hasSameTerm, IsIncomparable: own.Index == 0 && head.Index >= a.firstReadableIndex,
	}
}

// readPayload returns the ledger's part of the stored entry at index, or nil.
func (a *appliedLog) readPayload(index uint64) []byte {
	entries, err := a.log.Entries(index, index+1, replica.MaxEntryBytes)
	if a.err = cmp.Or(a.err, err); err != nil {
		return nil
	}
	return replica.GetPayload(entries[0])
}

// readEntryTimestamp returns the timestamp of the stored entry at index, or zero if it has none.
func (a *appliedLog) readEntryTimestamp(index uint64) uint64 {
	timestamp, _ := logformat.ReadEntryTimestamp(a.readPayload(index))
	return uint64(timestamp)
}

// findForkTime returns a positive lower bound on the log time at commonIndex.
func (a *appliedLog) findForkTime(commonIndex uint64) uint64 {
	for index := commonIndex; index > a.stored.BaseIndex; index-- {
		if timestamp := a.readEntryTimestamp(index); timestamp != 0 {
			return timestamp
		}
	}
	return max(uint64(a.FindLastEvaluationTime(commonIndex)), earliestLogTime)
}

// findCommonIndex returns the highest index of the heads that are on the log, or zero.
func (a *appliedLog) findCommonIndex(heads []Head) (index uint64) {
	for _, head := range heads {
		if head.Index > index && a.compareHead(head).IsOnLog {
			index = head.Index
		}
	}
	return index
}

// openLedger returns a stopped replica's ledger, after all entries that the replica may have applied.
func (p *Participant) openLedger(store Store, shard cluster.Shard) (*appliedLog, error) {
	applied, _, err := p.replayLog(store, shard, math.MaxUint64)
	return applied, err
}

// openReadableLedger is openLedger, except that it stops before an entry that needs an unreadable history segment.
func (p *Participant) openReadableLedger(store Store, shard cluster.Shard) (*appliedLog, error) {
	applied, failedIndex, err := p.replayLog(store, shard, math.MaxUint64)
	if errors.Is(err, disk.ErrNotLoaded) && failedIndex != 0 {
		p.logger.Warn("cannot apply the last entries without a history segment, which the node needs from another operator", "shard", shard, "error", err)
		applied, _, err = p.replayLog(store, shard, failedIndex-1)
	}
	return applied, err
}

// replayLog applies the committed entries up to maxIndex. failedIndex is that of the entry that has caused the error, or zero.
func (p *Participant) replayLog(store Store, shard cluster.Shard, maxIndex uint64) (_ *appliedLog, failedIndex uint64, _ error) {
	log, diskState, err := store.OpenShard(shard)
	if err != nil {
		return nil, 0, err
	}
	stored, loadErr := log.Load()
	votes, voteErr := vote.ListStoredVotes(stored)
	applied, err := ledger.Open(ledger.Config{
		Manifest: p.manifest, Shard: shard, State: diskState, Chains: node.NewChains(p.manifest), Observer: ledger.NoObserver{},
		CacheBudget: state.NewCacheBudget(ledgerCacheSize),
	})
	if err := cmp.Or(loadErr, voteErr, err); err != nil {
		return nil, 0, err
	}
	for lastIndex := min(stored.HardState.Commit, maxIndex); applied.GetHead().Index < lastIndex; {
		entries, err := log.Entries(applied.GetHead().Index+1, lastIndex+1, replica.MaxEntryBytes)
		if err != nil {
			return nil, 0, err
		}
		for _, entry := range entries {
			if err := applied.Apply(entry.Index, replica.GetPayload(entry)); err != nil {
				return nil, entry.Index, err
			}
		}
	}
	return &appliedLog{Ledger: applied, log: log, stored: stored, votes: votes}, 0, nil
}

// inspectCommit completes described with the commit index, the log times, the open seals and the votes.
func (a *appliedLog) inspectCommit(described *Log) {
	head := a.GetHead()
	described.CommitIndex, described.CommitTime, described.LastTime = max(head.Index, a.stored.HardState.Commit), uint64(head.Time), uint64(head.Time)
	var unapplied [][]byte
	for index := head.Index + 1; index <= a.stored.LastIndex; index++ {
		if described.LastTime = max(described.LastTime, a.readEntryTimestamp(index)); index <= described.CommitIndex {
			described.CommitTime, unapplied = described.LastTime, append(unapplied, a.readPayload(index))
		}
	}
	described.OpenSeals, described.Votes = a.ListOpenSeals(unapplied...), describeVotes(a.votes)
}

// inspectHeads completes described with the replica's heads, and compares its log with those of the earlier reports.
func (i *inspection) inspectHeads(store Store, described *Log, hostState []byte) (err error) {
	if _, described.IsBlocked, err = fork.InspectState(hostState); err != nil {
		return err
	}
	if described.NeedsAdmission, err = fork.NeedsAdmission(hostState); err != nil {
		return err
	}
	openLedger := i.openReadableLedger
	if len(i.others[described.Shard]) > 0 && described.Quarantine == "" { // The last entries may be those that differ.
		openLedger = i.openLedger
	}
	applied, err := openLedger(store, described.Shard)
	if err != nil {
		return err
	}
	if described.SignedIndex, err = applied.FindLastSignedIndex(); errors.Is(err, disk.ErrNotLoaded) {
		described.SignedIndex = 0
	} else if err != nil {
		return err
	}
	last := applied.GetHead().Index
	applied.inspectCommit(described)
	described.OldestKeyEpoch, described.KeyEpoch = applied.GetEpochStatus().OldestEpoch, applied.GetManifest().Epoch
	for distance := uint64(0); distance < last; distance += max(1, min(distance, last-distance)/headSpacingDivisor) {
		if head := applied.readHead(last - distance); head.Index != 0 {
			described.Heads = append(described.Heads, head)
		}
	}
	err = cmp.Or(i.compareLogs(applied, described), i.adoptLoggedChain(applied, described), applied.inspectTruncatedEntries(store, described, i.statelessLogs[described.Shard]))
	return cmp.Or(err, applied.err, applied.GetError())
}
