package ledger

import (
	"bytes"
	"testing"

	"github.com/cuvane/cuvane/internal/core/logformat"
)

func TestNewcomerFindsARestartedBatchThatItsPredecessorConfirmed(t *testing.T) {
	const interrupted = 3
	f := newEpochFixture(t)
	f.call(admin1, "POST", "/wallets", newCreation(newWalletPolicy(), "interrupted"))
	f.sendMessages(f.completeBatch(interrupted), logformat.KeyConfirmation, 5)
	f.startEpoch("rrrrn")
	f.sendMessages(f.completeBatch(interrupted, 1, 2, 3, 4), logformat.KeyConfirmation, 1, 2, 3, 4)
	expectEqual(t, "batches that the newcomer must confirm", must(f.ListUnconfirmedBatches(5, 0, 10)), []logformat.KeyBatchID{interrupted})
}

func TestEntryStartsABoundedNumberOfBatches(t *testing.T) {
	f := newEpochFixture(t)
	f.startEpoch("rrrrr")
	for _, command := range [][]byte{logformat.AppendDealSeeds(nil, logformat.DealSeeds{Dealers: firstThree}), encodeReshare(firstThree, 1, 1)} {
		previousID := f.meta.LastKeyBatch
		f.apply(bytes.Repeat(command, 1000))
		expectEqual(t, "number of started batches", f.meta.LastKeyBatch-previousID, maxBatchStartsPerEntry)
		f.completeBatch(f.meta.LastKeyBatch, 1, 2, 3)
	}
}
