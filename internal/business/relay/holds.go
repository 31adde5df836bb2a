package relay

import (
	"cmp"
	"container/heap"
	"container/list"
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
)

type holdKey struct {
	wallet    api.Address
	requestID string
}

// A hold keeps concurrent preflights from counting on the same funds. It is subtracted from each balance that was
// read before releaseTime.
type hold struct {
	account *gasAccount
	// rent is what the wallet pays for the payee's token account.
	amount, fee, rent uint64
	releaseTime       time.Time
	// feeReleaseTime is the releaseTime of the latest renewal by a call that still waited for its payment.
	feeReleaseTime time.Time
	// mayBeUnfunded says that the chain rejects the payment, and that it has passed no preflight. It then counts only against
	// a balance that covers amount, so that it blocks no smaller payment.
	mayBeUnfunded bool
	// isStored says that the store has a holdRecord for it.
	isDelivered, isStored bool
}

func (h *hold) countsAgainst(balance uint64) bool { return !h.mayBeUnfunded || h.amount <= balance }

// A holdEntry is in the heap of active holds until it gets a releasedElement, at releasedAt.
type holdEntry struct {
	hold
	key             holdKey
	heapIndex       int
	releasedElement *list.Element
	releasedAt      time.Time
}

// holdHeap implements heap.Interface, with the earliest releaseTime first.
type holdHeap []*holdEntry

func (h holdHeap) Len() int           { return len(h) }
func (h holdHeap) Less(i, j int) bool { return h[i].releaseTime.Before(h[j].releaseTime) }

func (h holdHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *holdHeap) Push(value any) {
	entry := value.(*holdEntry)
	entry.heapIndex, *h = len(*h), append(*h, entry)
}

func (h *holdHeap) Pop() any {
	last := len(*h) - 1
	entry := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return entry
}

type heldFunds struct{ amount, rent uint64 }

// holdTable keeps running sums of the active holds, so that no preflight iterates over them. The queue's mutex guards it.
type holdTable struct {
	entries map[holdKey]*holdEntry
	active  holdHeap
	// released has the *holdEntry values that became inactive within maxBalanceAge, in order of releasedAt.
	released    list.List
	walletFunds map[api.Address]heldFunds
	// unfunded has each wallet's active holds with mayBeUnfunded, in order of amount. walletFunds omits them.
	unfunded  map[api.Address][]*holdEntry
	totalFees uint64
	// deleteRecord removes a hold's record from the store.
	deleteRecord func(holdKey)
}

func newHoldTable(deleteRecord func(holdKey)) *holdTable {
	return &holdTable{
		entries: make(map[holdKey]*holdEntry), walletFunds: make(map[api.Address]heldFunds), unfunded: make(map[api.Address][]*holdEntry), deleteRecord: deleteRecord,
	}
}

// getHold returns the zero value if key has no hold.
func (t *holdTable) getHold(key holdKey) hold {
	if entry := t.entries[key]; entry != nil {
		return entry.hold
	}
	return hold{}
}

func (t *holdTable) setHold(key holdKey, held hold) {
	if previous := t.entries[key]; previous != nil && previous.releasedElement != nil {
		t.released.Remove(previous.releasedElement)
	} else if previous != nil {
		t.deactivateEntry(previous)
	}
	entry, funds := &holdEntry{hold: held, key: key}, t.walletFunds[key.wallet]
	t.entries[key] = entry
	heap.Push(&t.active, entry)
	if held.mayBeUnfunded {
		t.unfunded[key.wallet] = slices.Insert(t.unfunded[key.wallet], t.findUnfundedIndex(entry), entry)
	} else {
		t.walletFunds[key.wallet] = heldFunds{funds.amount + held.amount, funds.rent + held.rent}
	}
	t.totalFees += held.fee
	held.account.heldFees += held.fee
}

// findUnfundedIndex returns the index that entry has, or gets, in the unfunded holds of its wallet.
func (t *holdTable) findUnfundedIndex(entry *holdEntry) int {
	index, _ := slices.BinarySearchFunc(t.unfunded[entry.key.wallet], entry, func(a, b *holdEntry) int {
		return cmp.Or(cmp.Compare(a.amount, b.amount), cmp.Compare(a.key.requestID, b.key.requestID))
	})
	return index
}

func (t *holdTable) deactivateEntry(entry *holdEntry) {
	heap.Remove(&t.active, entry.heapIndex)
	if wallet := entry.key.wallet; entry.mayBeUnfunded {
		index := t.findUnfundedIndex(entry)
		if t.unfunded[wallet] = slices.Delete(t.unfunded[wallet], index, index+1); len(t.unfunded[wallet]) == 0 {
			delete(t.unfunded, wallet)
		}
	} else {
		funds := heldFunds{t.walletFunds[wallet].amount - entry.amount, t.walletFunds[wallet].rent - entry.rent}
		if t.walletFunds[wallet] = funds; funds == (heldFunds{}) {
			delete(t.walletFunds, wallet)
		}
	}
	t.totalFees -= entry.fee
	entry.account.heldFees -= entry.fee
}

// forgetRecord deletes the record of key's hold, if that has one.
func (t *holdTable) forgetRecord(key holdKey) {
	if entry := t.entries[key]; entry != nil && entry.isStored {
		entry.isStored = false
		t.deleteRecord(key)
	}
}

// expireHolds must precede each sum. now must not decrease between calls.
func (t *holdTable) expireHolds(now time.Time) {
	for len(t.active) > 0 && t.active[0].releaseTime.Before(now) {
		entry := t.active[0]
		t.deactivateEntry(entry)
		t.forgetRecord(entry.key)
		entry.releasedElement, entry.releasedAt = t.released.PushBack(entry), now
		if now.Sub(entry.releaseTime) > maxBalanceAge {
			t.deleteReleased(entry)
		}
	}
	for t.released.Len() > 0 {
		oldest := t.released.Front().Value.(*holdEntry)
		if now.Sub(oldest.releaseTime) <= maxBalanceAge {
			break
		}
		t.deleteReleased(oldest)
	}
}

func (t *holdTable) deleteReleased(entry *holdEntry) {
	t.released.Remove(entry.releasedElement)
	delete(t.entries, entry.key)
}

// getActiveHold returns the zero value unless key's hold is in the running sums.
func (t *holdTable) getActiveHold(key holdKey) hold {
	if entry := t.entries[key]; entry != nil && entry.releasedElement == nil {
		return entry.hold
	}
	return hold{}
}

// sumOtherFunds returns the amounts and the rents, other than key's, that balance, which is key.wallet's from readAt, may omit.
func (t *holdTable) sumOtherFunds(key holdKey, balance uint64, readAt time.Time) (amount, rent uint64) {
	amount, rent = t.walletFunds[key.wallet].amount, t.walletFunds[key.wallet].rent
	if own := t.getActiveHold(key); !own.mayBeUnfunded {
		amount, rent = amount-own.amount, rent-own.rent
	}
	for _, other := range t.unfunded[key.wallet] {
		if !other.countsAgainst(balance) {
			break
		}
		if other.key != key {
			amount, rent = amount+other.amount, rent+other.rent
		}
	}
	for element := t.released.Back(); element != nil; element = element.Prev() {
		other := element.Value.(*holdEntry)
		if other.releasedAt.Before(readAt) {
			break
		}
		if !other.releaseTime.Before(readAt) && other.key.wallet == key.wallet && other.key != key && other.countsAgainst(balance) {
			amount, rent = amount+other.amount, rent+other.rent
		}
	}
	return amount, rent
}

// sumOtherFees returns the fees that preflights other than key's hold, for account and for all businesses.
func (t *holdTable) sumOtherFees(account *gasAccount, key holdKey) (ownFees, totalFees uint64) {
	own := t.getActiveHold(key)
	if ownFees = account.heldFees; own.account == account {
		ownFees -= own.fee
	}
	return ownFees, t.totalFees - own.fee
}
