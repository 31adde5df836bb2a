package ledger

import (
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
)

// A recovery queues a line for each payment that was open, or that operators have reported. The admins read that queue, and their
// list must name its hash, so neither an earlier client nor a dishonest node can make them omit a line.

func getUnreconciledHash(b *state.Business) (hash api.Hash) {
	copy(hash[:], b.Fields.Get(record.TagUnreconciledHash))
	return hash
}

// saveDoubtfulRequest stores r and queues line for the next reconciliation. The queue already holds previousAmount of r.
func (l *Ledger) saveDoubtfulRequest(r *lostRequest, line *api.LostPayment, previousAmount uint64) {
	l.saveLostRequest(r)
	if l.hasRule(rule.Offsets) {
		l.queueLine(r.business, line)
	} else {
		l.queueDoubtfulRequest(r)
	}
	l.addUnreconciledAmount(r.business, r.ComputeUncharged().Subtract(record.Cost{Amount: previousAmount}).Amount)
}

func (l *Ledger) addUnreconciledAmount(b *state.Business, amount uint64) {
	l.setBusinessField(b, record.TagDoubtfulAmount, record.Cost{Amount: b.Fields.GetUint(record.TagDoubtfulAmount)}.Add(record.Cost{Amount: amount}).Amount)
}

func (l *Ledger) queueLine(b *state.Business, line *api.LostPayment) {
	count, hash := b.Fields.GetUint(record.TagDoubtfulCount), record.ExtendUnreconciledHash(getUnreconciledHash(b), line)
	l.store.SetShared(l.store.MakeSerialKey(state.PrefixUnreconciled, b.Number, count), record.AppendLine(nil, line))
	b.Fields = b.Fields.With(record.TagUnreconciledHash, hash[:])
	l.setBusinessField(b, record.TagDoubtfulCount, count+1)
}

// clearUnreconciled empties b's queue in constant time. The next recovery overwrites its keys.
func (l *Ledger) clearUnreconciled(b *state.Business) {
	b.Fields = b.Fields.With(record.TagUnreconciledHash, nil).WithUint(record.TagDoubtfulAmount, 0)
	l.setBusinessField(b, record.TagDoubtfulCount, 0)
}

// describeOpenPayment returns the line of a payment that uses a budget. Without a transaction ID, it stands for whatever
// another log has signed for the request ID.
func describeOpenPayment(p *Payment) *api.LostPayment {
	r := &p.Record
	line := &api.LostPayment{Wallet: r.Wallet, RequestID: r.RequestID, Payee: r.Intent.Payee, Agent: r.Agent, Amount: r.Intent.Amount, Fee: p.Fee, IsDropped: true}
	//guard:require I4 TestOpenPaymentCountsInEachGroupThatItMayHave
	if r.GetGroup() != p.Wallet.Policy.Group {
		line.Groups = slices.DeleteFunc([]string{r.GetGroup(), p.Wallet.Policy.Group}, func(name string) bool { return name == "" })
	}
	return line
}

func describeDroppedSeal(seal *logformat.DroppedSeal) *api.LostPayment {
	line := &api.LostPayment{Wallet: seal.Wallet, RequestID: seal.RequestID, Payee: seal.Payee, Agent: seal.Agent, Amount: seal.Amount, Fee: seal.Fee, IsDropped: true}
	if seal.ID != (api.Hash{}) {
		line.TransactionID, line.PayloadHash = seal.ID[:], seal.PayloadHash
	}
	return line
}

// queueHeldSeal takes a payment that has just become one for which opensOnlyIfListed holds.
func (l *Ledger) queueHeldSeal(p *Payment) {
	if p.Record.UsesBudget() {
		l.queueLine(p.Business, describeOpenPayment(p))
		l.addUnreconciledAmount(p.Business, uint64(p.Record.Intent.Amount))
	}
}
