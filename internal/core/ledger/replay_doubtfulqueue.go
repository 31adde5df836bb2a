package ledger

import (
	"encoding/binary"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
)

// This file holds the queue of entry versions 4 and 5, which rule.Offsets replaces.
//
// A dropped log can have millions of seals. Charging them in one entry would outlast an election timeout, so under
// rule.ReplacingLists the last part of a list charges one step, and each later entry another. The business stays frozen until the end.

// maxDoubtfulPerStep requests take about 25 ms.
const maxDoubtfulPerStep = 2000

// The values of record.TagQueueMode.
const (
	queueWaiting = iota
	queueCharging
	queueWaiving
)

// startSettlement follows the last part of a list. With countsOnlyListed, it waives what has not been charged yet.
func (l *Ledger) startSettlement(b *state.Business, countsOnlyListed bool) {
	isScheduled := b.Fields.GetUint(record.TagQueueMode) != queueWaiting
	if l.setBusinessField(b, record.TagQueueMode, queueCharging); countsOnlyListed {
		l.setBusinessField(b, record.TagQueueMode, queueWaiving)
	}
	if !l.settleDoubtfulRequests(b) && !isScheduled {
		scheduled := l.meta.Fields.Get(record.TagSettlingBusinesses)
		l.meta.Fields = l.meta.Fields.With(record.TagSettlingBusinesses, binary.BigEndian.AppendUint32(slices.Clone(scheduled), b.Number))
	}
}

func (l *Ledger) hasSettlementSteps() bool {
	return len(l.meta.Fields.Get(record.TagSettlingBusinesses)) > 0
}

// runSettlementStep precedes the commands of each entry. A recovery's entry, whose timestamp is zero, would charge a past day.
func (l *Ledger) runSettlementStep(entryTimestamp int64) {
	if entryTimestamp == 0 || !l.hasSettlementSteps() {
		return
	}
	scheduled := l.meta.Fields.Get(record.TagSettlingBusinesses)
	if b := l.store.LoadBusinessByNumber(binary.BigEndian.Uint32(scheduled)); b != nil && l.settleDoubtfulRequests(b) {
		l.meta.Fields = l.meta.Fields.With(record.TagSettlingBusinesses, scheduled[4:])
	}
}

// settleDoubtfulRequests runs one step for b, and reports whether it needs no other.
func (l *Ledger) settleDoubtfulRequests(b *state.Business) (isDone bool) {
	mode, count, amount := b.Fields.GetUint(record.TagQueueMode), b.Fields.GetUint(record.TagDoubtfulCount), b.Fields.GetUint(record.TagDoubtfulAmount)
	if mode == queueWaiting {
		return true
	}
	remainingCount := count - min(count, maxDoubtfulPerStep)
	for serial := remainingCount; serial < count; serial++ {
		walletID, requestID, payee, agent := l.loadDoubtfulRequest(b, serial)
		if l.store.Err != nil {
			return false
		}
		l.store.Delete(l.store.MakeSerialKey(state.PrefixDoubtfulRequest, b.Number, serial))
		// This reads no payment, whose event may be in a history segment.
		r := &lostRequest{business: b, walletID: walletID, requestID: requestID, payee: payee, agent: agent, wallet: l.store.LoadWallet(b, walletID)}
		r.LostRequest, r.key = l.store.LoadLostRequest(state.WalletKey{BusinessNumber: b.Number, ID: walletID}, requestID)
		if amount -= min(amount, r.ComputeUncharged().Amount); mode == queueWaiving {
			r.WaiveUncharged()
		}
		l.settleLostRequest(r)
	}
	if remainingCount == 0 {
		mode, amount = queueWaiting, 0
	}
	l.setBusinessField(b, record.TagQueueMode, mode)
	l.setBusinessField(b, record.TagDoubtfulCount, remainingCount)
	l.setBusinessField(b, record.TagDoubtfulAmount, amount)
	return remainingCount == 0
}

// checkSettled returns a problem that clients retry while b's queue is being charged.
func checkSettled(b *state.Business) *api.Problem {
	if b.Fields.GetUint(record.TagQueueMode) == queueWaiting {
		return nil
	}
	return api.NewProblem(api.ProblemOverloaded, "the reconciliation of business %q is still counting the dropped payments: retry later", b.ID)
}

func (l *Ledger) queueDoubtfulRequest(r *lostRequest) {
	count := r.business.Fields.GetUint(record.TagDoubtfulCount)
	l.store.SetShared(l.store.MakeSerialKey(state.PrefixDoubtfulRequest, r.business.Number, count),
		append(codec.AppendAddress(codec.AppendBytes(codec.AppendBytes(nil, r.walletID), r.requestID), r.payee), r.agent[:]...))
	l.setBusinessField(r.business, record.TagDoubtfulCount, count+1)
}

func (l *Ledger) loadDoubtfulRequest(b *state.Business, serial uint64) (walletID, requestID string, payee api.Address, agent api.Key) {
	l.store.DecodeRequired(l.store.MakeSerialKey(state.PrefixDoubtfulRequest, b.Number, serial), func(d *codec.Decoder) {
		walletID, requestID, payee = d.ReadString(), d.ReadString(), d.ReadAddress()
		d.ReadFixed(agent[:])
	})
	return walletID, requestID, payee, agent
}

// convertDoubtfulQueues runs at the switch to rule.Offsets. What a list has not reached yet needs another one.
func (l *Ledger) convertDoubtfulQueues() {
	l.meta.Fields = l.meta.Fields.With(record.TagSettlingBusinesses, nil)
	for number := range l.meta.BusinessCount {
		b := l.store.LoadBusinessByNumber(number + 1)
		if b == nil || b.Fields.GetUint(record.TagDoubtfulCount) == 0 {
			continue
		}
		count := b.Fields.GetUint(record.TagDoubtfulCount)
		l.setBusinessField(b, record.TagDoubtfulCount, 0)
		l.setBusinessField(b, record.TagQueueMode, queueWaiting)
		for serial := uint64(0); serial < count && l.store.Err == nil; serial++ {
			line := api.LostPayment{IsDropped: true}
			line.Wallet, line.RequestID, line.Payee, line.Agent = l.loadDoubtfulRequest(b, serial)
			l.store.Delete(l.store.MakeSerialKey(state.PrefixDoubtfulRequest, b.Number, serial))
			l.queueLostRequest(b, line)
		}
	}
}

// queueLostRequest completes line from its record.LostRequest. That has only the sum of several seals, which each of them gets.
func (l *Ledger) queueLostRequest(b *state.Business, line api.LostPayment) {
	r, _ := l.store.LoadLostRequest(state.WalletKey{BusinessNumber: b.Number, ID: line.Wallet}, line.RequestID)
	if r.ComputeUncharged() == (record.Cost{}) {
		return
	}
	queueCost := func(cost record.Cost) {
		if line.Amount, line.Fee = api.Amount(cost.Amount), cost.Fee; cost != (record.Cost{}) {
			l.queueLine(b, &line)
		}
	}
	if queueCost(r.Open); len(r.SealIDs) == 0 {
		queueCost(r.Dropped)
	}
	for i := range r.SealIDs {
		if line.TransactionID = r.SealIDs[i][:]; len(r.SealPayloadHashes) == len(r.SealIDs) {
			line.PayloadHash = r.SealPayloadHashes[i]
		}
		queueCost(r.Dropped)
	}
}
