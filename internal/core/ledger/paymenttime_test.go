package ledger

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

func TestUntilFindsADelayedRecordOfEntryVersion2(t *testing.T) {
	f := newFixture(t)
	f.mirror, f.meta.Version = nil, logformat.EntryVersion2
	applyInVersion2 := func(commands []byte) {
		entry := logformat.EncodeEntry(f.now, commands)
		entry[0] = byte(logformat.EntryVersion2)
		f.applyEntry(entry)
	}
	applyInVersion2(f.AppendRequest(nil, f.signPayment(agent1, "delayed", "delayed", 1)))
	seal, sealedAt := newSeal(f.ListOpenPayments()[0]), f.now
	applyInVersion2(logformat.AppendSeal(nil, seal))
	f.now += time.Minute.Milliseconds()
	applyInVersion2(logformat.AppendRecord(nil, newRecord(seal)))
	for range 2 { // The second time follows the upgrade.
		lister := f.openLister(admin1.key)
		for logTime, expectedEarlierCount := range map[int64]int{sealedAt - 1: 0, sealedAt + 1: 1, f.now + 1: 1} {
			bound := record.ConvertTime(logTime)
			expectEqual(t, "payments until the bound", len(must(lister.ListPayments(api.PaymentFilter{Until: bound}, "", 9)).Items), expectedEarlierCount)
			expectEqual(t, "payments since the bound", len(must(lister.ListPayments(api.PaymentFilter{Since: bound}, "", 9)).Items), 1-expectedEarlierCount)
		}
		f.apply(nil)
	}
}
