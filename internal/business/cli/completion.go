package cli

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/cli/profile"
)

const completionTimeout = 2 * time.Second

func registerCompletion(command *cobra.Command, flagName string, complete cobra.CompletionFunc) {
	cobra.CheckErr(command.RegisterFlagCompletionFunc(flagName, complete))
}

func completeWords(words ...string) cobra.CompletionFunc {
	return cobra.FixedCompletions(words, cobra.ShellCompDirectiveNoFileComp)
}

func completeStored(list func(*profile.Store) []string) cobra.CompletionFunc {
	return func(*cobra.Command, []string, string) ([]string, cobra.ShellCompDirective) {
		store, err := profile.OpenStore()
		if err != nil {
			return nil, cobra.ShellCompDirectiveError
		}
		return list(store), cobra.ShellCompDirectiveDefault
	}
}

// completeRemote offers the IDs that list finds on the cluster, and nothing if a call fails.
func completeRemote(list func(s *session, arguments []string, prefix string) []string) cobra.CompletionFunc {
	return func(command *cobra.Command, arguments []string, prefix string) (ids []string, _ cobra.ShellCompDirective) {
		ctx, cancel := context.WithTimeout(command.Context(), completionTimeout)
		defer cancel()
		store, err := profile.OpenStore()
		if s := (&session{ctx: ctx, store: store}); err == nil && s.connect(command) == nil {
			defer s.client.Close()
			for _, id := range list(s, arguments, prefix) {
				// A node supplies the IDs, and a shell reads them.
				if api.CheckID("id", id) == nil && strings.HasPrefix(id, prefix) {
					ids = append(ids, id)
				}
			}
		}
		return ids, cobra.ShellCompDirectiveNoFileComp
	}
}

func listWalletIDs(s *session, _ []string, prefix string) (ids []string) {
	for wallet, err := range s.client.ListWallets(s.business, prefix).All(s.ctx) {
		if err != nil {
			return nil // A shell would complete a partial list's common prefix.
		}
		ids = append(ids, wallet.ID)
	}
	return ids
}

// completeWallet completes a first argument that is a wallet.
var completeWallet = completeRemote(func(s *session, arguments []string, prefix string) []string {
	if len(arguments) > 0 {
		return nil
	}
	return listWalletIDs(s, arguments, prefix)
})

// completePayment completes the wallet and the request ID of a recent payment with the given status.
func completePayment(status api.Status) cobra.CompletionFunc {
	return completeRemote(func(s *session, arguments []string, _ string) (ids []string) {
		filter := api.PaymentFilter{Wallet: getOptionalArgument(arguments), Status: status}
		page, err := s.client.ListPayments(s.business, filter).GetPage(s.ctx, "", 0)
		if err != nil || len(arguments) > 1 {
			return nil
		}
		for _, payment := range page.Items {
			ids = append(ids, []string{payment.Wallet, payment.RequestID}[len(arguments)])
		}
		slices.Sort(ids)
		return slices.Compact(ids)
	})
}

var completeChange = completeRemote(func(s *session, arguments []string, _ string) (ids []string) {
	if page, err := s.client.ListChanges(s.business).GetPage(s.ctx, "", 0); err == nil && len(arguments) == 0 {
		for _, change := range page.Items {
			ids = append(ids, abbreviateID(change.ID))
		}
	}
	return ids
})
