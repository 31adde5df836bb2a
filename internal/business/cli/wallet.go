package cli

import (
	"cmp"
	"fmt"
	"iter"

	"github.com/spf13/cobra"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/cli/display"
)

func newWalletCommand() *cobra.Command {
	show := defineRemote(&cobra.Command{
		Use: "show WALLET", Short: "Show a wallet's address, the operators that have yet to confirm it, and its budget",
		Args: requireArguments(1), ValidArgsFunction: completeWallet,
	}, func(s *session, arguments []string) error {
		wallet, err := s.client.GetWallet(s.ctx, s.business, arguments[0])
		if err != nil {
			return err
		}
		if len(wallet.UnconfirmedOperators) > 0 {
			defer s.warnOfUnconfirmedWallets(wallet, 1)
		}
		wallet.Address = display.GetFundingAddress(wallet)
		return s.printResult(wallet, formatFields(
			field{"Wallet", wallet.ID}, field{"Chain", wallet.Chain.String()}, field{"Address", formatWalletAddress(wallet)},
			field{"Policy", "version " + formatVersion(wallet.Policy.Version)}, field{"Closed", formatFlag(wallet.Closed)},
		)+formatWalletBudget(wallet))
	})
	fund := defineRemote(&cobra.Command{
		Use: "fund WALLET DOLLARS", Short: "Add test USDC to a wallet of a development cluster",
		Args: requireArguments(2), ValidArgsFunction: completeWallet,
	}, (*session).fundWallet)
	return newParentCommand("wallet", "Create, list, sweep and close wallets",
		newWalletCreateCommand(), newWalletListCommand(), show, fund, newWalletSweepCommand(), newWalletCloseCommand())
}

func newWalletListCommand() *cobra.Command {
	var prefix string
	var limit uint
	command := &cobra.Command{Use: "list", Short: "List wallets with today's spending", Args: cobra.NoArgs}
	command.Flags().StringVar(&prefix, "prefix", "", "list only IDs that start with this `text`")
	addLimitFlag(command, &limit)
	return defineRemote(command, func(s *session, _ []string) error {
		return s.printWallets(s.client.ListWallets(s.business, prefix).All(s.ctx), limit)
	})
}

func (s *session) printWallets(wallets iter.Seq2[api.Wallet, error], limit uint) error {
	header := []string{"WALLET", "CHAIN", "SIGNED", "RESERVED", "DAILY CAP", "FROZEN", "ADDRESS"}
	var firstUnconfirmed *api.Wallet
	unconfirmedCount := 0
	counted := func(yield func(api.Wallet, error) bool) {
		wallets(func(wallet api.Wallet, err error) bool {
			if len(wallet.UnconfirmedOperators) > 0 {
				firstUnconfirmed = cmp.Or(firstUnconfirmed, &wallet)
				unconfirmedCount++
			}
			wallet.Address = display.GetFundingAddress(&wallet)
			return yield(wallet, err)
		})
	}
	err := printList(s.printer, counted, limit, header, func(wallet *api.Wallet) []string {
		frozen := formatFlag(wallet.Policy.Frozen)
		if wallet.Closed {
			frozen = "closed"
		}
		return []string{
			wallet.ID, wallet.Chain.String(), formatDollars(wallet.Budget.Signed), formatDollars(wallet.Budget.Reserved),
			formatDollars(wallet.Policy.DailyCap), frozen, formatWalletAddress(wallet),
		}
	})
	if firstUnconfirmed != nil {
		s.warnOfUnconfirmedWallets(firstUnconfirmed, unconfirmedCount)
	}
	return err
}

func formatWalletAddress(wallet *api.Wallet) string {
	if display.GetFundingAddress(wallet) == (api.Address{}) {
		return fmt.Sprintf("(unconfirmed: withheld until %d operators have confirmed it)", display.MinFundingConfirmations)
	}
	if len(wallet.UnconfirmedOperators) > 0 {
		return wallet.Address.String() + " (unconfirmed)"
	}
	return wallet.Address.String()
}

func (s *session) warnOfUnconfirmedWallets(first *api.Wallet, count int) {
	s.printMessage("Warning: operators %v have not confirmed their key shares of wallet %q (unconfirmed wallets: %d). "+
		"Do not fund a wallet while `cuvane wallet show` marks it as unconfirmed: dishonest operators could block its funds.",
		first.UnconfirmedOperators, first.ID, count)
}

func (s *session) fundWallet(arguments []string) error {
	amount, err := api.ParseAmount(arguments[1])
	if err != nil {
		return err
	}
	chain, err := s.getVerifier()
	if err != nil {
		return err
	}
	wallet, err := s.client.GetWallet(s.ctx, s.business, arguments[0])
	if err != nil {
		return err
	}
	address := display.GetFundingAddress(wallet)
	if address == (api.Address{}) {
		return fmt.Errorf("wallet %q cannot be funded yet: operators %v have not confirmed their key shares", wallet.ID, wallet.UnconfirmedOperators)
	}
	if err := chain.Fund(s.ctx, address, amount); err != nil {
		return err
	}
	balance, err := chain.GetBalance(s.ctx, address)
	return s.printOutcome(err, map[string]api.Amount{"balance": balance}, "The balance of %s is %s.", arguments[0], formatDollars(balance))
}
