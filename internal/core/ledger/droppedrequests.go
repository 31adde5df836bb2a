package ledger

import (
	"cmp"
	"crypto/sha256"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// The entries after a damaged one cannot be applied, and their seals name payments by serial numbers that depend on it. Their
// requests are readable, so a recovery takes each as a logformat.DroppedSeal without an ID: it may have been signed.

// DroppedRequestLister describes the requests of entries that follow its ledger's head after a gap.
type DroppedRequestLister struct {
	// Requests holds the results of AddEntry.
	Requests []logformat.DroppedSeal
	ledger   *Ledger
	decoder  logformat.CommandDecoder
	// withdrawalPayees is indexed by business, wallet and request ID.
	withdrawalPayees map[[3]string]api.Address
}

// NewDroppedRequestLister returns a lister that only reads l. GetError reports a failed read.
func (l *Ledger) NewDroppedRequestLister() *DroppedRequestLister {
	return &DroppedRequestLister{ledger: l, withdrawalPayees: make(map[[3]string]api.Address)}
}

// AddEntry lists the payments and withdrawal transactions of entry. Like Apply, it ignores what is malformed.
func (d *DroppedRequestLister) AddEntry(entry []byte) {
	d.ledger.TrimCaches()
	timestamp, _ := logformat.ReadEntryTimestamp(entry)
	commands, _ := d.decoder.DecodeCommands(entry)
	for _, command := range commands {
		switch command := command.(type) {
		case *logformat.CompactPayment:
			request := &command.Request
			if _, w := d.ledger.loadWallet(request); w != nil && w.IsReady() {
				request.Transaction, _ = w.Chain.Expand(command.Transaction, w.MakeTransfer(&request.Intent), request.RequestID)
			}
			d.addRequest(request, timestamp)
		case *logformat.SignedCall:
			if request, err := command.ParseAt(logformat.ReadEntryVersion(entry)); err == nil {
				d.addRequest(request, timestamp)
			}
		}
	}
}

func (d *DroppedRequestLister) addRequest(request *logformat.Request, timestamp int64) {
	ids := [3]string{request.Business, request.Wallet, request.RequestID}
	if request.Kind == logformat.PutWithdrawal {
		d.withdrawalPayees[ids] = request.Withdrawal.Payee
	}
	if request.Kind != logformat.PutPayment && request.Kind != logformat.SignWithdrawal {
		return
	}
	dropped := logformat.DroppedSeal{
		Business: request.Business, Wallet: request.Wallet, RequestID: request.RequestID, Agent: request.Key, Amount: request.Intent.Amount,
		// A withdrawal's payee is charged nothing, so a placeholder serves if its votes are not readable.
		Payee: cmp.Or(request.Intent.Payee, d.withdrawalPayees[ids], api.Address{Chain: api.ChainSolana}),
	}
	if _, w := d.ledger.loadWallet(request); w != nil {
		if dropped.Payee.Chain != w.ChainID {
			if request.Kind == logformat.PutPayment { // checkPayable has rejected it.
				return
			}
			dropped.Payee = api.Address{Chain: w.ChainID}
		}
		if payload, err := w.Chain.DerivePayload(request.Transaction); err == nil && len(request.Transaction) > 0 {
			dropped.PayloadHash = sha256.Sum256(payload)
		}
		if request.Kind == logformat.PutPayment {
			if accepted, reason := w.Chain.Check(request.Transaction, w.MakeTransfer(&request.Intent), chain.GetWidestLimits(timestamp)); reason == nil {
				dropped.Fee = accepted.Fee
			}
		}
	}
	d.Requests = append(d.Requests, dropped)
}

// applyDroppedRequest takes a logformat.DroppedSeal without an ID. The dropped entries continued this log, so they cannot
// have signed a request ID that it has sealed or decided. All requests with one ID count as one payment.
func (l *Ledger) applyDroppedRequest(r *lostRequest, request *logformat.DroppedSeal) {
	if r.payment == nil {
		l.consumeRequestID(r, request.Amount, unchargedFields)
	} else if !r.payment.Record.HasUnknownOutcome() {
		if opensOnlyIfListed(r.payment) { // They may have voided its round, and signed fresh bytes.
			//guard:effect I3 TestDroppedRetryOfARecoveredVoteKeepsItsBytes
			l.reserveLostBytes(r, request.PayloadHash)
		}
		return
	}
	l.reserveLostBytes(r, request.PayloadHash)
	previousAmount := r.ComputeUncharged().Amount
	r.Dropped = r.Dropped.Max(record.Cost{Amount: uint64(request.Amount), Fee: request.Fee})
	l.saveDoubtfulRequest(r, describeDroppedSeal(request), previousAmount)
}
