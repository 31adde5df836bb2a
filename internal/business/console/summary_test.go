package console

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
)

func TestEachRepeatedFreezeIsOnOnePageInOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		var freezes []api.RepeatedFreeze
		for millis := int64(30); millis > 0; millis -= 1 + random.Int64N(5) {
			freezes = append(freezes, api.RepeatedFreeze{Time: time.UnixMilli(millis)})
		}
		var merged []changeSummary
		for millis, endTime := int64(25), int64(math.MaxInt64); millis > 0; {
			var page api.Page[changeSummary]
			for range random.IntN(4) {
				if millis -= random.Int64N(3); millis > 0 {
					page.Items = append(page.Items, changeSummary{Time: time.UnixMilli(millis)})
				}
			}
			if millis > 0 {
				page.NextCursor = "a~b"
			}
			page = mergeRepeatedFreezes(page, freezes, endTime)
			merged = append(merged, page.Items...)
			var cursor string
			if cursor, endTime = parseCursor(page.NextCursor); millis > 0 && cursor != "a~b" {
				t.Fatalf("the cluster's cursor in %q is %q", page.NextCursor, cursor)
			}
		}
		isSorted := slices.IsSortedFunc(merged, func(a, b changeSummary) int { return b.Time.Compare(a.Time) })
		if count := len(slices.DeleteFunc(merged, func(s changeSummary) bool { return s.Kind != kindRepeatedFreeze })); !isSorted || count != len(freezes) {
			t.Fatalf("the pages have %d of %d freezes, and isSorted is %t", count, len(freezes), isSorted)
		}
	}
}

func TestRankingKeepsTheLargestAndSumsTheRest(t *testing.T) {
	var report spendingReport
	for _, amount := range rand.New(rand.NewPCG(1, 2)).Perm(maxRankedCount + 11) {
		report.insertByPurchases(api.Totals{Key: fmt.Sprint(amount), Purchases: api.PaymentSum{Count: uint64(amount), Amount: api.Amount(amount)}})
	}
	first, last := report.Items[0].Key, report.Items[len(report.Items)-1].Key
	if first != fmt.Sprint(maxRankedCount+10) || last != "11" || report.OtherCount != 10 || report.OtherAmount != 55 {
		t.Errorf("the ranking goes from %s to %s, and %d others have %s", first, last, report.OtherCount, report.OtherAmount)
	}
}

func TestBatchSummaryHasEveryPayeeAndAsset(t *testing.T) {
	batch := new(api.WalletBatch)
	for index := range 1000 {
		withdrawal := api.Withdrawal{Asset: api.AssetUSDC, Payee: api.Address{Chain: api.ChainBase}, Units: api.NewUnits(1_000_000)}
		switch index {
		case 400:
			withdrawal.Asset = api.AssetETH
		case 700:
			withdrawal.Payee.Bytes[0] = 1
		}
		batch.Withdrawals = append(batch.Withdrawals, api.BatchWithdrawal{Withdrawal: withdrawal})
	}
	text := formatBatchPayees(&api.Change{Batch: batch})
	for _, expected := range []string{"gets 998 USDC", "gets 0.000000000001 ETH", fmt.Sprintf("Payee 3 of 3: %s gets 1 USDC", batch.Withdrawals[700].Withdrawal.Payee)} {
		if !strings.Contains(text, expected) {
			t.Errorf("the summary lacks %q:\n%s", expected, text)
		}
	}
}

func TestEditSummaryNamesOnlyChangedKeys(t *testing.T) {
	before := api.WalletPolicy{Version: 1, BaseVersion: 1, Frozen: true, FreezeID: &api.Hash{1}, MonthlyCap: new(api.Amount(1)), MaxFeeWei: new(uint64(1 << 60))}
	after := api.WalletPolicy{Version: 2, Group: "5", Agents: []api.Key{{1}}, DailyCap: 1_500_000, MaxFeeWei: new(uint64(1<<60 + 1))}
	edits, err := listEdits(&api.Change{WalletPolicy: &before}, &api.Change{WalletPolicy: &after})
	expected := []string{"agents (1 added, 0 removed)", "daily cap $1.50", "unfreeze", `group "5"`, "max fee wei 1152921504606846977", "no monthly cap"}
	if err != nil || !slices.Equal(edits, expected) {
		t.Errorf("listEdits returned %q and %v, expected %q", edits, err, expected)
	}
}
