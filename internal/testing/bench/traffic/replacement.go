package traffic

import (
	"sync"
	"time"

	"github.com/cuvane/cuvane/internal/testing/history"
)

// transactionLifetime is the time from the build of a payment's bytes to their valid_until. It is the SDKs' longest,
// which they use on Base. It exceeds the signing timeout, so an outage can also restart a signing with the same bytes.
const transactionLifetime = 35 * time.Second

// replacementTable holds the build times of the few payments whose first bytes the cluster rejected as late.
type replacementTable struct{ buildTimes sync.Map }

// getBuildTime returns the time from which the current bytes of a payment derive. sent is that of its first ones.
func (t *replacementTable) getBuildTime(id history.PaymentID, sent history.Time) history.Time {
	if builtAt, isReplaced := t.buildTimes.Load(id); isReplaced {
		return builtAt.(history.Time)
	}
	return sent
}

// replaceTransaction has no effect if another call has replaced the bytes that were built at previous.
func (t *replacementTable) replaceTransaction(id history.PaymentID, previous, builtAt history.Time) {
	if _, isReplaced := t.buildTimes.LoadOrStore(id, builtAt); isReplaced {
		t.buildTimes.CompareAndSwap(id, previous, builtAt)
	}
}
