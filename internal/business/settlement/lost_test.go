package settlement

import (
	"bytes"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/api"
	solanachain "github.com/cuvane/cuvane/internal/core/chain/solana"
)

func TestRefusalBeforeARecoveryIsSettledOnlyByAListedTransaction(t *testing.T) {
	m, listedID := newMockSolana(solanaTransfer.Wallet), api.TransactionID(bytes.Repeat([]byte{7}, 64))
	var status any
	m.methods["getSignatureStatuses"] = func([]any) any { return object{"context": object{"slot": finalizedAt}, "value": []any{status}} }
	checker := must(NewChecker(t.Context(), manifest, startServer(t, m.methods), "", nil))
	refused := newPayment(solanaTransfer, []byte("invalid"), 0)
	refused.Status = api.StatusRefused
	expectOutcome(t, checker, refused, solanaTransfer.Wallet, Unsigned)
	refused.IsBeforeRecovery = true
	expectOutcome(t, checker, refused, solanaTransfer.Wallet, Unknown)

	refused.LostTransactionIDs = []api.TransactionID{listedID}
	for _, status = range []any{nil, object{"confirmationStatus": "confirmed"}, object{"confirmationStatus": "finalized", "err": "reverted"}} {
		expectOutcome(t, checker, refused, solanaTransfer.Wallet, Unknown)
	}
	status = object{"confirmationStatus": "finalized"}
	if result := expectOutcome(t, checker, refused, solanaTransfer.Wallet, Settled); result.TransactionID != listedID.String() {
		t.Errorf("result = %+v, expected transaction %s", result, listedID)
	}
}

func TestListedTransactionBesideTheStoredOneIsReported(t *testing.T) {
	payment := newPayment(solanaTransfer, must(solanachain.BuildTransfer(solanaTransfer, solanachain.BuildOptions{})), 0)
	payment.MayHaveOtherSignature, payment.LostTransactionIDs = true, []api.TransactionID{bytes.Repeat([]byte{7}, 64)}
	for outcome, expected := range map[Outcome]bool{Settled: true, Expired: false} {
		checker := &Checker{chains: map[api.Chain]chainChecker{api.ChainSolana: constantChecker(outcome)}}
		if detail := expectOutcome(t, checker, payment, solanaTransfer.Wallet, Settled).Detail; strings.Contains(detail, "more than once") != expected {
			t.Errorf("the stored transaction is %s, and the detail is %q", outcome, detail)
		}
	}
}
