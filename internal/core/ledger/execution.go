package ledger

import (
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
)

// HasExecuted reports whether the state shows that a copy of request took effect or was counted as a vote. request
// must have a valid signature, and may be unparsed. A withdrawal's record has no request signature, so its submitter's
// key stands for that. A decision also counts if later decisions of its key may have displaced it from the state.
func (l *Ledger) HasExecuted(request *logformat.Request) (bool, error) {
	l.TrimCaches()
	isExecuted := l.hasExecuted(request)
	return isExecuted, l.err
}

func (l *Ledger) hasExecuted(request *logformat.Request) bool {
	if request.Kind != logformat.DecidePayment && request.Kind != logformat.CancelPayment && request.Kind != logformat.SignWithdrawal {
		_, isStored := l.get(l.copyIndexKey(makeAdminRequestKey(request.AppendSigningText(nil, l.clusterID), request.Key)))
		// Entry version 1 also stores rejected edits under that key.
		return isStored && l.hasRule(rule.RememberedRejections) || l.hasAcknowledgement(api.HashAcknowledgementLeaf(request.Key, request.Signature))
	}
	p := l.findRequestedPayment(request)
	if p == nil {
		return false
	}
	r := &p.record
	if request.Kind == logformat.SignWithdrawal { // A current admin's copy gets the payment, so its problem is about other bytes.
		return r.Withdrawal != nil && r.Submitter == request.Key && !l.loadBusiness(request.Business).hasRole(request.Key, roleAdmin)
	}
	if request.Kind == logformat.DecidePayment {
		times := p.findDecisionTimes(request.Key) // A stored final payment has none.
		if times != nil && times.mayHaveAccepted(request) || times == nil && request.Timestamp < r.findVoidTimestamp(request.Key) {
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
	return p != nil && (p.record.Agent == request.Key || p.record.Submitter == request.Key), l.err
}

func (l *Ledger) findRequestedPayment(request *logformat.Request) *Payment {
	b := l.loadBusiness(request.Business)
	w := l.loadWallet(b, request.Wallet)
	if w == nil {
		return nil
	}
	return l.findPayment(b, w, makeWalletIndexKey(prefixRequestID, w.walletKey, request.RequestID))
}

// makeAdminRequestKey appends to signingText.
func makeAdminRequestKey(signingText []byte, caller api.Key) indexKey {
	return makeIndexKey(prefixAdminRequest, append(signingText, caller[:]...))
}
