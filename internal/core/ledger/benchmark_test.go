package ledger

import (
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger/query"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/policy"
	"github.com/cuvane/cuvane/internal/node/storage"
)

// entriesPerFlush and paymentsPerEntry give one flush for each 1,024 payments.
const entriesPerFlush, paymentsPerEntry = 64, 16

var predicts = flag.Bool("predict", false, "let BenchmarkPayments predict each entry, as a signer does")

var opensRounds = flag.Bool("direct", false, "let the benchmarks of payments use direct rounds")

var deniedPayeeCount = flag.Int("denied-payees", 0, "the length of the platform's list in the benchmarks of payments")

func openPebble(b *testing.B) disk.State {
	directory := b.TempDir()
	store := must(storage.Open(storage.Options{
		DataDir: filepath.Join(directory, "data"), AnchorFile: filepath.Join(directory, "anchor"), Logger: slog.New(slog.DiscardHandler),
	}))
	b.Cleanup(func() { must(0, store.Close()) })
	_, state, err := store.OpenShard(0)
	return must(state, err)
}

func newBenchmarkPolicy(payeeCount int) api.WalletPolicy {
	document := newWalletPolicy()
	document.Agents, document.Payees, document.Approvals = listKeys(agent1), nil, nil
	document.PerPaymentLimit, document.DailyCap = api.Dollar, 1_000_000*api.Dollar
	for i := range payeeCount {
		document.Payees = append(document.Payees, newPayee(i))
	}
	return document
}

// newLoadedFixture records paymentCount payments, spread unevenly over WalletCount wallets. One in
// a hundred is refused. An entry reserves payments, seals those of the entry before, and records
// those before that.
func newLoadedFixture(b *testing.B, walletCount, paymentCount, paymentsPerEntry int) (f *fixture, setupEntryCount int) {
	f = newEmptyFixture(b, 1)
	f.Ledger, f.mirror = openLedger(openPebble(b), &f.recorder, walletCount), nil
	f.call(platform, "PUT", "", newBusinessPolicy())
	ids := listIDs("wallet-", walletCount)
	for chunk := range slices.Chunk(ids, api.MaxWalletsPerRequest) {
		f.createWallets(newBenchmarkPolicy(8), chunk...)
	}
	f.denyManyPayees(listPayees(100, *deniedPayeeCount))
	setupEntryCount = len(f.entries)
	zipf := rand.NewZipf(f.random, 1.01, 4, uint64(walletCount-1))
	for number := 0; number < paymentCount || f.index.byID.Len() > 0; {
		var commands []byte
		var records logformat.RecordBlock
		for _, p := range f.ListOpenPayments() {
			switch {
			case p.Phase == record.PhaseSealed:
				commands = logformat.AppendRecord(commands, newRecord(*p.Seal))
			case p.Pin != nil:
				records = append(records, logformat.Record{Payment: p.ID, Signature: newDirectSignature(p)})
			default:
				commands = logformat.AppendSeal(commands, newSeal(p))
			}
		}
		for block := range slices.Chunk(records, logformat.MaxRoundSize) {
			commands = logformat.AppendRecordBlock(commands, block)
		}
		var ordinals []uint32
		for end := min(number+paymentsPerEntry, paymentCount); number < end; number++ {
			walletID, requestID := ids[zipf.Uint64()], fmt.Sprintf("order-%010d", number)
			body := f.newPayment(walletID, requestID, f.random.IntN(8), 1+api.Amount(f.random.IntN(1_010_000)))
			target := businessPath + "/wallets/" + walletID + "/payments/" + requestID
			commands = f.AppendRequest(commands, must(logformat.ParseRequest("PUT", target, agent1.key, f.now, [64]byte{}, must(api.Encode(body)))))
			if *opensRounds {
				ordinals = append(ordinals, uint32(len(ordinals)))
			}
		}
		for members := range slices.Chunk(ordinals, logformat.MaxRoundSize) {
			round := newOpenRound(members...)
			round.Hash[1] = byte(members[0] / logformat.MaxRoundSize)
			commands = logformat.AppendOpenRound(commands, round)
		}
		f.now += 10
		if f.apply(commands); len(f.entries)%entriesPerFlush == 0 {
			f.check(f.Flush())
		}
	}
	return f, setupEntryCount
}

// BenchmarkPayments measures what a follower spends on a payment's three commands and its flush, for one large business.
// Another goroutine prepares each entry, as on a node.
func BenchmarkPayments(b *testing.B) {
	const walletCount, paymentCount, blockSize, flushDirtyCount = 20_000, 400_000, 400, 8192
	f, setupEntryCount := newLoadedFixture(b, walletCount, paymentCount, blockSize)
	var logSize, stateSize int
	for _, entry := range f.entries[setupEntryCount:] {
		logSize += len(entry)
	}
	f.check(f.Flush())
	f.check(f.state.Scan([]byte{'c'}, nil, false, func(key, value []byte) bool {
		stateSize += len(key) + len(value)
		return true
	}))
	entries, durations := make(chan *PreparedEntry), make(chan time.Duration)
	defer close(entries)
	go func() {
		runtime.LockOSThread()
		for entry := range entries {
			start := time.Now()
			PrepareParts(entry.Decode())
			durations <- time.Since(start)
		}
	}()
	var prepareTime, serialTime time.Duration
	for b.Loop() {
		l := openLedger(openPebble(b), &recorder{}, 0)
		for i, entry := range f.entries[:setupEntryCount] {
			must(0, l.Apply(uint64(i+1), entry))
		}
		must(0, l.Flush())
		for _, entry := range f.entries[setupEntryCount:] {
			prepared := l.NewEntry(l.GetHead().Index+1, entry)
			entries <- prepared
			prepareTime += <-durations
			start := time.Now()
			if *predicts {
				l.PredictReservations([]*PreparedEntry{prepared})
			}
			if must(0, l.ApplyPrepared(prepared)); l.GetDirtyCount() >= flushDirtyCount {
				must(0, l.Flush())
			}
			serialTime += time.Since(start)
		}
		expectEqual(b, "head", l.GetHead(), f.GetHead())
	}
	b.ReportMetric(float64(prepareTime)/float64(b.N*paymentCount), "prepare-ns/payment")
	b.ReportMetric(float64(serialTime)/float64(b.N*paymentCount), "serial-ns/payment")
	b.ReportMetric(float64(logSize)/paymentCount, "log-B/payment")
	b.ReportMetric(float64(stateSize)/paymentCount, "state-B/payment")
}

// BenchmarkLargeEntries measures how long one admin request holds a replica.
func BenchmarkLargeEntries(b *testing.B) {
	edit := newBenchmarkPolicy(10_000)
	edit.Version = 2
	lists := newBusinessPolicy()
	lists.Version = 2
	lists.PayeeLists = map[string][]api.Address{"all": newBenchmarkPolicy(policy.MaxListedPayees).Payees}
	for _, c := range []struct {
		name, method, path string
		body               any
	}{
		{"create=1000/payees=8", "POST", "/wallets", newCreation(newBenchmarkPolicy(8), listIDs("x", 1000)...)},
		{"create=1000/payees=59", "POST", "/wallets", newCreation(newBenchmarkPolicy(59), listIDs("x", 1000)...)},
		{"edit/payees=10000", "PUT", "/wallets/w/policy", edit},
		{"edit/listed=50000", "PUT", "", lists},
	} {
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				f := newFixture(b)
				f.mirror = nil
				commands := f.AppendRequest(nil, f.sign(admin1, c.method, c.path, c.body))
				b.StartTimer()
				f.apply(commands)
			}
		})
	}
}

// BenchmarkLargeBusiness measures full pages, an ExtensionCheck and Open at 40,000 wallets and a million payments.
func BenchmarkLargeBusiness(b *testing.B) {
	f, _ := newLoadedFixture(b, 40_000, 1_000_000, paymentsPerEntry)
	f.entries = nil
	runtime.GC()
	listPayments := func(filter api.PaymentFilter) func(*query.Lister) error {
		return func(r *query.Lister) error { return getError(r.ListPayments(filter, "", api.MaxPageSize)) }
	}
	for _, c := range []struct {
		name string
		list func(*query.Lister) error
	}{
		{"wallets", func(r *query.Lister) error { return getError(r.ListWallets("", "", "wallet-20000", api.MaxPageSize)) }},
		{"wallets/no-match", func(r *query.Lister) error { return getError(r.ListWallets("", "absent", "", api.MaxPageSize)) }},
		{"history", func(r *query.Lister) error { return getError(r.ListHistory("", "", "", api.MaxPageSize)) }},
		{"history/kind", func(r *query.Lister) error {
			return getError(r.ListHistory("", api.ChangeBusinessPolicy, "", api.MaxPageSize))
		}},
		{"events", func(r *query.Lister) error { return getError(r.ListEvents(500_000, api.MaxPageSize)) }},
		{"payments", listPayments(api.PaymentFilter{})},
		{"payments/until", listPayments(api.PaymentFilter{Until: record.ConvertTime(startTime + 100_000)})},
		{"payments/refused", listPayments(api.PaymentFilter{Status: api.StatusRefused})},
		{"payments/wallet", listPayments(api.PaymentFilter{Wallet: "wallet-00050"})},
		{"payments/wallet-until", listPayments(api.PaymentFilter{Wallet: "wallet-00000", Until: record.ConvertTime(startTime + 100_000)})},
		{"payments/request-id", listPayments(api.PaymentFilter{RequestID: "absent"})},
		{"payments/no-match", listPayments(api.PaymentFilter{Payee: newPayee(99)})},
		{"payments/wallet-no-match", listPayments(api.PaymentFilter{Wallet: "wallet-00010", Payee: newPayee(99)})},
	} {
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				lister := must(f.OpenLister(admin1.key, "acme", f.now))
				must(0, c.list(lister))
				must(0, lister.Close())
			}
		})
	}
	b.Run("extension-check", func(b *testing.B) {
		for b.Loop() {
			expectEqual(b, "IsExtension", isExtension(f.Ledger, f.Ledger), true)
		}
	})
	b.Run("open", func(b *testing.B) {
		for b.Loop() {
			openLedger(f.state, &recorder{}, 0)
		}
	})
}
