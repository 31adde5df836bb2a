package ledger

import (
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
)

// HasExecuted reports whether the state shows that a copy of request took effect or was counted as a vote. request
// must have a valid signature, and may be unparsed. A withdrawal's record has no request signature, so its submitter's
// key stands for that. A decision also counts if later decisions of its key may have displaced it from the state.
func (l *Ledger) HasExecuted(request *logformat.Request) (bool, error) {
	l.TrimCaches()
	isExecuted := l.hasExecuted(request)
	return isExecuted, l.store.Err
}

func (l *Ledger) hasExecuted(request *logformat.Request) bool {
	if request.Kind != logformat.DecidePayment && request.Kind != logformat.CancelPayment && request.Kind != logformat.SignWithdrawal {
		_, isStored := l.store.Get(l.store.CopyIndexKey(makeAdminRequestKey(request.AppendSigningText(nil, l.store.ClusterID), request.Key)))
		// Entry version 1 also stores rejected edits under that key.
		return isStored && l.hasRule(rule.RememberedRejections) || l.hasAcknowledgement(api.HashAcknowledgementLeaf(request.Key, request.Signature))
	}
	p := l.findRequestedPayment(request)
	if p == nil {
		return false
	}
	r := &p.Record
	if request.Kind == logformat.SignWithdrawal { // A current admin's copy gets the payment, so its problem is about other bytes.
		return r.Withdrawal != nil && r.Submitter == request.Key && !l.store.LoadBusiness(request.Business).HasRole(request.Key, state.RoleAdmin)
	}
	if request.Kind == logformat.DecidePayment {
		times := findDecisionTimes(p, request.Key) // A stored final payment has none.
		if times != nil && mayHaveAccepted(times, request) || times == nil && request.Timestamp < findVoidTimestamp(r, request.Key) {
			return true
		}
	}
	return slices.ContainsFunc(slices.Concat(r.Approvals, r.Veto, r.Retractions, r.RetractedApprovals), func(call logformat.SignedCall) bool {
		return call.Key == request.Key && call.Signature == request.Signature
	})
}

// HasSubmittedPayment reports whether the key of request has submitted the payment or withdrawal that request names.
func (l *Ledger) HasSubmittedPayment(request *logformat.Request) (bool, error) {
	l.TrimCaches()
	p := l.findRequestedPayment(request)
	return p != nil && (p.Record.Agent == request.Key || p.Record.Submitter == request.Key), l.store.Err
}

func (l *Ledger) findRequestedPayment(request *logformat.Request) *Payment {
	b := l.store.LoadBusiness(request.Business)
	w := l.store.LoadWallet(b, request.Wallet)
	if w == nil {
		return nil
	}
	return l.findPayment(b, w, state.MakeWalletIndexKey(state.PrefixRequestID, w.WalletKey, request.RequestID))
}

// makeAdminRequestKey appends to signingText.
func makeAdminRequestKey(signingText []byte, caller api.Key) state.IndexKey {
	return state.MakeIndexKey(state.PrefixAdminRequest, append(signingText, caller[:]...))
}
