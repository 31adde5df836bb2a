package audit

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/policy"
)

func (v *verifier) checkPayment(record *record.Payment) (*api.Payment, error) {
	if record.IsLost() {
		return v.checkLostPayment(record)
	}
	wallet, address := v.policies.wallets[record.Wallet], v.addresses[record.Wallet]
	if wallet == nil || address.Chain != wallet.chain {
		return nil, fmt.Errorf("wallet %.160q was never created, or has no address on its chain in the export", record.Wallet)
	}
	payment, err := v.records.DescribePayment(record, address)
	if err == nil {
		err = v.checkDecisions(record)
	}
	if err == nil && (record.Status == api.StatusSigned || record.Status == api.StatusFailed) {
		err = v.checkSealedPayment(record, payment, wallet, address)
	}
	if err == nil {
		err = wallet.consumeRequestID(record)
	}
	if err != nil {
		return nil, fmt.Errorf("payment %.160q of wallet %q: %w", record.RequestID, record.Wallet, err)
	}
	if record.Status.IsFinal() && !record.SupersedesRefusal() {
		v.summary.ApprovalCount += uint64(len(record.Approvals))
	}
	return payment, nil
}

// checkDecidedPayment is checkPayment for a record that is no reservation.
func (v *verifier) checkDecidedPayment(record *record.Payment) (*api.Payment, error) {
	payment, err := v.checkPayment(record)
	if err != nil || record.Signers == 0 || record.Withdrawal != nil {
		return payment, err
	}
	//guard:effect I5 TestVerifyChecksSuspensions
	if err := v.policies.suspensions.checkSeal(record.GetPolicyTime()); err != nil {
		return nil, fmt.Errorf("payment %.160q of wallet %q: %w", record.RequestID, record.Wallet, err)
	}
	return payment, nil
}

// consumeRequestID rejects a second payment from one set of votes or approvals, which name only the request ID.
func (w *walletHistory) consumeRequestID(record *record.Payment) error {
	previousStatus := w.finalRequestIDs[record.RequestID]
	// checkSealedPayment has shown that such a record has no signature.
	supersedesRefusal := previousStatus == api.StatusRefused && record.SupersedesRefusal()
	//guard:reject I3 TestVerifyRejectsReusedVotesAndApprovals
	if previousStatus != "" && !supersedesRefusal {
		return errors.New("its request ID is already final")
	}
	if record.Status.IsFinal() && (record.Withdrawal != nil || len(record.Approvals) > 0 || len(record.Veto) > 0) {
		w.finalRequestIDs[record.RequestID] = record.Status
	}
	return nil
}

// checkDecisions checks that each approval, retraction, rejection and cancellation was signed for this payment.
func (v *verifier) checkDecisions(record *record.Payment) error {
	return cmp.Or(
		v.checkDecisionCalls(record, slices.Concat(record.Approvals, record.RetractedApprovals), api.DecisionApprove),
		v.checkDecisionCalls(record, record.Retractions, api.DecisionRetract),
		v.checkDecisionCalls(record, record.Veto, api.DecisionReject),
		v.checkVetoRole(record),
	)
}

// checkVetoRole requires that a rejection's key was an approver, and a cancellation's an admin or an agent of the wallet,
// at some time since the payment's creation. A passkey has a role only while it is enrolled.
func (v *verifier) checkVetoRole(record *record.Payment) error {
	for _, call := range record.Veto {
		request, err := call.Parse()
		if err != nil {
			return err
		}
		hasRole := v.policies.business.containsSince(record.CreatedAt, func(business *policy.Business) bool {
			if request.Kind == logformat.CancelPayment {
				return business.IsAdmin(call.Key)
			}
			return business.IsApprover(call.Key)
		})
		if !hasRole && request.Kind == logformat.CancelPayment {
			hasRole = v.policies.wallets[record.Wallet].versions.containsSince(record.CreatedAt, func(wallet *policy.Wallet) bool { return slices.Contains(wallet.Agents, call.Key) })
		}
		if !hasRole {
			return fmt.Errorf("key %s had no role that may reject or cancel it", call.Key)
		}
	}
	return nil
}

// containsSince reports whether a version that was not replaced before logTime satisfies isMatch.
func (v versions[T]) containsSince(logTime int64, isMatch func(*T) bool) bool {
	for index := len(v) - 1; index >= 0 && v[index].replacedAt >= logTime; index-- {
		if isMatch(v[index].policy) {
			return true
		}
	}
	return false
}

// checkDecisionCalls checks that each of calls is the expected decision. A cancellation counts as a rejection.
func (v *verifier) checkDecisionCalls(record *record.Payment, calls []logformat.SignedCall, expected api.Decision) error {
	for _, call := range calls {
		request, err := v.checkCall(&call)
		if err != nil {
			return err
		}
		isExpected := request.Kind == logformat.DecidePayment && request.Intent == record.Intent && request.Decision == expected ||
			request.Kind == logformat.CancelPayment && expected == api.DecisionReject
		if !isExpected || request.Wallet != record.Wallet || request.RequestID != record.RequestID {
			return fmt.Errorf("key %s signed another decision, or one on another payment", call.Key)
		}
	}
	return nil
}

// checkSealedPayment evaluates the payment again under the policies that it names.
func (v *verifier) checkSealedPayment(record *record.Payment, payment *api.Payment, history *walletHistory, address api.Address) error {
	business := v.policies.business.find(record.PolicyVersion.Business, record.GetPolicyTime())
	wallet, intent := history.versions.find(record.PolicyVersion.Wallet, record.GetPolicyTime()), &record.Intent
	if business == nil || wallet == nil {
		return fmt.Errorf("policy versions %+v were not in force at %v", record.PolicyVersion, time.UnixMilli(record.GetPolicyTime()).UTC())
	}
	if payment.Reason != nil && payment.Reason.Code == api.ReasonOutcomeUnknown && record.Signers == 0 {
		if record.Status != api.StatusFailed || !business.Frozen || len(record.Signature) > 0 {
			return errors.New("its outcome is unknown, but it has a signature, or its business was not frozen")
		}
		return nil
	}
	if !record.Signers.IsQuorum() {
		return fmt.Errorf("its signers are %v, expected three operators", payment.Signers)
	}
	if err := v.policies.checkNotConsumed(record); err != nil {
		return err
	}
	if record.Withdrawal != nil {
		return v.checkWithdrawal(record, payment.Transaction, business, address)
	}
	if refusal := cmp.Or(policy.CheckFrozen(business, wallet), v.checkPayee(record, business, wallet, address)); refusal != nil {
		return fmt.Errorf("its policy refuses it with %s", refusal.Code)
	}
	transfer := chain.Transfer{Wallet: address, Payee: intent.Payee, Amount: intent.Amount}
	limits := wallet.GetChainLimits(record.EvaluatedAt)
	limits.AllowsUnexecutable = true // The payment may precede entry version 2, and such a transaction moves no money.
	if err := v.checkTransaction(payment.Transaction, transfer, limits); err != nil {
		return err
	}
	approvers := listApprovers(record, business)
	requiredByName, _ := policy.CheckNamedTiers(business, wallet, intent.Amount, approvers)
	switch required := max(wallet.CountRequiredApprovals(intent.Amount, record.GetScope()), requiredByName); {
	case !wallet.IsAgent(record.Agent, record.EvaluatedAt) || !wallet.IsAgent(record.Submitter, record.EvaluatedAt):
		return fmt.Errorf("key %s or %s was not an agent", record.Agent, record.Submitter)
	case intent.Amount > wallet.PerPaymentLimit:
		return fmt.Errorf("amount %s exceeds per_payment_limit %s", intent.Amount, wallet.PerPaymentLimit)
	case len(record.Veto) > 0:
		return errors.New("it was rejected or canceled")
	case len(approvers) < required:
		return fmt.Errorf("%d approvers approved it, expected %d", len(approvers), required)
	}
	return cmp.Or(history.spending.add(capPeriod{name: api.CapDaily, period: payment.Day}, intent.Amount, wallet.Version, &wallet.DailyCap),
		history.addScopedSpending(record, business, wallet), v.policies.addSharedSpending(record, business, wallet))
}

// checkPayee takes an internal transfer's target as it was at any time since the payment's evaluation.
func (v *verifier) checkPayee(sealed *record.Payment, business *policy.Business, wallet *policy.Wallet, address api.Address) *policy.Refusal {
	id := sealed.GetPayeeWallet()
	if id == "" {
		return policy.CheckPayee(business, wallet, address, sealed.Intent.Payee)
	}
	checkTarget := func(target *policy.Wallet) *policy.Refusal {
		return policy.CheckInternalTransfer(wallet, address, sealed.Intent.Payee, policy.TransferTarget{ID: id, Address: v.addresses[id], Policy: target})
	}
	//guard:require I1 ledger.TestRecoveryRefusesAForgedInternalTransfer only=containsSince
	if history := v.policies.wallets[id]; history != nil && history.versions.containsSince(sealed.EvaluatedAt, func(target *policy.Wallet) bool { return checkTarget(target) == nil }) {
		return nil
	}
	return checkTarget(nil)
}

// listApprovers returns one key of each person whose approval of payment counts under business.
func listApprovers(payment *record.Payment, business *policy.Business) []api.Key {
	return record.ListCallers(payment.SelectApprovals(slices.Clone(payment.Approvals), business))
}

func (v *verifier) checkTransaction(transaction []byte, transfer chain.Transfer, limits chain.Limits) error {
	if _, reason := v.chains[transfer.Wallet.Chain].Check(transaction, transfer, limits); reason != nil {
		return fmt.Errorf("its transaction is refused with %s: %s", reason.Code, reason.Message)
	}
	return nil
}
