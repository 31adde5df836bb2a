package cli

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/business/cli/policyfile"
)

type walletOptions struct {
	chain                      api.Chain
	file, idsFile, payeesFile  string
	idsHaveHeader              *bool
	payeeRows                  policyfile.RowSelection
	agents, payees, conditions []string
	approvalAbove              *api.Amount
	policy                     api.WalletPolicy
}

func newWalletCreateCommand() *cobra.Command {
	options := walletOptions{chain: api.ChainSolana, payeeRows: policyfile.RowSelection{Where: make(map[string]string)}}
	command := &cobra.Command{
		Use:   "create ID...",
		Short: "Create wallets with one policy",
		Long: `Create wallets with one policy, from a file or from flags. Repeating the command returns the same
wallets, so it also resumes an interrupted run.

A wallet cannot be deleted, so unless the first row of --ids-file is a header such as "id", pass
--ids-header to skip it or --ids-header=false to create it.

These exports need flags beside --payees-file, or the matching options in a policy file:

  QuickBooks vendor report, Xero contacts  --payees-accept-all --payees-no-sections
  QuickBooks vendor list in IIF            --payees-where HIDDEN=N --payees-accept-all
  NetSuite vendor list                     --payees-column HEADER --payees-where Inactive=No --payees-accept-all
  Safe address book                        --payees-where chainId=8453 --payees-accept-all
  Safe CSV Airdrop, with plain addresses   --payees-accept-all`,
		Example: `  cuvane wallet create purchasing --agent agent --payee ADDRESS --per-payment-limit 500 --daily-cap 1000
  cuvane wallet create --ids-file ids.txt --ids-header=false --file policy.yaml`,
	}
	flags := command.Flags()
	addTextFlag(command, &options.chain, "chain", "the `chain`: solana (default) or base")
	flags.StringVar(&options.idsFile, "ids-file", "", "a `file` with one wallet ID on each line")
	flags.BoolFunc("ids-header", "skip the first row of --ids-file; --ids-header=false makes it an ID", func(text string) error {
		hasHeader, err := strconv.ParseBool(text)
		options.idsHaveHeader = &hasHeader
		return err
	})
	flags.StringVarP(&options.file, "file", "f", "", "the policy's YAML or JSON `file`")
	flags.StringSliceVar(&options.agents, "agent", nil, "an agent's `key`: hex, a name or a file; repeatable")
	flags.StringArrayVar(&options.payees, "payee", nil, "an allowed `address`; repeatable")
	flags.StringVar(&options.payeesFile, "payees-file", "", "a CSV `file` of allowed addresses")
	flags.StringVar(&options.payeeRows.Column, "payees-column", "", "the `header` of the addresses in --payees-file")
	flags.StringArrayVar(&options.conditions, "payees-where", nil, "allow only the rows of --payees-file with this `COLUMN=VALUE`; repeatable")
	flags.BoolVar(&options.payeeRows.AcceptsAll, "payees-accept-all", false, "allow the rows of --payees-file whatever their other columns say")
	flags.BoolVar(&options.payeeRows.HasNoSections, "payees-no-sections", false, "read a row of --payees-file with only a name as a payee without an address")
	flags.BoolVar(&options.payeeRows.HasLabelsOnly, "payees-labels-only", false, "declare that no name or title in --payees-file excludes a payee")
	addTextFlag(command, &options.policy.PerPaymentLimit, "per-payment-limit", "the largest payment in `dollars`")
	addTextFlag(command, &options.policy.DailyCap, "daily-cap", "the cap for each UTC day in `dollars`")
	flags.Func("group", "the `name` of a group in the business policy, whose caps the wallets share", func(name string) error {
		options.policy.Group = name
		return api.CheckID("group", name)
	})
	addOptionalAmountFlag(command, &options.approvalAbove, "approval-above", "require one approver above this many `dollars`")
	command.MarkFlagsOneRequired("file", "agent")
	command.MarkFlagsRequiredTogether("agent", "per-payment-limit", "daily-cap")
	excludeFlags(command, "file", "agent", "payee", "payees-file", "payees-column", "payees-where", "payees-accept-all", "payees-no-sections", "payees-labels-only", "approval-above", "group")
	registerCompletion(command, "chain", completeWords(api.ChainSolana.String(), api.ChainBase.String()))
	return defineRemote(command, func(s *session, ids []string) error {
		for name, fileFlag := range map[string]string{
			"payees-column": "payees-file", "payees-where": "payees-file", "payees-accept-all": "payees-file", "payees-no-sections": "payees-file",
			"payees-labels-only": "payees-file", "ids-header": "ids-file",
		} {
			if flags.Changed(name) && !flags.Changed(fileFlag) {
				return fmt.Errorf("--%s needs --%s", name, fileFlag)
			}
		}
		wallets, err := options.buildWallets(s, ids)
		if err != nil {
			return err
		}
		return s.createWallets(wallets)
	})
}

func (o *walletOptions) buildPolicy(s *session) (_ *api.WalletPolicy, err error) {
	if o.file != "" {
		return policyfile.Read[api.WalletPolicy](o.file, s.printMessage)
	}
	for _, text := range o.payees {
		payee, err := api.ParseAddress(text)
		if err != nil {
			return nil, fmt.Errorf("--payee: %w", err)
		}
		o.policy.Payees = append(o.policy.Payees, payee)
	}
	for _, text := range o.conditions {
		column, value, hasValue := strings.Cut(text, "=")
		if _, isRepeated := o.payeeRows.Where[column]; !hasValue || isRepeated {
			return nil, fmt.Errorf("--payees-where is %q, expected COLUMN=VALUE, once for each column", text)
		}
		o.payeeRows.Where[column] = value
	}
	if o.payeesFile != "" {
		payees, err := policyfile.ReadPayees(o.payeesFile, o.payeeRows, s.printMessage)
		if errors.Is(err, policyfile.ErrAmbiguousRows) {
			return nil, fmt.Errorf("%w: select rows with --payees-where COLUMN=VALUE, or pass --payees-accept-all to ignore that text", err)
		} else if errors.Is(err, policyfile.ErrAmbiguousSection) {
			return nil, fmt.Errorf("%w: delete each title and the rows that it excludes; if these are payees without an address, pass --payees-no-sections", err)
		} else if errors.Is(err, policyfile.ErrUndeclaredLabels) {
			return nil, fmt.Errorf("%w: read the file, and if none does, pass --payees-labels-only", err)
		} else if errors.Is(err, policyfile.ErrAmbiguousColumn) {
			return nil, fmt.Errorf("%w: correct the file, or name the column with --payees-column HEADER", err)
		} else if err != nil {
			return nil, err
		}
		o.policy.Payees = append(o.policy.Payees, payees...)
	}
	if o.approvalAbove != nil {
		o.policy.Approvals = []api.ApprovalTier{{Above: *o.approvalAbove, Required: 1}}
	}
	o.policy.Agents, err = s.resolvePublicKeys("agent", o.agents)
	return &o.policy, err
}

func (o *walletOptions) readIDs() ([]string, error) {
	text, err := policyfile.ReadText(o.idsFile)
	if err != nil {
		return nil, err
	}
	ids, err := policyfile.ParseWalletIDs(string(text), o.idsHaveHeader)
	if errors.Is(err, policyfile.ErrAmbiguousHeader) {
		err = fmt.Errorf("%w: pass --ids-header to skip it, or --ids-header=false to create it", err)
	} else if err == nil && len(ids) == 0 {
		err = errors.New("the file holds no wallet ID")
	}
	return ids, err
}

// buildWallets checks every ID first, so that a bad one cannot stop the work after some requests.
func (o *walletOptions) buildWallets(s *session, ids []string) ([]api.NewWallet, error) {
	policy, err := o.buildPolicy(s)
	if err != nil {
		return nil, err
	}
	policy.Version = 1
	if o.idsFile != "" {
		fileIDs, err := o.readIDs()
		if err != nil {
			return nil, fmt.Errorf("--ids-file %q: %w", o.idsFile, err)
		}
		ids = append(ids, fileIDs...)
	}
	if len(ids) == 0 {
		return nil, errors.New("no wallet ID is given: pass IDs as arguments or in --ids-file")
	}
	wallets, isListed := make([]api.NewWallet, len(ids)), make(map[string]bool, len(ids))
	for i, id := range ids {
		if err := api.CheckID("wallet", id); err != nil {
			return nil, err
		}
		if isListed[id] {
			return nil, fmt.Errorf("wallet %q appears twice", id)
		}
		wallets[i], isListed[id] = api.NewWallet{ID: id, Chain: o.chain, Policy: *policy}, true
	}
	return wallets, nil
}

// createWallets sends as many requests as the limits call for. Under an admin quorum, each is one
// pending change.
func (s *session) createWallets(wallets []api.NewWallet) error {
	policy := &wallets[0].Policy
	itemCount := 1 + policy.CountItems()
	batchSize := max(1, min(api.MaxWalletsPerRequest, api.MaxItemsPerCreation/itemCount))
	var created []api.Wallet
	var pendingErrors []error
	progress := s.startProgress()
	defer progress.finish()
	for batch := range slices.Chunk(wallets, batchSize) {
		confirmed, err := s.client.WithUnconfirmedAddresses().CreateWallets(s.ctx, s.business, batch) // printWallets withholds them.
		if _, isPending := errors.AsType[*client.PendingChangeError](err); isPending {
			pendingErrors = append(pendingErrors, s.printOutcome(err, nil, ""))
		} else if err != nil && len(created) > 0 {
			return fmt.Errorf("%d of %d wallets exist, and the request that starts at %q returned: %w", len(created), len(wallets), batch[0].ID, err)
		} else if err != nil {
			return err
		}
		created = append(created, confirmed...)
		progress.update("Created %d of %d wallets", len(created), len(wallets))
	}
	progress.finish()
	if len(pendingErrors) > 1 {
		s.printMessage("%d changes are pending, one for each request; `cuvane change list` shows them.", len(pendingErrors))
	}
	if len(pendingErrors) > 0 {
		return pendingErrors[0]
	}
	return s.printWallets(loadEach(created, func(wallet api.Wallet) (api.Wallet, error) {
		if wallet.Policy.Version != 0 {
			return wallet, nil
		}
		complete, err := s.client.GetWallet(s.ctx, s.business, wallet.ID) // The answer had no room for this policy.
		if err != nil {
			return wallet, &exitError{exitOutcomeUnknown, fmt.Errorf("all %d wallets exist, but reading %q failed: %w", len(created), wallet.ID, err)}
		}
		return *complete, nil
	}), 0)
}
