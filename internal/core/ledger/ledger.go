// Package ledger is the deterministic state machine of one shard: businesses, wallets, policies,
// budgets, payments and key batches.
//
// Every replica applies the same log entries and reaches the same verdicts, because an entry holds
// signed requests and never a verdict. A Ledger has no clock of its own; it uses log time, the
// running maximum of the entries' stamps, in Unix milliseconds.
//
// Open payments are in memory. Everything else is loaded on demand through bounded caches, so
// memory and the time to open do not grow with history.
//
// This package holds the transitions. Package record has the stored encodings, state the keys and caches, query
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
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
)

// maxIdleBufferSize keeps one large admin request from enlarging Ledger.buffer permanently.
const maxIdleBufferSize = 64 << 10

// Config holds what a Ledger needs.
type Config struct {
	Manifest *cluster.Manifest
	Shard    cluster.Shard
	State    disk.State
	// Chains must have the same keys on all replicas.
	Chains      map[api.Chain]chain.Chain
	Observer    Observer
	CacheBudget *CacheBudget
}

// Head identifies the state after a log entry. Hash is the end of a hash chain over all entries so far and
// the verdicts that this replica reached on them.
type Head struct {
	Index uint64
	Hash  [32]byte
	Time  int64
}

// metadata is the state that belongs to the shard as a whole.
type metadata struct {
	// version is the highest entry version applied. It selects the rules and the stored layout. It never
	// falls, so a leader cannot evade a rule by appending an entry of an earlier version.
	version       logformat.EntryVersion
	head          Head
	businessCount uint32
	lastPayment   logformat.PaymentID
	lastKeyBatch  logformat.KeyBatchID
	freezeNonces  [cluster.OperatorCount]uint64
	// walletCount counts the wallets that were created under logformat.EntryVersion2 or later.
	walletCount uint64
	// sequenceOffset is the SequenceOffset of the next event.
	sequenceOffset uint64
	// losses is only appended to, so a Lister can share it.
	losses       []dataLoss
	supersession supersessionProgress
	Fields       codec.Fields
}

// Ledger is the state machine of one shard. It is not safe for concurrent use. After a disk error
// it calls its Observer no more, and every method that returns an error returns that one.
type Ledger struct {
	store
	metadata
	state    disk.State
	observer Observer
	history  headHistory
	parsed   parsedCalls

	index         paymentIndex
	deadlines     deadlineHeap
	rejections    rejectionTable
	awaitingCount int // the open payments that are pending approval or approved
	decisionSize  int // the bytes of the signed decisions that reserved payments hold

	// The objects that change with each payment are encoded once per Flush, not once per change.
	dirtyBusinesses []*business
	dirtyWallets    []*wallet
	dirtyPayments   []*Payment // nil for one that has become final
	flushedIndex    uint64
	hasBatchWrites  bool // whether an index of key batches changed since the last Flush

	// clusterTime is the cluster's time while a request is checked outside Apply, and otherwise zero.
	clusterTime int64
	// stampLag is the value under prefixStampLag, or zero.
	stampLag int64
	// unstampedCount is the value under prefixUnstampedCount, or zero.
	unstampedCount uint64

	isApplying bool
	hasher     hash.Hash
	verdicts   []byte // those of the entry being applied
	buffer     []byte
	// compactBuffer is separate from buffer, because an Observer may call AppendRequest while Apply uses
	// buffer.
	compactBuffer []byte
	decoder       logformat.CommandDecoder
	prefetcher    prefetcher

	// verifySignatures is store.verifyRecordedSignatures, except in tests whose wallets have no usable keys.
	verifySignatures func([]recordedSignature)
	windowSignatures [PrefetchWindow]recordedSignature
	hasForgedRecord  bool
}

// Open loads a ledger from config.State, which may be empty.
func Open(config Config) (*Ledger, error) {
	l := &Ledger{
		store:    newStore(config.State, environment{config.Manifest, config.Manifest.ComputeClusterID(), config.Shard, config.Chains}, config.CacheBudget),
		state:    config.State,
		observer: config.Observer,
		hasher:   sha256.New(),
	}
	l.verifySignatures = l.verifyRecordedSignatures
	l.prefetcher = prefetcher{store: &l.store, index: &l.index, state: config.State}
	l.version, l.head.Hash = logformat.EntryVersion1, sha256.Sum256(l.appendShardLabel(nil, "cuvane-log-v1\n"))
	l.decode(l.makeKey(prefixMetadata), l.metadata.read)
	l.stampLag, l.unstampedCount = int64(l.loadNumber(l.makeKey(prefixStampLag))), l.loadNumber(l.makeKey(prefixUnstampedCount))
	l.flushedIndex = l.head.Index
	l.loadHeadHistory()
	l.loadOpenPayments()
	l.loadRejections()
	if l.err != nil {
		return nil, l.err
	}
	return l, nil
}

// Apply executes the log entry at index; entry is nil for one of Raft's own. An index that is not
// beyond the head is ignored. A malformed or unauthorized command is a no-op, so the only errors
// are those of the disk and codec.ErrUnknownVersion.
//
// Apply verifies the signatures of all commands except payments, which their signers verify.
func (l *Ledger) Apply(index uint64, entry []byte) (err error) {
	defer l.recoverDefect(&err)
	//guard:reject I8 TestAppliedIndexIsNeverAppliedAgain only=index
	if l.err != nil || index <= l.head.Index {
		return l.err
	}
	if err := logformat.CheckVersion(entry); err != nil {
		return fmt.Errorf("ledger: apply index %d: %w", index, err)
	}
	l.TrimCaches()
	l.head.Index, l.verdicts, l.isApplying, l.hasForgedRecord = index, l.verdicts[:0], true, false
	stamp, hasStamp := logformat.ReadStamp(entry)
	l.updateUnstampedCount(hasStamp)
	if hasStamp {
		previousVersion, previousTime := l.version, l.head.Time
		l.head.Time, l.version = max(l.head.Time, stamp), max(l.version, logformat.ReadEntryVersion(entry))
		l.recordStampLag(l.head.Time - stamp)
		if l.version != previousVersion {
			l.upgradeState(previousVersion)
		}
		//guard:effect I4 TestUncommittedRefusalsEndWithAnUnknownOutcome
		l.runSupersessionStep(previousTime, stamp)
		//guard:require I4 TestRestartedRecoveryChargesTheCurrentDay
		if stamp != 0 || !l.hasRule(rule.UnknownOutcomes) { // See endReservationsAfterLoss.
			l.expireOverduePayments()
		}
		l.expireRejections()
		l.applyCommands(entry)
	}
	l.isApplying = false

	l.buffer = binary.BigEndian.AppendUint64(append(l.buffer[:0], l.head.Hash[:]...), index)
	l.buffer = binary.BigEndian.AppendUint64(l.buffer, uint64(len(entry)))
	l.hasher.Reset()
	//guard:effect I10 TestHeadCoversEntriesAndVerdicts
	l.hasher.Write(l.buffer)
	//guard:effect I10 TestHeadCoversEntriesAndVerdicts
	l.hasher.Write(entry)
	//guard:effect I10 TestHeadCoversEntriesAndVerdicts
	l.hasher.Write(l.verdicts)
	l.hasher.Sum(l.head.Hash[:0])
	l.recordHead()
	if cap(l.buffer) > maxIdleBufferSize {
		l.buffer = nil
	}
	return l.err
}

func (l *Ledger) hasRule(r rule.Rule) bool { return l.version.Has(r) }

// upgradeState runs in the first entry of a later version, and derives the state that its new rules need.
func (l *Ledger) upgradeState(previous logformat.EntryVersion) {
	isNew := func(r rule.Rule) bool { return l.hasRule(r) && !previous.Has(r) }
	l.updateDeadlines(nil)
	if isNew(rule.DecisionOrder) {
		//guard:effect I1 TestRetractionOfEntryVersion2StaysInForce
		l.deriveDecisionTimes()
	}
	if isNew(rule.VerifiedRecords) {
		l.markUnverifiedEvents()
	}
	if isNew(rule.UnknownOutcomes) {
		//guard:effect I3 TestRecoveryFreezeOfEntryVersion2SignsNoLostPayment
		l.deriveDataLosses()
	}
}

func truncate[T any](items []T) []T {
	clear(items)
	return items[:0]
}

// GetHead returns the state after the last applied entry.
func (l *Ledger) GetHead() Head { return l.head }

// GetVersion returns the entry version whose rules are in force.
func (l *Ledger) GetVersion() logformat.EntryVersion { return l.version }

// GetOpenPayment returns the payment with the given ID, or nil if it is final or unknown.
func (l *Ledger) GetOpenPayment(id logformat.PaymentID) *Payment {
	if l.err != nil {
		return nil
	}
	return l.index.getByID(id)
}

// ListOpenPayments returns the payments that are not final, by ID.
func (l *Ledger) ListOpenPayments() []*Payment {
	if l.err != nil {
		return nil
	}
	return slices.SortedFunc(l.index.byID.All(), func(a, b *Payment) int { return cmp.Compare(a.ID, b.ID) })
}

// IsCurrent reports whether the policies that p was evaluated under are still in force.
func (l *Ledger) IsCurrent(p *Payment) bool {
	return p.record.PolicyVersion == getPolicyVersion(p.business, p.wallet)
}

// Close returns the ledger's share of the cache budget. The ledger must not be used afterwards.
func (l *Ledger) Close() { l.releaseCaches() }

// TrimCaches evicts cached objects if all ledgers together exceed the cache budget. Apply and the reads
// call it, so the owner needs to call it only for an idle ledger. While Apply runs it does nothing,
// because Apply may hold an object that it has changed but not yet marked dirty.
func (l *Ledger) TrimCaches() {
	if !l.isApplying {
		l.trimCaches()
	}
}

func (m *metadata) append(data []byte) []byte {
	hasAllNumbers := len(m.losses) > 0 || m.version.Has(rule.TaggedFields)
	data = append(append(data, byte(m.version)), m.head.Hash[:]...)
	data = codec.AppendUvarints(data, m.head.Index, uint64(m.head.Time),
		uint64(m.businessCount), uint64(m.lastPayment), uint64(m.lastKeyBatch))
	if data = codec.AppendUvarints(data, m.freezeNonces[:]...); m.sequenceOffset > 0 || hasAllNumbers {
		data = codec.AppendUvarints(data, m.walletCount, m.sequenceOffset)
	} else if m.walletCount > 0 {
		data = codec.AppendUvarints(data, m.walletCount)
	}
	if hasAllNumbers {
		data = codec.AppendUvarints(data, uint64(m.supersession.businessCount), uint64(m.supersession.lastBusiness))
	}
	if m.version.Has(rule.TaggedFields) {
		data = codec.AppendBytes(data, m.Fields)
	}
	for _, loss := range m.losses {
		data = codec.AppendUvarints(data, loss.startTime, loss.sequenceOffset)
	}
	return data
}

func (m *metadata) read(d *codec.Decoder) {
	m.version = logformat.EntryVersion(d.ReadVersion(uint8(logformat.CurrentEntryVersion)))
	d.ReadFixed(m.head.Hash[:])
	m.head.Index, m.head.Time, m.businessCount = d.ReadUvarint(), int64(d.ReadUvarint()), uint32(d.ReadUvarint())
	m.lastPayment, m.lastKeyBatch = logformat.PaymentID(d.ReadUvarint()), logformat.KeyBatchID(d.ReadUvarint())
	for i := range m.freezeNonces {
		m.freezeNonces[i] = d.ReadUvarint()
	}
	if d.Len() > 0 {
		m.walletCount = d.ReadUvarint()
	}
	if d.Len() > 0 {
		m.sequenceOffset = d.ReadUvarint()
	}
	if d.Len() > 0 {
		m.supersession = supersessionProgress{uint32(d.ReadUvarint()), uint32(d.ReadUvarint())}
	}
	if m.version.Has(rule.TaggedFields) {
		m.Fields = d.ReadSizedFields(TagLimit)
	}
	for d.Len() > 0 && d.Err() == nil {
		m.losses = append(m.losses, dataLoss{d.ReadUvarint(), d.ReadUvarint()})
	}
}

// ReadAppliedIndex returns the log index that a flushed state reflects.
func ReadAppliedIndex(reader disk.Reader) (uint64, error) {
	index, _, err := ReadLastApplied(reader)
	return index, err
}

// ReadLastApplied returns a flushed state's index and the last stamp that it has applied. Before
// logformat.EntryVersion3, stamp is the log time, which may be later.
func ReadLastApplied(reader disk.Reader) (index uint64, stamp int64, err error) {
	s := newStore(reader, environment{}, nil)
	head, lag := s.loadMetadata().head, s.loadNumber(s.makeKey(prefixStampLag))
	return head.Index, head.Time - int64(lag), s.err
}

// ReadUnstampedCount returns how many entries a flushed state has applied since the last stamped one.
// Before logformat.EntryVersion3, it returns 0.
func ReadUnstampedCount(reader disk.Reader) (uint64, error) {
	s := newStore(reader, environment{}, nil)
	count := s.loadNumber(s.makeKey(prefixUnstampedCount))
	return count, s.err
}

func (l *Ledger) updateUnstampedCount(hasStamp bool) {
	switch {
	case !hasStamp && l.hasRule(rule.StampTracking):
		l.unstampedCount++
		l.set(l.makeKey(prefixUnstampedCount), codec.AppendUvarints(nil, l.unstampedCount))
	case hasStamp && l.unstampedCount > 0:
		l.unstampedCount = 0
		l.delete(l.makeKey(prefixUnstampedCount))
	}
}

func (l *Ledger) recordStampLag(lag int64) {
	if !l.hasRule(rule.StampTracking) || lag == l.stampLag {
		return
	}
	if l.stampLag = lag; lag == 0 {
		l.delete(l.makeKey(prefixStampLag))
	} else {
		l.set(l.makeKey(prefixStampLag), codec.AppendUvarints(nil, uint64(lag)))
	}
}
