package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/business/cli/display"
	"github.com/cuvane/cuvane/internal/business/cli/review"
)

func newChangeCommand() *cobra.Command {
	var limit uint
	list := defineRemote(&cobra.Command{Use: "list", Short: "List the changes that wait for more admins or a delay", Args: cobra.NoArgs},
		func(s *session, _ []string) error { return s.printChanges(s.client.ListChanges(s.business), limit) })
	addLimitFlag(list, &limit)
	show := defineRemote(&cobra.Command{
		Use: "show ID", Short: "Show a pending or past change as a diff", Args: requireArguments(1), ValidArgsFunction: completeChange,
	}, func(s *session, arguments []string) error {
		change, _, err := s.findChange(arguments[0])
		if err != nil {
			return err
		}
		text, _, err := s.formatChange(change)
		if err != nil {
			return err
		}
		return s.printResult(change, text)
	})
	var options unfreezeOptions
	sign := defineRemote(&cobra.Command{
		Use: "sign ID", Short: "Review a pending change and add your signature", Args: requireArguments(1), ValidArgsFunction: completeChange,
	}, func(s *session, arguments []string) error { return s.signChange(arguments[0], &options) })
	options.addFlags(sign)
	return newParentCommand("change", "Review and co-sign changes that need several admins", list, show, sign)
}

func (s *session) printChanges(changes *client.List[api.Change], limit uint) error {
	return printList(s.printer, changes.All(s.ctx), limit, []string{"ID", "TIME", "ADMINS", "CHANGE"}, func(change *api.Change) []string {
		return []string{abbreviateID(change.ID), display.FormatTime(change.Time), formatChangeVotes(change), review.Summarize(change)}
	})
}

func formatChangeVotes(change *api.Change) string {
	if change.IsObsolete {
		return "can no longer be signed"
	}
	if !change.NotBefore.IsZero() {
		return formatVotes(change.SentBy, change.Required) + ", delayed until " + display.FormatTime(change.NotBefore)
	}
	return formatVotes(change.SentBy, change.Required)
}

func formatVotes(keys []api.Key, requiredCount int) string {
	if requiredCount == 0 { // No admin sends a recovery's freeze, or a policy that follows from another change.
		return "-"
	}
	return fmt.Sprintf("%d of %d", len(keys), requiredCount)
}

func (s *session) findChange(id string) (change *api.Change, isPending bool, err error) {
	change, err = review.Find(s.ctx, s.client.ListChanges(s.business), "", s.business, id)
	if !isNotFound(err) {
		return change, true, err
	}
	change, err = review.Find(s.ctx, s.client.ListHistory(s.business, ""), "", s.business, id)
	if !isNotFound(err) {
		return change, false, err
	}
	discarded, readError := s.client.GetDiscardedChange(s.ctx, s.business, id)
	if readError == nil {
		err = &exitError{exitConflict, fmt.Errorf("change %s ended without effect at %s: %s",
			abbreviateID(discarded.ID), display.FormatTime(discarded.Time), describeDiscard(discarded))}
	} else if !isNotFound(readError) {
		err = readError
	}
	return nil, false, err
}

func isNotFound(err error) bool {
	problem, isProblem := errors.AsType[*api.Problem](err)
	return isProblem && problem.Code == api.ProblemNotFound
}

func describeDiscard(change *api.DiscardedChange) string {
	switch change.Reason {
	case api.DiscardSuperseded:
		if change.Wallet == "" {
			return fmt.Sprintf("it was superseded by version %d of the business's policy", change.Version)
		}
		return fmt.Sprintf("it was superseded by version %d of the policy of wallet %q", change.Version, change.Wallet)
	case api.DiscardExpired:
		return "it expired before enough admins had signed it"
	case api.DiscardFreeze:
		if change.Kind == api.ChangeWithdrawal {
			return "an admin's freeze stopped this withdrawal"
		}
		return "an admin's freeze stopped it, or repeated the freeze that it would have lifted"
	case api.DiscardRecovery:
		return "the cluster may have signed this withdrawal before it lost data, so check the chain"
	}
	return fmt.Sprintf("the reason is %.80q", change.Reason)
}

func (s *session) formatChange(change *api.Change) (text string, baseHash api.Hash, _ error) {
	fields := []field{
		{"ID", change.ID.String()}, {"Change", review.Summarize(change)}, {"Time", display.FormatTime(change.Time)},
		{"Admins", formatChangeVotes(change)},
	}
	for _, admin := range change.SentBy {
		fields = append(fields, field{"Sent by", admin.String()})
	}
	diff, baseHash, err := review.Diff(s.ctx, s.client, s.business, change)
	return formatFields(fields...) + "\n" + diff, baseHash, err
}

func (s *session) signChange(id string, options *unfreezeOptions) error {
	change, isPending, err := s.findChange(id)
	if err != nil {
		return err
	}
	// The ID of a withdrawal or a rotation holds no version, so the history does not say whether it is still in
	// effect. The cluster does: sending it succeeds if so, and is a new vote otherwise.
	if isPending || change.Kind == api.ChangeWithdrawal || change.Kind == api.ChangeRotateAgent || change.Kind == api.ChangeWalletBatch {
		var text string
		var baseHash api.Hash
		if text, baseHash, err = s.formatChange(change); err != nil {
			return err
		}
		s.printContext(text)
		if !isPending {
			s.printMessage("This change took effect before. If it has been canceled or undone since, signing it is a vote to repeat it.")
		}
		if err := s.warnOfRecovery(); err != nil {
			return err
		}
		if err := s.warnOfCompetitors(change); err != nil {
			return err
		}
		err = s.confirmAndSendChange(change, baseHash, options)
	} else {
		err = s.checkNotReplaced(change)
	}
	if err == nil && change.Kind == api.ChangeWithdrawal {
		advice, err := s.describeNextWithdrawalStep(change)
		if err != nil {
			return err
		}
		defer s.printMessage("%s", advice)
	} else if err == nil && change.Batch != nil && len(change.Batch.Withdrawals) > 0 {
		defer s.printMessage("The withdrawals are authorized. To send them, an admin repeats `cuvane wallet sweep` with the same arguments within 24 hours.")
	}
	return s.printOutcome(err, map[string]api.Hash{"id": change.ID}, "Change %s took effect.", abbreviateID(change.ID))
}

// warnOfCompetitors names the pending edits that the cluster discards if change takes effect.
func (s *session) warnOfCompetitors(change *api.Change) error {
	for pending, err := range s.client.ListChanges(s.business).All(s.ctx) {
		if err != nil {
			return fmt.Errorf("read the pending changes: %w", err)
		}
		if review.DiscardsEdit(change, &pending) {
			s.printMessage("Warning: if this change takes effect, pending change %s (%s) is discarded, and must be made again.", abbreviateID(pending.ID), review.Summarize(&pending))
		}
	}
	return nil
}

func (s *session) confirmAndSendChange(change *api.Change, baseHash api.Hash, options *unfreezeOptions) error {
	const question = "Sign this change?"
	send := func(freezeID *api.Hash) error {
		return review.Send(s.ctx, s.client.WithBaseHash(baseHash), s.business, change, freezeID)
	}
	if change.Kind == api.ChangeWithdrawal {
		if err := s.pinFreezeCount(change.Wallet, options.isConfirmed); err != nil {
			return err
		}
	}
	if change.BusinessPolicy != nil && !change.BusinessPolicy.Frozen || change.WalletPolicy != nil && !change.WalletPolicy.Frozen {
		if currentID, err := s.selectPolicy(change.Wallet).fetchFreezeID(); err != nil {
			return err
		} else if currentID != nil {
			return s.liftFreeze(change.Wallet, *currentID, options, question, send)
		}
	}
	if err := s.confirm(options.isConfirmed, question); err != nil {
		return err
	}
	return send(nil)
}

// describeNextWithdrawalStep returns the verdict as an error if the withdrawal's payment is refused or failed.
// The cluster also acknowledges a vote for a withdrawal that has a payment.
func (s *session) describeNextWithdrawalStep(change *api.Change) (string, error) {
	command := fmt.Sprintf("`cuvane withdraw %s %s` with the same flags", change.Wallet, change.RequestID)
	payment, err := s.client.GetPayment(s.ctx, s.business, change.Wallet, change.RequestID, 0)
	if isNotFound(err) {
		return "The withdrawal is authorized. To send it, an admin repeats " + command + " within 24 hours.", nil
	} else if err != nil {
		return "", err
	}
	if payment.Withdrawal == nil {
		return "", api.NewProblem(api.ProblemRequestIDConflict, "an agent's payment has taken request ID %q", change.RequestID)
	}
	return "The withdrawal is already signed, and " + command + " sends that same transaction.", getVerdict(payment)
}

// checkNotReplaced returns a conflict if a past change set a policy that is no longer in force.
func (s *session) checkNotReplaced(change *api.Change) error {
	var version uint64
	switch {
	case change.BusinessPolicy != nil:
		version = change.BusinessPolicy.Version
	case change.WalletPolicy != nil:
		version = change.WalletPolicy.Version
	default:
		return nil
	}
	currentVersion, err := s.selectPolicy(change.Wallet).getCurrentVersion()
	if err != nil || currentVersion == version {
		return err
	}
	return &exitError{exitConflict, fmt.Errorf("change %s took effect at %s as version %d, and version %d has replaced it: see `cuvane policy history`",
		abbreviateID(change.ID), display.FormatTime(change.Time), version, currentVersion)}
}
