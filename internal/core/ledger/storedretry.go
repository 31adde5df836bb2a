package ledger

import (
	"bytes"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// A StoredRetry is a payment request that probably repeats a final payment on the disk. Reading that payment
// takes as long as several new ones, and it never changes, so the read need not run on the Ledger's goroutine.
type StoredRetry struct {
	request    *logformat.Request
	requestKey indexKey
	// These are copies of the immutable fields that restorePayment reads.
	environment  *environment
	reader       disk.Reader
	walletKey    walletKey
	walletRecord walletRecord
}

// FindStoredRetry returns nil unless the disk may hold a payment with the request ID of request. It reads no
// payment.
func (l *Ledger) FindStoredRetry(request *logformat.Request) *StoredRetry {
	if request.Kind != logformat.PutPayment {
		return nil
	}
	w := l.loadWallet(l.loadBusiness(request.Business), request.Wallet)
	if w == nil {
		return nil
	}
	key := l.prefetcher.makeRequestKey(w, request)
	if !l.state.MayContain(l.copyIndexKey(key)) {
		return nil
	}
	return &StoredRetry{
		request: request, requestKey: key, environment: &l.environment, reader: l.state, walletKey: w.walletKey, walletRecord: w.walletRecord,
	}
}

// ReadOutcome returns the final payment if the request repeats it exactly and comes from its own agent. In
// every other case, a disk error included, isFound is false and Ledger.Precheck must decide. Any goroutine may
// call it.
func (r *StoredRetry) ReadOutcome() (outcome Outcome, isFound bool) {
	s := &store{environment: *r.environment, reader: r.reader, keyBuffer: make([]byte, 0, len(r.requestKey))}
	sequence := s.loadFinalSequence(r.requestKey)
	if sequence == 0 {
		return Outcome{}, false
	}
	b := &business{id: r.request.Business, number: r.walletKey.business}
	p := s.loadFinalPayment(b, &wallet{walletKey: r.walletKey, walletRecord: r.walletRecord}, r.requestKey, sequence)
	if s.err != nil {
		return Outcome{}, false
	}
	//guard:reject I3 TestStoredRetryAnswersOnlyAnExactRepetition
	if !p.isOwnedBy(r.request.Key) || p.record.RequestID != r.request.RequestID ||
		p.record.Intent != r.request.Intent || !bytes.Equal(p.transaction, r.request.Transaction) {
		return Outcome{}, false
	}
	return p.describeOutcome(), true
}
