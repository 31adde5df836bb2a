package cli

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/cuvane/cuvane/api"
)

func newPolicyCommand() *cobra.Command {
	show := defineRemote(&cobra.Command{
		Use: "show [WALLET]", Short: "Print a wallet's policy, or the business's, as a file to edit",
		Example: "  cuvane policy show purchasing > policy.yaml",
		Args:    acceptOptionalWallet, ValidArgsFunction: completeWallet,
	}, func(s *session, arguments []string) error {
		return s.selectPolicy(getOptionalArgument(arguments)).show()
	})
	return newParentCommand("policy", "Show, edit and test policies",
		show, newPolicyDiffCommand(), newPolicyApplyCommand(), newPolicyCheckCommand(), newPolicyHistoryCommand())
}

func addPolicyFileFlag(command *cobra.Command) *string {
	path := command.Flags().StringP("file", "f", "", "the policy's YAML or JSON `file`")
	requireFlags(command, "file")
	return path
}

func newPolicyDiffCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "diff [WALLET] --file FILE", Short: "Compare a file with the policy in force",
		Args: acceptOptionalWallet, ValidArgsFunction: completeWallet,
	}
	path := addPolicyFileFlag(command)
	setsExitCode := command.Flags().Bool("exit-code", false, fmt.Sprintf("exit with %d if they differ", exitDifferent))
	return defineRemote(command, func(s *session, arguments []string) error {
		return s.selectPolicy(getOptionalArgument(arguments)).diff(*path, *setsExitCode)
	})
}

func newPolicyApplyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "apply [WALLET] --file FILE",
		Short: "Replace a wallet's policy, or the business's, with a file",
		Long: `Replace a wallet's policy, or the business's, with a file.

The file's version and base_hash must be those in force, as "cuvane policy show" prints them, so that
the file cannot undo a later edit. Any other file, such as JSON, needs --base-version.
A file never lifts a freeze.`,
		Example: "  cuvane policy show purchasing > policy.yaml\n  $EDITOR policy.yaml\n  cuvane policy apply purchasing --file policy.yaml",
		Args:    acceptOptionalWallet, ValidArgsFunction: completeWallet,
	}
	path := addPolicyFileFlag(command)
	baseVersion := command.Flags().Uint64("base-version", 0, "the `version` to replace, instead of the file's")
	return defineRemote(command, func(s *session, arguments []string) error {
		return s.selectPolicy(getOptionalArgument(arguments)).apply(*path, *baseVersion)
	})
}

func newPolicyCheckCommand() *cobra.Command {
	var request api.CheckRequest
	var transaction transactionOptions
	command := &cobra.Command{
		Use:   "check WALLET --to ADDRESS --amount DOLLARS",
		Short: "Test a payment against the policies in force, and reserve nothing",
		Long:  "Test a payment against the policies in force, and reserve nothing. The exit code is that of pay.",
		Args:  requireArguments(1), ValidArgsFunction: completeWallet,
	}
	addIntentFlags(command, &request.Intent, &request.PayeeWallet)
	transaction.addFlags(command)
	return defineRemote(command, func(s *session, arguments []string) (err error) {
		if request.Transaction, err = transaction.read(s.input); err != nil {
			return err
		}
		if err := s.resolvePayee(&request.Intent, request.PayeeWallet); err != nil {
			return err
		}
		result, err := s.client.CheckPayment(s.ctx, s.business, arguments[0], request)
		if err != nil {
			return err
		}
		if result.Allowed && len(result.DeniedBy) > 0 {
			s.printMessage("WARNING: the local rules of operators %v deny this payment. It is refused if one of them is among its three signers.", result.DeniedBy)
		}
		var verdict error
		text := "Allowed.\n"
		if !result.Allowed {
			text, verdict = "", &exitError{exitRefused, fmt.Errorf("the payment would be refused: %s", formatReason(result.Reason))}
		} else if result.ApprovalsRequired > 0 {
			text, verdict = "", &exitError{exitPending, fmt.Errorf("the payment would wait for approval: %d required", result.ApprovalsRequired)}
		}
		return cmp.Or(s.printResult(result, text), verdict)
	})
}

func newPolicyHistoryCommand() *cobra.Command {
	var limit uint
	command := &cobra.Command{
		Use: "history [WALLET]", Short: "List the changes that took effect, newest first",
		Long: `List the changes that took effect, newest first. "cuvane change show ID" prints one as a diff.`,
		Args: acceptOptionalWallet, ValidArgsFunction: completeWallet,
	}
	addLimitFlag(command, &limit)
	return defineRemote(command, func(s *session, arguments []string) error {
		return s.printChanges(s.client.ListHistory(s.business, getOptionalArgument(arguments)), limit)
	})
}

// requireWalletOrAll makes the user say that a command is for the whole business.
func requireWalletOrAll(command *cobra.Command) *cobra.Command {
	isForBusiness := command.Flags().Bool("all", false, "act on the whole business")
	command.ValidArgsFunction = completeWallet
	command.Args = func(command *cobra.Command, arguments []string) error {
		if *isForBusiness == (len(arguments) > 0) {
			return fmt.Errorf("expected either a wallet or --all: %s", command.UseLine())
		}
		return acceptOptionalWallet(command, arguments)
	}
	return command
}

func newFreezeCommand() *cobra.Command {
	command := requireWalletOrAll(&cobra.Command{
		Use: "freeze {WALLET | --all}", Short: "Stop payments at once; one admin suffices",
	})
	return defineRemote(command, func(s *session, arguments []string) error {
		return s.selectPolicy(getOptionalArgument(arguments)).freeze()
	})
}

func newUnfreezeCommand() *cobra.Command {
	var options unfreezeOptions
	command := requireWalletOrAll(&cobra.Command{
		Use: "unfreeze {WALLET | --all}", Short: "Lift a freeze; it needs the admin quorum",
		Long: "Lift a freeze; it needs the admin quorum. --all lifts the business's freeze, and no wallet's own.",
	})
	options.addFlags(command)
	return defineRemote(command, func(s *session, arguments []string) error {
		return s.selectPolicy(getOptionalArgument(arguments)).unfreeze(&options)
	})
}
