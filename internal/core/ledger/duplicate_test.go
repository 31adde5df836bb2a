package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// TestDuplicateIsFoundWhateverItsMemo sends payments whose memos are their own request IDs or those of
// others, and compares each verdict with a map from payloads to the payments that hold them.
func TestDuplicateIsFoundWhateverItsMemo(t *testing.T) {
	const paymentCount = 6
	for seed := range uint64(30) {
		f := newEmptyFixture(t, seed)
		f.expect(f.call(platform, "PUT", "", newBusinessPolicy()), "ok")
		f.createWallets(newWalletPolicy(), "w")
		holders := make(map[string]*Payment)
		for _, number := range f.random.Perm(paymentCount) {
			requestID, memo := fmt.Sprint("id", number), fmt.Sprint("id", number)
			if f.random.IntN(2) == 0 {
				memo = fmt.Sprint("id", f.random.IntN(paymentCount))
			}
			body := f.newPayment("w", memo, 0, 1)
			dryRun, outcome := must(f.CheckPayment(agent1.key, "acme", "w", body, f.now)), f.put(agent1, requestID, body)
			if holder := holders[memo]; holder != nil && holder.Record.Status != api.StatusRefused {
				f.expect(outcome, "duplicate_transaction")
				expectEqual(t, "reason of the dry run", dryRun.Reason, outcome.Payment.Reason)
				continue
			}
			holders[memo] = f.expect(outcome, "signing").Open
			switch expectEqual(t, "dry run", dryRun.Allowed, true); f.random.IntN(4) {
			case 0:
				f.apply(logformat.AppendSeal(nil, newSeal(outcome.Open)))
			case 1:
				f.expect(f.finish(outcome), "signed")
			case 2:
				f.advance(SigningTimeout * time.Millisecond)
			}
		}
	}
}

func TestPaymentWithItsOwnMemoStoresNoPayloadKey(t *testing.T) {
	f := newFixture(t)
	for expectedCount, memo := range []string{"id0", "another"} {
		f.expect(f.finish(f.put(agent1, fmt.Sprint("id", expectedCount), f.newPayment("w", memo, 0, 1))), "signed")
		f.check(f.Flush())
		keyCount := 0
		f.store.Scan([]byte{state.PrefixPayload}, nil, false, func(_, _ []byte) bool {
			keyCount++
			return true
		})
		expectEqual(t, "number of payload keys", keyCount, expectedCount)
	}
	expectEqual(t, "hasNoPayloadKeys of a wallet of version 1", replayGoldenLog(t).store.LoadWallet(f.store.LoadBusiness("acme"), "w").HasNoPayloadKeys, false)
}
