package ledger

import (
	"strings"
	"testing"

	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

func TestAscendingRequestIDsReadNoIndex(t *testing.T) {
	f := newFixture(t)
	f.finish(f.reserve("order-8", 1))
	longID := strings.Repeat("x", 32)
	for _, step := range []struct {
		requestID         string
		expectedReadCount int
	}{{"order-9", 0}, {"order-10", 0}, {"order-7", 1}, {"order-11", 0}, {longID + "1", 0}, {longID + "2", 1}} {
		cold, gated := f.openColdCopy()
		var readCount int
		gated.isUnreadable = func(key []byte) bool {
			if key[0] == state.PrefixRequestID {
				readCount++
			}
			return false
		}
		outcome := f.reserve(step.requestID, 1)
		prepared := prepareEntry(cold, len(f.entries), f.entries[len(f.entries)-1])
		f.check(cold.PinHistory(prepared))
		f.check(cold.ApplyPrepared(prepared))
		expectEqual(t, "the reads for "+step.requestID, readCount, step.expectedReadCount)
		expectEqual(t, "head", cold.GetHead(), f.GetHead())
		f.finish(outcome)
	}
}

func TestDeferredLookupFindsAPaymentThatBecameFinal(t *testing.T) {
	f := newFixture(t)
	f.finish(f.reserve("a", 1))
	for _, requestID := range []string{"b", "c"} {
		cold, _ := f.openColdCopy()
		retry := &PreparedRequest{Request: f.signPayment(agent1, requestID, requestID, 1)}
		cold.preparer.PrepareRequests(retry)
		f.finish(f.reserve(requestID, 1))
		for index := cold.GetHead().Index; index < uint64(len(f.entries)); index++ {
			f.check(cold.Apply(index+1, f.entries[index]))
		}
		if f.check(cold.Flush()); requestID == "c" { // The retry's wallet is an outdated copy.
			stale := &state.Wallet{WalletKey: retry.wallet.WalletKey}
			stale.AddFinalID("b", true)
			expectEqual(t, "isDeferred", retry.lookups[0].Defer(stale, &requestID), true)
		}
		outcome, isDone, err := cold.PrecheckPrepared(retry, f.now)
		expectEqual(t, "isDone", must(isDone, err), true)
		f.expect(outcome, "signed")
	}
}

func TestWalletWithEarlierKeysHasNoHighestID(t *testing.T) {
	t.Run("a payment of entry version 5", func(t *testing.T) {
		f := newFixtureOfVersion(t, logformat.EntryVersion5)
		f.finish(f.reserve("x", 1))
		expectEqual(t, "IsAboveFinalIDs", f.store.LoadWallet(f.store.LoadBusiness("acme"), "w").IsAboveFinalIDs("y"), false)
		f.entryVersion = 0
		f.finish(f.reserve("a", 1))
		f.expect(f.precheckLikeLeader(f.signPayment(agent1, "x", "x", 1)), "signed")
	})
	t.Run("a lost payment before its creation", func(t *testing.T) {
		f, seal := newFixture(t), newDroppedSeal("order", 100)
		seal.Wallet = "missing"
		f.recoverShard(logformat.Recovery{DroppedSeals: []logformat.DroppedSeal{seal}})
		f.reconcileAndUnfreeze()
		f.createWallets(newWalletPolicy(), "missing")
		f.finish(f.call(agent1, "PUT", "/wallets/missing/payments/a", f.newPayment("missing", "a", 0, 1)))
		f.expectUnknownOutcome(f.precheckLikeLeader(f.sign(agent1, "PUT", "/wallets/missing/payments/order", f.newPayment("missing", "order", 0, 100))))
	})
}
