package ledger

import (
	"encoding/binary"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
)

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
