package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/business/cli/display"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// maxOpenDeliveries bounds the withdrawals that wait for a relay, each of which can occupy a connection.
const maxOpenDeliveries = 4096

func newWalletSweepCommand() *cobra.Command {
	options := withdrawOptions{withdrawsAll: true}
	command := &cobra.Command{
		Use:   "sweep REQUEST_ID [WALLET...] --to ADDRESS",
		Short: "Withdraw the whole balance of many wallets, with one admin change for each 1,000",
		Long: `Withdraw one asset's whole balance from many wallets of the payee's chain.

The first run reads the balances, and the admin quorum signs those quantities. Repeating the command
sends what is authorized, and never withdraws twice. The exit codes are those of "cuvane withdraw".`,
		Example: "  cuvane wallet sweep exit-1 --prefix team- --to ADDRESS",
		Args:    cobra.MinimumNArgs(1),
	}
	options.addFlags(command)
	getPrefix := addPrefixFlag(command)
	return defineRemote(command, func(s *session, arguments []string) error {
		options.requestID = arguments[0]
		return s.sweepWallets(arguments[1:], getPrefix(), &options)
	})
}

// A sweep is one run of the command.
type sweep struct {
	*session
	options *withdrawOptions
	relay   *client.Relay
	wallets map[string]*api.Wallet
	// authorizations are those of listRecentAuthorizations, by wallet.
	authorizations map[string][]api.Change
}

func (s *session) sweepWallets(ids []string, prefix *string, options *withdrawOptions) error {
	if err := cmp.Or(api.CheckID("REQUEST_ID", options.requestID), options.completeWithdrawal()); err != nil {
		return err
	}
	w, err := s.startSweep(ids, prefix, options)
	if err != nil {
		return err
	}
	batches, err := w.planBatches()
	if err != nil {
		return err
	}
	var all api.WalletBatch
	for _, batch := range batches {
		all.Withdrawals = append(all.Withdrawals, batch.Withdrawals...)
	}
	if len(all.Withdrawals) == 0 {
		return fmt.Errorf("%w: none of the %d wallets on %s has %s beyond its fee", errNothingToWithdraw, len(w.wallets), options.withdrawal.Payee.Chain, options.withdrawal.Asset)
	}
	if err := s.confirmBatch(options.isConfirmed, &all); err != nil {
		return err
	}
	if err := sendChanges(s, batches, w.authorizeBatch); err != nil {
		return err
	}
	return w.sendWithdrawals(all.Withdrawals)
}

func (s *session) startSweep(ids []string, prefix *string, options *withdrawOptions) (_ *sweep, err error) {
	w, payee := &sweep{session: s, options: options, wallets: map[string]*api.Wallet{}, authorizations: map[string][]api.Change{}}, options.withdrawal.Payee
	if w.relay, err = s.selectWithdrawalRelay(options); err != nil {
		return nil, err
	}
	options.rpcURL = cmp.Or(options.rpcURL, s.getRPCURL(payee.Chain))
	if options.rpcURL == "" && (s.profile.VerifierURL == "" || s.getRelayURL(options.relay.url) != "") {
		return nil, fmt.Errorf("a sweep reads balances from an RPC server for %s: pass --rpc-url", payee.Chain)
	}
	wallets, err := s.selectWallets(ids, prefix)
	if err != nil {
		return nil, err
	}
	for i := range wallets {
		if wallet := &wallets[i]; wallet.Chain == payee.Chain && wallet.Address != payee {
			w.wallets[wallet.ID] = wallet
		} else if prefix == nil {
			return nil, fmt.Errorf("--to %s is not on %s, the chain of wallet %s, or is that wallet's own address", payee, wallet.Chain, wallet.ID)
		}
	}
	if skippedCount := len(wallets) - len(w.wallets); skippedCount > 0 {
		s.printMessage("Wallets that are skipped, because they are not on %s or are the payee: %d.", payee.Chain, skippedCount)
	}
	for change, err := range s.listRecentAuthorizations(s.ctx) {
		if err != nil {
			return nil, err
		}
		w.authorizations[change.Wallet] = append(w.authorizations[change.Wallet], change)
	}
	return w, s.checkWithdrawalServer(options)
}

// copyOptions returns the options of one wallet's withdrawal.
func (w *sweep) copyOptions(walletID string) *withdrawOptions {
	options := *w.options
	options.authorizations = loadEach(w.authorizations[walletID], func(change api.Change) (api.Change, error) { return change, nil })
	return &options
}

// findEarlierBatches returns the pending and past batches of the request ID in the sweep's wallets, so that a repeated command
// keeps their quantities. It rejects one that the command's arguments do not describe.
func (w *sweep) findEarlierBatches() (batches []api.WalletBatch, isPlanned map[string]bool, _ error) {
	isPlanned = make(map[string]bool)
	isSelected := func(item api.BatchWithdrawal) bool {
		return item.RequestID == w.options.requestID && w.wallets[item.Wallet] != nil
	}
	isOther := func(item api.BatchWithdrawal) bool {
		expected := w.options.withdrawal
		expected.Units = item.Withdrawal.Units
		return !isSelected(item) || !policy.IsEquivalentWithdrawal(&item.Withdrawal, &expected)
	}
	// The pending changes come first, so one that takes effect between the two lists is in at least one.
	for _, list := range []*client.List[api.Change]{w.client.ListChanges(w.business), w.client.ListHistoryOfKind(w.business, api.ChangeWalletBatch)} {
		for change, err := range list.All(w.ctx) {
			if err != nil {
				return nil, nil, err
			}
			if change.Batch == nil || !slices.ContainsFunc(change.Batch.Withdrawals, func(item api.BatchWithdrawal) bool { return isSelected(item) && !isPlanned[item.Wallet] }) {
				continue
			}
			if slices.ContainsFunc(change.Batch.Withdrawals, isOther) {
				return nil, nil, api.NewProblem(api.ProblemRequestIDConflict,
					"change %s has request ID %q with other wallets or flags: repeat its arguments, or use a new request ID", abbreviateID(change.ID), w.options.requestID)
			}
			batches = append(batches, *change.Batch)
			for _, item := range change.Batch.Withdrawals {
				isPlanned[item.Wallet] = true
			}
		}
	}
	return batches, isPlanned, nil
}

// planBatches adds to the earlier batches the other wallets that have a balance.
func (w *sweep) planBatches() ([]api.WalletBatch, error) {
	batches, isPlanned, err := w.findEarlierBatches()
	if err != nil {
		return nil, err
	}
	var items []api.BatchWithdrawal
	for id := range w.wallets {
		if !isPlanned[id] {
			items = append(items, api.BatchWithdrawal{Wallet: id, RequestID: w.options.requestID, Withdrawal: w.options.withdrawal})
		}
	}
	slices.SortFunc(items, func(a, b api.BatchWithdrawal) int { return cmp.Compare(a.Wallet, b.Wallet) })
	err = runForEachWallet(len(items), func(index int) (err error) {
		item := &items[index]
		item.Withdrawal.Units, err = w.copySession(io.Discard).fetchWithdrawableUnits(item.Wallet, w.wallets[item.Wallet].Address, w.copyOptions(item.Wallet))
		if err != nil && !errors.Is(err, errNothingToWithdraw) {
			return fmt.Errorf("wallet %s: %w", item.Wallet, err)
		}
		return nil
	})
	var added walletBatches[api.BatchWithdrawal]
	for _, item := range items {
		if !item.Withdrawal.Units.Int().IsZero() {
			added.add(item, &w.wallets[item.Wallet].Policy)
		}
	}
	for _, withdrawals := range added.items {
		batch := api.WalletBatch{Withdrawals: withdrawals}
		for _, item := range withdrawals {
			batch.FreezeCount += w.wallets[item.Wallet].FreezeCount
		}
		batches = append(batches, batch)
	}
	return batches, err
}

func (w *sweep) authorizeBatch(batch api.WalletBatch) error {
	err := w.client.SendWalletBatch(w.ctx, w.business, batch)
	if problem, ok := errors.AsType[*api.Problem](err); ok && problem.Code == api.ProblemVersionConflict {
		return fmt.Errorf("%w, with a new request ID", err)
	} else if err != nil {
		return w.printOutcome(err, nil, "")
	}
	return nil
}

// copySession returns a session for another goroutine, which prints its results to output as JSON, and no messages.
func (w *sweep) copySession(output io.Writer) *session {
	copied := *w.session
	copied.printer = &printer{output: bufio.NewWriter(output), messages: io.Discard, isJSON: true}
	return &copied
}

// sendWithdrawals prints one line for each item. It goes on after an error, and returns the first.
func (w *sweep) sendWithdrawals(items []api.BatchWithdrawal) error {
	var mutex sync.Mutex
	errorCount := 0
	sendAndPrint := func(item *api.BatchWithdrawal, releaseSlot func()) error {
		defer releaseSlot()
		result := new(bytes.Buffer)
		err := w.sendItem(item, result, releaseSlot)
		mutex.Lock()
		defer mutex.Unlock()
		if w.isJSON {
			_, _ = w.output.Write(result.Bytes())
		} else if err == nil {
			w.printContext(fmt.Sprintf("%s: sent %s\n", item.Wallet, display.FormatQuantity(&item.Withdrawal)))
		}
		if err != nil {
			errorCount++
			w.printMessage("Wallet %s: %v", item.Wallet, err)
			return fmt.Errorf("wallet %s: %w", item.Wallet, err)
		}
		return w.output.Flush()
	}
	var group errgroup.Group
	group.SetLimit(maxOpenDeliveries)
	// A wallet that waits for the relay holds no slot, because a finalized block takes 20 minutes on Base.
	slots := make(chan struct{}, walletConcurrency)
	for i := range items {
		slots <- struct{}{}
		group.Go(func() error { return sendAndPrint(&items[i], sync.OnceFunc(func() { <-slots })) })
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("%d of %d withdrawals did not complete, the first in %w", errorCount, len(items), err)
	}
	return nil
}

func (w *sweep) sendItem(item *api.BatchWithdrawal, result io.Writer, beforeDelivery func()) error {
	s, options, relay := w.copySession(result), w.copyOptions(item.Wallet), w.relay
	options.withdrawal, options.beforeDelivery = item.Withdrawal, beforeDelivery
	wallet, err := s.client.OpenWallet(s.ctx, s.business, item.Wallet)
	if err != nil {
		return err
	}
	builder, err := s.selectWithdrawalBuilder(wallet, item.Wallet, options, relay)
	if err != nil {
		return err
	}
	return cmp.Or(s.sendWithdrawal(wallet, item.Wallet, options, builder, relay, nil), s.output.Flush())
}
