package ledger

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger/query"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// newFailure returns the proof that seal is bad under the mask 0.
func newFailure(seal logformat.Seal, faulty cluster.OperatorSet) *logformat.Failure {
	failure := &logformat.Failure{Payment: seal.Payment, Faulty: faulty}
	failure.Holders = cluster.AllOperators.Without(3)
	signMaskShares(failure, seal)
	return failure
}

func signMaskShares(failure *logformat.Failure, seal logformat.Seal) {
	for holder := range failure.Holders.All() {
		failure.Signatures[holder-1] = logformat.SignMaskShareAndVote(testManifest, newOperator(holder).private, &seal, failure.Shares[holder-1], logformat.Sum{})
	}
}

func TestRecordNeedsAValidSignature(t *testing.T) {
	f := newFixture(t)
	seal, other := newSeal(f.reserve("a", 1).Open), newSeal(f.reserve("b", 1).Open)
	f.apply(logformat.AppendSeal(logformat.AppendSeal(nil, seal), other))
	for _, signature := range [][]byte{nil, other.R} {
		f.apply(logformat.AppendRecord(logformat.AppendRecord(nil, newRecord(other)), logformat.Record{Payment: seal.Payment, Signature: signature, OmitsR: true}))
		f.expect(f.getPayment("a"), "signing")
		f.expect(f.getPayment("b"), "signed")
		expectEqual(t, "HasForgedRecord", f.HasForgedRecord(), true)
	}
	f.apply(logformat.AppendRecord(logformat.AppendRecord(nil, newRecord(seal)), newRecord(seal)))
	f.expect(f.getPayment("a"), "signed")
	expectEqual(t, "HasForgedRecord after a repeated record", f.HasForgedRecord(), false)
}

func TestFailureNeedsFourSignedMaskSharesThatAgree(t *testing.T) {
	f := newFixture(t)
	seal := newSeal(f.reserve("a", 1).Open)
	f.apply(logformat.AppendFailure(nil, newFailure(seal, 0)))
	f.apply(logformat.AppendSeal(nil, seal))
	for _, forge := range []func(*logformat.Failure){
		func(failure *logformat.Failure) { failure.Holders = failure.Holders.Without(1) },
		func(failure *logformat.Failure) { failure.Signatures[0] = failure.Signatures[1] },
		func(failure *logformat.Failure) { signMaskShares(failure, logformat.Seal{Digest: seal.Digest}) },
		func(failure *logformat.Failure) { signMaskShares(failure, logformat.Seal{R: seal.R}) },
		func(failure *logformat.Failure) {
			failure.Shares[0][0]++
			signMaskShares(failure, seal)
		},
	} {
		forged := newFailure(seal, 0)
		forge(forged)
		f.apply(logformat.AppendFailure(nil, forged))
		f.expect(f.getPayment("a"), "signing")
	}
	f.apply(logformat.AppendFailure(nil, newFailure(seal, 0)))
	f.expect(f.getPayment("a"), "bad_share")
}

// The fixture's signatures are all invalid for a Lister, so the filter returns exactly those that it verifies.
func TestFailedFilterVerifiesOnlyRecordsFromBeforeEntryVersion3(t *testing.T) {
	recording, f := newFixtureOfVersion(t, logformat.EntryVersion5), newEmptyFixture(t, 1)
	for _, id := range []string{"old1", "old2", "old3"} {
		recording.finish(recording.reserve(id, 1))
		recording.reserve(id+"-refused", 501)
	}
	for _, entry := range recording.entries {
		f.applyEntry(slices.Concat([]byte{byte(logformat.EntryVersion2)}, entry[1:]))
	}
	for i := range 3 {
		f.finish(f.reserve(fmt.Sprint("signed", i), 1))
		seal := newSeal(f.reserve(fmt.Sprint("failed", i), 1).Open)
		f.apply(logformat.AppendFailure(logformat.AppendSeal(nil, seal), newFailure(seal, 0)))
	}
	lister := must(f.OpenLister(admin1.key, "acme", f.now))
	defer lister.Close()
	for _, walletID := range []string{"", "w"} {
		for limit := 1; limit <= 7; limit++ {
			var ids []string
			for cursor, hasMore := "", true; hasMore; hasMore = cursor != "" {
				page := must(lister.ListPayments(api.PaymentFilter{Status: api.StatusFailed, Wallet: walletID}, cursor, limit))
				for _, payment := range page.Items {
					ids = append(ids, payment.RequestID)
				}
				cursor = page.NextCursor
			}
			expectEqual(t, "request IDs", ids, []string{"failed2", "failed1", "failed0", "old3", "old2", "old1"})
		}
	}
}

func TestFailedFilterVerifiesBoundedPagesThatAdvance(t *testing.T) {
	const maxVerifications = query.PageBudget / query.SignatureCost
	recording, f := newFixtureOfVersion(t, logformat.EntryVersion5), newEmptyFixture(t, 1)
	recording.expect(recording.editWallet(func(p *api.WalletPolicy) { p.DailyCap = 10_000 * api.Dollar }), "ok")
	for i := range maxVerifications + 100 {
		recording.finish(recording.reserve(fmt.Sprint("old", i), 1))
	}
	for _, entry := range recording.entries {
		f.applyEntry(slices.Concat([]byte{byte(logformat.EntryVersion2)}, entry[1:]))
	}
	lister, verifiedCount := must(f.OpenLister(admin1.key, "acme", f.now)), 0
	defer lister.Close()
	for cursor, hasMore := "", true; hasMore; hasMore = cursor != "" {
		page := must(lister.ListPayments(api.PaymentFilter{Status: api.StatusFailed}, cursor, api.MaxPageSize))
		if len(page.Items) > maxVerifications || page.NextCursor == cursor {
			t.Fatalf("the page at cursor %q verified %d signatures and has next cursor %q", cursor, len(page.Items), page.NextCursor)
		}
		cursor, verifiedCount = page.NextCursor, verifiedCount+len(page.Items)
	}
	expectEqual(t, "verified signatures", verifiedCount, maxVerifications+100)
}
