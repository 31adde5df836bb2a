// Package query serves the lists of the API from a snapshot of a ledger.
package query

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
	"github.com/cuvane/cuvane/internal/core/history/paymentindex"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// A page ends early, with a cursor, once it has cost PageBudget. The unit is about a microsecond of
// CPU with a warm cache, so a filter that matches nothing cannot make a page slow. It also ends a
// page at about 2 MB of stored bytes. Skipped items cost a quarter as much for their bytes.
const (
	PageBudget     = 25_000
	scanCost       = 1
	pointReadCost  = 8
	SignatureCost  = 50
	bytesPerCost   = 80
	listCursorBase = 36
)

// maxLoadsPerPage also ends a page early. Each load waits for an object store or a peer.
const maxLoadsPerPage = 32

// Lister serves the lists of one business for one caller from a snapshot. It is independent of its
// Ledger, so any one goroutine may use it. Each list checks the caller's role and returns errors as
// the Ledger's reads do. cursor is empty or a page's NextCursor, and limit is at least 1.
type Lister struct {
	// IsLate, if set, reports whether the call has no time for further loads. A page that has made any then ends early.
	IsLate func() bool

	store    state.Store
	snapshot disk.Snapshot
	// searcher is nil unless the snapshot has history segments.
	searcher   paymentindex.Searcher
	caller     api.Key
	businessID string
	now        int64
	meta       record.Metadata
	// walletRecords holds wallets without their policies, which a list of payments does not need.
	walletRecords map[string]*state.Wallet
	budget        int
	// startLoadCount is the result of getLoadCount at the start of the page, or after its latest prefetch. hasWaited says
	// that a search or a load has preceded that.
	startLoadCount int
	hasWaited      bool
}

// NewLister takes ownership of snapshot, whose metadata is meta. now is the cluster's Unix time in milliseconds.
func NewLister(snapshot disk.Snapshot, e state.Environment, meta record.Metadata, caller api.Key, businessID string, now int64) *Lister {
	searcher, _ := snapshot.(paymentindex.Searcher)
	return &Lister{
		store: state.NewStore(snapshot, e, state.NewCacheBudget(api.MaxPageSize*state.CacheUnitSize)), snapshot: snapshot, searcher: searcher,
		meta: meta, caller: caller, businessID: businessID, now: max(now, meta.Head.Time),
	}
}

// Close releases the snapshot.
func (r *Lister) Close() error { return r.snapshot.Close() }

// startPage checks the caller's role in the business, or in the wallet if walletID is set.
func (r *Lister) startPage(allowed state.RoleSet, walletID string) (b *state.Business, w *state.Wallet, err error) {
	r.store.Wallets.Trim()
	r.store.KeyBatches.Trim()
	r.budget, r.walletRecords = PageBudget, make(map[string]*state.Wallet)
	r.startLoadCount, r.hasWaited = r.getLoadCount(), false
	b, w, problem := r.store.Authorize(r.caller, allowed, r.businessID, walletID, r.now)
	return b, w, r.store.CheckRead(problem)
}

func (r *Lister) spend(cost, size int) { r.budget -= cost + size/bytesPerCost }

func (r *Lister) isPageFull(itemCount, limit int) bool {
	return itemCount >= limit || r.budget <= 0 || r.store.Err != nil || r.getLoadCount()-r.startLoadCount >= maxLoadsPerPage || r.isPageLate()
}

func (r *Lister) isPageLate() bool { return r.getLoadCount() > r.startLoadCount && r.isLate() }

func (r *Lister) isLate() bool { return r.IsLate != nil && r.IsLate() }

func (r *Lister) getLoadCount() int {
	if counter, hasSegments := r.snapshot.(disk.LoadCounter); hasSegments {
		return counter.GetLoadCount()
	}
	return 0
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

// ListWallets lists for admins and readers the wallets whose IDs start with prefix and, ignoring case, contain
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
	b, _, err := r.startPage(state.FullReadRoles, "")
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
		if r.spend(scanCost, 0); r.budget < PageBudget/2 {
			page.NextCursor = id
			return false
		}
		if strings.Contains(strings.ToLower(id), search) {
			ids = append(ids, id)
		}
		return len(ids) <= limit
	})
	reservations := r.sumReservations(b)
	payeeBudget := max(limit*payeesPerPageItem, minPagePayeeBudget)
	for i, id := range ids {
		if r.isPageFull(i, limit) {
			page.NextCursor = id
			break
		}
		if w := r.store.LoadWallet(b, id); w != nil {
			if payeeBudget -= len(w.Policy.Payees); payeeBudget < 0 && i > 0 {
				page.NextCursor = id
				break
			}
			w.Reservations = reservations[id]
			page.Items = append(page.Items, r.store.DescribeWalletTo(r.caller, b, w, r.now))
			r.spend(len(w.Policy.AgentLimits)*pointReadCost, 0)
			r.spendOnWallet(w)
		}
	}
	return page, r.store.Err
}

// readWallet is LoadWallet, and charges the page for a wallet that is not cached.
func (r *Lister) readWallet(b *state.Business, id string) *state.Wallet {
	_, isCached := r.store.Wallets.Get(state.WalletKey{BusinessNumber: b.Number, ID: id})
	w := r.store.LoadWallet(b, id)
	if w != nil && !isCached {
		r.spendOnWallet(w)
	}
	return w
}

func (r *Lister) spendOnWallet(w *state.Wallet) {
	r.spend(2*pointReadCost, len(api.Address{}.Bytes)*(len(w.Policy.Payees)+len(w.Policy.Agents)))
}

// scanWalletIDs visits in order the IDs of b's wallets that have prefix, from start on. start is empty or has prefix.
func (r *Lister) scanWalletIDs(b *state.Business, prefix, start string, visit func(id string) bool) {
	keyPrefix := r.store.MakeWalletKey(state.PrefixWallet, state.WalletKey{BusinessNumber: b.Number, ID: prefix})
	idOffset := len(keyPrefix) - len(prefix)
	r.store.Scan(keyPrefix, []byte(strings.TrimPrefix(start, prefix)), false, func(key, _ []byte) bool { return visit(string(key[idOffset:])) })
}

// sumReservations returns the reserved amount and fees of each wallet of b, and sets those of b and its groups.
func (r *Lister) sumReservations(b *state.Business) map[string]policy.Reservations {
	byWallet := make(map[string]policy.Reservations)
	b.ResetReservations()
	r.store.Scan(r.store.MakeBusinessKey(state.PrefixOpenPayment, b.Number), nil, false, func(key, value []byte) bool {
		var record record.OpenPayment
		if r.store.DecodeValue(key, value, record.Read) && record.Phase.IsReserved() && record.UsesBudget() {
			sum, scope, fee := byWallet[record.Wallet], record.GetScope(), policy.ConvertFee(record.Fee, record.Intent.Payee.Chain)
			sum.Total, sum.Fees = sum.Total+record.Intent.Amount, sum.Fees+record.Fee
			sum.AddScoped(scope, record.Agent, record.Intent.Amount)
			sum.AddScopedFee(scope, record.Agent, fee)
			byWallet[record.Wallet] = sum
			r.store.LoadCounters(b, record.GetGroup()).Reserve(record.GetSharedAmount(), scope.SelectFee(policy.ScopeSharedFees, fee))
		}
		return r.store.Err == nil
	})
	return byWallet
}

// ListChanges lists for admins and readers the changes that wait for a quorum, oldest first.
func (r *Lister) ListChanges(cursor string, limit int) (page api.Page[api.Change], err error) {
	b, _, err := r.startPage(state.FullReadRoles, "")
	if err != nil {
		return page, err
	}
	// The position is a time and an ID, so that it stays valid when earlier proposals are removed.
	getPosition := func(p record.Proposal) string { return fmt.Sprintf("%012x%s", p.CreatedAt, p.ID) }
	if cursor != "" && len(cursor) != len(getPosition(record.Proposal{})) {
		return page, newInvalidCursor(cursor)
	}
	proposals := slices.SortedFunc(slices.Values(b.Proposals), func(p, q record.Proposal) int {
		return cmp.Or(cmp.Compare(p.CreatedAt, q.CreatedAt), bytes.Compare(p.ID[:], q.ID[:]))
	})
	for _, p := range proposals {
		if p.IsExpired(r.now) || getPosition(p) < cursor {
			continue
		}
		if r.isPageFull(len(page.Items), limit) {
			page.NextCursor = getPosition(p)
			break
		}
		c := r.store.LoadProposal(b, p.ID)
		change := r.store.DescribeProposal(c, &p)
		if !b.Policy.IsAdmin(p.Proposer) {
			change.RemovedProposer = p.Proposer
		}
		if change.Rotation != nil {
			check := r.store.CheckRotatedWallets(r.caller, b, change.Rotation, r.readWallet)
			change.IsObsolete = check.Problem != nil || check.IsInEffect
		} else if change.Batch != nil {
			change.IsObsolete = r.store.CheckBatchFreezeCount(r.caller, b, change.Batch, r.readWallet) != nil
		}
		page.Items = append(page.Items, *change)
		r.spend(pointReadCost, 2*len(c.Content))
	}
	return page, r.store.Err
}

func (r *Lister) readEvent(b *state.Business, sequence uint64) *record.Event {
	event, size := r.store.LoadEvent(b, sequence)
	r.spend(pointReadCost, size)
	return event
}

// scanEvents visits the events from sequence start on. An event is valid only during its visit. It is
// charged afterwards, so a page gets past its first event however large that is.
func (r *Lister) scanEvents(b *state.Business, start uint64, descending bool, visit func(sequence uint64, event *record.Event) bool) {
	r.store.Scan(r.store.MakeBusinessKey(state.PrefixEvent, b.Number), binary.BigEndian.AppendUint64(nil, start), descending,
		func(key, value []byte) bool {
			var event record.Event
			defer r.spend(scanCost, len(value)/4)
			return r.store.DecodeValue(key, value, event.Read) && visit(state.ReadSerial(key), &event)
		})
}

// describePayment returns a value that does not alias record, or nil after an error.
func (r *Lister) describePayment(b *state.Business, record *record.Payment) *api.Payment {
	w := r.walletRecords[record.Wallet]
	if w == nil {
		w = &state.Wallet{WalletKey: state.WalletKey{BusinessNumber: b.Number, ID: record.Wallet}}
		var found bool
		if w.WalletRecord, found = r.store.LoadWalletRecord(w.WalletKey); !found && !record.IsLost() {
			r.store.Fail(fmt.Errorf("load wallet %q: %w", record.Wallet, state.ErrMissingKey))
			return nil
		}
		r.walletRecords[record.Wallet] = w
	}
	payment := r.store.RestorePayment(b, w, record).Describe()
	payment.Transaction, payment.Signature = bytes.Clone(payment.Transaction), bytes.Clone(payment.Signature)
	r.spend(scanCost, len(payment.Transaction)+len(payment.Intent.Description))
	return payment
}
