package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk/memorydisk"
	"github.com/cuvane/cuvane/internal/core/history"
	"github.com/cuvane/cuvane/internal/core/history/historytest"
	"github.com/cuvane/cuvane/internal/core/ledger/query"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// An indexedReplica has the entries of a fixture, with its older events in segments.
type indexedReplica struct {
	evictingState
	ledger  *Ledger
	indexes historytest.Store
	now     time.Duration
	limits  history.Limits
}

// newIndexedReplica writes no index, like an earlier release.
func (f *fixture) newIndexedReplica(limits history.Limits) *indexedReplica {
	r := &indexedReplica{limits: limits}
	r.stored = memorydisk.New().State()
	r.ledger = openLedger(r.stored, NoObserver{}, 0)
	for i, entry := range f.entries {
		f.check(r.ledger.Apply(uint64(i+1), entry))
	}
	f.check(r.ledger.Flush())
	r.restart(nil)
	r.EvictBacklog()
	r.restart(&r.indexes)
	return r
}

func (r *indexedReplica) restart(indexes history.Store) {
	r.State = history.NewService(history.Config{
		Limits: r.limits, CacheSize: 8 << 20, Store: &r.segments, Indexes: indexes, Runner: r,
		Logger: slog.New(slog.DiscardHandler), ListPeers: func(cluster.Shard, uint64) []cluster.NodeID { return nil },
	}).OpenBlocking(0, r.stored)
	r.ledger = openLedger(r.State, NoObserver{}, 0)
}

func (r *indexedReplica) runTick() history.Status {
	r.now += time.Minute
	r.Tick(r.now)
	status := r.Maintain(true)
	r.WaitUntilClosed(nil)
	return status
}

func (r *indexedReplica) waitForIndexes(t testing.TB) {
	t.Helper()
	for range 1000 {
		if r.runTick(); r.runTick().UnindexedCount+r.runTick().UnindexedCount == 0 {
			return
		}
	}
	t.Fatalf("%d tables remain unindexed", r.runTick().UnindexedCount)
}

func (r *indexedReplica) copyIndexes() map[string]string {
	objects := map[string]string{}
	for _, name := range r.indexes.ListNames() {
		objects[name] = string(r.indexes.GetObject(name))
	}
	return objects
}

// damageIndexes deletes, truncates or changes about a third of the tables.
func (r *indexedReplica) damageIndexes(random *rand.Rand) {
	names, objects := r.indexes.ListNames(), r.copyIndexes()
	r.indexes.DeleteAll()
	for _, name := range names {
		object := []byte(objects[name])
		switch random.IntN(12) {
		case 0:
			continue
		case 1:
			object = object[:random.IntN(len(object))]
		case 2:
			object[random.IntN(min(len(object), 400))]++
		case 3:
			object = []byte(objects[pick(random, names...)])
		}
		_ = r.indexes.Put(name, object)
	}
}

// A listedPayment has the fields of a final payment that totals use.
type listedPayment struct {
	api.Payment
	group string
	fee   uint64
}

// listFinalPayments takes the groups from the events, and the fees from the check of each whole transaction.
func (f *fixture) listFinalPayments() (payments []listedPayment) {
	lister, b, groups := f.openLister(admin1.key), f.store.LoadBusiness("acme"), map[[2]string]string{}
	for sequence := range b.EventCount {
		if event, _ := f.store.LoadEvent(b, sequence+1); event.Payment != nil {
			groups[[2]string{event.Payment.Wallet, event.Payment.RequestID}] = event.Payment.GetGroup()
		}
	}
	for _, p := range collectPages(func(cursor string) (api.Page[api.Payment], error) {
		return lister.ListPayments(api.PaymentFilter{}, cursor, api.MaxPageSize)
	}) {
		listed := listedPayment{Payment: p, group: groups[[2]string{p.Wallet, p.RequestID}]}
		if p.Status == api.StatusSigned {
			w := f.store.LoadWallet(b, p.Wallet)
			transfer := w.MakeTransfer(&p.Intent)
			if p.Withdrawal != nil {
				transfer = chain.NewWithdrawalTransfer(w.Address, p.Withdrawal)
			}
			accepted, reason := w.Chain.Check(p.Transaction, transfer, chain.GetWidestLimits(f.now))
			expectEqual(f.t, "reason", reason, nil)
			listed.fee = accepted.Fee
		}
		if p.Status.IsFinal() {
			payments = append(payments, listed)
		}
	}
	return payments
}

func (p *listedPayment) getKey(by api.Dimension) string {
	keys := map[api.Dimension]string{api.ByWallet: p.Wallet, api.ByGroup: p.group, api.ByPayee: p.Intent.Payee.String()}
	if p.Agent != (api.Key{}) {
		keys[api.ByAgent] = p.Agent.String()
	}
	return keys[by]
}

func compareTotals(a, b api.Totals) int {
	return cmp.Or(strings.Compare(a.Key, b.Key), strings.Compare(a.Day, b.Day))
}

func sumPayments(payments []listedPayment, filter api.TotalsFilter) []api.Totals {
	sums := map[[2]string]api.Totals{}
	for _, p := range payments {
		key := [2]string{p.getKey(filter.By)}
		if p.Status == api.StatusRefused || cmp.Or(filter.Key, key[0]) != key[0] || p.DecidedAt.Before(filter.Since) || !filter.Until.IsZero() && !p.DecidedAt.Before(filter.Until) {
			continue
		}
		if filter.IsDaily {
			key[1] = p.DecidedAt.Format(time.DateOnly)
		}
		totals := sums[key]
		sum := &totals.Purchases
		switch {
		case p.Status == api.StatusFailed:
			sum = &totals.Failed
		case p.Withdrawal != nil:
			sum = &totals.Withdrawals
		case p.PayeeWallet != "":
			sum = &totals.InternalTransfers
		}
		sum.Count, sum.Amount, totals.MaxFeesLamports[0] = sum.Count+1, sum.Amount+p.Intent.Amount, totals.MaxFeesLamports[0]+p.fee
		totals.Key, totals.Day = key[0], key[1]
		sums[key] = totals
	}
	return slices.SortedFunc(maps.Values(sums), compareTotals)
}

// compareQueries compares random totals with sums of payments, and random lists with those of the fixture, which has no segments.
func (f *fixture) compareQueries(r *indexedReplica, payments []listedPayment, random *rand.Rand, stage string) {
	lister, scanning := must(r.ledger.OpenLister(admin1.key, "acme", f.now)), f.openLister(admin1.key)
	defer func() { f.check(lister.Close()) }()
	drawTime := func(unit time.Duration) time.Time {
		return pick(random, time.Time{}, pick(random, payments...).DecidedAt.Add(time.Duration(random.IntN(2))*unit).Truncate(unit))
	}
	for range 6 {
		sample, limit, isLate := pick(random, payments...), 1+random.IntN(8<<random.IntN(5)), random.IntN(3) == 0
		callCount := 0
		lister.IsLate = func() bool {
			callCount++
			return isLate && callCount < 40
		}
		totalsFilter := api.TotalsFilter{
			By: pick(random, "", api.ByWallet, api.ByPayee, api.ByAgent, api.ByGroup), IsDaily: random.IntN(2) == 0, Since: drawTime(24 * time.Hour), Until: drawTime(24 * time.Hour),
		}
		totalsFilter.Key = pick(random, "", "", sample.getKey(totalsFilter.By))
		totals := collectPages(func(cursor string) (page api.Page[api.Totals], err error) {
			for range 40 {
				if page, err = lister.ListTotals(totalsFilter, cursor, limit); !isLate || summarizeError(err) != "unavailable" {
					break
				}
			}
			return page, err
		})
		slices.SortStableFunc(totals, compareTotals)
		expectEqual(f.t, fmt.Sprintf("%s: totals of %+v", stage, totalsFilter), totals, sumPayments(payments, totalsFilter))

		filter := api.PaymentFilter{
			Wallet: pick(random, "", sample.Wallet), Payee: pick(random, api.Address{}, sample.Intent.Payee, pick(random, payments...).Intent.Payee),
			Agent: pick(random, api.Key{}, api.Key{}, sample.Agent), Status: pick(random, "", "", sample.Status), Since: drawTime(time.Millisecond), Until: drawTime(time.Millisecond),
		}
		listPayments := func(lister *query.Lister) []api.Payment {
			return collectPages(func(cursor string) (api.Page[api.Payment], error) {
				page, err := lister.ListPayments(filter, cursor, limit)
				expectEqual(f.t, "the page is within its limit", len(page.Items) <= limit, true)
				return page, err
			})
		}
		expectEqual(f.t, fmt.Sprintf("%s: payments of %+v", stage, filter), listPayments(lister), listPayments(scanning))
	}
}

// checkIndexedQueries compares the answers before, during and after the indexing, and with damaged and rebuilt indexes.
func (f *fixture) checkIndexedQueries(seed uint64) []listedPayment {
	random, payments := rand.New(rand.NewPCG(seed, 9)), f.listFinalPayments()
	if len(payments) == 0 {
		return nil
	}
	r := f.newIndexedReplica(history.Limits{SegmentSize: pick(random, 1, 300, 1500), PageSize: 400, MinAge: pick(random, time.Millisecond, 8*time.Hour)})
	r.indexes.ReadErr = errors.New("the store is down")
	f.compareQueries(r, payments, random, "unreadable")
	r.indexes.ReadErr = nil
	r.restart(&r.indexes)
	f.compareQueries(r, payments, random, "unindexed")
	r.runTick()
	f.compareQueries(r, payments, random, "partly indexed")
	r.waitForIndexes(f.t)
	intact := r.copyIndexes()
	r.restart(&r.indexes)
	f.compareQueries(r, payments, random, "indexed")
	expectEqual(f.t, "unindexed tables", r.Maintain(true).UnindexedCount, 0)

	r.WaitUntilClosed(nil)
	r.damageIndexes(random)
	r.restart(&r.indexes)
	f.compareQueries(r, payments, random, "damaged")
	for _, segment := range must(r.ListSegments()) {
		f.check(r.VerifyIndexes(segment, func(int) error { return nil }))
	}
	r.waitForIndexes(f.t)
	expectEqual(f.t, "the rebuilt tables are the same", maps.Equal(r.copyIndexes(), intact), true)
	f.compareQueries(r, payments, random, "rebuilt")
	return payments
}

func TestIndexedQueriesMatchAFullScan(t *testing.T) {
	slowtest.SkipIfShort(t)
	var all []listedPayment
	for seed := range uint64(4) {
		s := newSimulation(t, 2000+seed)
		s.hasSharedCaps, s.hasDirectRounds = true, seed%2 == 0
		s.addBusinessEdit()
		s.addWalletEdit("w")
		s.applyCommands()
		s.run(100 + 100*int(seed))
		s.mirror = nil
		all = append(all, s.checkIndexedQueries(seed)...)
	}
	for seed := range uint64(8) {
		h := recoveryHistory{newEmptyFixture(t, seed), rand.New(rand.NewPCG(seed, 4)), seed%2 == 0}
		h.mirror = nil
		h.expect(h.call(platform, "PUT", "", newBusinessPolicy()), "ok")
		for range 60 {
			switch choice := h.IntN(12); {
			case choice == 0:
				h.applyRandomRecovery()
			case choice < 4 && h.mayHaveLostPayments(h.store.LoadBusiness("acme")):
				h.sendRandomList()
			case choice == 4:
				h.advance(pick(h.Rand, time.Second, 6*time.Minute, 23*time.Hour))
			case choice < 9:
				h.sendRandomPayment()
			default:
				h.sendDirectPayment()
			}
		}
		all = append(all, h.checkIndexedQueries(seed)...)
	}
	totals := sumPayments(all, api.TotalsFilter{By: api.ByGroup})
	if len(totals) < 2 || totals[0].Purchases.Count == 0 || totals[0].Failed.Count == 0 {
		t.Errorf("the seeds reached only the totals %+v, expected groups, purchases and failed payments", totals)
	}
}
