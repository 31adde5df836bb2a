package cli

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/business/cli/review"
)

type reconcileOptions struct{ isConfirmed, countsOnlyListed, allowsMissingTransactions bool }

func newReconcileCommand() *cobra.Command {
	var options reconcileOptions
	command := &cobra.Command{
		Use: "reconcile [FILE...]", Short: "After a recovery, list the payments that it has lost; it needs the admin quorum",
		Long: `After a recovery, list the payments and withdrawals that it has lost. Each counts against the caps, and
its request ID is never signed again. The freeze can be lifted once the admin quorum has sent a list,
which may be empty. Further lists can follow while the business is frozen. A line replaces the amount,
payee and agent of the earlier line with its request ID and transaction_id, and of a payment that was open.

A FILE is an operator's dropped-payments file, or has one JSON object for each transaction:

  {"wallet": "travel", "request_id": "order-17", "payee": "ADDRESS", "amount": "12.50", "fee": 5000, "transaction_id": "ID", "transaction": "BASE64"}

fee, in lamports or wei, and transaction_id are optional. transaction holds the bytes that the agent sent,
which no other request ID can then have. They must pay amount to payee, unless that is "0", as for a
withdrawal. If a lost edit added or removed the payee, the payment counts for unlisted_payees unless its
line has "unlisted_payee": false.`,
		Example: "  cuvane business reconcile lost.jsonl dropped-payments-3-1200.jsonl",
		Args:    cobra.ArbitraryArgs,
	}
	addYesFlag(command, &options.isConfirmed)
	command.Flags().BoolVar(&options.countsOnlyListed, "count-only-listed", false,
		"in the first list, do not count the unlisted payments that were open at the recovery, or that operators reported")
	command.Flags().BoolVar(&options.allowsMissingTransactions, "allow-missing-transactions", false,
		"accept lines without transaction, whose bytes another request ID may then have signed again")
	return defineRemote(command, func(s *session, paths []string) error { return s.reconcileBusiness(paths, options) })
}

func (s *session) reconcileBusiness(paths []string, options reconcileOptions) error {
	signers := make(signersByPayload)
	payments, otherCount, err := readLostPayments(s.business, paths, signers)
	if err != nil {
		return err
	}
	if err := checkTransactionsGiven(payments); err != nil && !options.allowsMissingTransactions {
		return err
	}
	current, err := s.client.GetBusiness(s.ctx, s.business)
	if err != nil {
		return err
	}
	budget, err := s.client.GetBusinessBudget(s.ctx, s.business)
	if err != nil {
		return err
	}
	if budget.Unreconciled == nil && options.countsOnlyListed {
		if err := s.checkLateWaiver(len(payments)); err != nil {
			return err
		}
	}
	if budget.Unreconciled == nil && len(payments) == 0 {
		return s.printOutcome(nil, current, "Business %s needs no reconciliation.", s.business)
	}
	if err := s.checkWallets(payments, signers); err != nil {
		return err
	}
	list := api.Reconciliation{PolicyVersion: current.Version, Payments: payments, CountsOnlyListed: options.countsOnlyListed}
	s.printContext(review.FormatReconciliation(&list) + "\n")
	if otherCount > 0 {
		s.printContext(fmt.Sprintf("%d lines of other businesses are left out.\n", otherCount))
	}
	if budget.Unreconciled != nil && *budget.Unreconciled > 0 {
		s.printContext(fmt.Sprintf("Payments of %s were open at the recovery, or sealed in a dropped log. Their request IDs are consumed.\n"+
			"They count against the caps whether or not they are listed, except with --count-only-listed.\n\n", formatDollars(*budget.Unreconciled)))
	}
	if err := s.warnOfRecovery(); err != nil {
		return err
	}
	if err := s.confirm(options.isConfirmed, fmt.Sprintf("Are these %d payments all that the agents' records and the chain show as lost?", len(payments))); err != nil {
		return err
	}
	return s.printOutcome(s.sendReconciliation(list), current,
		"Business %s is reconciled and still frozen. Repeat the latest policy changes, and then run `cuvane unfreeze --all`.", s.business)
}

// checkLateWaiver handles --count-only-listed for a business that has reconciled. The flag then affects only the request IDs of
// the lineCount lines. A repeat of a command that had the flag is no error.
func (s *session) checkLateWaiver(lineCount int) error {
	history, err := s.client.ListHistoryOfKind(s.business, api.ChangeReconciliation).GetPage(s.ctx, "", 1)
	if err != nil {
		return err
	}
	if len(history.Items) == 0 || history.Items[0].Reconciliation != nil && history.Items[0].Reconciliation.CountsOnlyListed {
		return nil
	}
	const message = `--count-only-listed waives no payment that an earlier list has counted: give each such payment a line with the amount "0"`
	if lineCount == 0 {
		return errors.New(message)
	}
	s.printContext("WARNING: " + message + ".\n\n")
	return nil
}

// checkTransactionsGiven exempts lines without an amount.
func checkTransactionsGiven(payments []api.LostPayment) error {
	for _, payment := range payments {
		switch {
		case !payment.LacksTransaction():
		case payment.IsDropped:
			return fmt.Errorf("an earlier release wrote the operators' line of request ID %q, so it may count a signed payment again: "+
				"replace it with a line that has transaction, or pass --allow-missing-transactions", payment.RequestID)
		default:
			return fmt.Errorf("the line of request ID %q lacks transaction, so its bytes could be signed and counted again under another request ID: "+
				"add the bytes that the agent sent, in base64, or pass --allow-missing-transactions if they are lost", payment.RequestID)
		}
	}
	return nil
}

// checkWallets fails before any part of a list takes effect. The nodes check only one part at a time.
func (s *session) checkWallets(payments []api.LostPayment, signers signersByPayload) error {
	exists, walletIDs := make(map[string]bool), make(map[api.Address]string)
	for wallet, err := range s.client.ListWallets(s.business, "").All(s.ctx) {
		if err != nil {
			return err
		}
		exists[wallet.ID], walletIDs[wallet.Address] = true, wallet.ID
	}
	for _, payment := range payments {
		if !exists[payment.Wallet] {
			return fmt.Errorf("business %s has no wallet %q, which the line of request ID %q names: "+
				"correct the ID, or create the lost wallet again", s.business, payment.Wallet, payment.RequestID)
		}
		if err := checkSigners(&payment, signers[payment.PayloadHash], walletIDs); err != nil {
			return err
		}
	}
	return nil
}

// sendReconciliation sends list in parts of at most api.MaxLostPayments, and returns the result of the last one. It sorts
// the payments, so that admins whose files differ in order send the same parts.
func (s *session) sendReconciliation(list api.Reconciliation) error {
	slices.SortFunc(list.Payments, api.CompareLostPayments)
	isPreviousPending := false
	for len(list.Payments) > api.MaxLostPayments {
		count := countLinesOfPart(list.Payments)
		part := api.Reconciliation{PolicyVersion: list.PolicyVersion, Payments: list.Payments[:count], HasMore: true, Previous: list.Previous}
		id, err := s.sendPart(part, isPreviousPending)
		var pending *client.PendingChangeError
		if pending, isPreviousPending = errors.AsType[*client.PendingChangeError](err); isPreviousPending {
			id = pending.Change.ID
			s.printMessage("The list has several parts, which other admins sign in order: %v", err)
		} else if err != nil {
			return err
		}
		list.Payments, list.Previous = list.Payments[count:], id
	}
	_, err := s.sendPart(list, isPreviousPending)
	return err
}

// sendPart sends a part that a later list has replaced again, as the successor of the latest list. A part must not skip a
// predecessor that is pending. reconcileBusiness has checked the transactions.
func (s *session) sendPart(part api.Reconciliation, isPreviousPending bool) (api.Hash, error) {
	id, err := s.client.ReconcileWithMissingTransactions(s.ctx, s.business, part)
	if problem, isProblem := errors.AsType[*api.Problem](err); !isProblem || problem.Code != api.ProblemVersionConflict || isPreviousPending {
		return id, err
	}
	history, historyErr := s.client.ListHistoryOfKind(s.business, api.ChangeReconciliation).GetPage(s.ctx, "", 1)
	if historyErr != nil || len(history.Items) == 0 {
		return id, cmp.Or(historyErr, err)
	}
	part.Previous = history.Items[0].ID
	return s.client.ReconcileWithMissingTransactions(s.ctx, s.business, part)
}

// countLinesOfPart keeps the lines of a request ID in one part if they fit, because a later part replaces a transaction's
// amount. payments is sorted, and longer than api.MaxLostPayments.
func countLinesOfPart(payments []api.LostPayment) int {
	next := &payments[api.MaxLostPayments]
	start := slices.IndexFunc(payments, func(p api.LostPayment) bool { return p.Wallet == next.Wallet && p.RequestID == next.RequestID })
	return cmp.Or(start, api.MaxLostPayments)
}

// warnOfRecovery prints a warning if the business is frozen because its operators lost data.
func (s *session) warnOfRecovery() error {
	freeze, err := review.FindRecoveryFreeze(s.ctx, s.client, s.business)
	if freeze == nil {
		return err
	}
	s.printContext(review.FormatRecoveryWarning(freeze))
	return s.warnOfChangedAddresses()
}

// warnOfChangedAddresses names the wallets whose key generation was unfinished at a recovery.
func (s *session) warnOfChangedAddresses() error {
	for wallet, err := range s.client.ListWallets(s.business, "").All(s.ctx) {
		if err != nil {
			return err
		}
		if wallet.AddressMayHaveChanged {
			s.printContext(fmt.Sprintf("WARNING: wallet %s got its address %s after a recovery.\n"+
				"If its creation returned another address, send nothing to that one: nobody has its key.\n\n", wallet.ID, formatWalletAddress(&wallet)))
		}
	}
	return nil
}
