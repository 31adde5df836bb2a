package paymentindex

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/history/historytest"
)

// drawEntries returns about half of termCount terms, each with one purchase on one of three days.
func drawEntries(random *rand.Rand, termCount int) (entries Entries) {
	for i := range termCount {
		if random.IntN(2) == 0 {
			day := DayTotals{Day: random.Uint64N(3), values: [valueCount]uint64{purchases: 1, purchases + 1: random.Uint64N(1000)}}
			entries = append(entries, Entry{makeWalletTerm(i), appendValue(nil, []byte{1}, []DayTotals{day})})
		}
	}
	return entries
}

func makeWalletTerm(index int) Term { return MakeTerm(1, ByWallet, fmt.Appendf(nil, "%06d", index)) }

// newSmallWriter gives a table of a few thousand entries several parts and three levels.
func newSmallWriter(store *historytest.Store, name string) *Writer {
	w := NewWriter(name, store.Put)
	w.blockSize, w.partSize = 200, 4000
	return w
}

func finishTable(t testing.TB, store *historytest.Store, w *Writer) *Table {
	t.Helper()
	err := w.Finish()
	table, openErr := OpenTable(w.name, store.ReadRange)
	if err != nil || openErr != nil {
		t.Fatal(err, openErr)
	}
	return table
}

func TestStoredTableSelectsWhatWasWritten(t *testing.T) {
	random, maxHeight := rand.New(rand.NewPCG(1, 1)), uint64(0)
	for _, termCount := range []int{0, 1, 30, 600, 20_000} {
		store, entries := new(historytest.Store), drawEntries(random, termCount)
		w := newSmallWriter(store, "table")
		w.Add(entries...)
		table := finishTable(t, store, w)
		maxHeight = max(maxHeight, table.height)
		for range 200 {
			start := random.IntN(termCount + 1)
			selected := Range{makeWalletTerm(start), makeWalletTerm(start - 1 + random.IntN(1<<random.IntN(12))), 1 << random.IntN(10)}
			actual, err := table.Select(selected, store.ReadRange)
			if expected := entries.Select(selected); err != nil || len(actual)+len(expected) > 0 && !reflect.DeepEqual(actual, expected) {
				t.Fatalf("range %#v of %d terms gave %d entries and error %v, expected %d", selected, termCount, len(actual), err, len(expected))
			}
		}
	}
	if maxHeight < 3 {
		t.Errorf("the highest table has height %d, expected at least 3", maxHeight)
	}
}

func TestMergedTableHasTheSumsAndTheSources(t *testing.T) {
	random, store := rand.New(rand.NewPCG(2, 2)), new(historytest.Store)
	names, days, sources := []string{"a", "b", "c", "d"}, map[Term][]DayTotals{}, map[Term][]uint64{}
	for i, termCount := range []int{900, 0, 2000, 40} {
		w := newSmallWriter(store, names[i])
		for _, entry := range drawEntries(random, termCount) {
			w.Add(entry)
			days[entry.Term], sources[entry.Term] = entry.AddDays(days[entry.Term], 0, math.MaxUint64), append(sources[entry.Term], uint64(i))
		}
		finishTable(t, store, w)
	}
	w := newSmallWriter(store, "merged")
	if err := w.AddMerged(names, store.ReadRange); err != nil {
		t.Fatal(err)
	}
	merged, err := finishTable(t, store, w).Select(allTerms, store.ReadRange)
	if err != nil || len(merged) != len(days) {
		t.Fatalf("the merged table has %d entries and error %v, expected %d", len(merged), err, len(days))
	}
	for _, entry := range merged {
		if !slices.Equal(entry.AddDays(nil, 0, math.MaxUint64), days[entry.Term]) || !slices.Equal(entry.ListPostings(), sources[entry.Term]) {
			t.Fatalf("term %q has value %x, expected %v from %v", entry.Term, entry.value, days[entry.Term], sources[entry.Term])
		}
	}
	store.GetObject("c.1")[0]++
	if source, isSourceError := errors.AsType[*SourceError](newSmallWriter(store, "again").AddMerged(names, store.ReadRange)); !isSourceError || source.Index != 2 {
		t.Errorf("a merge with a damaged third table returned %v", source)
	}
}

func TestEveryChangeOfATableIsDetected(t *testing.T) {
	store := new(historytest.Store)
	w := newSmallWriter(store, "table")
	w.Add(drawEntries(rand.New(rand.NewPCG(3, 3)), 1200)...)
	finishTable(t, store, w)
	verifyTable := func(name string, read ReadFunc) error {
		table, err := OpenTable(name, read)
		if err != nil {
			return err
		}
		return table.Verify(read)
	}
	for _, name := range store.ListNames() {
		object := store.GetObject(name)
		for offset := 0; offset < len(object); offset += 7 {
			object[offset] ^= 1
			if err := verifyTable("table", store.ReadRange); !errors.Is(err, ErrDamaged) {
				t.Fatalf("a change at offset %d of %s gave error %v", offset, name, err)
			}
			object[offset] ^= 1
		}
		_ = store.Put(name, object[:len(object)-1])
		if err := verifyTable("table", store.ReadRange); !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("a truncation of %s gave error %v", name, err)
		}
		_ = store.Put(name, object)
	}
	_ = store.Put("copy", store.GetObject("table"))
	if err := verifyTable("copy", store.ReadRange); !errors.Is(err, ErrDamaged) || verifyTable("table", store.ReadRange) != nil {
		t.Errorf("a table under another name gave error %v", err)
	}
}

func TestTableDoesNotExistAfterAFailedPart(t *testing.T) {
	store := new(historytest.Store)
	w := newSmallWriter(store, "table")
	w.put = func(name string, data []byte) error {
		if name == "table.1" {
			return io.ErrShortWrite
		}
		return store.Put(name, data)
	}
	w.Add(drawEntries(rand.New(rand.NewPCG(4, 4)), 3000)...)
	err := w.Finish()
	if _, openErr := OpenTable("table", store.ReadRange); !errors.Is(err, io.ErrShortWrite) || !errors.Is(openErr, fs.ErrNotExist) {
		t.Errorf("Finish returned %v and OpenTable %v", err, openErr)
	}
}

func TestAmountsSaturateAndFeesCarry(t *testing.T) {
	totals := DayTotals{values: [valueCount]uint64{purchases: 1, purchases + 1: math.MaxUint64 - 1, wei: math.MaxUint64}}
	totals.Add(new(totals))
	described := Entry{value: appendValue(nil, nil, []DayTotals{totals})}.AddDays(nil, 0, 1)[0].Describe()
	if described.Purchases != (api.PaymentSum{Count: 2, Amount: math.MaxUint64}) || described.MaxFeesWei.String() != "36893488147419103230" {
		t.Errorf("the sum is %+v", described)
	}
}

// FuzzReadTable gives its input a valid hash, as a forger could.
func FuzzReadTable(f *testing.F) {
	for _, termCount := range []int{10, 600} {
		store := new(historytest.Store)
		w := NewWriter("table", store.Put)
		w.Add(drawEntries(rand.New(rand.NewPCG(5, 5)), termCount)...)
		finishTable(f, store, w)
		object := store.GetObject("table")
		f.Add(bytes.TrimRight(object[hashedOffset:headerSize], "\x00"), object[headerSize:])
	}
	f.Fuzz(func(t *testing.T, header, body []byte) {
		store, object := new(historytest.Store), append(make([]byte, headerSize), body...)
		copy(object[copy(object, formatLine)+sha256.Size:headerSize], header)
		hash := hashHeader("table", object[:headerSize])
		copy(object[len(formatLine):], hash[:])
		_ = store.Put("table", object)
		table, err := OpenTable("table", store.ReadRange)
		if err != nil {
			return
		}
		entries, _ := table.Select(Range{MakeTerm(1, ByBusiness, nil), MakeTerm(2, ByBusiness, nil), 100}, store.ReadRange)
		for _, entry := range entries {
			if len(entry.AddDays(nil, 0, math.MaxUint64))+len(entry.ListPostings()) > len(entry.value) {
				t.Errorf("value %x has more items than bytes", entry.value)
			}
		}
	})
}
