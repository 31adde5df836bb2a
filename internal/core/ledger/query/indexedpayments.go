package query

import (
	"errors"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/history/paymentindex"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
)

const (
	// maxPrefetchedEvents bounds the pages that one list needs in the cache at once.
	maxPrefetchedEvents = 128
	// searchStepCost lets a page take a hundred steps of a paymentindex.Search.
	searchStepCost = PageBudget / 100
)

// prefetchEvents makes the page's limits on loads start again, because the events are then quick to read. The caller must
// itself end a late page before the next prefetch.
func (r *Lister) prefetchEvents(b *state.Business, sequences []uint64) {
	if r.searcher != nil {
		r.searcher.PrefetchEvents(b.Number, sequences)
		r.hasWaited, r.startLoadCount = r.hasWaited || r.getLoadCount() > r.startLoadCount, r.getLoadCount()
	}
}

// isPageSpent is isPageFull before a search or a prefetch, without the limit on items.
func (r *Lister) isPageSpent() bool {
	return r.isPageFull(0, 1) || r.hasWaited && r.isLate()
}

// listTerms returns those of the filter's wallet, payee and agent.
func (q *paymentQuery) listTerms() (terms []paymentindex.Term) {
	if q.wallet != nil {
		terms = append(terms, paymentindex.MakeTerm(q.business.Number, paymentindex.ByWallet, []byte(q.wallet.ID)))
	}
	if q.filter.Payee != (api.Address{}) {
		terms = append(terms, paymentindex.MakeTerm(q.business.Number, paymentindex.ByPayee, paymentindex.EncodePayee(q.filter.Payee)))
	}
	if q.filter.Agent != (api.Key{}) {
		terms = append(terms, paymentindex.MakeTerm(q.business.Number, paymentindex.ByAgent, q.filter.Agent[:]))
	}
	return terms
}

// needsSearch reports whether the filter has a field that no linked list serves.
func (q *paymentQuery) needsSearch() bool {
	return q.searcher != nil && !q.selectsUnsigned() && (q.filter.Payee != api.Address{} || q.filter.Agent != api.Key{})
}

// A matchQueue holds the results of a search that a page has not used yet.
type matchQueue struct {
	search    paymentindex.Search
	sequences []uint64
	// remaining is the greatest sequence that the search has not covered.
	remaining uint64
	err       error
}

func (q *paymentQuery) startSearch(last uint64, mayScan bool) *matchQueue {
	return &matchQueue{search: q.searcher.StartSearch(q.listTerms(), last, mayScan), remaining: last}
}

// takeMatches returns up to count sequences. It returns fewer at the search's end, after an error, and if the page is spent
// after at least one step.
func (q *paymentQuery) takeMatches(m *matchQueue, count int) []uint64 {
	for hasStepped := false; len(m.sequences) < count && m.remaining > 0 && m.err == nil && (!hasStepped || !q.isPageSpent()); hasStepped = true {
		var found []uint64
		if found, m.remaining, m.err = m.search(); m.err == nil {
			m.sequences = append(m.sequences, found...)
		} else if !errors.Is(m.err, paymentindex.ErrNotIndexed) {
			q.store.Fail(m.err)
		}
		q.spend(searchStepCost, 0)
		q.hasWaited = true
	}
	taken := m.sequences[:min(count, len(m.sequences))]
	m.sequences = m.sequences[len(taken):]
	return taken
}

// prefetchMatches takes and prefetches about as many matches as the page still needs.
func (q *paymentQuery) prefetchMatches(m *matchQueue) []uint64 {
	sequences := q.takeMatches(m, min(q.limit-len(q.page.Items), maxPrefetchedEvents))
	q.prefetchEvents(q.business, sequences)
	return sequences
}

// searchFinal is scanFinal, but reads only the events that the indexes name.
func (q *paymentQuery) searchFinal(start uint64) {
	if start == 0 {
		start = q.findLastEvent()
	}
	if q.endPageIfAtLimit(start) {
		return
	}
	for m := q.startSearch(start, true); q.store.Err == nil; {
		for i, sequence := range q.prefetchMatches(m) {
			if i > 0 && q.endPageIfFull(cursorFinal, sequence) {
				return
			}
			event := q.readEvent(q.business, sequence)
			if event == nil || q.isTooOld(event.Time) {
				return
			}
			if event.Payment != nil && event.Payment.Status.IsFinal() && !q.isSuperseded(q.business, sequence, event) {
				q.addFinalIfMatching(sequence, event)
			}
		}
		next := m.remaining
		if len(m.sequences) > 0 {
			next = m.sequences[0]
		}
		if next == 0 || q.endPageIfAtLimit(next) {
			return
		}
		if q.isPageSpent() {
			if q.filter.Since.IsZero() || !q.isEventTooOld(next) {
				q.page.NextCursor = formatCursor(cursorFinal, next)
			}
			return
		}
	}
}

func (q *paymentQuery) endPageIfAtLimit(next uint64) bool {
	return next > 0 && len(q.page.Items) >= q.limit && q.endPageIfFull(cursorFinal, next)
}

func (q *paymentQuery) isEventTooOld(sequence uint64) bool {
	event := q.readEvent(q.business, sequence)
	return event == nil || q.isTooOld(event.Time)
}

// countIndexedEvents returns the greatest sequence at which the indexes can speed up the linked list of followFinal.
func (q *paymentQuery) countIndexedEvents() uint64 {
	if q.searcher == nil || q.wallet == nil || q.selectsUnsigned() {
		return 0
	}
	count, err := q.searcher.CountEvictedEvents(q.business.Number)
	if err != nil {
		q.store.Fail(err)
	}
	return count
}

// A linkPrefetcher reads a wallet's evicted payments ahead of followFinal, which would otherwise wait for each in turn.
type linkPrefetcher struct {
	*paymentQuery
	matches *matchQueue
	// next is the greatest sequence that needs another prefetch, or zero.
	next uint64
}

// prefetchFrom reports false if the page must end before sequence instead.
func (p *linkPrefetcher) prefetchFrom(sequence uint64) bool {
	if sequence > p.next {
		return true
	}
	if p.matches == nil {
		p.matches = p.startSearch(sequence, false)
	} else if p.isPageSpent() {
		return false
	}
	p.next = 0
	if sequences := p.prefetchMatches(p.matches); len(sequences) > 0 {
		p.next = sequences[len(sequences)-1] - 1
	}
	return true
}

// searchLinked returns the wallet's last final payment up to the sequence last, or zero. isKnown is false if the indexes cannot tell now.
func (q *paymentQuery) searchLinked(last uint64) (sequence uint64, isKnown bool) {
	m := q.startSearch(last, false)
	for m.remaining > 0 && m.err == nil {
		if sequences := q.takeMatches(m, 1); len(sequences) > 0 {
			return sequences[0], true
		}
	}
	return 0, m.err == nil
}
