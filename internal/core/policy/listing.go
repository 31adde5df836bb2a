package policy

import (
	"iter"

	"github.com/cuvane/cuvane/api"
)

// FindListings yields the name of each of w's payee lists that has payee, and the empty name if w's own payees have it.
func (w *Wallet) FindListings(business *Business, payee api.Address) iter.Seq[string] {
	return func(yield func(string) bool) {
		if w.payees.contains(payee) && !yield("") {
			return
		}
		for _, name := range w.PayeeLists {
			if list := business.lists[name]; list != nil && list.contains(payee) && !yield(name) {
				return
			}
		}
	}
}
