package cli

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/balance"
	"github.com/cuvane/cuvane/internal/business/cli/display"
)

func newWalletCommand() *cobra.Command {
	fund := defineRemote(&cobra.Command{
		Use: "fund WALLET DOLLARS", Short: "Add test USDC to a wallet of a development cluster",
		Args: requireArguments(2), ValidArgsFunction: completeWallet,
	}, (*session).fundWallet)
	return newParentCommand("wallet", "Create, list, sweep and close wallets",
		newWalletCreateCommand(), newWalletListCommand(), newWalletShowCommand(), fund, newWalletSweepCommand(), newWalletCloseCommand())
}

func newWalletShowCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "show WALLET", Short: "Show a wallet's address, the operators that have yet to confirm it, its balance and its budget",
		Args: requireArguments(1), ValidArgsFunction: completeWallet,
	}
	urls := addRPCURLFlags(command)
	return defineRemote(command, func(s *session, arguments []string) error {
		wallet, err := s.client.GetWallet(s.ctx, s.business, arguments[0])
		if err != nil {
			return err
		}
		reader, err := s.newBalanceReader(urls, "")
		if err != nil {
			return err
		}
		if len(wallet.UnconfirmedOperators) > 0 {
			defer s.warnOfUnconfirmedWallets(wallet, 1)
		}
		wallet.Address = display.GetFundingAddress(wallet)
		read := s.fetchBalances(reader, []api.Wallet{*wallet})[0]
		return s.printResult(walletWithBalance{wallet, read}, formatFields(
			field{"Wallet", wallet.ID}, field{"Chain", wallet.Chain.String()}, field{"Address", formatWalletAddress(wallet)},
			field{"Balance", strings.TrimSuffix(formatBalance(read)+": "+read.Error, ": ")},
			field{"Policy", "version " + formatVersion(wallet.Policy.Version)}, field{"Closed", formatFlag(wallet.Closed)},
		)+formatWalletBudget(wallet))
	})
}

func newWalletListCommand() *cobra.Command {
	var prefix string
	var limit uint
	command := &cobra.Command{Use: "list", Short: "List wallets with their balances and today's spending", Args: cobra.NoArgs}
	command.Flags().StringVar(&prefix, "prefix", "", "list only IDs that start with this `text`")
	addLimitFlag(command, &limit)
	urls := addRPCURLFlags(command)
	return defineRemote(command, func(s *session, _ []string) error {
		reader, err := s.newBalanceReader(urls, "")
		if err != nil {
			return err
		}
		return s.listWallets(reader, prefix, limit)
	})
}

func (s *session) listWallets(reader *balance.Reader, prefix string, limit uint) error {
	wallets, warn := s.withholdAddresses(s.client.ListWallets(s.business, prefix).All(s.ctx))
	defer warn()
	batchSize := walletBatchSize
	if limit > 0 && limit < walletBatchSize {
		batchSize = int(limit) + 1 // printList reads one more item, to tell whether the list continues.
	}
	var cause string
	header := slices.Insert(slices.Clone(walletHeader), balanceColumn, "BALANCE")
	err := printList(s.printer, s.addBalances(reader, wallets, batchSize), limit, header, func(row *walletWithBalance) []string {
		cause = cmp.Or(cause, row.Error)
		return slices.Insert(formatWalletRow(row.Wallet), balanceColumn, formatBalance(row.Balance))
	})
	if cause != "" {
		s.printMessage("A balance is unknown: %s", cause)
	}
	return err
}

var walletHeader = []string{"WALLET", "CHAIN", "SIGNED", "RESERVED", "DAILY CAP", "FROZEN", "ADDRESS"}

// balanceColumn is the index in walletHeader at which `wallet list` adds the balance.
const balanceColumn = 2

func formatWalletRow(wallet *api.Wallet) []string {
	frozen := formatFlag(wallet.Policy.Frozen)
	if wallet.Closed {
		frozen = "closed"
	}
	return []string{
		wallet.ID, wallet.Chain.String(), formatDollars(wallet.Budget.Signed), formatDollars(wallet.Budget.Reserved),
		formatDollars(wallet.Policy.DailyCap), frozen, formatWalletAddress(wallet),
	}
}

func (s *session) printWallets(wallets iter.Seq2[api.Wallet, error], limit uint) error {
	wallets, warn := s.withholdAddresses(wallets)
	defer warn()
	return printList(s.printer, wallets, limit, walletHeader, formatWalletRow)
}

// withholdAddresses clears the addresses that must not be funded yet. warn reports the unconfirmed wallets that were yielded.
func (s *session) withholdAddresses(wallets iter.Seq2[api.Wallet, error]) (_ iter.Seq2[api.Wallet, error], warn func()) {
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
	return counted, func() {
		if firstUnconfirmed != nil {
			s.warnOfUnconfirmedWallets(firstUnconfirmed, unconfirmedCount)
		}
	}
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
