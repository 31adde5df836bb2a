package ledger

import (
	"iter"
	"sync"

	"github.com/cuvane/cuvane/internal/core/logformat"
)

const paymentsPerPage = 32

// A paymentTable holds the open payments by ID. A block's IDs are consecutive, so its payments share a few pages.
type paymentTable struct {
	// mutex is held to change pages, and by peek.
	mutex sync.Mutex
	pages map[logformat.PaymentID]*paymentPage
	count int
}

type paymentPage struct {
	payments [paymentsPerPage]*Payment
	count    int
}

func (t *paymentTable) Len() int { return t.count }

// get returns nil if no payment has id.
func (t *paymentTable) get(id logformat.PaymentID) *Payment {
	if page := t.pages[id/paymentsPerPage]; page != nil {
		return page.payments[id%paymentsPerPage]
	}
	return nil
}

// peek is get for any goroutine.
func (t *paymentTable) peek(id logformat.PaymentID) *Payment {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.get(id)
}

func (t *paymentTable) insert(p *Payment) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	page := t.pages[p.ID/paymentsPerPage]
	if page == nil {
		page = new(paymentPage)
		t.pages[p.ID/paymentsPerPage] = page
	}
	page.payments[p.ID%paymentsPerPage], page.count, t.count = p, page.count+1, t.count+1
}

func (t *paymentTable) remove(p *Payment) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	page := t.pages[p.ID/paymentsPerPage]
	if page.payments[p.ID%paymentsPerPage], page.count, t.count = nil, page.count-1, t.count-1; page.count == 0 {
		delete(t.pages, p.ID/paymentsPerPage)
	}
}

// All returns the payments in no particular order.
func (t *paymentTable) All() iter.Seq[*Payment] {
	return func(yield func(*Payment) bool) {
		for _, page := range t.pages {
			for _, p := range &page.payments {
				if p != nil && !yield(p) {
					return
				}
			}
		}
	}
}
