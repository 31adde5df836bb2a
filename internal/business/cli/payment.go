package cli

import (
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/cli/display"
)

func formatReason(reason *api.Reason) string {
	if reason == nil {
		return ""
	}
	return string(reason.Code) + ": " + reason.Message
}

// formatPaymentAmount appends suffix to the dollars of an agent's payment.
func formatPaymentAmount(payment *api.Payment, suffix string) string {
	if payment.Withdrawal != nil {
		return display.FormatQuantity(payment.Withdrawal) + " (withdrawal)"
	}
	if payment.PayeeWallet != "" {
		suffix += " (internal transfer)"
	}
	return formatDollars(payment.Intent.Amount) + suffix
}

// formatPayment includes the transaction only if it is signed.
func formatPayment(payment *api.Payment) string {
	fields := []field{
		{"Wallet", payment.Wallet}, {"Request ID", payment.RequestID}, {"Status", string(payment.Status)},
		{"Reason", formatReason(payment.Reason)}, {"Amount", formatPaymentAmount(payment, " "+payment.Intent.Asset)},
		{"Payee", payment.Intent.Payee.String()}, {"Payee wallet", payment.PayeeWallet}, {"Description", payment.Intent.Description}, {"Agent", payment.Agent.String()},
		{"Created", display.FormatTime(payment.CreatedAt)}, {"Expires", display.FormatTime(payment.ExpiresAt)},
		{"Decided", display.FormatTime(payment.DecidedAt)},
	}
	if payment.IsPayeeUnlisted {
		fields = append(fields, field{"Unlisted", "the payee is in neither the wallet's payees nor its payee_lists"})
	}
	if warning := display.FormatPaymentWarning(payment); warning != "" {
		fields = append(fields, field{"Warning", warning})
	}
	if payment.ApprovalsRequired > 0 {
		fields = append(fields, field{"Approvals", formatVotes(payment.ApprovedBy, payment.ApprovalsRequired)})
	}
	for _, approver := range payment.ApprovedBy {
		fields = append(fields, field{"Approved by", approver.String()})
	}
	if len(payment.AwaitedApprovers) > 0 {
		fields = append(fields, field{"Waiting for", strings.Join(payment.AwaitedApprovers, ", ")})
	}
	if payment.Status == api.StatusSigned {
		fields = append(fields, field{"Operators", fmt.Sprint(payment.Signers)},
			field{"Transaction", base64.StdEncoding.EncodeToString(payment.Transaction)},
			field{"Signature", base64.StdEncoding.EncodeToString(payment.Signature)})
	}
	return formatFields(fields...)
}

func newShowCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "show WALLET REQUEST_ID", Short: "Show one payment", Args: requireArguments(2), ValidArgsFunction: completePayment(""),
	}
	wait := command.Flags().Duration("wait", 0, "wait this long while the payment is pending_approval or signing")
	return defineRemote(command, func(s *session, arguments []string) error {
		for deadline := time.Now().Add(*wait); ; {
			remaining := min(time.Until(deadline), api.MaxWait)
			payment, err := s.client.GetPayment(s.ctx, s.business, arguments[0], arguments[1], remaining)
			if err != nil {
				return err
			}
			if payment.Status.IsFinal() || payment.Status == api.StatusApproved || remaining <= 0 {
				return s.printResult(payment, formatPayment(payment))
			}
		}
	})
}

func newApproveCommand() *cobra.Command {
	return newDecisionCommand(api.DecisionApprove, "Approve a payment that waits for a person")
}

func newRejectCommand() *cobra.Command {
	return newDecisionCommand(api.DecisionReject, "Reject a payment that waits for a person; one rejection is final")
}

func newRetractCommand() *cobra.Command {
	command := newDecisionCommand(api.DecisionRetract, "Take back your approval of a payment, unless signing has started")
	command.ValidArgsFunction = completePayment("")
	return command
}

type decisionOptions struct {
	decision    api.Decision
	payee       api.Address
	amount      *api.Amount
	isConfirmed bool
}

func newDecisionCommand(decision api.Decision, summary string) *cobra.Command {
	options := decisionOptions{decision: decision}
	command := &cobra.Command{
		Use: string(decision) + " WALLET REQUEST_ID", Short: summary,
		Long: summary + ".\n\nThe command prints the payment, asks for confirmation and signs exactly the intent that it printed.",
		Args: requireArguments(2), ValidArgsFunction: completePayment(api.StatusPendingApproval),
	}
	addTextFlag(command, &options.payee, "to", "stop unless the payee is this `address`")
	addOptionalAmountFlag(command, &options.amount, "amount", "stop unless the amount is this many `dollars`")
	addYesFlag(command, &options.isConfirmed)
	return defineRemote(command, func(s *session, arguments []string) error { return s.decide(arguments[0], arguments[1], &options) })
}

func (s *session) decide(wallet, requestID string, options *decisionOptions) error {
	if options.decision == api.DecisionApprove && options.isConfirmed && (options.payee == api.Address{} || options.amount == nil) {
		return errors.New("approve --yes needs --to and --amount, because the agent chooses what a request ID pays")
	}
	payment, err := s.client.GetPayment(s.ctx, s.business, wallet, requestID, 0)
	if err != nil {
		return err
	}
	intent := payment.Intent
	s.printContext(formatPayment(payment))
	if options.payee != (api.Address{}) && options.payee != intent.Payee || options.amount != nil && *options.amount != intent.Amount {
		return &exitError{exitConflict, errors.New("the payment differs from --to or --amount, so nothing was sent")}
	}
	if !payment.Status.IsFinal() {
		action := string(options.decision)
		if options.decision == api.DecisionRetract {
			action += " your approval of"
		}
		question := fmt.Sprintf("Do you %s %s to %s?", action, formatDollars(intent.Amount), intent.Payee)
		if err := s.confirm(options.isConfirmed, question); err != nil {
			return err
		}
		previous := payment.DecisionIDs[s.client.PublicKey()]
		if payment, err = s.client.ReplaceDecision(s.ctx, s.business, wallet, requestID, options.decision, intent, previous); err != nil {
			return err
		}
	}
	// A decision that came too late must not look like a success.
	isStopped := payment.Status == api.StatusRefused
	isAwaiting := payment.Status == api.StatusPendingApproval || payment.Status == api.StatusApproved
	switch {
	case options.decision == api.DecisionRetract && !isStopped && !isAwaiting:
		return s.printStatus(payment, &exitError{exitConflict, fmt.Errorf("payment %s is %s, and an approval can no longer be retracted", requestID, payment.Status)})
	case options.decision == api.DecisionRetract && payment.Status == api.StatusApproved:
		s.printMessage("The payment has enough approvals without yours; `cuvane reject` stops it.")
	case options.decision == api.DecisionReject && !isStopped:
		return s.printStatus(payment, &exitError{exitConflict, fmt.Errorf("payment %s is %s, and can no longer be rejected", requestID, payment.Status)})
	case options.decision == api.DecisionApprove && payment.Status.IsFinal():
		return s.printStatus(payment, getVerdict(payment))
	case options.decision == api.DecisionApprove && payment.ExpectedRefusal != nil:
		s.printMessage("WARNING: %s", display.FormatPaymentWarning(payment))
	case payment.RejectedBy != api.Key{} && payment.RejectedBy != s.client.PublicKey():
		s.printMessage("Approver %s had already rejected it.", payment.RejectedBy)
	}
	return s.printStatus(payment, nil)
}

// printStatus prints payment's status after a command, and returns verdict.
func (s *session) printStatus(payment *api.Payment, verdict error) error {
	detail := ""
	if payment.Reason != nil {
		detail = " (" + string(payment.Reason.Code) + ")"
	} else if payment.Status == api.StatusPendingApproval {
		detail = " (" + formatVotes(payment.ApprovedBy, payment.ApprovalsRequired) + " approvals)"
	}
	return cmp.Or(s.printOutcome(nil, payment, "Payment %s is %s%s.", payment.RequestID, payment.Status, detail), verdict)
}

func newCancelCommand() *cobra.Command {
	return defineRemote(&cobra.Command{
		Use: "cancel WALLET REQUEST_ID", Short: "Cancel a payment that is pending_approval or approved, and release its amount",
		Args: requireArguments(2), ValidArgsFunction: completePayment(api.StatusPendingApproval),
	}, func(s *session, arguments []string) error {
		payment, err := s.client.CancelPayment(s.ctx, s.business, arguments[0], arguments[1])
		if err != nil {
			return err
		}
		if payment.Status != api.StatusRefused {
			err = &exitError{exitConflict, fmt.Errorf("payment %s is %s, and can no longer be canceled", payment.RequestID, payment.Status)}
		}
		return s.printStatus(payment, err)
	})
}
