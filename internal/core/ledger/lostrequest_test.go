package ledger

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

func (f *fixture) getListedPayment(requestID string) api.Payment {
	return must(f.openLister(admin1.key).ListPayments(api.PaymentFilter{RequestID: requestID}, "", 1)).Items[0]
}

// An operator's file names a transaction by its seal, and the admins' file by any other ID.
func TestDroppedSealAndTheAdminsLineForItCountOnce(t *testing.T) {
	signature, otherSignature := newTransactionID("order"), newTransactionID("other")
	sealID, chainID, otherChainID := signature[:32], otherSignature[:32], otherSignature[32:]
	for name, test := range map[string]struct {
		ids                  []api.TransactionID
		isMissingFromThePlan bool
		expected             api.Amount
	}{
		"signature":              {ids: []api.TransactionID{sealID, signature}, expected: 100},
		"signature first":        {ids: []api.TransactionID{signature, sealID}, expected: 100},
		"seal beyond the plan":   {ids: []api.TransactionID{sealID, signature}, isMissingFromThePlan: true, expected: 100},
		"chain's ID":             {ids: []api.TransactionID{sealID, chainID}, expected: 100},
		"no ID":                  {ids: []api.TransactionID{nil, sealID}, expected: 100},
		"another signature":      {ids: []api.TransactionID{sealID, otherSignature}, expected: 200},
		"two of the chain's IDs": {ids: []api.TransactionID{sealID, chainID, otherChainID}, expected: 200},
	} {
		t.Run(name, func(t *testing.T) {
			f, recovery := newFixture(t), logformat.Recovery{}
			if !test.isMissingFromThePlan {
				recovery.DroppedSeals = []logformat.DroppedSeal{newDroppedSeal("order", 100)}
			}
			f.recoverShard(recovery)
			for _, id := range test.ids {
				line := newLostPayment("order", 100)
				line.TransactionID, line.IsDropped = id, slices.Equal(id, sealID) && name != "another signature"
				f.expect(f.reconcile(line), "ok")
			}
			f.expectBudget(test.expected, 0)
			if name == "signature" {
				expectEqual(t, "lost_transaction_ids", f.getListedPayment("order").LostTransactionIDs, []api.TransactionID{signature})
			}
		})
	}
}

func TestLinesOfADroppedFileCountOnceBesideTheAdminsLines(t *testing.T) {
	signature := newTransactionID("order")
	for name, ids := range map[string][2]api.TransactionID{
		"a seal that the plan lacks, and the chain's ID": {signature[:32], signature[32:]},
		"no seal, and the signature":                     {nil, signature},
		"no seal, and the chain's ID":                    {nil, signature[32:]},
		"no IDs":                                         {nil, nil},
	} {
		f, dropped, listed := newFixture(t), newLostPayment("order", 100), newLostPayment("order", 100)
		dropped.IsDropped, dropped.TransactionID, listed.TransactionID = true, ids[0], ids[1]
		f.recoverShard(logformat.Recovery{})
		f.expect(f.reconcile(dropped, listed), "ok")
		expectEqual(t, "the total for "+name, f.getWallet("w").Budget.Signed, 100)
	}
}

// A chain's ID of 32 bytes cannot be compared with a seal, so only the bytes show that the line names the same transaction.
func TestLineWithoutTheBytesOfAHeldSealCountsUntilItIsLowered(t *testing.T) {
	f, line := newFixture(t), newLostPayment("held", 100)
	held := f.sealPayment("held", 100)
	line.TransactionID = line.TransactionID[:32]
	f.recoverShard(logformat.Recovery{HoldsSeals: true, CommittedSeals: listSealIDs(held)})
	f.expect(f.reconcile(line), "ok")
	f.expectUnknownOutcome(f.getPayment("held"))
	f.expectBudget(200, 0)
	line.Amount = 0
	f.expect(f.reconcile(line), "ok")
	f.expectBudget(100, 0)
}

func TestTransactionCountsWithItsLargestLineInTheLatestList(t *testing.T) {
	f := newFixture(t)
	f.recoverShard(logformat.Recovery{})
	for _, cost := range [][2]uint64{{5, 7000}, {500, 0}, {50, 9000}, {2, 1}} {
		line := newLostPayment("order", api.Amount(cost[0]))
		line.Fee = cost[1]
		f.expect(f.reconcile(line, newLostPayment("order", 1)), "ok")
		f.expectBudget(line.Amount, 0)
		f.expectBusinessTotal(line.Amount)
		expectEqual(t, "signed fees", f.getWallet("w").Budget.Fees.Signed, line.Fee)
	}
}

func TestLoweredLineLeavesOtherPaymentsCounted(t *testing.T) {
	f := newFixture(t)
	f.recoverShard(logformat.Recovery{DroppedSeals: []logformat.DroppedSeal{newDroppedSeal("dropped", 10)}})
	f.expect(f.reconcile(newLostPayment("dropped", 50), newLostPayment("yesterday", 100)), "ok")
	f.expect(f.reconcile(newLostPayment("dropped", 0)), "ok")
	f.expectBudget(100, 0)
	f.advance(24 * time.Hour)
	f.expect(f.reconcile(newLostPayment("today", 70), newLostPayment("yesterday", 1)), "ok")
	f.expectBudget(70, 0)
	f.expectBusinessTotal(70)
	// A saturated total has lost its other terms.
	f.expect(f.reconcile(newLostPayment("largest", math.MaxUint64)), "ok")
	f.expect(f.reconcile(newLostPayment("largest", 0)), "ok")
	f.expectBudget(math.MaxUint64, 0)
}

func TestTransactionsBeyondTheStoredIDsCount(t *testing.T) {
	f := newFixture(t)
	f.recoverShard(logformat.Recovery{})
	lines := make([]api.LostPayment, maxIDsPerLostRequest+2)
	for i := range lines {
		lines[i] = newLostPayment("order", 1)
		lines[i].TransactionID = newTransactionID(fmt.Sprint(i))
	}
	f.expect(f.reconcile(lines...), "ok")
	f.expectBudget(maxIDsPerLostRequest+2, 0)
	expectEqual(t, "stored IDs", len(f.getListedPayment("order").LostTransactionIDs), maxIDsPerLostRequest)
}

// The first list omits both request IDs, and the agent repeats them after the unfreeze.
func TestLaterListMarksWhatWasDecidedAfterTheRecovery(t *testing.T) {
	f := newFixture(t)
	f.recoverShard(logformat.Recovery{})
	f.reconcileAndUnfreeze()
	sendLaterList := func(requestID string) {
		f.expect(f.call(admin1, "POST", "/freeze", nil), "ok")
		f.reconcileAndUnfreeze(newLostPayment(requestID, 1))
	}
	hasReceipt := func() bool {
		_, hasVerdict, err := f.LookUpVerdict(&peerproto.VerdictKey{Business: "acme", Wallet: "w", RequestID: "refused"})
		return must(hasVerdict, err)
	}
	f.expect(f.reserve("refused", 1_000_000), "per_payment_limit_exceeded")
	sendLaterList("unused")
	expectEqual(t, "receipt after a list of an unused request ID", hasReceipt(), true)
	sendLaterList("refused")
	expectEqual(t, "receipt after a list of the refused request ID", hasReceipt(), false)
	f.expect(f.finish(f.reserve("signed", 1)), "signed")
	sendLaterList("signed")
	refused, signed := f.getListedPayment("refused"), f.getListedPayment("signed")
	expectEqual(t, "before_recovery and lost_transaction_ids", fmt.Sprint(refused.IsBeforeRecovery, len(refused.LostTransactionIDs)), "true 1")
	expectEqual(t, "may_have_other_signature and lost_transaction_ids", fmt.Sprint(signed.MayHaveOtherSignature, len(signed.LostTransactionIDs)), "true 1")
}

// The lost log has signed the transaction, so "not authorized" would be false.
func TestTransactionOfALostWithdrawalRequiresTheReconciliation(t *testing.T) {
	f := newFixture(t)
	f.expect(f.call(admin1, "PUT", withdrawalPath, testWithdrawal), "ok")
	f.recoverShard(logformat.Recovery{})
	f.expect(f.submit(f.signWithdrawal(admin1, testWithdrawal, 1)), reconciliationRequired)
	f.reconcileAndUnfreeze()
	f.expect(f.submit(f.signWithdrawal(admin1, testWithdrawal, 2)), "forbidden")
}
