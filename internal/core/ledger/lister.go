package ledger

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// A page ends early, with a cursor, once it has cost pageBudget. The unit is about a microsecond of
// CPU with a warm cache, so a filter that matches nothing cannot make a page slow. It also ends a
// page at about 2 MB of stored bytes. Skipped items cost a quarter as much for their bytes.
const (
	pageBudget     = 25_000
	scanCost       = 1
	pointReadCost  = 8
	signatureCost  = 50
	bytesPerCost   = 80
	listCursorBase = 36
)

// Lister serves the lists of one business for one caller from a snapshot. It is independent of its
// Ledger, so any one goroutine may use it. Each list checks the caller's role and returns errors as
// the Ledger's reads do. cursor is empty or a page's NextCursor, and limit is at least 1.
type Lister struct {
	store
	snapshot   disk.Snapshot
	caller     api.Key
	businessID string
	now        int64
	metadata
	// walletRecords holds wallets without their policies, which a list of payments does not need.
	walletRecords map[string]*wallet
	budget        int
}

// CheckAnyRole returns the error that every list gives a caller without a role in the business, or in
// the wallet if walletID is set. Anyone can make a key, so it must precede OpenLister, which is costly.
// An empty businessID stands for the list of businesses.
func (l *Ledger) CheckAnyRole(caller api.Key, businessID, walletID string, now int64) error {
	if businessID == "" {
		return l.checkRead(l.authorizePlatform(caller))
	}
	_, _, problem := l.authorize(caller, roleAdmin|roleApprover|roleAgent, businessID, walletID, l.startRead(now))
	return l.checkRead(problem)
}

// OpenLister flushes, and returns a Lister of the state at the head. The caller must close it.
func (l *Ledger) OpenLister(caller api.Key, businessID string, now int64) (*Lister, error) {
	if err := l.Flush(); err != nil {
		return nil, err
	}
	return NewLister(l.state.NewSnapshot(), l.environment, l.metadata, caller, businessID, now), nil
}

// NewLister takes ownership of snapshot, whose metadata is meta. now is the cluster's Unix time in milliseconds.
func NewLister(snapshot disk.Snapshot, e environment, meta metadata, caller api.Key, businessID string, now int64) *Lister {
	return &Lister{
		store: newStore(snapshot, e, NewCacheBudget(api.MaxPageSize*cacheUnitSize)), snapshot: snapshot,
		metadata: meta, caller: caller, businessID: businessID, now: max(now, meta.head.Time),
	}
}

// Close releases the snapshot.
func (r *Lister) Close() error { return r.snapshot.Close() }

// startPage checks the caller's role in the business, or in the wallet if walletID is set.
func (r *Lister) startPage(allowed roleSet, walletID string) (b *business, w *wallet, err error) {
	r.wallets.trim()
	r.keyBatches.trim()
	r.budget, r.walletRecords = pageBudget, make(map[string]*wallet)
	b, w, problem := r.authorize(r.caller, allowed, r.businessID, walletID, r.now)
	return b, w, r.checkRead(problem)
}

func (r *Lister) spend(cost, size int) { r.budget -= cost + size/bytesPerCost }

func (r *Lister) isPageFull(itemCount, limit int) bool {
	return itemCount >= limit || r.budget <= 0 || r.err != nil
}

// A cursor names the next item of a list: a letter for the kind of position, and a number.
func formatCursor(kind byte, position uint64) string {
	return string(kind) + strconv.FormatUint(position, listCursorBase)
}

func parseCursor(cursor, kinds string) (kind byte, position uint64, err error) {
	if cursor == "" {
		return 0, 0, nil
	}
	position, err = strconv.ParseUint(cursor[1:], listCursorBase, 63)
	if err != nil || position == 0 || strings.IndexByte(kinds, cursor[0]) < 0 {
		return 0, 0, newInvalidCursor(cursor)
	}
	return cursor[0], position, nil
}

func newInvalidCursor(cursor string) error {
	return api.NewProblem(api.ProblemInvalidRequest, "cursor %.160q is not a next_cursor of this list", cursor)
}

// ListWallets lists for admins the wallets whose IDs start with prefix and, ignoring case, contain
// search, by ID. It leaves out those whose keys are still being generated.
func (r *Lister) ListWallets(prefix, search, cursor string, limit int) (api.Page[api.Wallet], error) {
	page, err := r.ListAllWallets(prefix, search, cursor, limit)
	page.Items = slices.DeleteFunc(page.Items, func(w api.Wallet) bool { return w.Address == api.Address{} })
	return page, err
}

// A page of several wallets has at most payeesPerPageItem payees for each item of its limit, so that a client on a
// slow link can bound the response. minPagePayeeBudget takes about a second at 2 Mbit/s.
const (
	payeesPerPageItem  = 100
	minPagePayeeBudget = 5000
)

// ListAllWallets is ListWallets with the wallets whose keys are still being generated.
func (r *Lister) ListAllWallets(prefix, search, cursor string, limit int) (page api.Page[api.Wallet], err error) {
	b, _, err := r.startPage(roleAdmin, "")
	if err != nil {
		return page, err
	}
	if cursor != "" && (api.CheckID("cursor", cursor) != nil || !strings.HasPrefix(cursor, prefix)) {
		return page, newInvalidCursor(cursor)
	}
	var ids []string
	search = strings.ToLower(search)
	r.scanWalletIDs(b, prefix, cursor, func(id string) bool {
		// Half of the budget is left for loading the matches, so that each page makes progress.
		if r.spend(scanCost, 0); r.budget < pageBudget/2 {
			page.NextCursor = id
			return false
		}
		if strings.Contains(strings.ToLower(id), search) {
			ids = append(ids, id)
		}
		return len(ids) <= limit
	})
	var reservations map[string]policy.Reservations
	reservations, b.reserved = r.sumReservations(b)
	payeeBudget := max(limit*payeesPerPageItem, minPagePayeeBudget)
	for i, id := range ids {
		if r.isPageFull(i, limit) {
			page.NextCursor = id
			break
		}
		if w := r.loadWallet(b, id); w != nil {
			if payeeBudget -= len(w.policy.Payees); payeeBudget < 0 && i > 0 {
				page.NextCursor = id
				break
			}
			w.reservations = reservations[id]
			page.Items = append(page.Items, r.describeWallet(b, w, r.now))
			r.spendOnWallet(w)
		}
	}
	return page, r.err
}

// readWallet is loadWallet, and charges the page for a wallet that is not cached.
func (r *Lister) readWallet(b *business, id string) *wallet {
	_, isCached := r.wallets.get(walletKey{b.number, id})
	w := r.loadWallet(b, id)
	if w != nil && !isCached {
		r.spendOnWallet(w)
	}
	return w
}

func (r *Lister) spendOnWallet(w *wallet) {
	r.spend(2*pointReadCost, len(api.Address{}.Bytes)*(len(w.policy.Payees)+len(w.policy.Agents)))
}

// scanWalletIDs visits in order the IDs of b's wallets that have prefix, from start on. start is empty or has prefix.
func (r *Lister) scanWalletIDs(b *business, prefix, start string, visit func(id string) bool) {
	keyPrefix := r.makeWalletKey(prefixWallet, walletKey{b.number, prefix})
	idOffset := len(keyPrefix) - len(prefix)
	r.scan(keyPrefix, []byte(strings.TrimPrefix(start, prefix)), false, func(key, _ []byte) bool { return visit(string(key[idOffset:])) })
}

// sumReservations returns the reserved amount and fees of each wallet of b, and the amount of all together.
func (r *Lister) sumReservations(b *business) (byWallet map[string]policy.Reservations, total api.Amount) {
	byWallet = make(map[string]policy.Reservations)
	r.scan(r.makeBusinessKey(prefixOpenPayment, b.number), nil, false, func(key, value []byte) bool {
		var record openPaymentRecord
		if r.decodeValue(key, value, record.read) && record.phase.isReserved() && record.usesBudget() {
			sum := byWallet[record.Wallet]
			sum.Total, sum.Fees = sum.Total+record.Intent.Amount, sum.Fees+record.fee
			byWallet[record.Wallet], total = sum, total+record.Intent.Amount
		}
		return r.err == nil
	})
	return byWallet, total
}

// ListChanges lists for admins the changes that wait for a quorum, oldest first.
func (r *Lister) ListChanges(cursor string, limit int) (page api.Page[api.Change], err error) {
	b, _, err := r.startPage(roleAdmin, "")
	if err != nil {
		return page, err
	}
	// The position is a time and an ID, so that it stays valid when earlier proposals are removed.
	getPosition := func(p proposal) string { return fmt.Sprintf("%012x%s", p.createdAt, p.id) }
	if cursor != "" && len(cursor) != len(getPosition(proposal{})) {
		return page, newInvalidCursor(cursor)
	}
	proposals := slices.SortedFunc(slices.Values(b.proposals), func(p, q proposal) int {
		return cmp.Or(cmp.Compare(p.createdAt, q.createdAt), bytes.Compare(p.id[:], q.id[:]))
	})
	for _, p := range proposals {
		if p.isExpired(r.now) || getPosition(p) < cursor {
			continue
		}
		if r.isPageFull(len(page.Items), limit) {
			page.NextCursor = getPosition(p)
			break
		}
		c := r.loadProposal(b, p.id)
		change := r.describeChange(c, p.createdAt)
		if change.Rotation != nil {
			check := r.checkRotatedWallets(r.caller, b, change.Rotation, r.readWallet)
			change.IsObsolete = check.problem != nil || check.isInEffect
		}
		page.Items = append(page.Items, *change)
		r.spend(pointReadCost, 2*len(c.content))
	}
	return page, r.err
}

// ListEvents lists the events with a sequence above after, oldest first. Admins get all of them, and
// approvers those of payments. NextCursor is always set: it is the after of the next call, in decimal.
func (r *Lister) ListEvents(after uint64, limit int) (page api.Page[api.Event], err error) {
	b, _, err := r.startPage(roleAdmin|roleApprover, "")
	if err != nil {
		return page, err
	}
	count, problem := r.countEventsThrough(b, after)
	if err := r.checkRead(problem); err != nil {
		return page, err
	}
	if count < b.eventCount {
		r.scanEvents(b, count+1, false, func(position uint64, event *Event) bool {
			sequence := r.sequenceOffset + position
			item := api.Event{Sequence: sequence, Time: convertTime(event.Time)}
			switch {
			case r.isSuperseded(b, position, event):
			case event.Payment != nil:
				item.Payment = r.describePayment(b, event.Payment)
			case !b.policy.IsAdmin(r.caller):
			case event.Pending != nil:
				item.PendingChange = event.Pending
			default:
				r.restoreContent(b, event)
				item.Change = r.describeChangeEvent(event)
				r.spend(0, len(event.Change.content))
			}
			if after = sequence; item.Payment != nil || item.Change != nil || item.PendingChange != nil {
				page.Items = append(page.Items, item)
			}
			return !r.isPageFull(len(page.Items), limit)
		})
	}
	page.NextCursor, page.LastSequence = strconv.FormatUint(after, 10), r.sequenceOffset+b.eventCount
	return page, r.err
}

func (r *Lister) readEvent(b *business, sequence uint64) *Event {
	event, size := r.loadEvent(b, sequence)
	r.spend(pointReadCost, size)
	return event
}

// scanEvents visits the events from sequence start on. An event is valid only during its visit. It is
// charged afterwards, so a page gets past its first event however large that is.
func (r *Lister) scanEvents(b *business, start uint64, descending bool, visit func(sequence uint64, event *Event) bool) {
	r.scan(r.makeBusinessKey(prefixEvent, b.number), binary.BigEndian.AppendUint64(nil, start), descending,
		func(key, value []byte) bool {
			var event Event
			defer r.spend(scanCost, len(value)/4)
			return r.decodeValue(key, value, event.read) && visit(readSerial(key), &event)
		})
}

// describePayment returns a value that does not alias record, or nil after an error.
func (r *Lister) describePayment(b *business, record *PaymentRecord) *api.Payment {
	w := r.walletRecords[record.Wallet]
	if w == nil {
		w = &wallet{walletKey: walletKey{b.number, record.Wallet}}
		var found bool
		if w.walletRecord, found = r.loadWalletRecord(w.walletKey); !found {
			r.fail(fmt.Errorf("load wallet %q: %w", record.Wallet, errMissingKey))
			return nil
		}
		r.walletRecords[record.Wallet] = w
	}
	payment := r.restorePayment(b, w, record).Describe()
	payment.Transaction, payment.Signature = bytes.Clone(payment.Transaction), bytes.Clone(payment.Signature)
	r.spend(scanCost, len(payment.Transaction)+len(payment.Intent.Description))
	return payment
}
