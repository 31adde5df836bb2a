package state

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// Business is a business in memory.
type Business struct {
	ID     string
	Number uint32
	// mutex is held by SetPolicy and GetPolicy.
	mutex  sync.Mutex
	Policy *policy.Business
	AdminState
	Suspension api.Suspension
	// LastUnverifiedEvent is the value under PrefixLastUnverified, or zero.
	LastUnverifiedEvent uint64
	// NeedsLostKeys tells other goroutines that Fields has record.TagHasLostTransactions. It affects only speed.
	NeedsLostKeys atomic.Bool
	cacheEntry

	EventCount uint64
	EventHead  api.Hash
	// LastChange and LastUnsigned are the heads of linked lists of events (see EventLinks).
	LastChange, LastUnsigned uint64
	policy.Counter
	Usage record.DayUsage
	// Fields is stored with the counters above, at the Flush after the business is marked dirty.
	Fields codec.Fields

	// The fields below are not stored. Open computes the sums and the counts again from the open payments.
	// AwaitingAmount is the part of Reserved that waits for approvers or for its agent.
	AwaitingAmount           api.Amount
	OpenCount, AwaitingCount int
	DecisionSize             int
	IsDirty                  bool
	// UnflushedEvents are the last events, as results of Store.CopyToArena.
	UnflushedEvents [][]byte
	// groups holds the results of Store.LoadGroup, and dirtyGroups those that Store.FlushGroups must write.
	groups      map[string]*Group
	dirtyGroups []*Group
}

// AdminState is the part of a business that only admin requests change.
type AdminState struct {
	// senders are the keys that sent the current business policy.
	Senders []api.Key
	// ProvenAdmins are the admins whose signature the log has seen. It is empty under entry version 1.
	ProvenAdmins []api.Key
	// LastChangeByKind holds the head of the linked list of each kind of change, in the order of ChangeKinds.
	LastChangeByKind [len(record.ChangeKinds)]uint64
	// WalletsByApproverCount and WalletsByList count the wallets that need that many approvers, or
	// that payee list, so that a business edit is checked without loading any wallet.
	WalletsByApproverCount map[int]int
	WalletsByList          map[string]int
	Proposals              []record.Proposal // oldest first
}

// NewBusiness returns a business without a policy.
func NewBusiness(id string, number uint32) *Business {
	return &Business{ID: id, Number: number, AdminState: AdminState{
		WalletsByApproverCount: make(map[int]int), WalletsByList: make(map[string]int),
	}}
}

func (b *Business) getCacheKey() string { return b.ID }

func (b *Business) isPinned() bool { return b.IsDirty || b.OpenCount > 0 }

// SetPolicy replaces the policy of a cached business.
func (b *Business) SetPolicy(next *policy.Business) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.Policy = next
}

// GetPolicy is safe for concurrent use.
func (b *Business) GetPolicy() *policy.Business {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.Policy
}

// LoadBusiness returns nil if the business does not exist.
func (s *Store) LoadBusiness(id string) *Business {
	if b, found := s.Businesses.Get(id); found {
		return b
	}
	return s.Businesses.fill(id, func() (*Business, int) { return s.readBusiness(strings.Clone(id)) })
}

func (s *Store) readBusiness(id string) (_ *Business, policySize int) {
	b := NewBusiness(id, 0)
	readPolicy := func(d *codec.Decoder) { policySize, b.Policy = d.Len(), policy.NewBusiness(policy.ReadBusiness(d)) }
	if !s.Decode(s.MakeBusinessIDKey(id), b.readCounters) ||
		!s.DecodeRequired(s.MakeBusinessKey(PrefixBusinessPolicy, b.Number), readPolicy) ||
		!s.DecodeRequired(s.MakeBusinessKey(prefixAdminState, b.Number), b.readAdminState) {
		return nil, 0
	}
	s.Decode(s.MakeBusinessKey(prefixSuspension, b.Number), b.readSuspension)
	b.LastUnverifiedEvent = s.LoadNumber(s.MakeBusinessKey(PrefixLastUnverified, b.Number))
	b.NeedsLostKeys.Store(b.Fields.GetUint(record.TagHasLostTransactions) != 0)
	return b, policySize
}

// LoadBusinessByNumber returns nil only after an error.
func (s *Store) LoadBusinessByNumber(number uint32) *Business {
	var id string
	s.DecodeRequired(s.MakeBusinessKey(PrefixBusinessID, number), func(d *codec.Decoder) { id = d.ReadString() })
	b := s.LoadBusiness(id)
	if b == nil {
		s.Fail(ErrMissingKey)
	}
	return b
}

// AppendCounters appends the value under PrefixBusinessCounters.
func (b *Business) AppendCounters(data []byte) []byte {
	data = codec.AppendUvarints(data, uint64(b.Number), b.EventCount, b.LastChange, b.LastUnsigned)
	fields := b.Fields.WithUint(record.TagEarlierDays, uint64(b.Signed.EarlierDays)).WithUint(record.TagEarlierFees, uint64(b.Fees.EarlierDays))
	if !b.Usage.IsEmpty() {
		fields = fields.With(record.TagUsage, b.Usage.Append(make([]byte, 0, 32)))
	}
	if b.Fees.Day != (dayFees{}) {
		fields = fields.With(record.TagBusinessFees, b.Fees.Day.Append(make([]byte, 0, 32)))
	}
	return append(b.Signed.Day.Append(append(data, b.EventHead[:]...)), fields...)
}

func (b *Business) readCounters(d *codec.Decoder) {
	b.Number, b.EventCount = uint32(d.ReadUvarint()), d.ReadUvarint()
	b.LastChange, b.LastUnsigned = d.ReadUvarint(), d.ReadUvarint()
	d.ReadFixed(b.EventHead[:])
	b.Signed.Day.Read(d)
	fields := d.ReadFields(record.TagLimit)
	d.DecodeField(fields, record.TagUsage, b.Usage.Read)
	d.DecodeField(fields, record.TagBusinessFees, b.Fees.Day.Read)
	b.Signed.EarlierDays, b.Fees.EarlierDays = api.Amount(fields.GetUint(record.TagEarlierDays)), api.Amount(fields.GetUint(record.TagEarlierFees))
	b.Fields = fields.With(record.TagUsage, nil).With(record.TagBusinessFees, nil).With(record.TagEarlierDays, nil).With(record.TagEarlierFees, nil)
}

// ScanBusinessCounters visits the flushed businesses from firstID on, with only their IDs and counters.
func (s *Store) ScanBusinessCounters(firstID string, visit func(*Business) bool) {
	s.Scan(s.MakeKey(PrefixBusinessCounters), []byte(firstID), false, func(key, value []byte) bool {
		b := &Business{ID: string(key[1:])}
		return s.DecodeValue(key, value, b.readCounters) && visit(b)
	})
}

// SaveAdminState buffers a write of b's AdminState.
func (s *Store) SaveAdminState(b *Business) {
	data := codec.AppendUvarints(codec.AppendKeys(nil, b.Senders), b.LastChangeByKind[:record.Version1KindCount]...)
	data = codec.AppendUvarints(data, uint64(len(b.WalletsByApproverCount)))
	for _, approverCount := range slices.Sorted(maps.Keys(b.WalletsByApproverCount)) {
		data = codec.AppendUvarints(data, uint64(approverCount), uint64(b.WalletsByApproverCount[approverCount]))
	}
	data = codec.AppendUvarints(data, uint64(len(b.WalletsByList)))
	for _, name := range slices.Sorted(maps.Keys(b.WalletsByList)) {
		data = codec.AppendUvarints(codec.AppendBytes(data, name), uint64(b.WalletsByList[name]))
	}
	data = codec.AppendUvarints(data, uint64(len(b.Proposals)))
	var frozenIndexes, delays []uint64
	for i := range b.Proposals {
		if data = b.Proposals[i].Append(data); b.Proposals[i].IsFrozenPolicy {
			frozenIndexes = append(frozenIndexes, uint64(i))
		}
		if notBefore := b.Proposals[i].NotBefore; notBefore != 0 {
			delays = append(delays, uint64(i), uint64(notBefore))
		}
	}
	version4Kinds := b.LastChangeByKind[record.Version3KindCount:record.Version6KindCount]
	for len(delays) == 0 && len(version4Kinds) > 0 && version4Kinds[len(version4Kinds)-1] == 0 { // A new kind then changes no stored state.
		version4Kinds = version4Kinds[:len(version4Kinds)-1]
	}
	hasFrozenIndexes := len(frozenIndexes)+len(version4Kinds) > 0
	if laterKinds := b.LastChangeByKind[record.Version1KindCount:record.Version3KindCount]; slices.Max(laterKinds) > 0 || hasFrozenIndexes {
		data = codec.AppendUvarints(codec.AppendKeys(data, b.ProvenAdmins), laterKinds...)
	} else if len(b.ProvenAdmins) > 0 {
		data = codec.AppendKeys(data, b.ProvenAdmins)
	}
	if hasFrozenIndexes {
		data = codec.AppendUvarints(codec.AppendUvarints(data, uint64(len(frozenIndexes))), frozenIndexes...)
	}
	s.Set(s.MakeBusinessKey(prefixAdminState, b.Number), codec.AppendUvarints(data, slices.Concat(version4Kinds, delays)...))
}

func (a *AdminState) readAdminState(d *codec.Decoder) {
	a.Senders = d.ReadKeys()
	for i := range record.Version1KindCount {
		a.LastChangeByKind[i] = d.ReadUvarint()
	}
	for range d.ReadCount(2) {
		approverCount := int(d.ReadUvarint())
		a.WalletsByApproverCount[approverCount] = int(d.ReadUvarint())
	}
	for range d.ReadCount(2) {
		name := d.ReadString()
		a.WalletsByList[name] = int(d.ReadUvarint())
	}
	a.Proposals = make([]record.Proposal, d.ReadCount(len(api.Hash{})))
	for i := range a.Proposals {
		a.Proposals[i].Read(d)
	}
	if d.Len() > 0 {
		a.ProvenAdmins = d.ReadKeys()
	}
	for i := record.Version1KindCount; i < record.Version3KindCount && d.Len() > 0; i++ {
		a.LastChangeByKind[i] = d.ReadUvarint()
	}
	if d.Len() == 0 {
		return
	}
	for range d.ReadCount(1) {
		if index := d.ReadUvarint(); index < uint64(len(a.Proposals)) {
			a.Proposals[index].IsFrozenPolicy = true
		} else {
			d.Fail("index of a frozen proposal is out of range")
		}
	}
	for i := record.Version3KindCount; i < record.Version6KindCount && d.Len() > 0; i++ {
		a.LastChangeByKind[i] = d.ReadUvarint()
	}
	for d.Len() > 0 && d.Err() == nil {
		if index := d.ReadUvarint(); index < uint64(len(a.Proposals)) {
			a.Proposals[index].NotBefore = int64(d.ReadUvarint())
		} else {
			d.Fail("index of a delayed proposal is out of range")
		}
	}
}

// GetLastChange returns the sequence of the latest change of a kind, or zero.
func (a *AdminState) GetLastChange(kind api.ChangeKind) uint64 {
	return a.LastChangeByKind[slices.Index(record.ChangeKinds[:], kind)]
}

// GetAuditHead returns the head of b's event chain.
func (b *Business) GetAuditHead() api.AuditHead {
	return api.AuditHead{Count: b.EventCount, Hash: b.EventHead}
}

// FindProposal returns the index in b.proposals of the change with the given ID, or -1 if it is not pending at now.
func (b *Business) FindProposal(id api.Hash, now int64) int {
	return slices.IndexFunc(b.Proposals, func(p record.Proposal) bool { return p.ID == id && !p.IsExpired(now) })
}

// DescribeProposal returns c, whose summary is p, as the API shows a pending change.
func (s *Store) DescribeProposal(c *record.Change, p *record.Proposal) *api.Change {
	change := s.DescribeChange(c, p.CreatedAt)
	if p.NotBefore != 0 && change != nil {
		change.NotBefore = record.ConvertTime(p.NotBefore)
	}
	return change
}

// LoadProposal returns a pending change under the current policy. It drops the votes of keys that are no
// longer admins, and requires the current quorum.
func (s *Store) LoadProposal(b *Business, id api.Hash) *record.Change {
	c := new(record.Change)
	s.DecodeRequired(s.MakeProposalKey(b.Number, id), c.Read)
	c.Calls = record.SelectVotes(c.Calls, b.Policy, b.Policy.IsAdmin)
	c.Required = b.Policy.GetQuorum()
	return c
}
