package state

import (
	"fmt"
	"sync"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/keybatch"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// KeyRef locates a wallet's key in a key batch.
type KeyRef = keybatch.KeyRef

// WalletRecord is the part of a wallet that payments do not change.
type WalletRecord struct {
	ChainID api.Chain
	Chain   chain.Chain
	// Key is in the batch that generated it, and never changes.
	Key KeyRef
	// address is zero until three operators have confirmed the key batch.
	Address         api.Address
	FirstPolicyHash api.Hash
	LastChange      uint64
	IsClosed        bool
	// HasNoPayloadKeys holds from a creation under entry version 2 until a payment needs a payload key.
	HasNoPayloadKeys bool
	// AddressMayHaveChanged says that the wallet had no address at a recovery.
	AddressMayHaveChanged bool
	Fields                codec.Fields
}

// Wallet is a wallet in memory.
type Wallet struct {
	WalletKey
	WalletRecord
	Policy   *policy.Wallet
	Accounts accountCache
	// mutex guards Accounts. It is also held to change WalletRecord's fields that a WalletView copies, and Policy.
	mutex sync.Mutex

	Spending policy.Spending
	// fees sums the fees and rent of the payments sealed under entry version 2 or later.
	Fees         policy.DayTotal[uint64]
	RefusalCount policy.DayTotal[uint64]
	// LastPayment and LastUnsigned are the heads of linked lists of events (see EventLinks).
	LastPayment, LastUnsigned uint64
	// CounterFields is stored with the counters above, at the Flush after the wallet is marked dirty.
	CounterFields codec.Fields

	// The fields below are not stored. Open computes them again from the open payments.
	Reservations             policy.Reservations
	OpenCount, AwaitingCount int
	IsDirty                  bool
	cacheEntry
}

func (w *Wallet) getCacheKey() WalletKey { return w.WalletKey }

func (w *Wallet) isPinned() bool { return w.IsDirty || w.OpenCount > 0 }

// IsReady reports whether the wallet has its address.
func (r *WalletRecord) IsReady() bool { return r.Address.Chain != 0 }

// GetPolicyVersion returns the versions of the policies that apply to w.
func GetPolicyVersion(b *Business, w *Wallet) api.PolicyVersion {
	return api.PolicyVersion{Business: b.Policy.Version, Wallet: w.Policy.Version}
}

// LoadWallet returns nil if b is nil or has no such wallet.
func (s *Store) LoadWallet(b *Business, id string) *Wallet {
	if b == nil {
		return nil
	}
	key := WalletKey{b.Number, id}
	if w, found := s.Wallets.Get(key); found {
		return w
	}
	defer s.packedWallets.remove(key)
	return s.Wallets.fill(key, func() (*Wallet, int) {
		if packed := s.packedWallets.peek(key); packed != nil {
			return s.unpackWallet(key, packed)
		}
		return s.readWallet(key)
	})
}

func (s *Store) readWallet(key WalletKey) (_ *Wallet, policySize int) {
	record, found := s.readWalletRecord(key)
	if !found {
		return nil, 0
	}
	buffer := newWalletBuffer(key)
	w := &buffer.wallet
	w.WalletRecord = record
	readPolicy := func(d *codec.Decoder) {
		policySize = d.Len()
		buffer.readPolicy(d)
	}
	s.Decode(s.MakeWalletKey(PrefixWalletCounters, key), w.readCounters)
	if !s.DecodeRequired(s.MakeWalletKey(PrefixWalletPolicy, key), readPolicy) {
		return nil, 0
	}
	return w, policySize
}

// SetPolicy replaces the policy of a cached wallet.
func (w *Wallet) SetPolicy(next *policy.Wallet) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.Policy = next
}

// A WalletView is a copy of the fields of a wallet that the preparation of a payment needs.
type WalletView struct {
	Transfer         chain.Transfer
	Chain            chain.Chain
	Policy           *policy.Wallet
	KeyBatch         logformat.KeyBatchID
	HasNoPayloadKeys bool
}

// IsReady reports whether the wallet had its address.
func (v *WalletView) IsReady() bool { return v.Transfer.Wallet.Chain != 0 }

// GetView is safe for concurrent use.
func (w *Wallet) GetView(intent *api.Intent) WalletView {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return WalletView{w.makeTransfer(intent), w.Chain, w.Policy, w.Key.Batch, w.HasNoPayloadKeys}
}

// LoadWalletRecord loads a wallet's record without its policy, which may be large.
func (s *Store) LoadWalletRecord(key WalletKey) (r WalletRecord, found bool) {
	if w, isCached := s.Wallets.Get(key); isCached {
		return w.WalletRecord, true
	}
	return s.readWalletRecord(key)
}

func (s *Store) readWalletRecord(key WalletKey) (r WalletRecord, found bool) {
	found = s.Decode(s.MakeWalletKey(PrefixWallet, key), r.readRecord)
	if r.Chain = s.Chains[r.ChainID]; found && r.Chain == nil {
		s.Fail(fmt.Errorf("wallet %q is on chain %s, which is not configured", key.ID, r.ChainID))
		return r, false
	}
	return r, found
}

func (r *WalletRecord) readRecord(d *codec.Decoder) {
	r.ChainID, r.Address = api.Chain(d.ReadUint8()), d.ReadAddress()
	r.Key, r.LastChange = KeyRef{Batch: logformat.KeyBatchID(d.ReadUvarint()), Index: int(d.ReadUvarint())}, d.ReadUvarint()
	d.ReadFixed(r.FirstPolicyHash[:])
	r.IsClosed = d.Len() > 0 && d.ReadBool()
	r.HasNoPayloadKeys = d.Len() > 0 && d.ReadBool()
	r.AddressMayHaveChanged = d.Len() > 0 && d.ReadBool()
	r.Fields = d.ReadFields(record.TagLimit)
}

// SaveWalletRecord also updates the cached wallet, if there is one.
func (s *Store) SaveWalletRecord(key WalletKey, r WalletRecord) {
	if w, found := s.Wallets.Get(key); found {
		w.mutex.Lock()
		w.WalletRecord = r
		w.mutex.Unlock()
	}
	stored := r.appendRecord(make([]byte, 0, 128))
	//guard:effect I9 TestChangedRecordInvalidatesAnUnpackedWallet
	s.replacePackedRecord(key, stored)
	s.Set(s.MakeWalletKey(PrefixWallet, key), stored)
}

func (r *WalletRecord) appendRecord(data []byte) []byte {
	data = codec.AppendAddress(append(data, byte(r.ChainID)), r.Address)
	data = codec.AppendUvarints(data, uint64(r.Key.Batch), uint64(r.Key.Index), r.LastChange)
	if data = append(data, r.FirstPolicyHash[:]...); r.IsClosed || r.HasNoPayloadKeys || r.AddressMayHaveChanged || r.Fields != "" {
		data = codec.AppendBool(codec.AppendBool(data, r.IsClosed), r.HasNoPayloadKeys)
	}
	if r.AddressMayHaveChanged || r.Fields != "" {
		data = append(codec.AppendBool(data, r.AddressMayHaveChanged), r.Fields...)
	}
	return data
}

// AppendCounters appends the value under PrefixWalletCounters.
func (w *Wallet) AppendCounters(data []byte) []byte {
	data = w.Spending.Append(w.RefusalCount.Append(codec.AppendUvarints(data, w.LastPayment, w.LastUnsigned)))
	if w.Fees != (policy.DayTotal[uint64]{}) || w.CounterFields != "" {
		data = append(w.Fees.Append(data), w.CounterFields...)
	}
	return data
}

func (w *Wallet) readCounters(d *codec.Decoder) {
	w.LastPayment, w.LastUnsigned = d.ReadUvarint(), d.ReadUvarint()
	w.RefusalCount.Read(d)
	w.Spending.Read(d)
	if d.Len() > 0 {
		w.Fees.Read(d)
		w.CounterFields = d.ReadFields(record.TagLimit)
	}
}

// GetUsage leaves policy.Usage.PayeeTotal to the caller.
func (w *Wallet) GetUsage(counters policy.Counters) policy.Usage {
	return policy.Usage{Spending: &w.Spending, Reservations: &w.Reservations, Counters: counters}
}

// ComputeFeeBudget returns the use of w's daily fee cap at now.
func (w *Wallet) ComputeFeeBudget(b *Business, now int64) api.FeeBudget {
	return policy.ComputeFeeBudget(b.Policy, w.Policy, w.ChainID, w.Fees.Get(now), w.Reservations.Fees)
}

// LoadPayeeTotal returns the total that the ledger keeps for a payee that policy.Spending has no room for.
func (s *Store) LoadPayeeTotal(w *Wallet, payee api.Address) (total policy.DayTotal[api.Amount], key IndexKey) {
	key = makePayeeTotalKey(w, payee)
	s.Decode(s.CopyIndexKey(key), total.Read)
	return total, key
}

func makePayeeTotalKey(w *Wallet, payee api.Address) IndexKey {
	return MakeWalletIndexKey(prefixPayeeTotal, w.WalletKey, payee.Bytes[:])
}

// DescribeWallet returns w as the API shows it at now.
func (s *Store) DescribeWallet(b *Business, w *Wallet, now int64) api.Wallet {
	tightestCap, remaining := policy.FindTightestCap(b.Policy, w.Policy, w.GetUsage(s.LoadCounters(b, w.Policy.Group)), now)
	description := s.DescribeWalletRecord(w.ID, &w.WalletRecord)
	description.Policy = s.DescribeWalletPolicy(b, w)
	description.FreezeCount, _ = w.CountFreezes(b)
	description.Budget = api.Budget{
		Day: policy.FormatDay(now), DailyCap: &w.Policy.DailyCap,
		Signed: w.Spending.GetDayTotal(now), Reserved: w.Reservations.Total, IsBusinessFrozen: b.Policy.Frozen, IsBusinessSuspended: b.Suspension.IsSuspended,
		Remaining: &remaining, LimitedBy: tightestCap, Fees: new(w.ComputeFeeBudget(b, now)),
	}
	s.NewFeeCheck(b, w, policy.SelectCappedFeeScope(b.Policy, w.Policy, 0), api.Key{}, now).LimitBudget(description.Budget.Fees)
	if w.Policy.UnlistedPayees != nil {
		description.Budget.Unlisted = new(s.ComputeUnlistedBudget(b, w, now))
		description.Budget.Unlisted.FeesRemaining = s.NewFeeCheck(b, w, policy.ScopeUnlistedFees, api.Key{}, now).ComputeLargestFee()
	}
	return description
}

// DescribeWalletRecord returns a wallet without its policy and budget. One that is not ready has no address
// and no proof.
func (s *Store) DescribeWalletRecord(id string, record *WalletRecord) api.Wallet {
	description := api.Wallet{
		ID: id, Chain: record.ChainID, Address: record.Address, Closed: record.IsClosed, AddressMayHaveChanged: record.AddressMayHaveChanged,
	}
	if !record.IsReady() {
		return description
	}
	if best, keyIndex := s.findProvingBatch(record); best != nil {
		description.Proof, description.UnconfirmedOperators = best.MakeProof(keyIndex), best.GetHolders(s.Manifests).ListMissingNumbers()
	} else { // The wallet is abandoned.
		description.UnconfirmedOperators = cluster.AllOperators.ListNumbers()
	}
	return description
}

// findProvingBatch returns the confirmed batch with the most holders of a ready wallet's key, and the newest on a tie. It
// returns nil if the wallet is abandoned.
func (s *Store) findProvingBatch(record *WalletRecord) (best *KeyBatch, keyIndex int) {
	for batch, offset := range s.IterateRetainedBatches(s.LoadKeyBatch(record.Key.Batch)) {
		if batch.Confirmed.Len() >= cluster.Threshold && (best == nil || batch.GetHolders(s.Manifests).Len() >= best.GetHolders(s.Manifests).Len()) {
			best, keyIndex = batch, offset+record.Key.Index
		}
	}
	return best, keyIndex
}
