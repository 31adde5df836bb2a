package cli

import (
	"cmp"
	"errors"
	"fmt"
	"iter"

	"github.com/spf13/cobra"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/business/audit"
	"github.com/cuvane/cuvane/internal/business/cli/review"
	"github.com/cuvane/cuvane/internal/business/reconcile"
)

// maxShownLines bounds the lines that the command prints before their totals.
const maxShownLines = 100

type reconcileOptions struct {
	reconcile.Options
	isConfirmed, allowsMissingTransactions bool
	// trustsOneNode reads only the changes that the list depends on, and needs one reachable node. It is off because that node can then
	// lower the offsets. Turn it on if old history segments are lost for good (journal/recovery-drill.md).
	trustsOneNode bool
}

func newReconcileCommand() *cobra.Command {
	var options reconcileOptions
	command := &cobra.Command{
		Use: "reconcile [FILE...]", Short: "After a recovery, list the payments that it has lost; it needs the admin quorum",
		Long: `After a recovery, list the payments and withdrawals that it has lost. Their request IDs are never signed
again. The command adds the payments that were open or that operators reported, and shows what all of
them count against each cap. Repeat the lost policy changes first. The freeze can be lifted once the
admin quorum has sent a list, which may be empty. Further lists can follow while the business is frozen.
A line replaces the earlier line with its request ID and transaction_id.

A FILE is an operator's dropped-payments file, or has one JSON object for each transaction:

  {"wallet": "travel", "request_id": "order-17", "payee": "ADDRESS", "amount": "12.50", "fee": 5000, "transaction_id": "ID", "transaction": "BASE64"}

fee, in lamports or wei, and transaction_id are optional. transaction holds the bytes that the agent sent,
which no other request ID can then have. They must be the wallet's, and pay amount to payee unless that
is "0", as for a withdrawal. The keys agent, groups, unlisted_payee and successors select the caps in
which a payment counts. See docs/recovery.md.`,
		Example: "  cuvane business reconcile lost.jsonl dropped-payments-3-1200.jsonl",
		Args:    cobra.ArbitraryArgs,
	}
	addYesFlag(command, &options.isConfirmed)
	command.Flags().BoolVar(&options.CountsOnlyListed, "count-only-listed", false,
		"do not count the payments that were open at the recovery or that operators reported, unless a FILE has them")
	command.Flags().BoolVar(&options.HasKnownGroups, "known-groups", false,
		"count a line without groups only in those that its wallet has had since the recovery, instead of in all")
	command.Flags().BoolVar(&options.allowsMissingTransactions, "allow-missing-transactions", false,
		"accept lines without transaction, whose bytes another request ID may then have signed again")
	command.Flags().BoolVar(&options.trustsOneNode, "trust-one-node", false,
		"take the business's history from one node, which can then lower the totals, if three operators cannot attest it")
	return defineRemote(command, func(s *session, paths []string) error { return s.reconcileBusiness(paths, options) })
}

func (s *session) reconcileBusiness(paths []string, options reconcileOptions) error {
	budget, err := s.client.GetBusinessBudget(s.ctx, s.business)
	if err != nil {
		return err
	}
	plan, err := s.planReconciliation(paths, budget, options)
	if err != nil {
		return err
	}
	current, err := s.client.GetBusiness(s.ctx, s.business)
	if err != nil {
		return err
	}
	if budget.Unreconciled == nil && plan.IsInEffect && plan.GivenCount == 0 {
		return s.printOutcome(nil, current, "Business %s needs no reconciliation.", s.business)
	}
	const outcome = "Business %s is reconciled and still frozen. Check `cuvane budget`, and then run `cuvane unfreeze --all`."
	s.printPlan(plan)
	if budget.Unreconciled == nil && plan.IsInEffect && current.Frozen {
		return s.printOutcome(nil, current, outcome, s.business)
	}
	if err := s.warnOfRecovery(); err != nil {
		return err
	}
	if err := s.confirm(options.isConfirmed, fmt.Sprintf("Do these %d payments include all that the agents' records and the chain show as lost?", len(plan.Lines))); err != nil {
		return err
	}
	return s.printOutcome(s.sendReconciliation(plan.Parts), current, outcome, s.business)
}

func (s *session) planReconciliation(paths []string, budget *api.Budget, options reconcileOptions) (*reconcile.Plan, error) {
	var senders []sentLine
	lines, otherCount, err := readLostPayments(s.business, paths, &senders)
	if err != nil {
		return nil, err
	}
	if err := checkTransactionsGiven(lines); err != nil && !options.allowsMissingTransactions {
		return nil, err
	}
	if otherCount > 0 {
		s.printContext(fmt.Sprintf("%d lines of other businesses are left out.\n", otherCount))
	}
	business, err := s.loadReconciledBusiness(budget, options.trustsOneNode)
	if err != nil {
		return nil, err
	}
	plan, err := business.PlanList(lines, options.Options)
	for check, i := business.NewSenderCheck(), 0; err == nil && i < len(senders); i++ {
		err = check.CheckLine(senders[i].line, senders[i].sender)
	}
	return plan, err
}

func (s *session) loadReconciledBusiness(budget *api.Budget, trustsOneNode bool) (*reconcile.Business, error) {
	source := reconcile.Source{
		WalletEditCount: budget.WalletEditCount, Wallets: s.client.ListWallets(s.business, "").All(s.ctx), Unreconciled: s.client.ListUnreconciled(s.business).All(s.ctx),
		ListHistory: func(walletID string, kind api.ChangeKind) iter.Seq2[api.Change, error] {
			if kind != "" {
				return s.client.ListHistoryOfKind(s.business, kind).All(s.ctx)
			}
			return s.client.ListHistory(s.business, walletID).All(s.ctx)
		},
	}
	if trustsOneNode {
		return reconcile.Load(source)
	}
	changes, err := audit.FetchChanges(s.ctx, s.client, s.business)
	if err != nil {
		return nil, fmt.Errorf("could not verify the business's history, so repeat the command, with --trust-one-node only if old segments are lost: %w", err)
	}
	source.UseChanges(changes)
	return reconcile.Load(source)
}

func (s *session) printPlan(plan *reconcile.Plan) {
	shown := plan.Lines[:min(len(plan.Lines), maxShownLines)]
	s.printContext(fmt.Sprintf("+policy_version: %d\n+payments: %d\n%s", plan.Parts[0].PolicyVersion, len(plan.Lines), review.FormatLostPayments(shown)))
	if len(shown) < len(plan.Lines) {
		s.printContext(fmt.Sprintf("+  and %d more\n", len(plan.Lines)-len(shown)))
	}
	s.printContext(review.FormatOffsetTotals(plan.Lines) + "A transaction that the cluster has sealed itself counts only once.\n\n")
	if plan.AssumedGroupCount > 0 {
		s.printContext(fmt.Sprintf("%d payments count in every group, because a lost edit may have moved their wallets. Give their lines groups,\n"+
			"or repeat each lost move, even one that was undone, and pass --known-groups.\n\n", plan.AssumedGroupCount))
	}
	if plan.AssumedUnlistedCount > 0 {
		s.printContext(fmt.Sprintf("%d payments count for unlisted_payees, because their payees have not been listed ever since the recovery.\n"+
			"Give a line \"unlisted_payee\": false if a lost edit had listed its payee, or if it needed that cap's approvers.\n\n", plan.AssumedUnlistedCount))
	}
	for _, line := range plan.KeptLines {
		s.printContext(fmt.Sprintf("WARNING: an earlier release has counted %s for request ID %q, which no list can lower.\n\n", formatDollars(line.Amount), line.RequestID))
	}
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

// sendReconciliation sends parts in order, and returns the result of the last one.
func (s *session) sendReconciliation(parts []api.Reconciliation) error {
	isPreviousPending := false
	for i, part := range parts[:len(parts)-1] {
		id, err := s.sendPart(part, isPreviousPending)
		var pending *client.PendingChangeError
		if pending, isPreviousPending = errors.AsType[*client.PendingChangeError](err); isPreviousPending {
			id = pending.Change.ID
			s.printMessage("The list has several parts, which other admins sign in order: %v", err)
		} else if err != nil {
			return err
		}
		parts[i+1].Previous = id
	}
	_, err := s.sendPart(parts[len(parts)-1], isPreviousPending)
	return err
}

// sendPart sends a part that a later list has replaced again, as the successor of the latest list. A part must not skip a
// predecessor that is pending. planReconciliation has checked the transactions.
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
