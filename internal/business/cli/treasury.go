package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/treasury"
)

type treasuryOptions struct {
	treasury.Config
	relay    relayOptions
	rpcURLs  rpcURLs
	interval time.Duration
	isOnce   bool
}

func newTreasuryCommand() *cobra.Command {
	var options treasuryOptions
	command := &cobra.Command{
		Use: "run SOURCE_WALLET... --minimum DOLLARS --target DOLLARS", Short: "Top up each wallet whose balance is below a minimum",
		Long: `Raise each balance that is below --minimum to --target, through a relay, until interrupted.

Name one source wallet for each chain. A source funds the wallets that the internal_transfers of its
policy allows. The key must be an agent of each source, and one of the business's readers.

The command stores nothing. Each shortfall gets one top-up, also after a crash and with several instances.

Exit codes with --once: 0 no wallet is left low, 4 a top-up waits for approvers, 5 a wallet is blocked
or its balance is unknown (repeat the command).

A wallet's next top-up waits for the finalized block of the previous one. If that never executed, it waits
for its expiry: 5 minutes on Solana, and 30 on Base. After a refusal it waits for a minute, or for an hour
after a rejection or cancellation.`,
		Example: "  cuvane treasury run treasury-solana treasury-base --key treasurer --minimum 5 --target 20",
		Args:    cobra.MinimumNArgs(1), ValidArgsFunction: completeWallet,
	}
	flags := command.Flags()
	addTextFlag(command, &options.Minimum, "minimum", "top up a balance below these `dollars`")
	addTextFlag(command, &options.Target, "target", "the balance after a top-up, in `dollars`")
	requireFlags(command, "minimum", "target")
	flags.StringVar(&options.Prefix, "prefix", "", "fund only the wallets whose IDs start with this `text`")
	flags.DurationVar(&options.interval, "interval", 30*time.Second, "the time between two reads of the balances")
	flags.BoolVar(&options.isOnce, "once", false, "read the balances once, wait for the top-ups, and exit")
	options.relay.addFlags(command)
	flags.Lookup("settlement-wait").Usage = "with --once, wait this long for finalized blocks"
	excludeFlags(command, "once", "interval")
	options.rpcURLs = addRPCURLFlags(command)
	addConnectionFlags(command)
	run := defineLocal(command, func(s *session, sourceIDs []string) error {
		if options.interval <= 0 {
			return fmt.Errorf("--interval is %s, expected a positive duration", options.interval)
		}
		var treasuries []*treasury.Treasury
		open := func() (err error) {
			if s.client == nil {
				err = s.connect(command)
			}
			if err == nil {
				treasuries, err = s.openTreasuries(sourceIDs, &options)
			}
			return newExitError(err)
		}
		if options.isOnce {
			if err := open(); err != nil {
				return err
			}
			return s.runTreasuriesOnce(treasuries, options.relay.settlementWait)
		}
		if isOpen, err := s.retryConnection(open); !isOpen {
			return err
		}
		s.printMessage("Keeping wallets between %s and %s, until you press Ctrl-C.", formatDollars(options.Minimum), formatDollars(options.Target))
		var runs sync.WaitGroup
		for _, source := range treasuries {
			runs.Go(func() { source.Run(s.ctx, options.interval) })
		}
		runs.Wait()
		return nil
	})
	return newParentCommand("treasury", "Keep wallets funded from a wallet of the business", run)
}

func (s *session) openTreasuries(sourceIDs []string, options *treasuryOptions) (treasuries []*treasury.Treasury, err error) {
	config, urls := options.Config, s.selectRPCURLs(options.rpcURLs, options.relay.url)
	config.Client, config.Business, config.Report = s.client, s.business, s.newTopUpPrinter()
	if config.Relay, err = s.selectRelay(options.relay.url, urls[api.ChainSolana] != s.profile.VerifierURL+"/solana"); err != nil {
		return nil, err
	} else if config.Relay == nil {
		return nil, errors.New("top-ups need a relay: pass --relay-url, or run `cuvane profile set NAME --relay-url URL`")
	}
	config.Relay.CreatePayeeAccount = true
	if config.Balances, err = s.newBalanceReader(urls, options.relay.url); err != nil {
		return nil, err
	}
	sourceByChain := make(map[api.Chain]string)
	for _, config.SourceID = range sourceIDs {
		source, err := treasury.Open(s.ctx, config)
		if err != nil {
			return nil, err
		}
		chain := source.GetChain()
		if other, isTaken := sourceByChain[chain]; isTaken {
			return nil, fmt.Errorf("wallets %q and %q are both on %s, and would fund one shortfall twice: name one source for each chain", other, config.SourceID, chain)
		}
		if urls[chain] == "" {
			return nil, fmt.Errorf("wallet %q is on %s, whose balances need an RPC server: pass --%[2]s-rpc-url", config.SourceID, chain)
		}
		sourceByChain[chain], treasuries = config.SourceID, append(treasuries, source)
	}
	return treasuries, nil
}

// newTopUpPrinter returns a function that prints one line for each event, and is safe for concurrent use.
func (s *session) newTopUpPrinter() func(treasury.Event) {
	var mutex sync.Mutex
	return func(event treasury.Event) {
		text := event.Detail
		if event.RequestID != "" {
			text = strings.TrimSpace(fmt.Sprintf("%s from %s, %s %s", formatDollars(event.Amount), event.Source, event.RequestID, event.TransactionID))
		}
		mutex.Lock()
		defer mutex.Unlock()
		line := fmt.Sprintf("%s %s %s: %s\n", time.Now().UTC().Format(time.RFC3339), cmp.Or(event.Wallet, event.Source), event.State, strings.ReplaceAll(text, "\n", " "))
		if s.printResult(event, line) == nil {
			_ = s.output.Flush() // The error is sticky, and ends the command with a failure.
		}
	}
}

func (s *session) runTreasuriesOnce(treasuries []*treasury.Treasury, wait time.Duration) error {
	ctx, cancel := context.WithTimeout(s.ctx, wait)
	defer cancel()
	summaries, failures := make([]treasury.Summary, len(treasuries)), make([]error, len(treasuries))
	var runs sync.WaitGroup
	for i, source := range treasuries {
		runs.Go(func() { summaries[i], failures[i] = source.RunOnce(ctx) })
	}
	runs.Wait()
	var pendingCount, blockedCount int
	for i, summary := range summaries {
		s.printMessage("%s funds %d wallets: %d topped up, %d waiting for approvers, %d blocked.",
			treasuries[i].SourceID, summary.WalletCount, summary.SettledCount, summary.PendingCount, summary.BlockedCount)
		pendingCount, blockedCount = pendingCount+summary.PendingCount, blockedCount+summary.BlockedCount
	}
	switch err := cmp.Or(append(failures, s.ctx.Err())...); {
	case err != nil:
		return &exitError{exitOutcomeUnknown, err}
	case blockedCount > 0:
		return &exitError{exitOutcomeUnknown, fmt.Errorf("%d wallets are blocked: remove the cause, and repeat this command", blockedCount)}
	case pendingCount > 0:
		return &exitError{exitPending, fmt.Errorf("%d top-ups wait for approvers: repeat this command after their approval", pendingCount)}
	}
	return nil
}
