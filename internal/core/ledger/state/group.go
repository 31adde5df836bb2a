package state

import (
	"encoding/binary"
	"strings"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// Group is a group of a business's wallets in memory. It outlasts its entry in the policy, so a group that is added again
// has its totals.
type Group struct {
	name string
	policy.Counter
	// WalletCount is the number of wallets whose policies name the group.
	WalletCount uint64
	isDirty     bool
}

func (s *Store) makeGroupKey(b *Business, name string) []byte {
	return append(s.MakeBusinessKey(prefixGroup, b.Number), name...)
}

// LoadGroup returns an empty group if none is stored. The result stays in memory as long as b.
func (s *Store) LoadGroup(b *Business, name string) *Group {
	if group := b.groups[name]; group != nil {
		return group
	}
	group := &Group{name: strings.Clone(name)}
	s.Decode(s.makeGroupKey(b, name), func(d *codec.Decoder) {
		group.WalletCount = d.ReadUvarint()
		group.ReadCharges(d)
	})
	if b.groups == nil {
		b.groups = make(map[string]*Group)
	}
	b.groups[group.name] = group
	return group
}

// EditGroup is LoadGroup for a caller that changes the stored fields. That caller marks b as dirty.
func (s *Store) EditGroup(b *Business, name string) *Group {
	group := s.LoadGroup(b, name)
	if !group.isDirty {
		group.isDirty, b.dirtyGroups = true, append(b.dirtyGroups, group)
	}
	return group
}

// FlushGroups adds the results of EditGroup to batch.
func (s *Store) FlushGroups(batch disk.Batch, b *Business) {
	for _, group := range b.dirtyGroups {
		batch.Set(s.makeGroupKey(b, group.name), group.AppendCharges(binary.AppendUvarint(make([]byte, 0, 64), group.WalletCount)))
		group.isDirty = false
	}
	b.dirtyGroups = b.dirtyGroups[:0]
}

// LoadCounters returns the counters of a payment of b in group, which may be empty.
func (s *Store) LoadCounters(b *Business, group string) policy.Counters {
	counters := policy.Counters{policy.OwnerBusiness: &b.Counter}
	if group != "" {
		counters[policy.OwnerGroup] = &s.LoadGroup(b, group).Counter
	}
	return counters
}

// EditCounters is LoadCounters with EditGroup.
func (s *Store) EditCounters(b *Business, group string) policy.Counters {
	if group != "" {
		//guard:effect I4 ledger.TestGroupKeepsItsTotalsAcrossEditsAndRestarts
		s.EditGroup(b, group)
	}
	return s.LoadCounters(b, group)
}

// ResetReservations empties the reserved sums of b and of its groups.
func (b *Business) ResetReservations() {
	b.Reserved, b.ReservedFees = 0, 0
	for _, group := range b.groups {
		group.Reserved, group.ReservedFees = 0, 0
	}
}

// DescribeBusinessBudget returns the use of the caps of b and of its groups at now.
func (s *Store) DescribeBusinessBudget(b *Business, now int64) *api.Budget {
	budget := &api.Budget{
		Day: policy.FormatDay(now), DailyCap: b.Policy.DailyCap, MonthlyCap: b.Policy.MonthlyCap,
		Signed: b.Signed.Get(policy.PeriodDay, now), SignedInMonth: new(b.Signed.Get(policy.PeriodMonth, now)), Reserved: b.Reserved,
		IsBusinessFrozen: b.Policy.Frozen, IsBusinessSuspended: b.Suspension.IsSuspended,
	}
	if budget.LimitedBy, budget.Remaining = policy.FindTightestSharedCap(b.Policy, "", s.LoadCounters(b, ""), now); len(b.Policy.Groups) > 0 {
		budget.Groups = make(map[string]api.GroupBudget, len(b.Policy.Groups))
	}
	for name, limits := range b.Policy.Groups {
		group := s.LoadGroup(b, name)
		limitedBy, remaining := policy.FindTightestSharedCap(b.Policy, name, s.LoadCounters(b, name), now)
		budget.Groups[name] = api.GroupBudget{
			DailyCap: limits.DailyCap, MonthlyCap: limits.MonthlyCap, WalletCount: group.WalletCount, Remaining: remaining, LimitedBy: limitedBy,
			Signed: group.Signed.Get(policy.PeriodDay, now), SignedInMonth: group.Signed.Get(policy.PeriodMonth, now), Reserved: group.Reserved,
		}
	}
	return budget
}

// ScanWalletCounters visits the flushed wallets of a business that have counters, with only their keys and counters. w is
// valid only during its visit.
func (s *Store) ScanWalletCounters(business uint32, visit func(w *Wallet)) {
	var w Wallet
	prefix := s.MakeBusinessKey(PrefixWalletCounters, business)
	s.Scan(prefix, nil, false, func(key, value []byte) bool {
		w.WalletKey = WalletKey{business, string(key[len(prefix):])}
		if s.DecodeValue(key, value, w.readCounters) {
			visit(&w)
		}
		return s.Err == nil
	})
}
