// Package cli implements the commands that a business's admins, approvers and agents use.
package cli

import (
	"bufio"
	"cmp"
	"context"
	"crypto"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/business/cli/profile"
	"github.com/cuvane/cuvane/internal/lib/ctxtime"
)

// Register adds the commands, and their groups in the help text, to root.
func Register(root *cobra.Command) {
	groups := []struct {
		title    string
		commands []*cobra.Command
	}{
		{"Setup:", []*cobra.Command{newProfileCommand(), newKeyCommand(), newPasskeyCommand(), newBusinessCommand(), newWalletCommand(), newPlatformCommand()}},
		{"Policies:", []*cobra.Command{newPolicyCommand(), newChangeCommand(), newFreezeCommand(), newUnfreezeCommand(), newAgentCommand(), newBudgetCommand()}},
		{"Payments:", []*cobra.Command{
			newPayCommand(), newFetchCommand(), newShowCommand(), newListCommand(), newTotalsCommand(), newExportCommand(), newSettlementCommand(), newEventsCommand(), newNotifyCommand(), newAuditCommand(),
			newApproveCommand(), newRejectCommand(), newRetractCommand(), newCancelCommand(), newWithdrawCommand(), newConsoleCommand(), newMCPCommand(),
		}},
		{"Finance:", []*cobra.Command{newTreasuryCommand(), newStatementCommand()}},
	}
	for _, group := range groups {
		root.AddGroup(&cobra.Group{ID: group.title, Title: group.title})
		for _, command := range group.commands {
			command.GroupID = group.title
			root.AddCommand(command)
		}
	}
}

// newParentCommand returns a command that rejects an unknown subcommand instead of printing help.
func newParentCommand(name, summary string, children ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{
		Use: name, Short: summary, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(children...)
	return command
}

// session is the state of one run of a command.
type session struct {
	*printer
	ctx       context.Context
	startedAt time.Time
	store     *profile.Store
	// These are set only for a command that calls the cluster.
	profileName string
	profile     *profile.Profile
	client      *client.Client
	business    string
}

type runFunc func(s *session, arguments []string) error

// defineLocal completes command with run, which does not call the cluster.
func defineLocal(command *cobra.Command, run runFunc) *cobra.Command {
	isJSON := command.Flags().Bool("json", false, "print JSON; a list has one object on each line")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		store, err := profile.OpenStore()
		if err != nil {
			return err
		}
		p := &printer{input: command.InOrStdin(), output: bufio.NewWriter(command.OutOrStdout()), messages: command.ErrOrStderr(), isJSON: *isJSON}
		s := &session{printer: p, ctx: command.Context(), startedAt: time.Now(), store: store}
		if err = run(s, arguments); s.client != nil {
			s.storeManifestHash()
		}
		if err = newExitError(cmp.Or(err, p.output.Flush())); s.client != nil && s.client.MayHaveChangedState() {
			return adjustExitAfterEffect(err)
		}
		return err
	}
	return command
}

// defineRemote completes command with run, which gets a client and a business.
func defineRemote(command *cobra.Command, run runFunc) *cobra.Command {
	addConnectionFlags(command)
	return defineLocal(command, func(s *session, arguments []string) error {
		if err := s.connect(command); err != nil {
			return err
		}
		defer s.client.Close()
		return run(s, arguments)
	})
}

func addConnectionFlags(command *cobra.Command) {
	addClusterFlags(command)
	command.Flags().StringP("business", "b", "", "the business's `ID` ($CUVANE_BUSINESS)")
}

func addClusterFlags(command *cobra.Command) {
	addProfileFlags(command)
	command.Flags().StringP("key", "k", "", "the name or file of the `key` that signs ($CUVANE_KEY)")
	registerCompletion(command, "key", completeStored((*profile.Store).ListKeys))
}

func addProfileFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringP("profile", "p", "", "the `name` of the profile ($CUVANE_PROFILE)")
	flags.Duration("timeout", 30*time.Second, "the longest time for one call with its retries")
	registerCompletion(command, "profile", completeStored((*profile.Store).ListProfiles))
}

// getFlag returns the value of a flag that command is known to have.
func getFlag(command *cobra.Command, name string) string { return command.Flag(name).Value.String() }

func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}

func (s *session) loadProfile(command *cobra.Command) (err error) {
	s.profileName = cmp.Or(getFlag(command, "profile"), os.Getenv("CUVANE_PROFILE"), s.store.GetDefault())
	s.profile, err = s.store.Load(s.profileName)
	return err
}

// connect takes each setting from its flag, its environment variable or the profile, in that order.
func (s *session) connect(command *cobra.Command) error {
	if err := s.loadProfile(command); err != nil {
		return err
	}
	if s.business = cmp.Or(getFlag(command, "business"), os.Getenv("CUVANE_BUSINESS"), s.profile.Business); s.business == "" {
		return errors.New("no business is selected: pass --business, or store one with `cuvane profile set NAME --business ID`")
	}
	return s.connectWithSelectedKey(command)
}

// retryConnection calls connect until the cluster answers. It returns false and no error if the command is interrupted.
func (s *session) retryConnection(connect func() error) (isConnected bool, err error) {
	for {
		err := connect()
		if failure, isCoded := errors.AsType[*exitError](err); !isCoded || failure.code != exitUnavailable {
			return err == nil, err
		}
		s.printMessage("The cluster is unavailable, and the stream starts once it answers: %v", err)
		if ctxtime.Sleep(s.ctx, reconnectDelay) != nil {
			return false, nil //nolint:nilerr // An interrupt is the normal end of a stream.
		}
	}
}

func (s *session) connectWithSelectedKey(command *cobra.Command) error {
	keyReference := cmp.Or(getFlag(command, "key"), os.Getenv("CUVANE_KEY"), s.profile.Key)
	if keyReference == "" {
		return errors.New("no key is selected: pass --key, or store one with `cuvane profile set NAME --key KEY`")
	}
	return s.connectWithKey(command, keyReference)
}

func (s *session) connectWithKey(command *cobra.Command, keyReference string) error {
	key, err := s.store.OpenSigner(s.profile, keyReference)
	if err != nil {
		return err
	}
	return s.connectWithSigner(command, key)
}

func (s *session) connectWithSigner(command *cobra.Command, key crypto.Signer) (err error) {
	timeout, _ := command.Flags().GetDuration("timeout")
	if timeout <= 0 {
		return fmt.Errorf("--timeout is %s, expected a positive duration", timeout)
	}
	if s.client, err = s.profile.Connect(s.ctx, key, timeout, s.storeRecoveryTimes); errors.Is(err, profile.ErrInvalidSettings) {
		return &exitError{exitInvalid, err}
	} else if err != nil {
		return &exitError{exitUnavailable, fmt.Errorf("connect to the cluster: %w", err)}
	}
	s.storeManifestHash()
	return nil
}

// storeManifestHash only warns of a failure, because an agent's configuration directory may be read-only.
func (s *session) storeManifestHash() {
	hash := s.client.GetManifestHash()
	if err := s.store.AdvanceManifestHash(s.profileName, s.profile, hash); err != nil {
		s.printMessage("Warning: the operators' keys have changed, and profile %s could not store --manifest-hash %s: %v", s.profileName, hash, err)
	}
}

// storeRecoveryTimes only warns of a failure, as storeManifestHash does. It runs beside the command, so it must not flush s.output.
func (s *session) storeRecoveryTimes(times map[int]uint64) {
	if err := s.store.AdvanceRecoveryTimes(s.profileName, s.profile, times); err != nil {
		s.writeMessage("Warning: the operators have recovered a shard, and profile %s could not store recovery_times: %v", s.profileName, err)
	}
}

// getOptionalArgument returns the first argument, or "" if there is none.
func getOptionalArgument(arguments []string) string {
	if len(arguments) == 0 {
		return ""
	}
	return arguments[0]
}

// acceptOptionalWallet rejects an empty argument, so that an unset shell variable cannot turn a
// command for a wallet into one for the business.
func acceptOptionalWallet(command *cobra.Command, arguments []string) error {
	if len(arguments) == 1 {
		return api.CheckID("wallet", arguments[0])
	}
	return cobra.MaximumNArgs(1)(command, arguments)
}

// requireArguments is like cobra.ExactArgs, with the usage line in its error.
func requireArguments(count int) cobra.PositionalArgs {
	return func(command *cobra.Command, arguments []string) error {
		if len(arguments) != count {
			return fmt.Errorf("got %d arguments, expected %d: %s", len(arguments), count, command.UseLine())
		}
		return nil
	}
}
