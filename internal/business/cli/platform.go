package cli

import (
	"cmp"
	"errors"

	"github.com/spf13/cobra"

	"github.com/cuvane/cuvane/api"
)

// connectAsPlatform signs with the profile's platform key, unless --key names another.
func (s *session) connectAsPlatform(command *cobra.Command) error {
	if err := s.loadProfile(command); err != nil {
		return err
	}
	keyReference := cmp.Or(getFlag(command, "key"), s.profile.PlatformKey)
	if keyReference == "" {
		return errors.New("the profile has no platform key: pass one with --key")
	}
	return s.connectWithKey(command, keyReference)
}

// definePlatform is defineRemote for a command that needs a platform key and no selected business.
func definePlatform(command *cobra.Command, run runFunc) *cobra.Command {
	addConnectionFlags(command)
	cobra.CheckErr(command.Flags().MarkHidden("business"))
	// $CUVANE_KEY replaces only the profile's key for a business.
	command.Flag("key").Usage = "the name or file of the platform `key` that signs (default: the profile's platform key)"
	return defineLocal(command, func(s *session, arguments []string) error {
		if err := s.connectAsPlatform(command); err != nil {
			return err
		}
		defer s.client.Close()
		return run(s, arguments)
	})
}

func newBusinessListCommand() *cobra.Command {
	var limit uint
	command := &cobra.Command{Use: "list", Short: "List all businesses, with a platform key", Args: cobra.NoArgs}
	addLimitFlag(command, &limit)
	return definePlatform(command, func(s *session, _ []string) error {
		return printList(s.printer, s.client.ListBusinesses().All(s.ctx), limit, []string{"BUSINESS", "FROZEN", "SUSPENDED"}, func(business *api.BusinessSummary) []string {
			return []string{business.ID, formatFlag(business.Frozen), formatFlag(business.IsSuspended)}
		})
	})
}

func newBusinessFreezeCommand() *cobra.Command {
	command := &cobra.Command{Use: "freeze ID", Short: "Freeze a business, with a platform key", Args: requireArguments(1)}
	return definePlatform(command, func(s *session, arguments []string) error {
		_, err := s.client.FreezeBusiness(s.ctx, arguments[0])
		return s.printOutcome(err, api.BusinessSummary{ID: arguments[0], Frozen: true}, "Business %s is frozen until its admins lift the freeze.", arguments[0])
	})
}

func newSuspendCommand() *cobra.Command {
	command := &cobra.Command{Use: "suspend ID", Short: "Stop a business's payments until the platform resumes it, with a platform key", Args: requireArguments(1)}
	reason := command.Flags().String("reason", "", "a `text` that the business's admins see")
	return definePlatform(command, func(s *session, arguments []string) error {
		return s.printOutcome(s.client.SuspendBusiness(s.ctx, arguments[0], *reason), api.Suspension{IsSuspended: true, Reason: *reason},
			"Business %s is suspended. Its admins can still withdraw.", arguments[0])
	})
}

func newResumeCommand() *cobra.Command {
	command := &cobra.Command{Use: "resume ID", Short: "Lift a suspension, with a platform key", Args: requireArguments(1)}
	return definePlatform(command, func(s *session, arguments []string) error {
		return s.printOutcome(s.client.ResumeBusiness(s.ctx, arguments[0]), api.Suspension{}, "Business %s is not suspended.", arguments[0])
	})
}

func newConfirmRestrictionsCommand() *cobra.Command {
	var isConfirmed bool
	command := &cobra.Command{
		Use: "confirm-restrictions", Short: "State that no suspension or denied payee is missing", Args: cobra.NoArgs,
		Long: `State that the cluster has every suspension and denied payee. A recovery can lose the latest ones,
so a recovered shard takes no payment until this command. It fails while the shards' denied payees differ.

First create again any business that the recovery has lost. One that is created before this command
must reconcile its payments, and so must a later one, unless it is created with --new.`,
	}
	addYesFlag(command, &isConfirmed)
	return definePlatform(command, func(s *session, _ []string) error {
		if err := s.confirm(isConfirmed, "Do `business list` and `platform deny-payees list` show all your businesses and restrictions?"); err != nil {
			return err
		}
		return s.printOutcome(s.client.ConfirmRestrictions(s.ctx), map[string]bool{"confirmed": true}, "The restrictions are confirmed on all shards.")
	})
}

func newPlatformCommand() *cobra.Command {
	return newParentCommand("platform", "Deny payees or count payments across all businesses, with a platform key",
		newDenyPayeesCommand(), newConfirmRestrictionsCommand(), newUsageCommand())
}
