package query

import (
	"encoding/binary"
	"math"
	"strings"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// The kinds of cursor in a list of payments.
const (
	cursorOpen   = 'o' // a payment ID
	cursorFinal  = 'f' // an event's sequence
	cursorSearch = 's' // the next probe of searchLastEvent
	cursorWallet = 'w' // a wallet's ID, in a search of all wallets for a request ID
)

// paymentQuery is one page of ListPayments in progress.
type paymentQuery struct {
	*Lister
	business *state.Business
	wallet   *state.Wallet // nil unless the filter names one
	filter   api.PaymentFilter
	limit    int
	page     api.Page[api.Payment]
	// lastUnverified is zero unless the filter selects failed payments. Up to that event, they include those that are
	// recorded as signed with an invalid signature, which no linked list of unsigned payments holds.
	lastUnverified uint64
	// isLimited is the result of state.IsLimitedAgent for the caller.
	isLimited bool
	// lastEvent is nil until searchLastEvent has finished.
	lastEvent *uint64
	// currentKeys caches findCurrentKey.
	currentKeys map[api.Key]api.Key
}

// ListPayments lists the open payments that match filter and then the final ones, each newest first.
// Admins and approvers may call it, and a wallet's agents if filter names their wallet. A payment
// that becomes final between two pages is never missed, but may appear in both. With
// filter.RequestID, the final payments are in the order of their wallets.
func (r *Lister) ListPayments(filter api.PaymentFilter, cursor string, limit int) (api.Page[api.Payment], error) {
	const allowed = state.FullReadRoles | state.RoleApprover | state.RoleAgent
	b, w, err := r.startPage(allowed, filter.Wallet)
	if err != nil {
		return api.Page[api.Payment]{}, err
	}
	// A step moves payments to the head of the list, where later pages would miss them.
	if err := r.store.CheckRead(r.store.CheckNoPendingRefusals(b)); err != nil {
		return api.Page[api.Payment]{}, err
	}
	q := paymentQuery{Lister: r, business: b, wallet: w, filter: filter, limit: limit, isLimited: w != nil && state.IsLimitedAgent(r.caller, allowed, b, w)}
	if filter.Status == api.StatusFailed {
		q.lastUnverified = r.store.FindLastUnverifiedEvent(b, r.meta.Version)
	}
	if start, isWalletCursor := strings.CutPrefix(cursor, string(cursorWallet)); isWalletCursor && filter.RequestID != "" && w == nil {
		q.findFinalByRequestID(start)
		return q.page, r.store.Err
	}
	kind, position, err := parseCursor(cursor, string([]byte{cursorOpen, cursorFinal, cursorSearch}))
	if err != nil || kind != cursorOpen && position > b.EventCount || kind == cursorSearch && filter.Until.IsZero() {
		return q.page, newInvalidCursor(cursor)
	}
	var probe uint64
	if kind == cursorSearch {
		probe, position = position, 0
	} else if kind != cursorFinal {
		if !filter.Status.IsFinal() {
			q.listOpen(position)
		}
		position = 0
	}
	switch {
	case q.page.NextCursor != "" || filter.Status != "" && !filter.Status.IsFinal():
	case filter.RequestID != "":
		q.findFinalByRequestID("")
	case position == 0 && !filter.Until.IsZero() && q.endPageInSearch(probe):
	case q.needsSearch():
		q.searchFinal(position)
	case w == nil && !q.selectsUnsigned() || position != 0 && position <= q.lastUnverified:
		q.scanFinal(position)
	case !q.followFinal(position):
		return api.Page[api.Payment]{}, newInvalidCursor(cursor)
	case q.page.NextCursor == "" && q.lastUnverified != 0:
		q.scanFinal(min(q.lastUnverified, q.findLastEvent()))
	}
	return q.page, r.store.Err
}

func (q *paymentQuery) selectsUnsigned() bool {
	return q.filter.Status == api.StatusRefused || q.filter.Status == api.StatusFailed
}

func (q *paymentQuery) isTooOld(logTime int64) bool {
	return !q.filter.Since.IsZero() && record.ConvertTime(logTime).Before(q.filter.Since)
}

func (q *paymentQuery) isTooNew(logTime int64) bool {
	return !q.filter.Until.IsZero() && !record.ConvertTime(logTime).Before(q.filter.Until)
}

func (q *paymentQuery) findCurrentKey(agent api.Key) api.Key {
	if q.currentKeys == nil {
		q.currentKeys = make(map[api.Key]api.Key)
	}
	if _, found := q.currentKeys[agent]; !found {
		load := policy.AgentLoader(func(key api.Key) policy.AgentSpending {
			q.spend(pointReadCost, 0)
			return q.store.LoadAgentSpending(q.wallet, key)
		})
		q.currentKeys[agent] = load.FindCurrentKey(q.wallet.Policy, agent)
	}
	return q.currentKeys[agent]
}

func (q *paymentQuery) addIfMatching(record *record.Payment, logTime int64) {
	f := &q.filter
	if f.Wallet != "" && f.Wallet != record.Wallet || f.RequestID != "" && f.RequestID != record.RequestID ||
		f.Payee != (api.Address{}) && f.Payee != record.Intent.Payee || f.Agent != (api.Key{}) && f.Agent != record.Agent ||
		q.isTooOld(logTime) || q.isTooNew(logTime) {
		return
	}
	//guard:reject I1 ledger.TestLimitedAgentSeesOnlyItsOwnPayments
	if q.isLimited && !record.MayBelongTo(q.caller) && q.findCurrentKey(record.Agent) != q.caller {
		return
	}
	var expectedRefusal *api.Reason
	var awaitedApprovers []string
	if record.Status == api.StatusApproved || record.Status == api.StatusPendingApproval && (f.Status == "" || f.Status == record.Status || f.Status == api.StatusApproved) {
		if w := q.readWallet(q.business, record.Wallet); w != nil {
			record, expectedRefusal = state.WithCurrentApprovals(record, q.business, w), q.store.PredictRefusal(record, q.business, w)
			awaitedApprovers = state.ListAwaitedApprovers(record, q.business, w)
		}
	}
	needsVerification := f.Status == api.StatusFailed && record.Status == api.StatusSigned
	if f.Status == "" || f.Status == record.Status || needsVerification {
		payment := q.describePayment(q.business, record)
		if payment != nil && needsVerification {
			q.spend(SignatureCost, 0)
			w := q.walletRecords[record.Wallet]
			payment, _ = (&state.RecordVerifier{Chain: w.Chain, Address: w.Address}).Verify(payment)
		}
		if payment != nil && (!needsVerification || payment.Status == api.StatusFailed) {
			payment.ExpectedRefusal, payment.AwaitedApprovers = expectedRefusal, awaitedApprovers
			q.page.Items = append(q.page.Items, *payment)
		}
	}
}

func (q *paymentQuery) addFinalIfMatching(sequence uint64, event *record.Event) {
	index := len(q.page.Items)
	if q.addIfMatching(event.Payment, event.Payment.DecidedAt); index < len(q.page.Items) {
		q.describeLosses(q.business, sequence, event, &q.page.Items[index])
	}
}

// endPageIfFull sets the cursor to the item that the caller is about to examine, if there is no room.
func (q *paymentQuery) endPageIfFull(kind byte, position uint64) bool {
	if q.isPageFull(len(q.page.Items), q.limit) {
		q.page.NextCursor = formatCursor(kind, position)
	}
	return q.page.NextCursor != ""
}

func (q *paymentQuery) listOpen(startID uint64) {
	if startID == 0 {
		startID = math.MaxInt64
	}
	prefix, start := q.store.MakeBusinessKey(state.PrefixOpenPayment, q.business.Number), binary.BigEndian.AppendUint64(nil, startID)
	q.store.Scan(prefix, start, true, func(key, value []byte) bool {
		var record record.OpenPayment
		if q.endPageIfFull(cursorOpen, state.ReadSerial(key)) || !q.store.DecodeValue(key, value, record.Read) {
			return false
		}
		q.spend(scanCost, len(value)/4)
		index := len(q.page.Items)
		if q.addIfMatching(&record.Payment, record.CreatedAt); index < len(q.page.Items) && record.Phase.IsReserved() {
			q.page.Items[index].DecisionIDs = q.business.DescribeDecisionIDs(&record.CallOrder)
		}
		return true
	})
}

// findFinalByRequestID reads the index of request IDs for the filter's wallet, or for each wallet from
// startWalletID on. Its cost therefore does not depend on the number of payments.
func (q *paymentQuery) findFinalByRequestID(startWalletID string) {
	if q.wallet != nil {
		q.addFinalOfWallet(q.wallet.ID)
		return
	}
	q.scanWalletIDs(q.business, "", startWalletID, func(walletID string) bool {
		if q.isPageFull(len(q.page.Items), q.limit) {
			q.page.NextCursor = string(cursorWallet) + walletID
			return false
		}
		q.addFinalOfWallet(walletID)
		return true
	})
}

func (q *paymentQuery) addFinalOfWallet(walletID string) {
	q.spend(pointReadCost, 0)
	key := state.MakeWalletIndexKey(state.PrefixRequestID, state.WalletKey{BusinessNumber: q.business.Number, ID: walletID}, q.filter.RequestID)
	var sequence uint64
	if !q.store.Decode(q.store.CopyIndexKey(key), func(d *codec.Decoder) { sequence = d.ReadUvarint() }) {
		return
	}
	event := q.readEvent(q.business, sequence)
	if successor := q.store.FindSupersedingEvent(q.business, sequence, event); successor != 0 {
		event = q.readEvent(q.business, successor)
	}
	if event != nil && event.Payment != nil {
		q.addFinalIfMatching(sequence, event)
	}
}

// findLastEvent returns the sequence of the last event that can hold a payment from before Until.
func (q *paymentQuery) findLastEvent() uint64 {
	if q.filter.Until.IsZero() {
		return q.business.EventCount
	}
	if q.lastEvent == nil {
		q.searchLastEvent(0, func() bool { return false })
	}
	lastUnindexed := q.store.FindLastUnverifiedEvent(q.business, q.meta.Version)
	return max(lastUnindexed, *q.lastEvent)
}

// endPageInSearch runs searchLastEvent, and sets the cursor to its progress if the call has no time for more loads.
func (q *paymentQuery) endPageInSearch(probe uint64) bool {
	if next := q.searchLastEvent(probe, q.isPageLate); next != 0 {
		q.page.NextCursor = formatCursor(cursorSearch, next)
	}
	return q.page.NextCursor != ""
}

// scanFinal reads the business's events backwards from start, or from the result of findLastEvent.
func (q *paymentQuery) scanFinal(start uint64) {
	if start == 0 {
		start = q.findLastEvent()
	}
	q.scanEvents(q.business, start, true, func(sequence uint64, event *record.Event) bool {
		if q.isTooOld(event.Time) || q.endPageIfFull(cursorFinal, sequence) {
			return false
		}
		if event.Payment != nil && event.Payment.Status.IsFinal() && !q.isSuperseded(q.business, sequence, event) {
			q.addFinalIfMatching(sequence, event)
		}
		return true
	})
}

// isLinked reports whether event is a member of the linked list that the filter selects.
func (q *paymentQuery) isLinked(event *record.Event) bool {
	record := event.Payment
	return record != nil && record.Status.IsFinal() && (q.wallet == nil || record.Wallet == q.wallet.ID) &&
		(!q.selectsUnsigned() || record.Status != api.StatusSigned)
}

// seekLinked looks for a member of the linked list shortly before Until, so that the caller need not
// follow the links through all newer members. It returns 0 if there is none nearby. The list then has few
// members, and following it from its head is quick.
func (q *paymentQuery) seekLinked() (start uint64) {
	q.scanEvents(q.business, q.findLastEvent(), true, func(sequence uint64, event *record.Event) bool {
		if q.isLinked(event) {
			start = sequence
		}
		return start == 0 && q.budget > PageBudget/2
	})
	return start
}

// followFinal follows the shortest linked list that holds all matches. It returns false if start
// is not a member of that list.
func (q *paymentQuery) followFinal(start uint64) bool {
	sequence, getNext := q.business.LastUnsigned, func(links record.EventLinks) uint64 { return links.InBusiness }
	if q.wallet != nil && q.selectsUnsigned() {
		sequence, getNext = q.wallet.LastUnsigned, func(links record.EventLinks) uint64 { return links.InSubset }
	} else if q.wallet != nil {
		sequence, getNext = q.wallet.LastPayment, func(links record.EventLinks) uint64 { return links.InWallet }
	}
	prefetcher := linkPrefetcher{paymentQuery: q, next: q.countIndexedEvents()}
	if start == 0 && !q.filter.Until.IsZero() {
		isKnown := false
		if last := q.findLastEvent(); last <= prefetcher.next {
			start, isKnown = q.searchLinked(last)
		}
		if !isKnown {
			start = q.seekLinked()
		} else if start == 0 {
			return true
		}
	}
	if start != 0 {
		sequence = start
	}
	for sequence > q.lastUnverified && !q.endPageIfFull(cursorFinal, sequence) {
		if !prefetcher.prefetchFrom(sequence) {
			q.page.NextCursor = formatCursor(cursorFinal, sequence)
			break
		}
		event := q.readEvent(q.business, sequence)
		if event == nil {
			break
		}
		if !q.isLinked(event) {
			return false
		}
		if q.isTooOld(event.Time) {
			break
		}
		if !q.isSuperseded(q.business, sequence, event) {
			q.addFinalIfMatching(sequence, event)
		}
		sequence = getNext(event.Links)
	}
	return true
}
