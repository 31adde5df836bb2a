package ledger

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

func TestUpgradeSupersedesTheUncommittedRefusalsOfAnEarlierRecovery(t *testing.T) {
	f := newFixture(t)
	f.expect(f.reserve("uncommitted", 1_000_000), "per_payment_limit_exceeded")
	f.advance(time.Second)
	f.recoverAfter(time.Second)
	upgraded := f.replayInVersion2()
	upgraded.advance(time.Second)
	var violation error
	if status := upgraded.getPayment("uncommitted").Payment.Status; status != api.StatusFailed {
		violation = fmt.Errorf("the payment is %s, although the lost log may have signed it", status)
	}
	knownbug.ExpectFailure(t, violation)
}

// replayInVersion2 returns a ledger that has applied f's entries under the rules of entry version 2.
func (f *fixture) replayInVersion2() *fixture {
	replayed := newEmptyFixture(f.t, 1)
	for _, entry := range f.entries {
		replayed.applyEntry(append([]byte{byte(logformat.EntryVersion2)}, entry[1:]...))
	}
	replayed.now = f.now
	return replayed
}

// The payment was sealed after the start of a fork, so the dropped side may have another signature for it.
func TestUpgradeCoversTheSealsBeforeTheFreezeOfAnEarlierRecovery(t *testing.T) {
	f := newFixture(t)
	f.expect(f.finish(f.reserve("forked", 1)), "signed")
	forkTime := f.now
	f.advance(time.Second)
	f.recoverAfter(time.Second)
	upgraded := f.replayInVersion2()
	upgraded.advance(time.Second)

	var violation error
	if !must(upgraded.openLister(admin1.key).ListPayments(api.PaymentFilter{}, "", 10)).Items[0].MayHaveOtherSignature {
		violation = errors.New("MayHaveOtherSignature is false, so settlement can report a paid payment as expired")
	}
	knownbug.ExpectFailure(t, violation)

	violation = nil
	events, _ := upgraded.readEventsAfter(0)
	if lostSince := events[len(events)-1].Change.LostSince.UnixMilli(); lostSince > forkTime {
		violation = fmt.Errorf("lost_since is %d, expected at most %d", lostSince, forkTime)
	}
	knownbug.ExpectFailure(t, violation)
}
