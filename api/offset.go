package api

import (
	"cmp"
	"fmt"
	"slices"
)

// MaxOffsets bounds the offsets of all lines of one Reconciliation.
const MaxOffsets = 20_000

// OffsetCounter names the totals to which an Offset adds.
type OffsetCounter string

// The values of OffsetCounter.
const (
	// CounterWallet has the totals of the line's wallet and of its payee there.
	CounterWallet OffsetCounter = "wallet"
	// CounterUnlisted is the wallet's total for unlisted_payees.
	CounterUnlisted OffsetCounter = "unlisted_payees"
	// CounterAgent has the totals of the line's agent, and of the keys that have replaced it since the recovery or its last payment.
	CounterAgent OffsetCounter = "agent"
	// CounterAgentKey is CounterAgent without the rotations that precede the list.
	CounterAgentKey OffsetCounter = "agent_key"
	CounterBusiness OffsetCounter = "business"
	CounterGroup    OffsetCounter = "group"
)

// OffsetCounters gives each counter its stored number.
var OffsetCounters = [...]OffsetCounter{CounterWallet, CounterUnlisted, CounterAgent, CounterAgentKey, CounterBusiness, CounterGroup}

// IsShared reports whether c belongs to no wallet.
func (c OffsetCounter) IsShared() bool { return c == CounterBusiness || c == CounterGroup }

// IsAgent reports whether c belongs to the line's agent.
func (c OffsetCounter) IsAgent() bool { return c == CounterAgent || c == CounterAgentKey }

// Offset is what a LostPayment adds to one counter.
type Offset struct {
	Counter OffsetCounter `json:"counter"`
	// Group is set exactly for CounterGroup.
	Group  string `json:"group,omitzero"`
	Amount Amount `json:"amount"`
	// Fee is in lamports or wei.
	Fee uint64 `json:"fee,omitzero"`
}

// Validate checks Counter and Group.
func (o *Offset) Validate() error {
	switch {
	case !slices.Contains(OffsetCounters[:], o.Counter):
		return fmt.Errorf("counter is %.80q: expected one of %q", o.Counter, OffsetCounters)
	case o.Counter == CounterGroup:
		return CheckID("group", o.Group)
	case o.Group != "":
		return fmt.Errorf("group is %.80q: expected none with the counter %q", o.Group, o.Counter)
	}
	return nil
}

func compareOffsets(a, b Offset) int {
	return cmp.Or(cmp.Compare(a.Counter, b.Counter), cmp.Compare(a.Group, b.Group), cmp.Compare(a.Amount, b.Amount), cmp.Compare(a.Fee, b.Fee))
}
