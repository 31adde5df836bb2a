package policy

import "github.com/cuvane/cuvane/api"

// The buffers of this file let a small wallet be one allocation, which the garbage collector marks with one cache miss
// instead of ten (journal/heap.md). A list that outgrows its array moves to the heap. A buffer must not be copied or used twice.

// A WalletBuffer holds a wallet's policy with all that its fields usually point to.
type WalletBuffer struct {
	wallet Wallet
	tiers  [2]api.ApprovalTier
	agents [2]api.Key
	payees [8]api.Address
	// These back the optional fields of each type.
	amounts [3]api.Amount
	fees    [4]uint64
	counts  [3]uint32
}

// A UsageBuffer holds the lists of a wallet's Spending and Reservations.
type UsageBuffer struct {
	payeeTotals    [8]payeeTotal
	amountBuckets  [2]bucket
	countBuckets   [5]bucket
	reservedTotals [1]reservedTotal
}

// Attach takes an empty spending and empty reservations.
func (b *UsageBuffer) Attach(spending *Spending, reservations *Reservations) {
	spending.payeeTotals, spending.amountWindow, spending.countWindow = b.payeeTotals[:0], b.amountBuckets[:0], b.countBuckets[:0]
	reservations.payeeTotals = b.reservedTotals[:0]
}

// resizeList returns count items to overwrite, in the capacity of buffer if they fit. The result is not nil.
func resizeList[T any](buffer []T, count int) []T {
	if buffer == nil || count > cap(buffer) {
		return make([]T, count)
	}
	return buffer[:count]
}
