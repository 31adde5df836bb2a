package ledger

import (
	"fmt"
	"math"
	"strings"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// KeyRef locates a wallet's key in a key batch.
type KeyRef struct {
	Batch logformat.KeyBatchID
	Index int
}

// walletRecord is the part of a wallet that payments do not change.
type walletRecord struct {
	chainID api.Chain
	chain   chain.Chain
	key     KeyRef
	// address is zero until three operators have confirmed the key batch.
	address         api.Address
	firstPolicyHash api.Hash
	lastChange      uint64
	isClosed        bool
	// hasNoPayloadKeys holds from a creation under entry version 2 until a payment needs a payload key.
	hasNoPayloadKeys bool
	// addressMayHaveChanged says that the wallet had no address at a recovery.
	addressMayHaveChanged bool
	Fields                codec.Fields
}

type wallet struct {
	walletKey
	walletRecord
	policy   *policy.Wallet
	accounts accountCache

	spending policy.Spending
	// fees sums the fees and rent of the payments sealed under entry version 2 or later.
	fees         policy.DayTotal[uint64]
	refusalCount policy.DayTotal[uint64]
	// lastPayment and lastUnsigned are the heads of linked lists of events (see eventLinks).
	lastPayment, lastUnsigned uint64
	// CounterFields is stored with the counters above, at the Flush after the wallet is marked dirty.
	CounterFields codec.Fields

	// The fields below are not stored. Open computes them again from the open payments.
	reservations             policy.Reservations
	openCount, awaitingCount int
	isDirty                  bool
}

func (w *wallet) getCacheKey() walletKey { return w.walletKey }

func (w *wallet) isPinned() bool { return w.isDirty || w.openCount > 0 }

func (r *walletRecord) isReady() bool { return r.address.Chain != 0 }

func getPolicyVersion(b *business, w *wallet) api.PolicyVersion {
	return api.PolicyVersion{Business: b.policy.Version, Wallet: w.policy.Version}
}

// loadWallet returns nil if b is nil or has no such wallet.
func (s *store) loadWallet(b *business, id string) *wallet {
	if b == nil {
		return nil
	}
	if w, found := s.wallets.get(walletKey{b.number, id}); found {
		return w
	}
	key := walletKey{b.number, strings.Clone(id)} // id may be part of a longer string
	record, found := s.loadWalletRecord(key)
	if !found {
		return nil
	}
	w := &wallet{walletKey: key, walletRecord: record}
	var policySize int
	readPolicy := func(d *codec.Decoder) { policySize, w.policy = d.Len(), policy.NewWallet(policy.ReadWallet(d)) }
	s.decode(s.makeWalletKey(prefixWalletCounters, key), w.readCounters)
	if !s.decodeRequired(s.makeWalletKey(prefixWalletPolicy, key), readPolicy) {
		return nil
	}
	s.wallets.put(w, policySize)
	return w
}

// loadWalletRecord loads a wallet's record without its policy, which may be large.
func (s *store) loadWalletRecord(key walletKey) (r walletRecord, found bool) {
	if w, isCached := s.wallets.get(key); isCached {
		return w.walletRecord, true
	}
	found = s.decode(s.makeWalletKey(prefixWallet, key), func(d *codec.Decoder) {
		r.chainID, r.address = api.Chain(d.ReadUint8()), d.ReadAddress()
		r.key, r.lastChange = KeyRef{logformat.KeyBatchID(d.ReadUvarint()), int(d.ReadUvarint())}, d.ReadUvarint()
		d.ReadFixed(r.firstPolicyHash[:])
		r.isClosed = d.Len() > 0 && d.ReadBool()
		r.hasNoPayloadKeys = d.Len() > 0 && d.ReadBool()
		r.addressMayHaveChanged = d.Len() > 0 && d.ReadBool()
		r.Fields = d.ReadFields(TagLimit)
	})
	if r.chain = s.chains[r.chainID]; found && r.chain == nil {
		s.fail(fmt.Errorf("wallet %q is on chain %s, which is not configured", key.id, r.chainID))
		return r, false
	}
	return r, found
}

// saveWalletRecord also updates the cached wallet, if there is one.
func (s *store) saveWalletRecord(key walletKey, r walletRecord) {
	if w, found := s.wallets.get(key); found {
		w.walletRecord = r
	}
	var buffer [128]byte
	data := codec.AppendAddress(append(buffer[:0], byte(r.chainID)), r.address)
	data = codec.AppendUvarints(data, uint64(r.key.Batch), uint64(r.key.Index), r.lastChange)
	if data = append(data, r.firstPolicyHash[:]...); r.isClosed || r.hasNoPayloadKeys || r.addressMayHaveChanged || r.Fields != "" {
		data = codec.AppendBool(codec.AppendBool(data, r.isClosed), r.hasNoPayloadKeys)
	}
	if r.addressMayHaveChanged || r.Fields != "" {
		data = append(codec.AppendBool(data, r.addressMayHaveChanged), r.Fields...)
	}
	s.set(s.makeWalletKey(prefixWallet, key), data)
}

// markUnfinishedWallets marks the wallets that have no address at a recovery. The lost log may have
// finished their key generation with other dealings, and returned those addresses.
func (l *Ledger) markUnfinishedWallets() {
	for id := range l.lastKeyBatch {
		batch := l.FindKeySummary(id + 1)
		if batch == nil || batch.Confirmed.Len() >= cluster.Threshold {
			continue
		}
		b := l.loadBusiness(batch.Business)
		if b == nil {
			l.fail(errMissingKey)
			return
		}
		for _, walletID := range batch.Wallets {
			key := walletKey{b.number, walletID}
			if record, found := l.loadWalletRecord(key); found {
				record.addressMayHaveChanged = true
				l.saveWalletRecord(key, record)
			}
		}
	}
}

func (w *wallet) appendCounters(data []byte) []byte {
	data = w.spending.Append(w.refusalCount.Append(codec.AppendUvarints(data, w.lastPayment, w.lastUnsigned)))
	if w.fees != (policy.DayTotal[uint64]{}) || w.CounterFields != "" {
		data = append(w.fees.Append(data), w.CounterFields...)
	}
	return data
}

func (w *wallet) readCounters(d *codec.Decoder) {
	w.lastPayment, w.lastUnsigned = d.ReadUvarint(), d.ReadUvarint()
	w.refusalCount.Read(d)
	w.spending.Read(d)
	if d.Len() > 0 {
		w.fees.Read(d)
		w.CounterFields = d.ReadFields(TagLimit)
	}
}

// getUsage leaves policy.Usage.PayeeTotal to the caller.
func (w *wallet) getUsage(b *business, now int64) policy.Usage {
	businessTotal := min(b.signed.Get(now), math.MaxUint64-b.reserved) + b.reserved
	return policy.Usage{Spending: &w.spending, Reservations: &w.reservations, BusinessTotal: businessTotal}
}

func (w *wallet) computeFeeBudget(b *business, now int64) api.FeeBudget {
	return policy.ComputeFeeBudget(b.policy, w.policy, w.chainID, w.fees.Get(now), w.reservations.Fees)
}

// loadPayeeTotal returns the total that the ledger keeps for a payee that policy.Spending has no room for.
func (s *store) loadPayeeTotal(w *wallet, payee api.Address) (total policy.DayTotal[api.Amount], key indexKey) {
	key = makeWalletIndexKey(prefixPayeeTotal, w.walletKey, payee.Bytes[:])
	s.decode(s.copyIndexKey(key), total.Read)
	return total, key
}

func (s *store) describeWallet(b *business, w *wallet, now int64) api.Wallet {
	tightestCap, remaining := policy.FindTightestCap(b.policy, w.policy, w.getUsage(b, now), now)
	description := s.describeWalletRecord(w.id, &w.walletRecord)
	description.Policy = w.policy.WalletPolicy
	description.Budget = api.Budget{
		Day: policy.FormatDay(now), DailyCap: &w.policy.DailyCap,
		Signed: w.spending.GetDayTotal(now), Reserved: w.reservations.Total, IsBusinessFrozen: b.policy.Frozen,
		Remaining: &remaining, LimitedBy: tightestCap, Fees: new(w.computeFeeBudget(b, now)),
	}
	return description
}

// describeWalletRecord returns a wallet without its policy and budget. One that is not ready has no address
// and no proof.
func (s *store) describeWalletRecord(id string, record *walletRecord) api.Wallet {
	description := api.Wallet{
		ID: id, Chain: record.chainID, Address: record.address, Closed: record.isClosed, AddressMayHaveChanged: record.addressMayHaveChanged,
	}
	if !record.isReady() {
		return description
	}
	if batch := s.loadKeyBatch(record.key.Batch); batch != nil {
		description.Proof = batch.MakeProof(record.key.Index)
		description.UnconfirmedOperators = batch.Confirmed.ListMissingNumbers()
	}
	return description
}
