// Package ledger is the deterministic state machine of one shard: businesses, wallets, policies,
// budgets, payments and key batches.
//
// Every replica applies the same log entries and reaches the same verdicts, because an entry holds
// signed requests and never a verdict. A Ledger has no clock of its own; it uses log time, the
// running maximum of the entries' timestamps, in Unix milliseconds.
//
// Open payments are in memory. Everything else is loaded on demand through bounded caches, so
// memory and the time to open do not grow with history.
//
// This package holds the transitions; directround.go has those of direct rounds.
// Package record has the stored encodings, state the keys and caches, query
// the lists, and inspect the offline readers.
package ledger

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
)

// maxIdleBufferSize keeps one large admin request from enlarging Ledger.buffer permanently.
const maxIdleBufferSize = 64 << 10

// Config holds what a Ledger needs.
type Config struct {
	// Manifest is the cluster's first. The log supplies its successors.
	Manifest *cluster.Manifest
	Shard    cluster.Shard
	State    disk.State
	// Chains must have the same keys on all replicas.
	Chains      map[api.Chain]chain.Chain
	Observer    Observer
	CacheBudget *state.CacheBudget
}

// Ledger is the state machine of one shard. It is not safe for concurrent use. After a disk error
// it calls its Observer no more, and every method that returns an error returns that one.
type Ledger struct {
	store    state.Store
	meta     record.Metadata
	epoch    state.EpochProgress
	state    disk.State
	observer Observer
	history  headHistory
	preparer *Preparer
	// selection caches the result of loadSelection.
	selection selection
	// batchStartCount counts toward maxBatchStartsPerEntry.
	batchStartCount int
	// staged is in the order of the latest chunks.
	staged []stagedChange
	// restrictionIndex is at least the index of the platform's latest change. The seal of a later evaluation needs no check.
	restrictionIndex uint64

	index         paymentIndex
	deadlines     deadlineQueue
	rounds        roundTable
	rejections    rejectionTable
	awaitingCount int // the open payments that are pending approval or approved
	decisionSize  int // the bytes of the signed decisions that reserved payments hold

	// The objects that change with each payment are encoded once per Flush, not once per change.
	dirtyBusinesses []*state.Business
	dirtyWallets    []*state.Wallet
	dirtyPayments   []*Payment // nil for one that has become final
	flushedIndex    uint64
	hasBatchWrites  bool // whether an index of key batches changed since the last Flush

	// clusterTime is the cluster's time while a request is checked outside Apply, and otherwise zero.
	clusterTime int64
	// awaitedTime is a log time that an ExpiredRequestQuery waits for. It is no part of the state.
	awaitedTime int64
	// TimestampLag is the value under PrefixTimestampLag, or zero.
	timestampLag int64
	// entriesSinceTimestamp is the value under PrefixEntriesSinceTimestamp, or zero.
	entriesSinceTimestamp uint64

	isApplying bool
	hasher     hash.Hash
	verdicts   []byte // those of the entry being applied
	// refusals holds the new payments that the latest entry has refused.
	refusals []*Payment
	// createdPayments holds, for each payment request so far of the entry being applied, the payment that it has created, or nil.
	createdPayments []*Payment
	buffer          []byte
	// compactBuffer is separate from buffer, because an Observer may call AppendRequest while Apply uses
	// buffer.
	compactBuffer []byte
	// prepared is the request that is being applied or checked, or nil.
	prepared *PreparedRequest
	// pinned holds the pinnedLookups of the entry that is being applied.
	pinned map[state.IndexKey]*state.KeyLookup
	// proposedLookups holds those of the latest requests that AppendPrepared took. They are immutable once
	// hasSharedLookups is set.
	proposedLookups  []state.KeyLookup
	hasSharedLookups bool
	hasForgedRecord  bool
	// hasAppliedFreezeAll says that a logformat.FreezeAll of the latest entry has taken effect.
	hasAppliedFreezeAll bool
}

// Open loads a ledger from config.State, which may be empty.
func Open(config Config) (*Ledger, error) {
	l := &Ledger{
		store:    state.NewStore(config.State, state.Environment{Manifest: config.Manifest, ClusterID: config.Manifest.ComputeClusterID(), Shard: config.Shard, Chains: config.Chains}, config.CacheBudget),
		state:    config.State,
		observer: config.Observer,
		hasher:   sha256.New(),
		rounds:   roundTable{byID: make(state.RoundMap)},
		index:    paymentIndex{byID: paymentTable{pages: make(map[logformat.PaymentID]*paymentPage)}},
	}
	l.preparer = &Preparer{
		state: config.State, loader: l.store.Loader, openPayments: &l.index.byID, clusterID: l.store.ClusterID, shard: config.Shard, verifySignatures: state.VerifyRecordedSignatures,
	}
	l.meta.Version, l.meta.Head.Hash = logformat.EntryVersion1, sha256.Sum256(l.store.AppendShardLabel(nil, "cuvane-log-v1\n"))
	l.store.Decode(l.store.MakeKey(state.PrefixMetadata), l.meta.Read)
	l.timestampLag, l.entriesSinceTimestamp = int64(l.store.LoadNumber(l.store.MakeKey(state.PrefixTimestampLag))), l.store.LoadNumber(l.store.MakeKey(state.PrefixEntriesSinceTimestamp))
	l.flushedIndex, l.restrictionIndex = l.meta.Head.Index, l.meta.Head.Index
	l.store.LoadManifests()
	l.store.LoadDeniedPayees()
	l.epoch = l.store.LoadEpochProgress()
	if len(l.meta.Losses) > 0 {
		//guard:effect I3 TestSupersededRefusalHasNoVerdict
		l.store.MarkDataLoss()
	}
	l.loadHeadHistory()
	l.loadOpenPayments()
	l.loadRejections()
	l.loadStagedChanges()
	if l.store.Err != nil {
		return nil, l.store.Err
	}
	return l, nil
}

// Apply executes the log entry at index; entry is nil for one of Raft's own. An index that is not
// beyond the head is ignored. A malformed or unauthorized command is a no-op, so the only errors
// are those of the disk and codec.ErrUnknownVersion.
//
// Apply verifies the signatures of all commands except payments, which their signers verify.
func (l *Ledger) Apply(index uint64, entry []byte) error {
	prepared := l.NewEntry(index, entry)
	PrepareParts(prepared.Decode())
	return l.ApplyPrepared(prepared)
}

// ApplyPrepared is the serial part of Apply. prepared must come from l.NewEntry, and must not be used afterwards.
func (l *Ledger) ApplyPrepared(prepared *PreparedEntry) (err error) {
	defer l.recoverDefect(&err)
	defer prepared.recycle()
	index, entry := prepared.point.index, prepared.data
	//guard:reject I8 TestAppliedIndexIsNeverAppliedAgain only=index
	if l.store.Err != nil || index <= l.meta.Head.Index {
		return l.store.Err
	}
	if err := logformat.CheckVersion(entry); err != nil {
		return fmt.Errorf("ledger: apply index %d: %w", index, err)
	}
	l.TrimCaches()
	l.dropSharedLookups()
	l.refusals = truncate(l.refusals)
	l.rounds.dropEndedRounds()
	l.meta.Head.Index, l.verdicts, l.isApplying, l.hasForgedRecord, l.hasAppliedFreezeAll = index, l.verdicts[:0], true, false, false
	entryTimestamp, hasTimestamp := logformat.ReadEntryTimestamp(entry)
	l.updateEntriesSinceTimestamp(hasTimestamp)
	if hasTimestamp {
		previousVersion, previousTime := l.meta.Version, l.meta.Head.Time
		l.meta.Head.Time, l.meta.Version = max(l.meta.Head.Time, entryTimestamp), max(l.meta.Version, logformat.ReadEntryVersion(entry))
		l.recordTimestampLag(l.meta.Head.Time - entryTimestamp)
		if l.meta.Version != previousVersion {
			l.upgradeState(previousVersion)
		}
		//guard:effect I4 TestUncommittedRefusalsEndWithAnUnknownOutcome
		l.runSupersessionStep(previousTime, entryTimestamp)
		//guard:require I4 TestRestartedRecoveryChargesTheCurrentDay
		if entryTimestamp != 0 || !l.hasRule(rule.UnknownOutcomes) { // See endReservationsAfterLoss.
			l.expireOverduePayments()
		}
		l.runSettlementStep(entryTimestamp)
		l.expireRejections()
		l.applyCommands(prepared)
		l.expireStagedChanges()
	}
	l.isApplying = false
	//guard:effect I8 TestEntryThatMissesASegmentStopsTheLedger
	l.store.KeepPendingRead()

	l.buffer = binary.BigEndian.AppendUint64(append(l.buffer[:0], l.meta.Head.Hash[:]...), index)
	l.buffer = binary.BigEndian.AppendUint64(l.buffer, uint64(len(entry)))
	l.hasher.Reset()
	//guard:effect I10 TestHeadCoversEntriesAndVerdicts
	l.hasher.Write(l.buffer)
	//guard:effect I10 TestHeadCoversEntriesAndVerdicts
	l.hasher.Write(entry)
	//guard:effect I10 TestHeadCoversEntriesAndVerdicts
	l.hasher.Write(l.verdicts)
	l.hasher.Sum(l.meta.Head.Hash[:0])
	l.recordHead()
	l.recordProposalHash()
	if cap(l.buffer) > maxIdleBufferSize {
		l.buffer = nil
	}
	return l.store.Err
}

func (l *Ledger) hasRule(r rule.Rule) bool { return l.meta.Version.Has(r) }

// upgradeState runs in the first entry of a later version, and derives the state that its new rules need.
func (l *Ledger) upgradeState(previous logformat.EntryVersion) {
	isNew := func(r rule.Rule) bool { return l.hasRule(r) && !previous.Has(r) }
	l.updateDeadlines(nil)
	if isNew(rule.DecisionOrder) {
		l.deriveDecisionTimes()
	}
	if isNew(rule.DecisionIDs) {
		//guard:effect I1 TestRetractionOfAnEarlierEntryVersionStaysInForce
		l.deriveDecisionIDs()
	}
	if isNew(rule.UsageCounts) {
		l.markUsageStart()
	}
	if isNew(rule.VerifiedRecords) {
		l.markUnverifiedEvents()
	}
	if isNew(rule.UnknownOutcomes) {
		//guard:effect I3 TestRecoveryFreezeOfEntryVersion2SignsNoLostPayment
		l.deriveDataLosses()
	}
	if isNew(rule.SharedCaps) {
		//guard:effect I4 TestMonthlyCapCountsPaymentsFromBeforeTheUpgrade
		l.deriveMonthTotals()
	}
	if isNew(rule.Offsets) {
		//guard:effect I4 TestRecoveryOfAnEarlierVersionIsReconciledWithOffsets
		l.convertDoubtfulQueues()
	}
}

func truncate[T any](items []T) []T {
	clear(items)
	return items[:0]
}

// GetHead returns the state after the last applied entry.
func (l *Ledger) GetHead() record.Head { return l.meta.Head }

// GetVersion returns the entry version whose rules are in force.
func (l *Ledger) GetVersion() logformat.EntryVersion { return l.meta.Version }

// GetOpenPayment returns the payment with the given ID, or nil if it is final or unknown.
func (l *Ledger) GetOpenPayment(id logformat.PaymentID) *Payment {
	if l.store.Err != nil {
		return nil
	}
	return l.index.getByID(id)
}

// ListOpenPayments returns the payments that are not final, by ID.
func (l *Ledger) ListOpenPayments() []*Payment {
	if l.store.Err != nil {
		return nil
	}
	return slices.SortedFunc(l.index.byID.All(), func(a, b *Payment) int { return cmp.Compare(a.ID, b.ID) })
}

// IsCurrent reports whether the policies that p was evaluated under are still in force.
func (l *Ledger) IsCurrent(p *Payment) bool {
	return p.Record.PolicyVersion == state.GetPolicyVersion(p.Business, p.Wallet)
}

// Close returns the ledger's share of the cache budget. The ledger must not be used afterwards.
func (l *Ledger) Close() { l.store.ReleaseCaches() }

// TrimCaches evicts cached objects if all ledgers together exceed the cache budget. Apply and the reads
// call it, so the owner needs to call it only for an idle ledger. While Apply runs it does nothing,
// because Apply may hold an object that it has changed but not yet marked dirty.
func (l *Ledger) TrimCaches() {
	if !l.isApplying {
		l.store.TrimCaches()
	}
}

func (l *Ledger) updateEntriesSinceTimestamp(hasTimestamp bool) {
	switch {
	case !hasTimestamp && l.hasRule(rule.TimestampTracking):
		l.entriesSinceTimestamp++
		l.store.Set(l.store.MakeKey(state.PrefixEntriesSinceTimestamp), codec.AppendUvarints(nil, l.entriesSinceTimestamp))
	case hasTimestamp && l.entriesSinceTimestamp > 0:
		l.entriesSinceTimestamp = 0
		l.store.Delete(l.store.MakeKey(state.PrefixEntriesSinceTimestamp))
	}
}

func (l *Ledger) recordTimestampLag(lag int64) {
	if !l.hasRule(rule.TimestampTracking) || lag == l.timestampLag {
		return
	}
	if l.timestampLag = lag; lag == 0 {
		l.store.Delete(l.store.MakeKey(state.PrefixTimestampLag))
	} else {
		l.store.Set(l.store.MakeKey(state.PrefixTimestampLag), codec.AppendUvarints(nil, uint64(lag)))
	}
}
