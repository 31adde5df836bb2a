package record

import (
	"slices"

	"github.com/cuvane/cuvane/api"
)

// This file holds the arithmetic of rule.ReplacingLists.

// maxKeptCharges bounds LostRequest.Charges. Beyond it, all charges are refunded and made again, one for each payee and agent.
const maxKeptCharges = 16

// Min returns the smaller amount and the smaller fee.
func (c Cost) Min(other Cost) Cost { return Cost{min(c.Amount, other.Amount), min(c.Fee, other.Fee)} }

// ComputeUnrefundable returns the part of Charged that Charges lacks.
func (r *LostRequest) ComputeUnrefundable() Cost {
	rest := r.Charged
	for _, charge := range r.Charges {
		rest = rest.Subtract(charge.Cost)
	}
	return rest
}

// ReplaceDroppedSeals takes an admin's line of the list at listSequence. The line replaces the operators' report of the
// request ID's only seal, unless its signature or payload is another one. Of several seals, each needs a line with its ID.
func (r *LostRequest) ReplaceDroppedSeals(line *api.LostPayment, listSequence uint64, countsOnlyListed bool) {
	isReportedSeal := func(listed ListedTransaction) bool { return listed.IsDropped && len(listed.ID) <= len(api.Hash{}) }
	isUnlisted := func(id api.Hash) bool {
		return !slices.ContainsFunc(r.Listed, func(listed ListedTransaction) bool { return listed.HasID(id[:]) })
	}
	reportedCount := 0
	for _, listed := range r.Listed {
		if isReportedSeal(listed) {
			reportedCount++
		}
	}
	replacesAll := countsOnlyListed || max(len(r.SealIDs), reportedCount) <= 1 && r.mayDescribeSeal(line)
	if replacesAll || !slices.ContainsFunc(r.SealIDs, isUnlisted) {
		r.Dropped = Cost{}
	}
	for i, listed := range r.Listed {
		// A seal without an ID may be any signature.
		if isReportedSeal(listed) && listed.ListSequence < listSequence && (replacesAll || len(listed.ID) == 0) {
			r.Listed[i].Cost = Cost{}
		}
	}
}

// A ChargePlan turns LostRequest.Charges into charges that add up to LostRequest.ComputeCost.
type ChargePlan struct {
	// Kept holds the part of each of Charges that stays. The rest is refunded.
	Kept []Cost
	// Added holds the cost, payee, payee class and agent of each new charge.
	Added []Charge
}

func (c *Charge) hasOwnerOf(other *Charge) bool {
	return c.Payee == other.Payee && c.Agent == other.Agent && c.PayeeClass == other.PayeeClass
}

// addCharge adds cost for the payee, payee class and agent of owner.
func (p *ChargePlan) addCharge(cost Cost, owner *Charge) {
	index := slices.IndexFunc(p.Added, func(added Charge) bool { return added.hasOwnerOf(owner) })
	if index >= 0 {
		p.Added[index].Cost = p.Added[index].Add(cost)
	} else if cost != (Cost{}) {
		p.Added = append(p.Added, Charge{Cost: cost, Payee: owner.Payee, Agent: owner.Agent, PayeeClass: owner.PayeeClass})
	}
}

// keepCharges keeps up to needed of the charges that match, oldest first, and returns the rest of needed.
func (p *ChargePlan) keepCharges(charges []Charge, needed Cost, matches func(*Charge) bool) Cost {
	for i := range charges {
		if matches(&charges[i]) {
			kept := needed.Min(charges[i].Subtract(p.Kept[i]))
			p.Kept[i], needed = p.Kept[i].Add(kept), needed.Subtract(kept)
		}
	}
	return needed
}

// PlanCharges gives each listed transaction's cost to its payee and agent, and what no line explains to payee and agent. A
// charge that fits stays, so that repeating a line moves nothing to the current day.
func (r *LostRequest) PlanCharges(payee api.Address, agent api.Key, hasWallet bool) ChargePlan {
	plan, unassigned := ChargePlan{Kept: make([]Cost, len(r.Charges))}, r.ComputeCost().Subtract(r.ComputeUnrefundable())
	var shares []Charge
	for _, isDropped := range [...]bool{false, true} { // If both kinds describe a transaction, the admins' line decides.
		for _, listed := range r.Listed {
			if cost := listed.Min(unassigned); listed.IsDropped == isDropped {
				share := Charge{Payee: listed.Payee, Agent: listed.Agent, PayeeClass: listed.PayeeClass}
				share.Cost = plan.keepCharges(r.Charges, cost, share.hasOwnerOf)
				shares, unassigned = append(shares, share), unassigned.Subtract(listed.Cost)
			}
		}
	}
	for _, share := range shares {
		lacksAgent := share.Agent == api.Key{}
		matches := func(c *Charge) bool { return lacksAgent && c.Payee == share.Payee && c.PayeeClass == share.PayeeClass }
		plan.addCharge(plan.keepCharges(r.Charges, share.Cost, matches), &share)
	}
	plan.addCharge(plan.keepCharges(r.Charges, unassigned, func(*Charge) bool { return true }), &Charge{Payee: payee, Agent: agent})
	for i, charge := range r.Charges {
		if charge.IsBusinessOnly && hasWallet || len(r.Charges) > maxKeptCharges {
			plan.addCharge(plan.Kept[i], &charge)
			plan.Kept[i] = Cost{}
		}
	}
	return plan
}
