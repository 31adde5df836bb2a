package reconcile

import (
	"fmt"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
)

// This file selects the counters of one transaction. The lost log may have had any policy, so what a line does not state is assumed
// to the effect that no cap can be exceeded.

// maxAssumedGroups bounds the groups in which a line without groups counts.
const maxAssumedGroups = 16

// findWallet returns nil if the wallet of line is missing, or was created again on another chain.
func (b *Business) findWallet(line *api.LostPayment) *wallet {
	if w := b.wallets[line.Wallet]; w != nil && w.Chain == line.Payee.Chain {
		return w
	}
	return nil
}

// computeOffsets never returns nil without an error.
func (p *planner) computeOffsets(line *api.LostPayment) ([]api.Offset, error) {
	offsets, w := []api.Offset{}, p.findWallet(line)
	if line.Amount == 0 && line.Fee == 0 {
		return offsets, nil
	}
	addOffset := func(counter api.OffsetCounter, group string) {
		offsets = append(offsets, api.Offset{Counter: counter, Group: group, Amount: line.Amount, Fee: line.Fee})
	}
	groups, err := p.selectGroups(line, w)
	addOffset(api.CounterBusiness, "")
	for _, name := range groups {
		addOffset(api.CounterGroup, name)
	}
	if w == nil {
		return offsets, err
	}
	addOffset(api.CounterWallet, "")
	if line.IsUnlistedPayee == nil && !p.hasAlwaysListed(w, line.Payee) || line.IsUnlistedPayee != nil && *line.IsUnlistedPayee {
		addOffset(api.CounterUnlisted, "")
	}
	switch {
	case line.Agent == api.Key{}:
	case line.ExcludesSuccessors():
		addOffset(api.CounterAgentKey, "")
	default:
		addOffset(api.CounterAgent, "")
	}
	return offsets, err
}

// selectGroups accepts a nil w.
func (p *planner) selectGroups(line *api.LostPayment, w *wallet) (names []string, _ error) {
	switch {
	case line.Groups != nil:
		for _, name := range line.Groups {
			// A mistyped name would leave the payment out of its real group.
			if _, found := slices.BinarySearch(p.groups, name); !found && !line.IsDropped && p.isGiven[getName(line)] {
				return nil, fmt.Errorf("the line of request ID %q has the group %q, which the business lacks: correct it, or first repeat the edit that added it", line.RequestID, name)
			}
		}
		names = slices.Clone(line.Groups)
	case p.HasKnownGroups && w != nil:
		for _, document := range w.policies {
			names = append(names, document.Group)
		}
	case len(p.groups) > maxAssumedGroups && !p.HasKnownGroups:
		return nil, fmt.Errorf("a lost edit may have moved wallet %q to any of %d groups before request ID %q: give its line groups, "+
			"or repeat each lost move, even one that was undone, and pass --known-groups", line.Wallet, len(p.groups), line.RequestID)
	case !p.HasKnownGroups:
		//guard:effect I4 ledger.TestLostPaymentCountsInTheGroupOfAnUndoneMove
		names = slices.Clone(p.groups)
	}
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool { return name == "" }), nil
}

// hasAlwaysListed reports whether w has listed payee in one way ever since the recovery.
func (p *planner) hasAlwaysListed(w *wallet, payee api.Address) bool {
	//guard:reject I4 ledger.TestLostPaymentOfARecreatedWalletCountsAsUnlisted
	if w.isRecreated {
		return false
	}
	if p.walletPayees[w.ID] == nil {
		p.walletPayees[w.ID] = intersect(w.policies, func(document *api.WalletPolicy) []api.Address { return document.Payees })
	}
	return p.walletPayees[w.ID][payee] || slices.ContainsFunc(w.Policy.PayeeLists, func(name string) bool {
		if p.listPayees[name] == nil {
			p.listPayees[name] = intersect(p.policies, func(document *api.BusinessPolicy) []api.Address { return document.PayeeLists[name] })
		}
		return p.listPayees[name][payee] && !slices.ContainsFunc(w.policies, func(document *api.WalletPolicy) bool { return !slices.Contains(document.PayeeLists, name) })
	})
}

// intersect returns the payees that all documents have.
func intersect[T any](documents []T, listPayees func(T) []api.Address) (common map[api.Address]bool) {
	for _, document := range documents {
		next := make(map[api.Address]bool)
		for _, payee := range listPayees(document) {
			next[payee] = common == nil || common[payee]
		}
		common = next
	}
	return common
}

// subtractCharged lowers the offsets of line by those of charged, an earlier release's line of the same transaction.
func (p *planner) subtractCharged(line, charged *api.LostPayment) {
	withoutGroups := *charged // Those releases had none.
	withoutGroups.Groups = []string{}
	earlier, _ := p.computeOffsets(&withoutGroups)                     // Only groups cause an error.
	if charged.IsUnlistedPayee == nil && line.IsUnlistedPayee != nil { // It is unknown whether the payee counted as unlisted then.
		earlier = slices.DeleteFunc(earlier, func(offset api.Offset) bool { return offset.Counter == api.CounterUnlisted })
	}
	subtractOffsets(line, charged, earlier)
}

// subtractOffsets lowers the offsets of line by otherOffsets, which belong to other.
func subtractOffsets(line, other *api.LostPayment, otherOffsets []api.Offset) {
	for i := range line.Offsets {
		for _, subtracted := range otherOffsets {
			if offset := &line.Offsets[i]; record.NewCounter(line, offset) == record.NewCounter(other, &subtracted) {
				rest := record.GetOffsetCost(offset).Subtract(record.GetOffsetCost(&subtracted))
				offset.Amount, offset.Fee = api.Amount(rest.Amount), rest.Fee
			}
		}
	}
	line.Offsets = slices.DeleteFunc(line.Offsets, func(offset api.Offset) bool { return offset.Amount == 0 && offset.Fee == 0 })
}

func (p *planner) countAssumptions(line *api.LostPayment) {
	if len(line.Offsets) > 0 && line.Groups == nil && len(p.groups) > 0 && !p.HasKnownGroups {
		p.AssumedGroupCount++
	}
	isUnlisted := slices.ContainsFunc(line.Offsets, func(offset api.Offset) bool { return offset.Counter == api.CounterUnlisted })
	if isUnlisted && line.IsUnlistedPayee == nil && p.findWallet(line).Policy.UnlistedPayees != nil {
		p.AssumedUnlistedCount++
	}
}
