package ledger

import (
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

func TestOnlyRefusedOrSealedPaymentHasVerdict(t *testing.T) {
	f := newFixture(t)
	f.reserve("signing", 1)
	f.reserve("pending", 300)
	expectedLeaves := map[string]api.Hash{
		"signed":  api.HashSealLeaf("acme", f.finish(f.reserve("signed", 1)).Payment),
		"refused": api.HashRefusalLeaf("acme", f.reserve("refused", 501).Payment),
	}
	for range 2 {
		for _, ids := range [][3]string{
			{"acme", "w", "signing"}, {"acme", "w", "pending"},
			{"acme", "w", "other"}, {"acme", "other", "refused"}, {"other", "w", "refused"},
		} {
			_, found, err := f.LookUpVerdict(&peerproto.VerdictKey{Business: ids[0], Wallet: ids[1], RequestID: ids[2]})
			if found || err != nil {
				t.Errorf("payment %v has found = %v and error %v, expected neither", ids, found, err)
			}
		}
		for requestID, expectedLeaf := range expectedLeaves {
			leaf, _, err := f.LookUpVerdict(&peerproto.VerdictKey{Business: "acme", Wallet: "w", RequestID: requestID})
			f.check(err)
			expectEqual(t, "leaf of "+requestID, leaf, expectedLeaf)
		}
		f.editWallet(func(p *api.WalletPolicy) { p.PerPaymentLimit++ })
		f.check(f.Flush())
	}
}

// applyAndLookUp reports whether the ledger has an acknowledgement of request after applying it.
func (f *fixture) applyAndLookUp(request *logformat.Request) bool {
	f.apply(logformat.AppendRequest(nil, request))
	_, found, err := f.LookUpVerdict(&peerproto.VerdictKey{Acknowledgement: api.HashAcknowledgementLeaf(request.Key, request.Signature)})
	f.check(err)
	return found
}

func TestOnlyEffectiveAdminRequestHasVerdict(t *testing.T) {
	f := newFixture(t)
	f.confirmKeys(admin2)
	f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.AdminQuorum = 2 }), "ok")
	creation := newCreation(newWalletPolicy(), "new")
	expectEqual(t, "payment", f.applyAndLookUp(f.sign(agent1, "PUT", "/wallets/w/payments/a", f.newPayment("w", "a", 0, 1))), false)
	expectEqual(t, "first vote", f.applyAndLookUp(f.sign(admin1, "POST", "/wallets", creation)), false)
	expectEqual(t, "last vote", f.applyAndLookUp(f.sign(admin2, "POST", "/wallets", creation)), true)
	expectEqual(t, "forbidden freeze", f.applyAndLookUp(f.sign(unauthorized, "POST", "/freeze", nil)), false)
	expectEqual(t, "freeze", f.applyAndLookUp(f.sign(admin1, "POST", "/freeze", nil)), true)
	expectEqual(t, "freeze of a frozen business", f.applyAndLookUp(f.sign(admin2, "POST", "/freeze", nil)), true)
}

func TestRepeatedCreationGoesThroughTheLogOnce(t *testing.T) {
	f := newFixture(t)
	creation := newCreation(newWalletPolicy(), "new")
	f.applyAndLookUp(f.sign(admin1, "POST", "/wallets", creation))
	f.advance(time.Second)
	repeated := f.sign(admin1, "POST", "/wallets", creation)
	for _, isApplied := range []bool{false, true} {
		_, isDone, err := f.Precheck(repeated, f.now)
		f.check(err)
		expectEqual(t, "isDone", isDone, isApplied)
		expectEqual(t, "found", f.applyAndLookUp(repeated), true)
	}
}

func BenchmarkLookUpVerdict(b *testing.B) {
	f := newFixture(b)
	f.reserve("refused", 501)
	key := &peerproto.VerdictKey{Business: "acme", Wallet: "w", RequestID: "refused"}
	for b.Loop() {
		if _, found, _ := f.LookUpVerdict(key); !found {
			b.Fatal("the refusal has no verdict")
		}
	}
}

// The sender of a receipt request chooses the leaf of an acknowledgement, and an admin chooses the stored
// ones. With a key of 128 bits, 2^64 steps would find a false refusal that shares the key of one.
func TestAcknowledgementIsStoredUnderItsWholeLeaf(t *testing.T) {
	f := newFixture(t)
	request := f.sign(admin1, "POST", "/freeze", nil)
	f.applyAndLookUp(request)
	leaf := api.HashAcknowledgementLeaf(request.Key, request.Signature)
	_, found := f.store.Get(append([]byte{state.PrefixAcknowledgement}, leaf[:]...))
	expectEqual(t, "found", found, true)
}

func TestEntryListsOnlyItsRefusals(t *testing.T) {
	f := newFixture(t)
	f.expect(f.reserve("earlier", 501), "per_payment_limit_exceeded")
	f.apply(slices.Concat(f.encodePayment("signing", 1), f.encodePayment("a", 501), f.encodePayment("pending", 300), f.encodePayment("earlier", 501), f.encodePayment("b", 502)))
	keys, leaves := f.ListRefusals()
	expectEqual(t, "keys", keys, []peerproto.VerdictKey{{Business: "acme", Wallet: "w", RequestID: "a"}, {Business: "acme", Wallet: "w", RequestID: "b"}})
	for i := range keys {
		leaf, _, _ := f.LookUpVerdict(&keys[i])
		expectEqual(t, "leaf", leaves[i], leaf)
	}
}
