package ledger

import (
	"bytes"

	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// A StoredRetry is a payment request that probably repeats a final payment on the disk. Reading that payment
// takes as long as several new ones, and it never changes, so the read need not run on the Ledger's goroutine.
type StoredRetry struct {
	request    *logformat.Request
	requestKey state.IndexKey
	// These are copies of the immutable fields that RestorePayment reads.
	environment    state.Environment
	reader         disk.Reader
	walletKey      state.WalletKey
	walletRecord   state.WalletRecord
	businessFields codec.Fields
}

// FindStoredRetry returns nil unless the disk may hold a payment with the request ID of request. It reads no
// payment.
func (l *Ledger) FindStoredRetry(request *logformat.Request) *StoredRetry {
	if request.Kind != logformat.PutPayment {
		return nil
	}
	b := l.store.LoadBusiness(request.Business)
	w := l.store.LoadWallet(b, request.Wallet)
	if w == nil {
		return nil
	}
	key := l.prefetcher.makeRequestKey(w, request)
	if !l.state.MayContain(l.store.CopyIndexKey(key)) {
		return nil
	}
	return &StoredRetry{
		request: request, requestKey: key, environment: l.store.Environment, reader: l.state, walletKey: w.WalletKey, walletRecord: w.WalletRecord,
		businessFields: b.Fields,
	}
}

// ReadOutcome returns the final payment if the request repeats it exactly and comes from its own agent. In
// every other case, a disk error included, isFound is false and Ledger.Precheck must decide. Any goroutine may
// call it.
func (r *StoredRetry) ReadOutcome() (outcome Outcome, isFound bool) {
	s := &state.Store{Environment: r.environment, Reader: r.reader, KeyBuffer: make([]byte, 0, len(r.requestKey))}
	sequence := s.LoadFinalSequence(r.requestKey)
	if sequence == 0 {
		return Outcome{}, false
	}
	b := &state.Business{ID: r.request.Business, Number: r.walletKey.BusinessNumber, Fields: r.businessFields}
	p := s.LoadFinalPayment(b, &state.Wallet{WalletKey: r.walletKey, WalletRecord: r.walletRecord}, r.requestKey, sequence)
	if s.Err != nil {
		return Outcome{}, false
	}
	//guard:reject I3 TestStoredRetryAnswersOnlyAnExactRepetition
	if !p.IsOwnedBy(r.request.Key) || p.Record.RequestID != r.request.RequestID ||
		p.Record.Intent != r.request.Intent || !bytes.Equal(p.Transaction, r.request.Transaction) {
		return Outcome{}, false
	}
	return describeOutcome(p), true
}
