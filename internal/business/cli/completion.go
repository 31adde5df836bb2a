package cli

import (
	"bufio"
	"context"
	"io"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/cli/profile"
)

const (
	completionTimeout = 2 * time.Second
	// maxCompletionHistory bounds the payments that are read from the history, which grows without limit.
	maxCompletionHistory = 1000
)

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
		silent := &printer{output: bufio.NewWriter(io.Discard), messages: io.Discard}
		if s := (&session{printer: silent, ctx: ctx, store: store}); err == nil && s.connect(command) == nil {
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

// collectIDs returns the sorted, distinct IDs of items. With a zero maxCount it returns all or none, because a shell would
// complete a partial list's common prefix. Otherwise it stops after maxCount items or at an error.
func collectIDs[T any](items iter.Seq2[T, error], maxCount int, getID func(T) string) (ids []string) {
	for item, err := range items {
		if err != nil && maxCount == 0 {
			return nil
		} else if err != nil {
			break
		}
		if ids = append(ids, getID(item)); len(ids) == maxCount {
			break
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

func listWalletIDs(s *session, _ []string, prefix string) []string {
	return collectIDs(s.client.ListWallets(s.business, prefix).All(s.ctx), 0, func(wallet api.Wallet) string { return wallet.ID })
}

// completeWallet completes a first argument that is a wallet.
var completeWallet = completeRemote(func(s *session, arguments []string, prefix string) []string {
	if len(arguments) > 0 {
		return nil
	}
	return listWalletIDs(s, arguments, prefix)
})

// completePayment completes the wallet and the request ID of any payment with status, or of a recent one if status is empty.
func completePayment(status api.Status) cobra.CompletionFunc {
	maxCount := 0
	if status == "" {
		maxCount = maxCompletionHistory
	}
	return completeRemote(func(s *session, arguments []string, _ string) []string {
		if len(arguments) > 1 {
			return nil
		}
		filter := api.PaymentFilter{Wallet: getOptionalArgument(arguments), Status: status}
		return collectIDs(s.client.ListPayments(s.business, filter).All(s.ctx), maxCount, func(payment api.Payment) string {
			return []string{payment.Wallet, payment.RequestID}[len(arguments)]
		})
	})
}

var completeChange = completeRemote(func(s *session, arguments []string, _ string) []string {
	if len(arguments) > 0 {
		return nil
	}
	return collectIDs(s.client.ListChanges(s.business).All(s.ctx), 0, func(change api.Change) string { return abbreviateID(change.ID) })
})
