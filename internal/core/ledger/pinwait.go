package ledger

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
)

// This file has what must wait for pinned payments. A rotation copies totals that lack a pinned amount, and a reconciliation
// ends the reservations that it names.

// AllowsDirectRounds reports whether the leader may open a round. It opens none while a key epoch waits for the undecided ones.
func (l *Ledger) AllowsDirectRounds() bool {
	return l.hasRule(rule.DirectRounds) && l.loadSelection().manifests == nil
}

// IsWaitingForPins reports whether request is a change that gets api.ProblemUnavailable, and has no effect, until some
// pinned payments have ended. Precheck does not tell, so that the leader can hold the request instead.
func (l *Ledger) IsWaitingForPins(request *logformat.Request) bool {
	return l.findBlockingPayment(request) != nil
}

func (l *Ledger) checkNoBlockingPayment(request *logformat.Request) *api.Problem {
	if p := l.findBlockingPayment(request); p != nil {
		return api.NewProblem(api.ProblemUnavailable, "a payment that this change concerns is being signed in business %q: repeat the request", p.Business.ID)
	}
	return nil
}

func (l *Ledger) findBlockingPayment(request *logformat.Request) *Payment {
	switch {
	case len(l.rounds.ordered) == 0:
	//guard:require I5 TestRevocationDoesNotWaitForAPin only=NewKey
	//guard:reject I4 sim.TestLeaderCannotRotateAKeyAroundItsPin
	case request.Rotation != nil && request.Rotation.NewKey != nil:
		return l.findRotatedPin(request.Business, request.Rotation)
	case request.Reconciliation != nil:
		return l.findListedPin(request.Business, request.Reconciliation.Payments)
	}
	return nil
}

// findRotatedPin also takes the new key's pins, because the audit orders a key's payments and rotations by their policy versions.
func (l *Ledger) findRotatedPin(businessID string, rotation *api.AgentRotation) *Payment {
	var isRotated map[string]bool
	for _, round := range l.rounds.ordered {
		for position := range round.GetPinned().All() {
			p := round.GetPin(position).GetPayment()
			if agent := &p.Record.Agent; *agent != rotation.OldKey && *agent != *rotation.NewKey || p.Business.ID != businessID {
				continue
			}
			if isRotated == nil {
				isRotated = make(map[string]bool, len(rotation.Wallets))
				for _, id := range rotation.Wallets {
					isRotated[id] = true
				}
			}
			if isRotated[p.Record.Wallet] {
				return p
			}
		}
	}
	return nil
}

func (l *Ledger) findListedPin(businessID string, lines []api.LostPayment) *Payment {
	b := l.store.LoadBusiness(businessID)
	for i := 0; b != nil && i < len(lines); i++ {
		if p := l.findListedOpenPayment(b, &lines[i]); p != nil && p.Pin.HoldsReservation() {
			return p
		}
	}
	return nil
}

// findListedOpenPayment returns nil unless the request ID of line is open.
func (l *Ledger) findListedOpenPayment(b *state.Business, line *api.LostPayment) *Payment {
	return l.index.getByKey(state.MakeWalletIndexKey(state.PrefixRequestID, state.WalletKey{BusinessNumber: b.Number, ID: line.Wallet}, line.RequestID))
}
