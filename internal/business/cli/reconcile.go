package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/cuvane/cuvane/internal/business/cli/policyfile"
	"github.com/cuvane/cuvane/internal/business/cli/review"
)

func newReconcileCommand() *cobra.Command {
	var isConfirmed bool
	command := &cobra.Command{
		Use: "reconcile", Short: "After a recovery, state that the lost payments are known; it needs the admin quorum",
		Long: `After a recovery, state that the agents' records have been compared with the chain. Until the
admin quorum has done so, the business takes no payment and no other business policy.

The command sends the frozen policy unchanged, as the next version. The business stays frozen.`,
		Args: cobra.NoArgs,
	}
	addYesFlag(command, &isConfirmed)
	return defineRemote(command, func(s *session, _ []string) error { return s.reconcileBusiness(isConfirmed) })
}

func (s *session) reconcileBusiness(isConfirmed bool) error {
	current, err := s.client.GetBusiness(s.ctx, s.business)
	if err != nil {
		return err
	}
	freeze, err := review.FindRecoveryFreeze(s.ctx, s.client, s.business)
	if err != nil {
		return err
	}
	if freeze == nil || freeze.BusinessPolicy.Version != current.Version {
		return s.printOutcome(nil, current, "Business %s needs no reconciliation.", s.business)
	}
	// The admin signs the whole policy, and one node supplied it.
	text, err := policyfile.Format(current)
	if err != nil {
		return err
	}
	s.printContext(text + review.FormatRecoveryWarning(freeze))
	if err := s.warnOfChangedAddresses(); err != nil {
		return err
	}
	if err := s.confirm(isConfirmed, "Are the agents stopped, and their records compared with the chain?"); err != nil {
		return err
	}
	current.Version++
	applied, err := s.client.PutBusiness(s.ctx, s.business, *current)
	return s.printOutcome(err, applied, "Business %s is reconciled and still frozen. "+
		"Send each lost payment and withdrawal once more, so that its request ID is never signed again, and then run `cuvane unfreeze --all`.", s.business)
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
