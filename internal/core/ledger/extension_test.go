package ledger

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/disk/memorydisk"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

func isExtension(other, own *Ledger) bool {
	check := must(own.NewExtensionCheck())
	err := other.state.Scan(nil, nil, false, func(key, value []byte) bool { return must(true, check.AddRecord(key, value)) })
	return must(check.IsExtension(), err)
}

func expectExtension(t *testing.T, other, own *Ledger, expected bool) {
	t.Helper()
	if err := other.Flush(); err != nil {
		t.Fatal(err)
	}
	expectEqual(t, fmt.Sprintf("IsExtension of index %d over index %d", other.meta.Head.Index, own.meta.Head.Index), isExtension(other, own), expected)
}

func TestLaterStateExtendsEveryEarlierOne(t *testing.T) {
	for seed := range uint64(3) {
		s := newSimulation(t, seed)
		s.run(100)
		own, later := openLedger(memorydisk.New().State(), &recorder{}, 1), openLedger(memorydisk.New().State(), &recorder{}, 1)
		for i, entry := range s.entries {
			s.check(later.Apply(uint64(i+1), entry))
			expectExtension(t, later, own, true)
			expectExtension(t, s.Ledger, own, true)
			s.check(own.Apply(uint64(i+1), entry))
		}
	}
}

func TestForkIsNoExtension(t *testing.T) {
	seal := func(f *fixture, amount api.Amount) {
		f.apply(logformat.AppendSeal(nil, newSeal(f.reserve("a", amount).Open)))
	}
	createBusiness := func(f *fixture, id string) { f.expect(f.call(platform, "PUT", id, newBusinessPolicy()), "ok") }
	type fork struct{ own, other func(*fixture) }
	for name, forks := range map[string]fork{
		"lacks a signed payment":     {func(f *fixture) { f.finish(f.reserve("a", 1)) }, func(*fixture) {}},
		"has another signed payment": {func(f *fixture) { f.finish(f.reserve("a", 2)) }, func(f *fixture) { f.finish(f.reserve("a", 1)) }},
		"only reserved a payment":    {func(f *fixture) { seal(f, 1) }, func(f *fixture) { f.reserve("a", 1) }},
		"sealed another amount":      {func(f *fixture) { seal(f, 2) }, func(f *fixture) { seal(f, 1) }},
		"signed another amount":      {func(f *fixture) { seal(f, 2) }, func(f *fixture) { f.finish(f.reserve("a", 1)) }},
		"canceled a sealed payment": {func(f *fixture) { seal(f, 1) }, func(f *fixture) {
			f.reserve("a", 1)
			f.call(admin1, "DELETE", "/wallets/w/payments/a", nil)
		}},
		"lacks a freeze":       {func(f *fixture) { f.call(admin1, "POST", "/freeze", nil) }, func(f *fixture) { f.finish(f.reserve("a", 1)) }},
		"lacks a business":     {func(f *fixture) { createBusiness(f, "2") }, func(*fixture) {}},
		"has another business": {func(f *fixture) { createBusiness(f, "2") }, func(f *fixture) { createBusiness(f, "3") }},
	} {
		t.Run(name, func(t *testing.T) {
			own, other := newFixture(t), newFixture(t)
			forks.other(other)
			// The fixtures' logs differ from the start, so only a ledger of version 1, which has no head to compare, is extended.
			expectExtensionOfVersion1 := func(expected bool) {
				own.check(own.Flush())
				own.meta.Version = logformat.EntryVersion1
				expectExtension(t, other.Ledger, own.Ledger, expected)
				own.meta.Version = logformat.CurrentEntryVersion
			}
			expectExtensionOfVersion1(true)
			forks.own(own)
			expectExtensionOfVersion1(false)
			expectExtension(t, other.Ledger, own.Ledger, false)
			expectExtension(t, own.Ledger, own.Ledger, true)
		})
	}
}

// A checkpoint's records arrive before its digest can be verified.
func FuzzExtensionCheck(f *testing.F) {
	own := newFixture(f)
	own.finish(own.reserve("signed", 1))
	own.apply(logformat.AppendSeal(nil, newSeal(own.reserve("sealed", 1).Open)))
	own.check(own.Flush())
	own.check(own.state.Scan(nil, nil, false, func(key, value []byte) bool {
		f.Add(string(key), string(value))
		return true
	}))
	f.Fuzz(func(t *testing.T, key, value string) {
		head := own.GetHead()
		hasHead := key == string(makeHashBlockKey(head.Index)) && strings.Contains(value, string(head.Hash[:storedHashSize]))
		for _, own.meta.Version = range []logformat.EntryVersion{logformat.EntryVersion1, logformat.CurrentEntryVersion} {
			check := must(own.NewExtensionCheck())
			if err := check.AddRecord([]byte(key), []byte(value)); err != nil || check.IsExtension() && (!hasHead || own.meta.Version == logformat.EntryVersion1) {
				t.Errorf("under version %d, one record gave error %v and IsExtension %t", own.meta.Version, err, check.IsExtension())
			}
		}
	})
}
