package ledger

import (
	"fmt"
	"testing"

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
				line.TransactionID = id
				f.expect(f.reconcile(line), "ok")
			}
			f.expectBudget(test.expected, 0)
			if name == "signature" {
				expectEqual(t, "lost_transaction_ids", f.getListedPayment("order").LostTransactionIDs, []api.TransactionID{signature})
			}
		})
	}
}

func TestTransactionCountsWithItsLargestListedAmountAndFee(t *testing.T) {
	f := newFixture(t)
	f.recoverShard(logformat.Recovery{})
	for _, cost := range [][2]uint64{{5, 7000}, {500, 0}, {50, 9000}} {
		line := newLostPayment("order", api.Amount(cost[0]))
		line.Fee = cost[1]
		f.expect(f.reconcile(line), "ok")
	}
	f.expectBudget(500, 0)
	expectEqual(t, "signed fees", f.getWallet("w").Budget.Fees.Signed, 9000)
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
