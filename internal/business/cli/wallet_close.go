package cli

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/cli/review"
)

func newWalletCloseCommand() *cobra.Command {
	var isConfirmed bool
	command := &cobra.Command{
		Use: "close WALLET...", Short: "End wallets' payments and edits permanently; withdrawals remain possible", ValidArgsFunction: completeWallet,
	}
	getPrefix := addPrefixFlag(command)
	addYesFlag(command, &isConfirmed)
	return defineRemote(command, func(s *session, arguments []string) error {
		if len(arguments) != 1 || getPrefix() != nil {
			return s.closeWallets(arguments, getPrefix(), isConfirmed)
		}
		if err := s.confirm(isConfirmed, fmt.Sprintf("Close wallet %s permanently?", arguments[0])); err != nil {
			return err
		}
		policy, err := s.client.CloseWallet(s.ctx, s.business, arguments[0])
		return s.printOutcome(err, policy, "Wallet %s is closed. `cuvane withdraw` moves what it still holds.", arguments[0])
	})
}

// addPrefixFlag returns a function whose result is nil without --prefix.
func addPrefixFlag(command *cobra.Command) func() *string {
	prefix := command.Flags().String("prefix", "", "instead of named wallets, all whose IDs start with this `text`; '*' selects all")
	return func() *string {
		if !command.Flags().Changed("prefix") {
			return nil
		}
		return prefix
	}
}

func (s *session) closeWallets(ids []string, prefix *string, isConfirmed bool) error {
	wallets, err := s.selectWallets(ids, prefix)
	if err != nil {
		return err
	}
	var batches walletBatches[string]
	for i := range wallets {
		batches.add(wallets[i].ID, &wallets[i].Policy)
	}
	if err := s.confirmBatch(isConfirmed, &api.WalletBatch{Close: slices.Concat(batches.items...)}); err != nil {
		return err
	}
	return sendChanges(s, batches.items, func(ids []string) error {
		batch := api.WalletBatch{Close: ids}
		return s.printOutcome(s.client.SendWalletBatch(s.ctx, s.business, batch), batch, "Closed wallets: %d. `cuvane wallet sweep` moves what they still hold.", len(ids))
	})
}

// confirmBatch takes all the changes of a command as one batch.
func (s *session) confirmBatch(isConfirmed bool, batch *api.WalletBatch) error {
	if !isConfirmed {
		s.printContext(review.FormatBatch(batch))
	}
	return s.confirm(isConfirmed, review.Summarize(&api.Change{Kind: api.ChangeWalletBatch, Batch: batch})+"?")
}
