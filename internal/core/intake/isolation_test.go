package intake

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// All commands in this file share one connection, as they do behind a proxy.

// drawUnauthorizedCommand names one of many businesses in the shard of business 1.
func (m *model) drawUnauthorizedCommand(kind logformat.RequestKind) Command {
	command := newPayment(1+modelShardCount*m.random.IntN(10_000), 1)
	command.Request.Key, command.Request.Kind = unauthorizedKey, kind
	return command
}

// sendToNewWallets sends 20 commands within 3 s, each to a wallet of business 1 that no command has named.
func (m *model) sendToNewWallets(kind logformat.RequestKind) *results {
	return m.send(20, 3*time.Second, func() Command {
		command := newPayment(1, m.random.Int())
		command.Request.Kind = kind
		return command
	})
}

// startFlood sends three times the capacity for 4 s, and runs the first second.
func (m *model) startFlood(draw func() Command) {
	m.send(3*4*m.capacity, 4*time.Second, draw)
	m.runFor(time.Second)
}

func TestFirstFreezeOfAWalletPassesAFlood(t *testing.T) {
	for name, test := range map[string]struct {
		floodKind    logformat.RequestKind
		earlierCount int
	}{
		"an unknown admin beside approvals":             {logformat.DecidePayment, 0},
		"an admin of another wallet beside any command": {logformat.FreezeWallet, 1},
	} {
		m := newModel(2600, localDelay)
		m.send(test.earlierCount, modelStep, newFreeze)
		m.startFlood(func() Command { return m.drawUnauthorizedCommand(test.floodKind) })
		freezes := m.sendToNewWallets(logformat.FreezeWallet)
		m.runFor(5 * time.Second)
		expectServed(t, name, freezes, 500*time.Millisecond)
	}
}

func TestRemovedAgentsFloodSparesFirstPaymentsOfItsBusiness(t *testing.T) {
	m := newModel(2600, localDelay)
	m.roles.Update(m.roles.HashCaller(unauthorizedKey, "1", "1"), true)
	m.startFlood(func() Command {
		command := newPayment(1, 1)
		command.Request.Key = unauthorizedKey
		return command
	})
	payments := m.sendToNewWallets(logformat.PutPayment)
	m.runFor(5 * time.Second)
	expectServed(t, "first payments", payments, 400*time.Millisecond)
}

func TestWalletKeepsItsShareAfterAProblemThatDeniesNoRole(t *testing.T) {
	for _, code := range []api.ProblemCode{api.ProblemRequestIDConflict, api.ProblemOverloaded} {
		m := newModel(2600, localDelay)
		drawPayment := func() Command { return newPayment(1, 1) }
		for _, m.problem = range []*api.Problem{nil, api.NewProblem(code, "injected")} {
			m.send(1, modelStep, drawPayment)
			m.runFor(time.Second)
		}
		m.problem = nil
		m.startFlood(func() Command { return m.drawUnauthorizedCommand(logformat.PutPayment) })
		payments := m.send(20, 3*time.Second, drawPayment)
		m.runFor(5 * time.Second)
		expectServed(t, string(code), payments, 400*time.Millisecond)
	}
}

// Only the ledger can tell a wallet's first payment from this flood.
func TestFloodOfUnknownCallersSparesFirstPayments(t *testing.T) {
	m := newModel(2600, localDelay)
	m.startFlood(func() Command { return m.drawUnauthorizedCommand(logformat.PutPayment) })
	payments := m.sendToNewWallets(logformat.PutPayment)
	m.runFor(5 * time.Second)
	expectServed(t, "first payments", payments, 400*time.Millisecond)
}

func TestFloodOfFreezesSparesTheFirstFreezeOfAnAdmin(t *testing.T) {
	for name, isDenied := range map[string]bool{"unknown callers": false, "callers whose latest call was rejected": true} {
		m := newModel(2600, localDelay)
		drawFreeze := func(command Command) Command {
			if command.Request.Kind = logformat.FreezeWallet; isDenied {
				m.roles.Update(m.hashCaller(command.Request), false)
			}
			return command
		}
		m.startFlood(func() Command { return drawFreeze(m.drawUnauthorizedCommand(logformat.FreezeWallet)) })
		freezes := m.send(20, 3*time.Second, func() Command { return drawFreeze(newPayment(1+modelShardCount*m.random.IntN(10_000), 1)) })
		m.runFor(5 * time.Second)
		expectServed(t, name, freezes, 800*time.Millisecond)
	}
}

// The model does not run after the flood's start, so no worker takes a lookup.
func TestRoleLookupsAreBounded(t *testing.T) {
	m := newModel(2600, localDelay)
	m.startFlood(func() Command { return m.drawUnauthorizedCommand(logformat.PutPayment) })
	for range 2 * maxRoleLookupCount {
		_ = m.Submit(m.drawUnauthorizedCommand(logformat.PutPayment))
	}
	if count := m.RoleLookups.Len(); count != maxRoleLookupCount {
		t.Errorf("%d lookups wait, expected %d", count, maxRoleLookupCount)
	}
}
