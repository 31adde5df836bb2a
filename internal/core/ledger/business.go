package ledger

import (
	"maps"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/policy"
)

type business struct {
	id     string
	number uint32
	policy *policy.Business
	adminState

	eventCount uint64
	eventHead  api.Hash
	// lastChange and lastUnsigned are the heads of linked lists of events (see eventLinks).
	lastChange, lastUnsigned uint64
	signed                   policy.DayTotal[api.Amount]
	// Fields is stored with the counters above, at the Flush after the business is marked dirty.
	Fields codec.Fields

	// The fields below are not stored. Open computes the sum and the counts again from the open payments.
	reserved                 api.Amount
	openCount, awaitingCount int
	decisionSize             int
	isDirty                  bool
	// unflushedEvents are the last events, as slices of store.eventArena.
	unflushedEvents [][]byte
}

// adminState is the part of a business that only admin requests change.
type adminState struct {
	// senders are the keys that sent the current business policy.
	senders []api.Key
	// provenAdmins are the admins whose signature the log has seen. It is empty under entry version 1.
	provenAdmins []api.Key
	// lastChangeByKind holds the head of the linked list of each kind of change, in the order of changeKinds.
	lastChangeByKind [len(changeKinds)]uint64
	// walletsByApproverCount and walletsByList count the wallets that need that many approvers, or
	// that payee list, so that a business edit is checked without loading any wallet.
	walletsByApproverCount map[int]int
	walletsByList          map[string]int
	proposals              []proposal // oldest first
}

func newBusiness(id string, number uint32) *business {
	return &business{id: id, number: number, adminState: adminState{
		walletsByApproverCount: make(map[int]int), walletsByList: make(map[string]int),
	}}
}

func (b *business) getCacheKey() string { return b.id }

func (b *business) isPinned() bool { return b.isDirty || b.openCount > 0 }

// loadBusiness returns nil if the business does not exist.
func (s *store) loadBusiness(id string) *business {
	if b, found := s.businesses.get(id); found {
		return b
	}
	b := newBusiness(id, 0)
	var policySize int
	readPolicy := func(d *codec.Decoder) { policySize, b.policy = d.Len(), policy.NewBusiness(policy.ReadBusiness(d)) }
	if !s.decode(s.makeBusinessIDKey(id), b.readCounters) ||
		!s.decodeRequired(s.makeBusinessKey(prefixBusinessPolicy, b.number), readPolicy) ||
		!s.decodeRequired(s.makeBusinessKey(prefixAdminState, b.number), b.readAdminState) {
		return nil
	}
	s.businesses.put(b, policySize)
	return b
}

// loadBusinessByNumber returns nil only after an error.
func (s *store) loadBusinessByNumber(number uint32) *business {
	var id string
	s.decodeRequired(s.makeBusinessKey(prefixBusinessID, number), func(d *codec.Decoder) { id = d.ReadString() })
	b := s.loadBusiness(id)
	if b == nil {
		s.fail(errMissingKey)
	}
	return b
}

func (b *business) appendCounters(data []byte) []byte {
	data = codec.AppendUvarints(data, uint64(b.number), b.eventCount, b.lastChange, b.lastUnsigned)
	return append(b.signed.Append(append(data, b.eventHead[:]...)), b.Fields...)
}

func (b *business) readCounters(d *codec.Decoder) {
	b.number, b.eventCount = uint32(d.ReadUvarint()), d.ReadUvarint()
	b.lastChange, b.lastUnsigned = d.ReadUvarint(), d.ReadUvarint()
	d.ReadFixed(b.eventHead[:])
	b.signed.Read(d)
	b.Fields = d.ReadFields(TagLimit)
}

func (s *store) saveAdminState(b *business) {
	data := codec.AppendUvarints(codec.AppendKeys(nil, b.senders), b.lastChangeByKind[:version1KindCount]...)
	data = codec.AppendUvarints(data, uint64(len(b.walletsByApproverCount)))
	for _, approverCount := range slices.Sorted(maps.Keys(b.walletsByApproverCount)) {
		data = codec.AppendUvarints(data, uint64(approverCount), uint64(b.walletsByApproverCount[approverCount]))
	}
	data = codec.AppendUvarints(data, uint64(len(b.walletsByList)))
	for _, name := range slices.Sorted(maps.Keys(b.walletsByList)) {
		data = codec.AppendUvarints(codec.AppendBytes(data, name), uint64(b.walletsByList[name]))
	}
	data = codec.AppendUvarints(data, uint64(len(b.proposals)))
	var frozenIndexes []uint64
	for i := range b.proposals {
		if data = b.proposals[i].append(data); b.proposals[i].isFrozenPolicy {
			frozenIndexes = append(frozenIndexes, uint64(i))
		}
	}
	if laterKinds := b.lastChangeByKind[version1KindCount:]; slices.Max(laterKinds) > 0 || len(frozenIndexes) > 0 {
		data = codec.AppendUvarints(codec.AppendKeys(data, b.provenAdmins), laterKinds...)
	} else if len(b.provenAdmins) > 0 {
		data = codec.AppendKeys(data, b.provenAdmins)
	}
	if len(frozenIndexes) > 0 {
		data = codec.AppendUvarints(codec.AppendUvarints(data, uint64(len(frozenIndexes))), frozenIndexes...)
	}
	s.set(s.makeBusinessKey(prefixAdminState, b.number), data)
}

func (a *adminState) readAdminState(d *codec.Decoder) {
	a.senders = d.ReadKeys()
	for i := range version1KindCount {
		a.lastChangeByKind[i] = d.ReadUvarint()
	}
	for range d.ReadCount(2) {
		approverCount := int(d.ReadUvarint())
		a.walletsByApproverCount[approverCount] = int(d.ReadUvarint())
	}
	for range d.ReadCount(2) {
		name := d.ReadString()
		a.walletsByList[name] = int(d.ReadUvarint())
	}
	a.proposals = make([]proposal, d.ReadCount(len(api.Hash{})))
	for i := range a.proposals {
		a.proposals[i].read(d)
	}
	if d.Len() > 0 {
		a.provenAdmins = d.ReadKeys()
	}
	for i := version1KindCount; i < len(changeKinds) && d.Len() > 0; i++ {
		a.lastChangeByKind[i] = d.ReadUvarint()
	}
	if d.Len() == 0 {
		return
	}
	for range d.ReadCount(1) {
		if index := d.ReadUvarint(); index < uint64(len(a.proposals)) {
			a.proposals[index].isFrozenPolicy = true
		} else {
			d.Fail("index of a frozen proposal is out of range")
		}
	}
}

// getLastChange returns the sequence of the latest change of a kind, or zero.
func (a *adminState) getLastChange(kind api.ChangeKind) uint64 {
	return a.lastChangeByKind[slices.Index(changeKinds[:], kind)]
}

// countDependencies adds delta to the count of each thing that a wallet's policy needs.
func (a *adminState) countDependencies(walletPolicy *policy.Wallet, delta int) {
	if approverCount := walletPolicy.CountRequiredApprovers(); approverCount > 0 {
		addCount(a.walletsByApproverCount, approverCount, delta)
	}
	for _, name := range walletPolicy.PayeeLists {
		addCount(a.walletsByList, name, delta)
	}
}

func addCount[K comparable](counts map[K]int, key K, delta int) {
	if counts[key] += delta; counts[key] == 0 {
		delete(counts, key)
	}
}

// checkDependencies returns a problem if document lacks something that a wallet's policy needs.
func (a *adminState) checkDependencies(document *api.BusinessPolicy) *api.Problem {
	for _, required := range slices.Backward(slices.Sorted(maps.Keys(a.walletsByApproverCount))) {
		if required > len(document.Approvers) {
			return api.NewProblem(api.ProblemInvalidRequest,
				"approvers has %d keys, but %d wallets have a tier that requires %d; edit those wallets first",
				len(document.Approvers), a.walletsByApproverCount[required], required)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(a.walletsByList)) {
		if _, found := document.PayeeLists[name]; !found {
			return api.NewProblem(api.ProblemInvalidRequest,
				"payee_lists lacks %q, which %d wallets use; empty the list, or edit those wallets first",
				name, a.walletsByList[name])
		}
	}
	return nil
}
