package history

import (
	"testing"

	"github.com/cuvane/cuvane/api"
)

// signOvertaken reserves amount after 500 are signed, and seals it under its own policy after 1,000 more under a higher cap.
func signOvertaken(amounts ...api.Amount) func(*fixture) {
	return func(f *fixture) {
		f.sign(Request{Amount: 500})
		var pinned []PaymentID
		for _, amount := range amounts {
			pinned = append(pinned, f.send(Request{Amount: amount}))
		}
		createdAt := f.tick()
		f.editWallet(func(policy *api.WalletPolicy) { policy.DailyCap = 5000 })
		signAmounts(0, 500, 500)(f)
		for _, id := range pinned {
			answer := f.buildAnswer(id, api.StatusSigned, "")
			answer.Payment.PolicyVersion.Wallet, answer.Payment.CreatedAt = 1, createdAt.toUTC()
			f.RecordAnswer(id, answer)
		}
	}
}

func TestPaymentsThatThreeOperatorsHaveVoided(t *testing.T) {
	failAfterObjection := func(tolerated api.ReasonCode) func(*fixture) {
		return func(f *fixture) {
			f.answer(f.send(Request{Amount: 500, ToleratedReason: tolerated}), api.StatusFailed, api.ReasonSignerDisagreement)
		}
	}
	runScenarios(t, []scenario{
		{"its own cap, after payments of a higher one", "", "", nil, signOvertaken(250, 250)},
		{"above its own cap", "P2", "was sealed at", nil, signOvertaken(250, 251)},
		{"a provoked objection", "", "", nil, failAfterObjection(api.ReasonSignerDisagreement)},
		{"an objection without a cause", "P5", "nothing justifies", nil, failAfterObjection("")},
		{"a failure counts", "P2", "above the limit", nil, func(f *fixture) {
			failAfterObjection(api.ReasonSignerDisagreement)(f)
			signAmounts(0, 500, 1)(f)
		}},
	})
}
