package coordinator

import (
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/wire"
)

// gateTimeout bounds how long a policy edit waits for running rounds.
const gateTimeout = 500 * time.Millisecond

// scope is what a policy edit affects: one wallet, or the whole business if wallet is empty.
type scope struct{ business, wallet string }

// gate holds policy edits until the running rounds in their scope are sealed, and holds new payments
// behind the edits. An edit invalidates every unsealed round (I5), so without gates a wallet that is
// edited more often than once per round would never sign. Gates affect only the order of the log.
type gate struct {
	scope           scope
	edits, payments []*Submission
	deadline        time.Duration
}

type gates struct {
	closed  map[scope]*gate
	ordered []*gate
	// unsealed counts, by scope, the payments that are proposed but have no proposed seal yet.
	unsealed map[scope]int
}

func newGates() gates { return gates{closed: make(map[scope]*gate), unsealed: make(map[scope]int)} }

func (g *gates) countUnsealed(request *wire.Request, change int) {
	for _, key := range [...]scope{{request.Business, request.Wallet}, {business: request.Business}} {
		if count := g.unsealed[key] + change; count == 0 {
			delete(g.unsealed, key)
		} else {
			g.unsealed[key] = count
		}
	}
}

// admit proposes a submission or holds it at a gate. A freeze passes, since it is meant to stop rounds.
func (c *Coordinator) admit(submission *Submission) {
	request := submission.Request
	key := scope{request.Business, request.Wallet}
	if c.intake.proposed[request.Signature] != nil {
		c.proposeRequest(submission) // a retry joins the original, and must not close a gate again
		return
	}
	switch request.Kind {
	case wire.PutBusiness, wire.PutWalletPolicy:
		held := c.gates.closed[key]
		if held == nil {
			held = &gate{scope: key, deadline: c.now + gateTimeout}
			c.gates.closed[key], c.gates.ordered = held, append(c.gates.ordered, held)
		}
		held.edits = append(held.edits, submission)
		return
	case wire.PutPayment:
		for _, key := range [...]scope{key, {business: request.Business}} {
			if held := c.gates.closed[key]; held != nil {
				held.payments = append(held.payments, submission)
				return
			}
		}
	}
	c.proposeRequest(submission)
}

func (c *Coordinator) releaseGates() {
	c.gates.ordered = slices.DeleteFunc(c.gates.ordered, func(held *gate) bool {
		if c.gates.unsealed[held.scope] > 0 && c.now < held.deadline {
			return false
		}
		delete(c.gates.closed, held.scope)
		for _, edit := range held.edits {
			c.proposeRequest(edit)
		}
		for _, payment := range held.payments {
			c.admit(payment)
		}
		return true
	})
}
