package ledger

import (
	"crypto/ed25519"
	"fmt"
	"math"
	"strconv"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// readEventsAfter reads pages of one event, and returns the events and the last cursor.
func (f *fixture) readEventsAfter(cursor uint64) (events []api.Event, next uint64) {
	lister := f.openLister(admin1.key)
	for range 100 {
		page := must(lister.ListEvents(cursor, 1))
		events, cursor = append(events, page.Items...), must(strconv.ParseUint(page.NextCursor, 10, 64))
	}
	return events, cursor
}

// followRecoveries returns the cursor of a consumer of several ledgers, each of which continues the same backup and is then lost.
func followRecoveries(t *testing.T, prepareBackup func(*fixture)) (cursor uint64) {
	t.Helper()
	for recoveryCount, paymentCount := range []int{5, 3, 1} {
		f := newFixture(t)
		prepareBackup(f)
		survivingCount := f.GetAuditHead("acme").Count
		if recoveryCount == 0 {
			_, cursor = f.readEventsAfter(0)
		} else {
			f.apply(f.signFreezeAll(2, 2, f.ChooseFreezeNonce(2, time.UnixMilli(f.now).Add(time.Duration(recoveryCount)*time.Second))))
		}
		for i := range paymentCount {
			requestID := fmt.Sprint("above-limit-", i)
			f.call(agent1, "PUT", "/wallets/w/payments/"+requestID, f.newPayment("w", requestID, 0, 1_000_000))
		}
		expectedCount := paymentCount
		if recoveryCount > 0 {
			f.expectCursorConflict(cursor)
			cursor, expectedCount = 0, int(survivingCount)+1+paymentCount
		}
		var events []api.Event
		events, cursor = f.readEventsAfter(cursor)
		expectEqual(t, "events after the cursor", len(events), expectedCount)
		expectEqual(t, "last sequence of the first page", must(f.openLister(admin1.key).ListEvents(0, 1)).LastSequence, cursor)
	}
	return cursor
}

func TestLargestNonceDoesNotStopLaterJumps(t *testing.T) {
	followRecoveries(t, func(f *fixture) { f.apply(f.signFreezeAll(1, 1, math.MaxUint64)) })

	f := newFixture(t)
	for operator := range cluster.AllOperators.All() {
		f.apply(f.signFreezeAll(operator, operator, math.MaxUint64))
	}
	_, cursor := f.readEventsAfter(0)
	expectEqual(t, "10^15 more events fit a float64", cursor+1e15 < 1<<53, true)
}

func TestCursorOfLostEventsSkipsNoEventAfterRecovery(t *testing.T) {
	cursor := followRecoveries(t, func(*fixture) {})

	// The business itself was lost, and is created again.
	f := newEmptyFixture(t, 1)
	f.apply(f.signFreezeAll(1, 1, f.ChooseFreezeNonce(1, time.UnixMilli(f.now).Add(time.Minute))))
	f.expect(f.call(platform, "PUT", "", newBusinessPolicy()), "ok")
	f.expectCursorConflict(cursor)
	events, _ := f.readEventsAfter(0)
	expectEqual(t, "events of the new business", len(events), 1)
}

func TestSequenceNumbersIncreaseWithAnyFreezeNonce(t *testing.T) {
	f := newFixture(t)
	for _, nonce := range []uint64{5000, minSequenceOffset, minSequenceOffset + 1, minSequenceOffset + 2, math.MaxUint64 - 1, math.MaxUint64} {
		f.apply(f.signFreezeAll(2, 2, nonce))
		events, cursor := f.readEventsAfter(0)
		expectEqual(t, "event count", uint64(len(events)), f.GetAuditHead("acme").Count)
		expectEqual(t, "cursor is the count", cursor == uint64(len(events)), nonce < minSequenceOffset)
		expectEqual(t, "cursor fits a float64", cursor < 1<<53, true)
	}
}

func TestRenumberingNeedsItsOwnSignatureAndFreezesNothing(t *testing.T) {
	f := newFixture(t)
	renumbering := logformat.Renumbering{Operator: 2, Nonce: minSequenceOffset}
	for i, statement := range [][]byte{(*logformat.FreezeAll)(&renumbering).AppendStatement(nil, f.store.ClusterID, 0), renumbering.AppendStatement(nil, f.store.ClusterID, 0)} {
		renumbering.Signature = [64]byte(ed25519.Sign(newOperator(2).private, statement))
		f.apply(logformat.AppendRenumbering(nil, renumbering))
		f.expect(f.finish(f.reserve(fmt.Sprint("payment-", i), 1)), "signed")
		_, err := f.openLister(admin1.key).ListEvents(1000, 1)
		expectEqual(t, "a dropped log's cursor is a conflict", err != nil, i == 1)
	}
}

func TestCursorAfterALostLargeNonceIsAConflict(t *testing.T) {
	lost, recovered := newFixture(t), newFixture(t)
	lost.apply(lost.signFreezeAll(1, 1, math.MaxUint64))
	_, cursor := lost.readEventsAfter(0)
	recovered.apply(recovered.signFreezeAll(2, 2, recovered.ChooseFreezeNonce(2, time.UnixMilli(recovered.now))))
	recovered.expectCursorConflict(cursor)
}
